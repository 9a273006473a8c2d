# B745: `COMMAND GETKEYS` finds no keys in `AT` or `ONCE`

Found by a trial of outside clients.

## How it showed

redis-py's `RedisCluster` raised "No way to dispatch this command" for both. So on the cluster port there was neither a read at a position nor a safe retry.

## Cause

The table gives the two no keys, which is right for the node, since it unwraps them first. `COMMAND` did not unwrap them.

## Fix

Both have the flag `movablekeys`, and `GETKEYS` gives the keys of the request inside.

## Test

`table::command_describes_the_table`, in the commands' tests.
