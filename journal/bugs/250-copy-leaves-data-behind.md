# B250: the copy script reports success and leaves data behind

Found by trying the store as a new user would.

## How it shows

With keys in databases 0 and 1, `scripts/copy-keys.py` printed `copied 2 keys` and exited with 0. Database 1 was not copied, and a HyperLogLog was copied as a string that nothing here could count.

## The whole kind

The script copied what one `SCAN` of one database showed, and took that for everything. A source can also hold other databases, libraries of functions, deadlines of hash fields, and other shards of a cluster.
A stream ended the copy half way, so the keys after it were left out too, though with an error.

## The rule

It tries each thing on the target, and names whatever the target refuses. It goes on with the rest, and exits with 0 only if it has named nothing.
It asks the target and has no list of what Abreast lacks, so it stays right as commands are added.

## Test

`tests/bugs/clients/copy_leaves_data_behind.py` demands of each thing that it is either usable at the target, or named with exit status 1.

## Since then

`abreast import` has replaced the script, and copies all four things. The test now runs that.
