# Reloading users and certificates

**Decision: poll the files' contents each second, and replace a group of settings only if all of it is good.**

**Problem.** Certificates were read once. In an experiment that moved the clocks on by a year, the cluster served on its open connections and warned of nothing. Then the primary died and no other could be elected,
though renewed files had been in place in good time. The SIGHUP that renewal hooks send also ended a node, which systemd took for a clean exit.

The alternatives were rejected by reasoning, and not built.

| question | chosen | rejected |
| --- | --- | --- |
| When? | Polling, by content. | On SIGHUP: whoever forgets the hook has the same outage. inotify or modification times: they need special cases for swapped symbolic links and network mounts. |
| Half-written files? | Two polls must agree. | Loading at once: half a list of users is a valid list, and would close the others' connections. |
| What is a bad certificate? | Also one that the node's own authority or peer host would refuse, if the old one passes. | Parsing alone: a wrong name would show only at the next failover. Always requiring that check: a node's own issuer need not be in its `--tls-ca`. |
| An expired certificate? | Refused, as TLS requires. | Accepting it from a peer that knows the secret. |
| A removed password? | Its connections are closed, as the restart used to do. The sweep runs after a reload, so requests pay nothing. | Leaving them open: a leaked password could not be revoked. |
| When to warn? | 30 days ahead, or in the last fifth of a shorter life. | A fixed time: certificates that last a day would always warn. |

The peer secret is not reloaded. Nodes would have to accept two secrets for a while, which changes the handshake.
A new certificate for etcd is checked only for its key and dates, since a node cannot know which authorities etcd trusts.
