# Trials of recovery, copied folders and the clock, by somebody who wrote none of them

They found [B254](../bugs/254-restore-of-a-short-log.md), [B255](../bugs/255-up-hides-why-it-waits.md), [B256](../bugs/256-recovery-raises-the-level.md) and [B257](../bugs/257-jump-while-log-is-ahead.md).
This lists what held. Each is one run of real processes on a busy machine, with ext4 and etcd 3.4. In the first table a client added numbers to a set throughout, and every acknowledged one was looked for afterwards. None was lost.

| trial | outcome |
| --- | --- |
| `abreast up` stopped by SIGINT or SIGTERM, and its folder copied whole, or over an earlier live copy | served in 1.4 s |
| the same after SIGKILL or SIGHUP | waited for `accept-loss` |
| a killed `abreast up` of 0.2, renamed or copied | served in 2.3 and 3.5 s |
| four nodes stopped together, in turn, with etcd down, or while starting, and each folder copied (9 times) | served within 1.6 s |
| killed nodes started on copies, and then on their own folders again | waited, and then served with no operator |
| an etcd of three restored under serving, killed and restarting nodes (6 times) | served with no operator |
| `recover` on a live cluster, on what is no data folder, and on a dead address | changed nothing, and said why |
| `recover --force` twice; three recoveries from one stale folder; one with a member missing | served once every member had started, or the loss was accepted |
| 0.2 killed under load, and the new build started and killed six times, so that logs mixed both versions | served within 1.6 s each time, and `verify` passed |

`recover` with a mistyped cluster name writes a value under that name and reports success. It cannot tell that from a lost value. The running cluster is not affected.

| trial with right clocks, on two nodes and on three | outcome |
| --- | --- |
| 45,000 times to live, from `SET` and from scripts, through kills, switchovers and stops of up to 3 s | None was refused for the clocks. Every deadline lay within 2 ms of its request's span, and `PTTL` never exceeded what was set. |
| every node stopped for up to 0.45 s of each 0.5 s, under `KEYS`, scripts and keys that keep expiring | no refusal for the clocks |
| after `reset-clock`: a node that missed it, was emptied or was rebuilt, and then led | right deadlines and `TIME` |
