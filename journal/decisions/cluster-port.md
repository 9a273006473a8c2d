# Serving Redis Cluster's clients

**Decision: a port of its own, `--cluster-listen`, on which the cluster is one shard that owns every slot.**

**Problem.** An application that was written for Redis Cluster cannot use Sentinel. Its client asks `CLUSTER SLOTS`, and follows `-MOVED`.

| option | verdict |
| --- | --- |
| Always answer `CLUSTER` on the client port | Clients that detect a cluster by themselves would change mode, and then refuse `SELECT` and keys of different slots. That breaks programs which work today. |
| A mode for the whole node | A backup must send on the reads of a client that has not said `READONLY`, since that client takes it for the master. Sentinel's clients never say so, and would lose their backups. |
| **Another port** | Both kinds of client use one cluster at once. The client port pays one predictable branch for each request. |

Only the last was built.

A backup redirects a request before running it, if it names a key. Any node also turns its own refusals (`READONLY`, `LOADING`, `MASTERDOWN`, `NOREPLICAS`, and a change of role) into a redirection afterwards.
That second rule covers every race with a change of role, and the writes that name no key, without the code that runs requests knowing of ports.
