# Scripts and libraries are read as data

Four bugs (B278, B294, B295, B296) had one cause: a script's code was outside the transaction that ran it. A library was read with no lock and no check, and the node's cache was changed by attempts that were then thrown away.

## The rule

A request sees scripts and libraries as of its own position, and an attempt that does not succeed changes nothing.

| part | how |
| --- | --- |
| A read of either system table is validated. | It *pins* the object. Every write goes through one type, `Table`, which *unpins* it. The store compares 256 counters as a transaction takes its position. |
| The cache changes only on success. | An attempt gathers `CacheChanges`, which are part of the job's effect, as a block's `SELECT` is. |
| A flush has a position. | It raises a generation in the table. The primary ignores cached copies of earlier generations. |

## Options that lost

| option | why |
| --- | --- |
| Lock the table in each call. | Every function call would run in turn. |
| One counter for all pins. | Any `SCRIPT LOAD` would restart every slow script. |
| Treat the table as a key of every slow call. | Second runs reserve their keys, so all slow calls with conflicts would run in turn. A call takes the table as its key only once a pin has cost it a run. |
| Have backups heed the generation too. | It was built first. But the manual says that their copies stay, as in Redis, and B295's script relies on that, and failed. |

## Formats

The tables gain the fields `g`, `r` and `t` (scripts) and `n` (libraries). 0.3.0 ignores them, and each is right or harmless after a primary of 0.3.0 has written the table, so the format level stays.

## Cost

Each `EVAL` and `EVALSHA` on the primary reads one more object, as `FCALL` always has. `SCRIPT FLUSH` is a record even if no script is loaded. A transaction without scripts pays one branch.
