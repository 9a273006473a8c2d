# A request is judged by what it does

**Problem.** Whether a request writes was worked out in five places in the session: for `AT`, for a single command, for a script, for a block, and for a blocking command.
Each went by the request's words, or by its inner job. But `ONCE` makes a write of a read, though only for a user who may write, and a repeat runs no script that could say that it writes.
So the copies disagreed with the runner, which knew ([B281](../bugs/281-at-once-ignores-minimum.md), [B282](../bugs/282-wait-after-once-repeat.md)).

## The rules

1. **Only the runner decides.** `AT` and `ONCE` leave their arguments in `Prefixes`. The runner waits for the position, asking the very job that it is about to run whether it writes.
   It returns a `Done`, and the session's positions come from that alone.
2. **A repeat leaves its connection as its reply says.** Each job can give the effect of a repeat ([B270](../bugs/270-once-repeat-skips-select.md)). What only a run does, such as a line in the node's log, a repeat does not ([B288](../bugs/288-once-repeat-logs-flush.md)).
3. **A `WATCH` is refused if its reply is an error,** whichever code wrote that ([B285](../bugs/285-watch-moved-runs-unwatched.md)).

## What else that changed

All of these were found by reading.

- Any request under `ONCE` counts as a use of its client. A blocking command that had to wait did not, nor did a `-TOOOLD`, so earlier numbers could be forgotten a minute after such a use.
- `ONCE` or `AT` in front of a `CONFIG SET` of the node's own settings is refused. It ran outside any job, so each repeat ran again, and `AT` gave no position.
- `AT … EXEC` of a spoiled block gets `-EXECABORT` at once, and does not first wait for its position.
- A blocking command under `AT` waits for its position only before an attempt. It was checked at each wake-up, where a refusal would have left the command parked.

## Rejected

| option | why not |
| --- | --- |
| Teach `AT` about users' rights, and scripts about tickets | It mends two copies and leaves five. |
| Refuse `ONCE` for a block that has `SELECT` | Programs that follow 0.3's manual send those. |
| Store the connection's settings with the reply | A change of format, and an empty block that only asks whether a number was used would change its connection's database. |
