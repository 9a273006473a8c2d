# Telling this cluster's history from any other

Decision, in force: each epoch has a random id. The coordinator keeps the latest 64 and the floor's, every mark in the log and in a
checkpoint carries its epoch's, and a start sets aside a store or log that does not match. And the nodes remind each other how much each has held.

## The problem

0.1 named a record by its epoch and position, which every cluster counts up alike. A backup that was given another cluster's `store/` served
a wrong value for 135 s. A fork is worse: one restored from an archive has the same hash secret, and one made by copying the folders and the coordinator has the cluster's id too.

## Options

| option | catches | lost because |
| --- | --- | --- |
| the cluster's id in each checkpoint | another cluster, and a fork from an archive | It misses a copied deployment. |
| a hash chained through the log's batches | any fork, once there is a log to compare with | It shows that two logs differ, and not which is ours. After a power cut the longer would win the election, and the coordinator cannot hold a hash for each batch. |
| **a random id for each epoch, in the coordinator** | all of those, before the node says a word | |

One process writes all of an epoch, and a start never resumes one. So a fork must raise the epoch before it writes, and its id then differs.
The exception is a copy of a running machine with its memory, which only the scrub can find. The ids cost 8 bytes a batch, and no work for a record.

An epoch may be missing from the coordinator, because it is old or the value was made again by hand. Then the log vouches for the store, and a log
that ends before the floor is set aside, since no election needs it.

Seen on real processes: a fork from an archive and its original were both brought to position 6 of epoch 2. Given the fork's store, and then its store and log,
a backup answered `LOADING` and then the right value. With the coordinator's value made again, all four nodes kept their data.

## Two old disks

An old disk is of our history, so ids do not help. Only a record outside that disk shows that it went back.

| option | lost because |
| --- | --- |
| the primary writes its position to the coordinator every few seconds | The `file://` coordinator keeps every version. And the usual loss, the last few milliseconds, would still pass. |
| each node tells a restarted one what it had held | The candidate may count the other old disk before that one has been told. |
| **each report carries what every member has held** | |

A node that counts a report has therefore heard what its sender knows. In the simulator, the story of two old disks gave a position a second meaning
before, and now stops the cluster. 100,000 seeds pass, so the rule raised no false alarm there. It knows nothing once every process has restarted.
