# B739: a harmless command on a followed replica spoiled every later cut-over

Found by a tester of the fix of [B717](717-briefly-writable-replica.md).

## How it showed

After any `CONFIG SET` on the replica, one `LOLWUT` or `ASKING` there made the cut-over exit with 1, and the next run's too. Nothing was lost.

## Cause

The replica's count of writes took in every command that Abreast lacks, except for a short list. It was then higher than the count of writes in the stream.

## Fix

For each such command in the replica's statistics, the import asks `COMMAND INFO`, and leaves it out unless it has the flag `write` or `may_replicate`.
A longer list would have mended Redis 7.0, but not the reads of later releases and of modules. The old list stays, since the source's user need not have the right to ask.

## Test

`a_command_that_only_redis_has_spoils_a_cut_over_only_if_it_is_a_write` in `crates/abreast/tests/migrate/cut_over.rs`. No module was tried.

## Cost

One request for each such command, at the start and at the cut-over. A user without `command|info` still gets the needless refusal.
If that right is given or taken during an import, the two counts differ by those commands' earlier calls. That causes a refusal too, or hides exactly as many writes of the replica's own if the right was given.
