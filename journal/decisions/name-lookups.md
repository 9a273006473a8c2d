# Host names must not stop a failover

**Decision: keep each name's last answer, and race its addresses.** The `resolver` crate does both, for peers and for etcd.

**Problem.** A failover needs new connections, and open ones hide whatever would stop those. Two experiments each left a cluster with no primary.
With the first of two name servers silent, a lookup took 5 s, inside a call's limit of 2 s. With etcd behind one name and its first address silent, every call spent its 2 s there.

Only the last option was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| Longer limits | Every new connection costs 5 s, and none works if all name servers are down. |
| Resolve once, at the start | A member that moves, as containers do, is never found again. |
| A DNS library with a cache | It bypasses the system's name service switch, and its cache ends with the record's TTL. |
| Always use the old answer, and refresh behind it | The first call after a move goes to the old address, even with a healthy name server. |
| **Wait up to 100 ms for a new answer, else use the last** | A healthy name server works as before. A dead one costs a call at most 100 ms, and each name one waiting thread. |

etcd's hedged read now counts each address as an endpoint. The channel goes to the address, but the certificate's check and the `:authority` header keep the name.
Giving the client library a bare address would have been shorter, and would have broken proxies that route by name.

**Limits.** The standard library does not tell "no such name" from "no answer", so a deleted name keeps its last address; the peer handshake still checks who answers there.
Answers do not survive a restart. A slow name server is not listed in `status`.
