# B255: `abreast up` does not say that the cluster is waiting for an operator

## How it shows

Close the terminal of `abreast up`, or kill it, and copy its folder elsewhere. On the copy it printed "Waiting for the nodes. Each replays its log from its last checkpoint", and nothing more, for ever.

## Cause

[Copies of folders that were not stopped cleanly](../decisions/copied-folders.md) need `accept-loss`. Only the nodes' logs and `abreast status` said so.

## Fix

While it waits, `up` prints each new trouble that `status` would show.

To stop cleanly on SIGHUP would avoid the commonest case. It was not done: a handler would override `nohup`, and the nodes get the terminal's signal themselves.

## Test

`up_says_why_a_copy_of_a_killed_cluster_waits` in `crates/abreast/tests/contract/up.rs`.
