# What a backup is, and where it goes

**The problem.** Take a backup from a running node with no pause, and be sure, before the night it is
needed, that it holds the cluster's data.

**Where it goes.**

| option | for | against |
| --- | --- | --- |
| a folder on the node | hard links, so instant | it dies with the disk; a client would choose a path for the server to write, which is how Redis servers get taken over |
| the peer port | checkpoints travel that way already | the operator would need the peer secret, with which one can move an epoch |
| **the client port, a megabyte a request** | passwords and TLS are there already; the client sets the pace | a round trip for each megabyte |

The connection owns the node's hard links, so there are no ids and no timers, and a command that is
killed leaves nothing on the node.

**Which digest.** A digest of whatever checkpoint the node has would show that the files arrived, but
not that they are right: the node might be the one that has diverged. So the primary marks a verify
point, and the backup must match the primary there. It costs a read of all the data on every node,
the same as the scrub. The node watches for that checkpoint every millisecond and tries again if it
has been overtaken, rather than add a hook to the checkpoint thread.

**Restore** is `init` with data. The new cluster starts at the backup's epoch, since a log's epochs must
rise, and with its floor at the backup's position. In a rehearsal, three empty members started before
the restored one, and waited for it rather than elect an empty primary.

**Measured,** roughly: four nodes of 512 MiB and the load on one machine, whose 32 cores had a load
average of 70. 3.75 million keys, 301 MiB, under 20,000 writes a second: the backup took 6.7 s, of which 3 s
is the default rate limit, and no write or read was refused. `check-backup` took 0.4 s. What a backup
adds to latency was not measured: the machine was too busy to tell.

**What failed.** The first test killed the primary and asked a backup node at once, which answered that
there was no primary. Clients find a new primary up to a heartbeat before the other nodes do. Every
request for the primary now waits out an election.
