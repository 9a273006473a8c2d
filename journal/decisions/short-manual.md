# Halving the manual without losing a fact

By 3011e0ec the manual had 36 pages and 74,000 words. Each fix had added a sentence, until the exceptions hid the rules. The aim was about 24 pages and 35,000 words, with no promise weakened and no warning lost.

## What had failed

Two earlier attempts shortened the pages sentence by sentence, and kept every fact on its page. They saved little, since the facts were the bulk. They also made the prose denser, and one dropped warnings and conditions that later commits had to put back.

## The options

| option | for | against |
| --- | --- | --- |
| Trim again | little risk to any one fact | It had been tried twice. |
| Move the long pages whole into the journal | no work, and no loss | The journal is of its time, so nobody would keep them true. |
| **Rewrite each page, and send each fact to its reader** | The rule comes first. Details sit beside the code that they describe, and change with it. | A fact can be dropped on the way, so it needs a check. |

## Where the facts went

| kind of fact | now in |
| --- | --- |
| a promise, a limit that a client can meet, or a warning about losing data | the manual, once |
| byte layouts, the lists of events, system tables, marker files and connections, and the steps for changing a format | the top of the module that writes them. `docs/reference/formats.md` is their index. |
| corner cases of elections, searches, joins, `trust`, `accept-loss`, full disks and evictions | the top of their module |
| rare cases and exact sizes of scripts, blocking, messages, tracking, databases, imports, archives, lobbies and `INFO` | the top of their module |
| the container recipes, which have never run; the details of node-redis's patch | `deploy/README.md`, `clients/node-redis/README.md` |
| thresholds that no client can act on | their constants |
| what each check of `abreast-check` requires; the generator's JSON; the rules for handlers | `check/src/judge`, `bench/src/load/report.rs`, `commands/src/handlers` |
| figures of earlier builds | [replay](../measurements/replay-in-0.3.md), [smaller results](../measurements/smaller-results-of-0.3.md), [separate machines](../measurements/release-on-separate-machines.md), [Valkey's suite](../measurements/valkey-suite.md) |
| what an option or a command does | `--help`, and `COMMAND DOCS` |

Most of the maintainers' rules needed no moving: their modules already said them, often better, so the design pages had been a second copy. The list of commands lost its table, whose rows mostly told a Redis user what `GET` does. Its generator now lists names, and gives each note once for all the commands that share it.

The old text is `git show 3011e0ec:docs/NAME.md`. It has a few rounded thresholds and worked numbers that are now only in the code.

## The check

The pages were divided between two writers. Each wrote against [the list of promises](../../tests/promises/PROMISES.md), and then compared the other's pages with the old text for lost or weakened promises, warnings and limits. That put back about sixteen conditions and limits, each of a sentence or less. No promise had gone, but two sentences had come to promise more than holds, by dropping an exception.
In the reference and design pages that found no lost promise, and six lost limits, which were put back. The most serious was that a copy written over a data folder in place can go unnoticed.

## What is weaker

Byte layouts can no longer be read in one place, and the package does not install them. `make lint` checks the links from the manual to modules, but not that a module still says what the link promises.
