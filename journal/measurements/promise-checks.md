# Checks of the promises, after the fixes

An independent review ran the checkers on each batch of fixes. [The list](../../tests/promises/PROMISES.md) has the results by promise, and this page has every run.
The machine had 32 cores and a load of 30 to over 800, so the runs say little about speed. Nearly all data was in memory-backed files, and no run was longer than a few minutes.

**No run on the mended builds lost a write.** The first series found [B94](../bugs/094-kept-logs-fill-shared-disk.md), which `a240445` has too. [The second](#the-second-series-b95-on) met slow and lossy links:
backups showed keys slightly too long (B110), and there were outages (B112, B143, B144).
[The third](#the-third-series-b162-on) found [B189](../bugs/189-successor-refuses-deadlines.md), which the mend of B178 had brought.
[The fourth](#the-fourth-series-b193-on) found nothing. [The fifth](#the-fifth-series-b226-on) met refused reads (B240, B246).
[The sixth](#the-sixth-series-scripts-and-subscribers) added scripts and subscribers, and found that a small node refuses long reads more often than 0.2 did.

## What was added

| | for | seen to fire |
| --- | --- | --- |
| check `lapsed_watch`: a key past its deadline is watched, written and deleted | B14 | on `a240445`, and in the self-test |
| check `wait`: `WAIT`, and then a read of every backup | B18 | on `a240445`, and in the self-test |
| check `catches_up`, faults `hot_backlog` and `failover_with_a_backlog`: a hot member or a recreated key, and a paused or restarted backup | B27, B28, B31 | on `a240445`, and in the self-test |
| check `pipelines`: 20 to 30 MB, or 30,000 commands, sent before anything is read | B67 to B69 | in the self-test |
| check `queues`, fault `cold_queue`: 100 MB drained from the disk across a failover | B52 | in the self-test. It checks the order; the queue is too short to break the bound on memory. |
| faults `archive_at_failover`, `small_clock_error`, `old_value`, `damaged_disk`, `damage_where_the_newest_writes_are`, `slow_backup`, `stuck_primary` | B9, B15, B3, B1, B5, B6, B33 | The existing checks judge them. One short run of four of them on `a240445` did not meet those bugs, so the scripts in `tests/bugs` remain the sharper test. |
| staged checks `sentinel_library`, `other_folders`, `restored_digest_and_hashes`, `slow_backups`; the Sentinel port in `users` and `tls` | P50, P63, P71, P92, P11, P85, P89 | only `other_folders`, on `a240445` (B8) |

Not added: a machine that is paused with its clocks (B16), wrong values in memory (B19 to B23), full disks under load, and power loss.
A seed now gives other faults than it did, since there are more to choose from.

## `promise_check.py`

Seeds 301 to 305 ran before the additions. "Any" means that the seed chose among all faults.

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `3d36f0c` | 301 | 90 s, etcd3, TLS all, sharded × 2, 32 MiB, flush 0, crowd 0 | any | 167,940 | 9 | held |
| `3d36f0c` | 302 | 90 s, etcd3, TLS peers,http, sharded × 2, 32 MiB, flush 0, crowd 2000 | any | 151,109 | 10 | held |
| `3d36f0c` | 304 | 90 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 0, crowd 5000 | any | 139,094 | 10 | held |
| `3d36f0c` | 305 | 90 s, etcd3, TLS none, sharded × 2, 64 MiB, flush 0, crowd 2000 | any | 133,383 | 10 | held |
| `3d36f0c` | 310 | 130 s, etcd1, TLS none, sharded × 2, 64 MiB, flush 0, crowd 2000 | cold_queue, damage_where_the_newest_writes_are, hot_backlog, old_value, slow_backup | 167,611 | 5 | held |
| `3d36f0c` | 311 | 120 s, file, TLS none, sharded × 8, 2048 MiB, flush 0, crowd 0 | hot_backlog | 189,754 | 9 | **failed** `wait`: the check was wrong (2) |
| `3d36f0c` | 312 | 150 s, etcd1, TLS none, graph × 2, 256 MiB, flush 0, crowd 5000 | damage_where_the_newest_writes_are, damaged_disk, old_disk, old_value, two_old_disks | 184,828 | 12 | held |
| `3d36f0c` | 313 | 150 s, etcd1, TLS none, sharded × 8, 256 MiB, flush 0, crowd 5000 | archive_at_failover, sigterm, slow_backup, small_clock_error, switchover | 172,561 | 12 | held |
| `7d3e4e0` | 320 | 150 s, etcd3, TLS none, serial × 8, 32 MiB, flush 1, crowd 2000 | any | 215,756 | 15 | held |
| `7d3e4e0` | 321 | 150 s, etcd1, TLS none, sharded × 8, 64 MiB, flush 0, crowd 5000 | cold_queue, damage_where_the_newest_writes_are, damaged_disk, etcd_value_lost, old_value, two_old_disks | 201,501 | 7 | held |
| `7d3e4e0` | 322 | 120 s, etcd3, TLS peers,http, sharded × 2, 256 MiB, flush 1, crowd 5000 | any | 158,834 | 11 | held |
| `7d3e4e0` | 323 | 120 s, file, TLS none, sharded × 2, 32 MiB, flush 1, crowd -1 | any | 147,598 | 11 | held |
| `bba117a` | 330 | 130 s, etcd1, TLS peers,http, sharded × 8, 32 MiB, flush 1, crowd 5000 | failover_with_a_backlog, hot_backlog, stuck_primary | 152,356 | 8 | held |
| `bba117a` | 331 | 200 s, etcd3, TLS peers,http, sharded × 2, 32 MiB, flush 1, crowd 2000 | etcd_paused, etcd_value_lost, freeze, kill_backup, operator_errs, primary_reaches_one_backup, primary_without_etcd, rebuild, replace_member, sigterm_all, storm, twin | 339,152 | 24 | **failed** `pipelines`: the recorder was wrong (3) |
| `daf8336` | 340 | 150 s, etcd1, TLS none, sharded × 2, 256 MiB, flush 0, crowd 2000 | cut_one_way, damaged_disk, empty_disk, hot_backlog, operator_errs, primary_without_etcd, rebuild, replace_member, sigterm_all, stuck_primary | 281,349 | 15 | held |
| `9275f9a` | 350 | 190 s, etcd3, TLS peers,http, serial × 2, 32 MiB, flush 0, crowd 5000 | all_apart, backups_without_etcd, cold_queue, freeze, kill_primary, slow_backup, two_old_disks | 222,469 | 7 | held |
| `9275f9a` | 351 | 190 s, etcd3, TLS none, graph × 2, 256 MiB, flush 0, crowd 5000 | damaged_disk, empty_disk, halves, hot_backlog, kill_backup, old_value, primary_without_etcd, replace_member, storm, stuck_primary, stutter, switchover, twin | 275,167 | 16 | held |
| `9275f9a` | 352 | 190 s, etcd3, TLS none, sharded × 2, 32 MiB, flush 1, crowd 5000 | damage_where_the_newest_writes_are, etcd_member_and_primary, etcd_paused, failover_with_a_backlog, isolate, kill_all, old_disk, primary_reaches_one_backup, rebuild, restart_primary_at_once, sigterm, small_clock_error | 257,447 | 17 | held |
| `96fe292` | 360 | 110 s, etcd3, TLS peers,http, sharded × 2, 256 MiB, flush 0, crowd 2000 | archive_at_failover, cut_one_way, down_to_two, etcd_value_lost, operator_errs, sigterm_all | 196,378 | 13 | held |
| `96fe292` | 361 | 100 s, etcd3, TLS all, sharded × 2, 256 MiB, flush 0, crowd 0 | any | 201,202 | 10 | held |
| `96fe292` | 362 | 10 s, file, TLS none, sharded × 2, 32 MiB, flush 0, crowd 5000 | cold_queue | 77,510 | 1 | held |
| `96fe292` | 363 | 10 s, file, TLS none, sharded × 2, 32 MiB, flush 0, crowd 5000 | cold_queue | 60,448 | 1 | held |
| `a240445` | 311 | 60 s, file, TLS none, sharded × 8, 2048 MiB, flush 0, crowd 0 | hot_backlog | 156,929 | 3 | **failed** `lapsed_watch`, `wait`, `catches_up`, as it should |
| `a240445` | 313 | 120 s, etcd1, TLS none, sharded × 8, 256 MiB, flush 0, crowd 5000 | archive_at_failover, damage_where_the_newest_writes_are, old_value, small_clock_error | 168,514 | 9 | **failed** `lapsed_watch`, `wait`, `serving` (B42), as it should |
| `a240445` | 363 | 10 s, file, TLS none, sharded × 2, 32 MiB, flush 0, crowd 5000 | cold_queue | 54,159 | 1 | **failed** `lapsed_watch`, `wait`, as it should |

## `abreast-check run`

The options of the first failing run of seed 10502 were not recorded, so these three have only its seed.

| commit | options | operations | faults | result |
| --- | --- | --- | --- | --- |
| `3d36f0c` | `--seed 10502 --seconds 90 --large` | 450,982 | 21 | passed |
| `3d36f0c` | `--seed 10502 --seconds 60 --faults storm --crowd "--rate 20000"` | 222,692 | 7 | passed |
| `3d36f0c` | `--seed 2 --seconds 60 --crowd "--rate 5000 --nuisance slow-command"` | 346,114 | 14 | passed |
| `3d36f0c` | `--seed 3 --seconds 30 --faults kill-primary --crowd "--rate 5000 --nuisance slow-command"` | 423,179 | 13 | passed |
| `bba117a` | `--seed 4 --seconds 90 --large --crowd "--rate 5000 --nuisance slow-command"` | 434,011 | 21 | **failed**: the crowd never began (4) |
| `bba117a` | `--seed 5 --seconds 150 --faults damaged-disk,damaged-metadata,old-disk,lose-a-copy,wrong-clock,during-rebuild,during-commit,membership,cascade,coordinator-outage` | 1,237,042 | 27 | passed |
| `daf8336` | `--seed 6 --seconds 90 --faults ordered-rebuild,during-rebuild,one-way,storm,during-election,random-cuts --crowd "--rate 5000 --nuisance slow-command"` | 552,588 | 20 | **failed**: the crowd never began (4) |
| `9275f9a` | `--seed 10502 --seconds 90 --large --crowd "--rate 20000"` | 202,435 | 15 | passed |
| `9275f9a` | `--seed 7 --seconds 90 --crowd "--rate 5000 --nuisance slow-command"` | 620,249 | 20 | passed |
| `96fe292` | `--seed 8 --seconds 80 --large` | 422,718 | 19 | passed |

## `spot_checks.py`

| commit | scenes | result |
| --- | --- | --- |
| `3d36f0c` | the first 20 | held. `python_package` could not import redis-py, and held once it had it. |
| `3d36f0c` | the four new ones, `tls`, `users` | held, but for the first version of `other_folders` (5) |
| `bba117a` | all 24 | held, but for `long_absence`: the member did not return (B94) |
| `bba117a` | `long_absence`, ten more times | **four failed** (B94): writes were refused in two, and the member did not return in two |
| `a240445` | `long_absence`, eight times | **three failed** (B94): writes were refused in two, and the member did not return in one |
| `a240445` | `other_folders`, first version | **failed** for somebody's files, as it should (B8), and as in (5) |
| `9275f9a` | all 24 | held |
| `96fe292` | `slow_requests`, `large_things`, `pipelines`, `watches`, `deadlines_on_moved_keys`, `handovers` | held |

On `9275f9a` the scripts of B2, B17, B29, B35, B42, B54, B68, B70, B71 and B73, which broke rows of the list before, all passed. Those of B75 and B94 failed as expected.

## After the last mends of B32 and B68

`10b40fd` got only short runs, which all passed, and which the list's totals leave out:

- `promise_check.py`, seed 370 (45 s, etcd1, TLS all, sharded, 64 MiB, flush 1, no crowd): 149,631 requests, and the faults cut_one_way, all_apart, primary_without_etcd, isolate and halves.
- `abreast-check run --seed 9 --seconds 40 --faults one-way,random-cuts,split,storm`: 548,188 operations, 8 faults.
- The scenes `pipelines` and `large_things`.

## The failures that were not the program's

1. `promise_check.py --self-test` failed as it was brought in. Its sample of an unreachable `AT` lacked the position that a recorded one has, so `serving` took it for a plain read. The sample was mended.
2. The new check `wait` required a backup to show the write after `WAIT 1`. [clients.md](../../docs/use/clients.md) promises that only for a larger number. The same history passes the corrected check.
3. The new client of `pipelines` twice sent on a connection whose node had been stopped and started again 3 s before, as the history shows. It now sends a `PING` first.
4. With `--nuisance slow-command` the crowd has 60 s to find all four nodes serving and then send 200 `SADD`s, one at a time, and it starts again at each error. The median write took 28 and 14 ms in those runs,
   so that needs several seconds, and the next fault comes about a second after the cluster is whole. Nothing else was violated. **Not mended:** `abreast-check` should wait for the crowd before its first fault.
5. The scene's folder of a later format had no checksum in its label, and so looked damaged. Every format must keep that field, and the scene now writes it.

`handovers` once reported writes only 10.3 s after a switchover to a frozen node. That is the command's own wait: with a writer beside it, the longest gap was 0.92 s in ten trials on `96fe292`.

## After the last change to rebuilds

Four runs of `promise_check.py`, 90 s each, on the program of `ad993a9`. Every promise held, and each run had a rebuild.
Seed 901 played `rebuild,damaged_disk,kill_primary,empty_disk,damage_where_the_newest_writes_are`, and 902 `rebuild,damaged_disk,kill_primary,old_disk,replace_member,archive_at_failover`.

| seed | coordinator, TLS, replay, MiB | faults | requests | acknowledged writes | longest gap in writes, ms |
| --- | --- | --- | --- | --- | --- |
| 901 | etcd3, none, sharded, 256 | 14 | 232,512 | 67,977 | 525 |
| 902 | file, peers and HTTP, graph, 64 | 16 | 285,248 | 90,030 | 533 |
| 903 | etcd3, peers and HTTP, sharded, 64 | 13 | 265,925 | 78,693 | 510 |
| 904 | the same | 11 | 267,571 | 89,165 | 559 |

## The second series: B95 on

### A tester's 23 runs

Twelve passed. The tester added faults of its own, which are not in this repository: overlapping ones ("storms"), other sizes of cluster, power cuts on ext4, and narrow, late or lossy links.
Seeds 9102, 9104, 9106 and 9108 had their data on a disk. The histories were not kept, nor were the reports of eight failed runs, whose counts are blank and whose verdicts are from the tester's notes.

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `92d0ed0` | 9101 | 240 s, etcd3, TLS none, serial × 2, 64 MiB, flush 0, crowd 2000 | any | 575,905 | 26 | held |
| `92d0ed0` | 9201 | 170 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 1, crowd 5000 | storms | 350,352 | 9 | held |
| `be01b04` | 9301 | 100 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 1, crowd 5000 | power; on ext4 | 191,574 | 4 | held |
| `be01b04` | 9202 | 170 s, coordinator etcd1, tls none, memory 32, replay sharded, flush 0, crowd 2000 | storms; 7 members |  |  | **failed** `expiry`: B110 |
| `92d0ed0` | 9102 | 240 s | any |  |  | **failed** `pipelines` (7) |
| `be01b04` | 9302 | 150 s, etcd1, TLS peers,http, sharded × 2, 32 MiB, flush 1, crowd 2000 | no_calls | 298,159 | 8 | held |
| `fd1bea7` | 9203 | 170 s, coordinator etcd1, tls none, memory 32, replay sharded, crowd 20000 | storms; 2 members |  |  | **failed** `pipelines` (7) |
| `fd1bea7` | 9103 | 240 s, etcd3, TLS peers,http, sharded × 2, 64 MiB, flush 0, crowd 5000 | any | 417,798 | 22 | held |
| `fd1bea7` | 9204 | 170 s, coordinator etcd1, tls none, memory 64, replay sharded, crowd -1, flush 0 | storms; 3 members |  |  | **failed** `pipelines` (7) |
| `fd1bea7` | 9303 | 170 s, coordinator etcd1, tls none, memory 64, replay sharded, flush 0, crowd 2000 | latency, one_far_backup, far_primary |  |  | **failed**; the report is lost. These faults are B112's |
| `fd1bea7` | 9104 | 240 s, etcd3, TLS all, serial × 2, 256 MiB, flush 0, crowd 0 | any | 387,852 | 20 | held |
| `1d27b48` | 9205 | 150 s, etcd1, TLS none, sharded × 2, 1024 MiB, flush 0, crowd 0 | two_damaged_logs | 313,337 | 21 | held, without `memory` |
| `1d27b48` | 9304 | 130 s, coordinator etcd1, tls none, memory 64, replay sharded, flush 0, crowd 0 | lossy_primary, lossy_backup_then_kill |  |  | **failed**; the report is lost. These faults are B143's |
| `d107a0b` | 9105 | 240 s, etcd3, TLS none, sharded × 2, 256 MiB, flush 0, crowd 2000 | any | 455,094 | 24 | held |
| `7b16159` | 9305 | 150 s, etcd1, TLS none, sharded × 8, 32 MiB, flush 0, crowd 5000 | power, rebuilds, frenzy; 3 members; on ext4 | 242,543 | 4 | held |
| `7b16159` | 9206 | 190 s, coordinator etcd3, tls all, memory 32, replay graph, flush 1, crowd 0 | storms, no_calls; 5 members |  |  | **failed** `pipelines` (7) |
| `7b16159` | 9106 | 240 s, etcd1, TLS peers,http, serial × 2, 64 MiB, flush 0, crowd 5000 | any | 319,047 | 14 | held |
| `6b2e057` | 9306 | 120 s, etcd1, TLS none, sharded × 8, 64 MiB, flush 0, crowd 0 | huge; 3 members; on ext4 | 213,548 | 4 | held |
| `6b2e057` | 9207 | 150 s, coordinator etcd1, tls none, memory 64, replay sharded, flush 0, crowd 2000 | latency, narrow |  |  | **failed** `serving` (6) |
| `6b2e057` | 9107 | 240 s, etcd3, TLS all, sharded × 2, 64 MiB, flush 1, crowd 0 | any | 483,565 | 24 | **failed** `serving` (6) |
| a draft of B112's mend | 9208 | 200 s, etcd1, TLS none, sharded × 8, 64 MiB, flush 0, crowd 2000 | latency, narrow, far_primary, one_far_backup, lossy_primary, frenzy | 332,659 | 9 | **failed** `writes_resume`, `serving`: B143 |
| a draft of B112's mend | 9108 | 150 s, etcd3, TLS peers,http, sharded × 2, 64 MiB, flush 0, crowd 2000 | any | 266,081 | 14 | held |
| a draft of B112's mend | 9307 | 200 s, etcd3, TLS all, graph × 8, 256 MiB, flush 0, crowd 0 | kill_primary, freeze, stutter, isolate, cut_one_way, halves, primary_reaches_one_backup, storm, down_to_two, switchover, sigterm, stuck_primary, slow_backup, failover_with_a_backlog, etcd_member_and_primary, backups_without_etcd, small_clock_error, rebuild, flap, no_calls | 389,573 | 18 | **failed** `serving` (6) |

### What was added

| | for | seen to fire |
| --- | --- | --- |
| faults `distant_primary`, `distant_backup`, `two_distant_backups`: lasting delay on a node's link, frame by frame | B109, B110, B112, B115, B123 | the first two on `9efa409`, and the second found B144 |
| fault `two_damaged_logs` | B87 | not run on a build with that bug |
| check `stays_primary`, staged check `old_connections` | B95 | in the self-test, and on `37dc8b3` |

Not added: loss of packets (B143), stock clients, a balancer, rolling upgrades, and the faults behind the bugs of `trust` and of full disks. Only their scripts check those.

### The reviewer's runs

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `9efa409` | 401 | 80 s, etcd1, TLS all, serial × 8, 64 MiB, flush 0, crowd 0 | distant_primary, distant_backup, two_distant_backups, two_damaged_logs | 85,722 | 4 | **failed** `writes_resume`, `serving`, as it should (B112, B115) (8) |
| `9efa409` | 9203 | 170 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 0, crowd 20000 | storms; 2 members | 99,252 | 6 | **failed** the old `serving` and `pipelines` (6, 7), and the first `stays_primary` (9); passes all now (8) |
| `9efa409` | 9107 | 200 s, etcd3, TLS all, sharded × 2, 64 MiB, flush 1, crowd 0 | isolate, cut_one_way, switchover, freeze, sigterm | 240,777 | 23 | **failed** the old `serving` (6), and the first `stays_primary` (9); passes both now (8) |
| `9efa409` | 402 | 50 s, etcd1, TLS none, serial × 2, 256 MiB, flush 0, crowd 5000 | two_damaged_logs | 79,294 | 7 | held, but no pair of logs was damaged (10) |
| `9efa409` | 9204 | 170 s, etcd1, TLS none, sharded × 2, 64 MiB, flush 0, crowd -1 | storms; 3 members | 207,868 | 8 | held; three reads were excused (6) |
| `16298ec` | 403 | 50 s, etcd1, TLS none, serial × 8, 256 MiB, flush 0, crowd 5000 | two_damaged_logs | 107,960 | 6 | held |
| `9efa409` | 9102 | 240 s, etcd3, TLS all, sharded × 8, 256 MiB, flush 0, crowd 0 | any | 389,310 | 25 | held |
| `16298ec` | 404 | 170 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 0, crowd 2000 | distant_primary, distant_backup, two_distant_backups | 295,299 | 9 | held |
| `16298ec` | 405 | 150 s, etcd3, TLS none, sharded × 2, 64 MiB, flush 0, crowd 2000 | distant_primary, distant_backup | 345,545 | 9 | **failed** `writes_resume`, `serving`: B144 |
| B144's mend, before `8ce55ed` | 405 | 150 s, etcd3, TLS none, sharded × 2, 64 MiB, flush 0, crowd 2000 | distant_primary, distant_backup | 242,859 | 8 | held |
| `8ce55ed` | 410 | 150 s, etcd1, TLS peers,http, sharded × 2, 256 MiB, flush 0, crowd 2000 | distant_primary, distant_backup, two_distant_backups, two_damaged_logs, empty_disk, rebuild, damaged_disk, old_value, etcd_value_lost, slow_backup | 329,442 | 15 | held |
| `59f680c` | 422 | 150 s, etcd1, TLS all, sharded × 2, 64 MiB, flush 0, crowd 0 | any | 278,992 | 14 | held |
| `59f680c` | 421 | 150 s, etcd3, TLS none, sharded × 2, 64 MiB, flush 0, crowd 5000 | any | 265,834 | 14 | held |
| `59f680c` | 423 | 120 s, etcd1, TLS peers,http, graph × 8, 32 MiB, flush 0, crowd 5000 | distant_primary, distant_backup, two_distant_backups, two_damaged_logs, stuck_primary, old_value, etcd_value_lost, empty_disk, rebuild | 173,835 | 9 | held |
| `59f680c` | 424 | 120 s, etcd3, TLS peers,http, serial × 2, 64 MiB, flush 1, crowd 2000 | any | 204,675 | 14 | held |
| `59f680c` | 425 | 100 s, file, TLS none, sharded × 8, 32 MiB, flush 1, crowd -1 | any | 178,968 | 11 | held |
| `17308ea` | 431 | 100 s, etcd1, TLS none, serial × 8, 256 MiB, flush 0, crowd 5000 | two_damaged_logs, damaged_disk, damage_where_the_newest_writes_are, kill_all, two_old_disks, rebuild, distant_backup | 168,264 | 10 | held |
| `17308ea` | 432 | 100 s, etcd3, TLS peers,http, sharded × 8, 32 MiB, flush 0, crowd 2000 | any | 176,653 | 11 | held |
| `17308ea` | 433 | 62 s, etcd3, TLS all, sharded × 2, 256 MiB, flush 0, crowd 0 | storm, two_old_disks, archive_at_failover, hot_backlog, backups_without_etcd, etcd_member_and_primary | 138,339 | 6 | held |
| `05da9c5` | 440 | 55 s, etcd1, TLS none, sharded × 2, 64 MiB, flush 0, crowd 5000 | distant_backup, two_distant_backups, empty_disk, kill_primary | 141,346 | 5 | held |

| commit | options | operations | faults | result |
| --- | --- | --- | --- | --- |
| `8ce55ed` | `--seed 11 --seconds 120` | 1,336,736 | 30 | passed |
| `59f680c` | `--seed 12 --seconds 120` | 794,588 | 32 | passed |
| `59f680c` | `--seed 13 --seconds 80 --large` | 378,520 | 20 | passed |
| `59f680c` | `--seed 14 --seconds 80 --coordinator file --replay graph --crowd "--rate 20000"` | 402,484 | 18 | passed |
| `59f680c` | `--seed 15 --seconds 60 --nodes 7` | 719,853 | 11 | passed |
| `17308ea` | `--seed 16 --seconds 110` | 880,492 | 26 | passed |
| `05da9c5` | `--seed 17 --seconds 60` | 532,913 | 15 | passed |

All 25 staged checks held on `8ce55ed` and on `59f680c`. A first start of them on `8ce55ed` was given no program, and set no scene.
On `59f680c` the 86 cases of B83, B87, B89, B93 and B95 on gave 76 passes and 9 expected failures; that of B113, which is open, did not show. On `17308ea` those of B131 and of B150 to B154 gave: 9 passed, 1 failed as expected. On `05da9c5` those of B144, B148 and B158 passed.

The tests that CI runs were read for connections that B95's rule could now close, and none was changed. Two that keep a connection to a restarted primary were staged 40 times, with and without stalls, and run 25 times each; none was closed.
The contract's 52 tests of failovers, refusals and clocks passed six times, the monitor's five times, the stock clients' three times, and the short runs of `abreast-check` once. That tool takes any refusal or closed connection, and reconnects.

### The failures that were not the program's

6. `serving` blamed a settled former primary for one `TRYAGAIN`. That is how it closes a connection that was made to it as primary, since B95; the check never counted the closing itself.
   The recorder now notes when a connection was last used. In all four cases that three new runs gave, it was before the cluster had settled, the node had just lost the role, and the next request found the connection closed.
   The check excuses only that: this error, on such a node, at the connection's first use since. It counts them, and the self-test shows it firing if any condition is missing. The tester's own histories could not be judged again.
7. `pipelines` blamed the calm for a connection that a former primary closed, because the client first used it then. It happened once in four new runs that were looked at, and the same rule now decides, if nothing was acknowledged. A hang is never excused.
   Three of the tester's four failures were before B95's mend. By reading, the client's `PING` there found a connection that had been closed during the fault; the rule covers that too, but it was not seen again.
8. A slip in the recorder's change made the judge crash. The history was judged afterwards.
9. The first `stays_primary` forbade the role `slave` on a connection that had been told `master`. `ROLE` changes as a handover begins, before the connection is closed, and none of those reads missed a write. The check now asks for exactly that.
10. The marks that `two_damaged_logs` looks for were mostly packed in the log, here and in seed 401. They are now long enough not to be, and the report counts the pairs.

### Around the mends of B155 and B156

| program | seed | faults | result |
| --- | --- | --- | --- |
| `05da9c5` | 501, 502 | | could not be made: a fault's name was mistyped |
| `05da9c5` | 501, 502 | 14 and 11, of kills, freezes, cuts and switchovers | **failed** `serving`, twice each, under a first narrowing of the excuse in (6). The connections had been made to a primary that had stepped down but knew no successor, and had never been served by it. Both histories pass the rule as it now stands. |
| `6a26c2b` | 503, 504 | 7 and 8, of any kind | held |
| `6a26c2b` | 505 | 9, of `two_damaged_logs`, `cut_one_way`, `isolate` and `damaged_disk` | held |

`pipelined_large_writes_deadlock.py` (B67) had one to three of its 600 clients evicted in two of six runs at a load average of about 100, and in one of four on 37dc8b3. It then failed a full run of the tests, and is [B161](../bugs/161-dropped-packets-look-like-a-stall.md).

## The third series: B162 on

The load was about 30 to 300. No run had a power cut, a balancer or a stock client other than redis-py.

### A tester's nine runs

They had 1,755,937 requests, 252,970 acknowledged writes, and 105 faults of 45 kinds. Most had faults of the tester's own, which are not in this repository:
overlapping ones (`chaos`), wrong and drifting clocks, failing system calls, and full disks. The reports do not name the build, which is as the tester gave it.

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `e41302e` | 31001 | 150 s, etcd3, TLS none, sharded × 8, 256 MiB, flush 0, crowd 5000 | archive_at_failover, backups_without_etcd, cold_queue, cut_one_way, distant_backup, isolate, kill_all, old_value, operator_errs, rebuild, stutter, twin, two_old_disks | 319,007 | 13 | held |
| `e41302e` | 31002 | 240 s, etcd3, TLS peers,http, serial × 8, 64 MiB, flush 0, crowd 2000 | damage_where_the_newest_writes_are, damaged_disk, down_to_two, etcd_member_and_primary, etcd_paused, etcd_value_lost, failover_with_a_backlog, halves, old_disk, primary_without_etcd, replace_member, sigterm, slow_backup, storm, stuck_primary, two_damaged_logs, two_distant_backups | 292,574 | 17 | held |
| `e41302e` | 32001 | 150 s, etcd1, TLS none, graph × 2, 32 MiB, flush 1, crowd 2000 | chaos, churn, failed_handover, freeze_all, resets, sync_fails, wrong_clock_failovers | 192,901 | 10 | **failed** `http_primary` (11) |
| `e41302e` | 33001 | 120 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 0, crowd 0 | churn, failed_handover, freeze, isolate, kill_primary | 145,842 | 11 | held |
| `e41302e` | 33002 | 150 s, etcd1, TLS none, graph × 2, 700 MiB, flush 1, crowd 2000 | chaos, kill_all, kill_backup, rebuild | 125,259 | 14 | held |
| `e41302e` | 34001 | 200 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 0, crowd 2000 | flaky_calls | 194,014 | 10 | held |
| `e41302e` | 35001 | 220 s, etcd1, TLS peers,http, sharded × 2, 32 MiB, flush 0, crowd 2000 | chaos, distant_backup, distant_primary, freeze_all, kill_all, small_clock_error, two_damaged_logs, wrong_clock_failovers | 177,739 | 12 | held, without `http_primary` |
| `e41302e` | 37001 | 170 s, etcd1, TLS none, sharded × 2, 64 MiB, flush 1, crowd 2000 | fill_disks | 195,143 | 7 | held |
| `e41302e` | 38001 | 150 s, etcd1, TLS none, sharded × 8, 32 MiB, flush 0, crowd 2000 | chaos, churn, distant_primary, empty_disk, failed_handover, flaky_calls, freeze_all, kill_all, two_damaged_logs | 113,458 | 11 | held |

That tester's `abreast-check run` passed, with 460,321 operations and 27 faults. So did the staged checks, but for `python_package` and `sentinel_library`, which lacked their libraries and set no scene.

### What was added

| | for | seen to fire |
| --- | --- | --- |
| faults `one_write_damaged_twice`, `torn_write` | B131, B182 to B184 | not run on a build with those bugs. `torn_write` has no full disk or sick member. |
| fault `damaged_logs_apart` | B173 | no. That bug also needs an older disk, so its script is the sharper test. |
| fault `greedy_neighbour`: a shared disk that another program keeps full | B162, B163, B179 | not run on a build with those bugs |
| fault `hiccups` | B175 | the same. It judges the writes, and not who is blamed. |
| fault `slow_link_and_late_clock` | B165, B178 | not in one run on `e41302e` |
| staged checks `refused_watch`, `pops_after_lrem` | B167, B169 | on `e41302e` |
| staged check `deadlines_after_a_distant_primary` | P114 | it found B189, and **fails in most runs until that is mended**, as `make promises` then does |
| a command by its name, in `python_package` | B170 | not run on a build with that bug |

Not added: HAProxy (B166, B176), node-redis (B168), an operator's recipes and `trust` (B171, B172), upgrades (B174), a restart with less memory (B164), blocks of millions (B177), long expired keys (B180), a slow source (B185), and three faults at once (B186 to B188).
A seed again gives other faults than it did. Seed 601 ran before the additions.

### The reviewer's runs

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `e41302e` | 32001 | 50 s, etcd1, TLS none, graph × 2, 32 MiB, flush 1, crowd 2000 | the tester's churn and wrong_clock_failovers | 88,206 | 3 | **failed** `http_primary` (11) |
| `e41302e` | 607 | 80 s, etcd1, TLS none, sharded × 8, 64 MiB, flush 0, crowd 2000 | damaged_logs_apart, slow_link_and_late_clock | 171,743 | 4 | held: it did not meet B173 or B178 |
| `c3341b3` | 601 | 120 s, etcd3, TLS peers,http, sharded × 2, 32 MiB, flush 1, crowd 5000 | any | 160,423 | 11 | held |
| `c3341b3` | 602 | 140 s, etcd1, TLS peers,http, sharded × 2, 64 MiB, flush 0, crowd 5000 | damaged_logs_apart, greedy_neighbour, hiccups, one_write_damaged_twice, slow_link_and_late_clock, torn_write | 183,030 | 7 | held |
| `721f0b8` | 603 | 150 s, etcd3, TLS all, sharded × 2, 64 MiB, flush 0, crowd 0 | damaged_logs_apart, greedy_neighbour, hiccups, one_write_damaged_twice, slow_link_and_late_clock, torn_write | 187,046 | 8 | held |
| `721f0b8` | 604 | 180 s, file, TLS none, sharded × 2, 64 MiB, flush 1, crowd 5000 | any | 286,181 | 13 | held |
| `721f0b8` | 605 | 120 s, file, TLS none, serial × 8, 256 MiB, flush 1, crowd 2000 | damaged_logs_apart, greedy_neighbour, one_write_damaged_twice, torn_write | 238,651 | 9 | held |
| `721f0b8` | 606 | 180 s, etcd1, TLS all, sharded × 8, 256 MiB, flush 0, crowd 0 | any | 375,322 | 13 | held |
| `daae485` | 608 | 100 s, etcd1, TLS none, sharded × 8, 256 MiB, flush 0, crowd 5000 | damaged_logs_apart, greedy_neighbour, kill_all, one_write_damaged_twice, operator_errs, rebuild, torn_write, two_damaged_logs | 200,730 | 10 | held |
| `8ed1067` | 609 | 120 s, file, TLS all, sharded × 8, 64 MiB, flush 0, crowd 0 | any | 210,741 | 9 | held |
| `8ed1067` | 610 | 110 s, etcd1, TLS peers,http, graph × 8, 64 MiB, flush 0, crowd 2000 | damaged_logs_apart, greedy_neighbour, hiccups, one_write_damaged_twice, slow_link_and_late_clock, torn_write | 230,592 | 7 | held |
| `8ed1067` | 611 | 105 s, etcd3, TLS none, sharded × 2, 64 MiB, flush 0, crowd 2000 | damaged_disk, down_to_two, etcd_member_and_primary, etcd_paused, freeze, old_value, primary_reaches_one_backup, primary_without_etcd, sigterm | 213,290 | 9 | held |
| `0ce3465` | 612 | 50 s, etcd1, TLS peers,http, sharded × 8, 64 MiB, flush 0, crowd 5000 | isolate, kill_primary, slow_link_and_late_clock | 124,584 | 3 | held |

| commit | options | operations | faults | result |
| --- | --- | --- | --- | --- |
| `721f0b8` | `--seed 21 --seconds 90` | | | could not be made: it was given no program |
| `721f0b8` | `--seed 22 --seconds 80 --large` | 484,360 | 18 | passed |
| `8ed1067` | `--seed 23 --seconds 80` | 792,378 | 19 | passed |

| commit | scenes | result |
| --- | --- | --- |
| `c3341b3` | the 25 earlier ones, then `refused_watch` and `pops_after_lrem` | held |
| `e41302e` | `refused_watch`, `pops_after_lrem` | both **failed**, as they should |
| `e41302e` | `deadlines_after_a_distant_primary`, three times | held |
| `721f0b8` | the same, three times | **all failed**: B189 |
| `8ed1067` | all 28 | held, that one too |
| `8ed1067` | that one, five more times | **four failed**: B189 |
| `0ce3465` | that one three times, and `clocks` | **all three failed**: B189. `clocks` held |

### The failure that was not the program's

11. `http_primary` learns each answer's epoch from the times in the nodes' logs, and the tester's faults set those clocks up to an hour wrong. The first history was not kept, so it cannot be judged again.
    But its report has epoch 48 half a second into the 25 switchovers of `churn`, in a run of 53 elections, which only a wrong time explains.
    A shorter run with those faults failed in the same way, 843 times, and its logs had epoch 9 an hour after epoch 10. It was then judged with the recorder's clock alone:
    its 2,622 answers of 200, in the order asked, came from 42 nodes in turn, exactly those of epochs 1 to 42. So no older primary answered after a newer one.
    The check is unchanged. This repository's faults set a clock back by 1.9 s at most, and have not misled it.

## The fourth series: B193 on

The load was about 30 to 100. No check or fault was added, so no run aims at B193 onwards: their scripts remain the sharper test.

### A tester's nine runs

They were on `f9b4d84`, before this batch of fixes, and found no bug. They had 2,133,731 requests, 405,382 acknowledged writes and 103 faults, and the first five played all 48 kinds between them.
The last four had each node on an ext4 of its own, with faults that are not in this repository: power cuts, overlapping faults (`chaos`) and others. Their numbers of members were not recorded.

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `f9b4d84` | 41001 | 150 s, etcd3, TLS peers,http, serial × 2, 32 MiB, flush 0, crowd 5000 | backups_without_etcd, damage_where_the_newest_writes_are, distant_primary, failover_with_a_backlog, kill_primary, one_write_damaged_twice, rebuild, slow_link_and_late_clock, two_old_disks | 229,646 | 9 | held |
| `f9b4d84` | 41002 | 150 s, file, TLS none, serial × 2, 256 MiB, flush 0, crowd 2000 | archive_at_failover, damaged_logs_apart, distant_backup, empty_disk, failover_with_a_backlog, freeze, hiccups, hot_backlog, one_write_damaged_twice, operator_errs, sigterm | 222,347 | 11 | held |
| `f9b4d84` | 41003 | 330 s, etcd3, TLS none, sharded × 8, flush 1 | backups_without_etcd, cold_queue, cut_one_way, damage_where_the_newest_writes_are, damaged_disk, damaged_logs_apart, distant_primary, down_to_two, empty_disk, failover_with_a_backlog, freeze, halves, hot_backlog, one_write_damaged_twice, operator_errs, sigterm_all, slow_backup, slow_link_and_late_clock, small_clock_error, stuck_primary, torn_write, twin, two_distant_backups | 445,707 | 23 | **failed** `wait` (12) |
| `f9b4d84` | 41004 | 170 s, etcd3, TLS none, sharded × 8, 256 MiB, flush 0, crowd 2000 | cold_queue, damaged_disk, etcd_member_and_primary, etcd_paused, etcd_value_lost, kill_all, old_disk, old_value, primary_without_etcd, sigterm_all, torn_write, twin, two_damaged_logs | 342,758 | 16 | held |
| `f9b4d84` | 41005 | 125 s, etcd1, TLS all, sharded × 2, 32 MiB, flush 0, crowd 0 | all_apart, greedy_neighbour, isolate, kill_backup, primary_reaches_one_backup, replace_member, restart_primary_at_once, storm, stutter, switchover | 291,888 | 14 | held |
| `f9b4d84` | 42001 | 120 s, etcd1, TLS none, graph × 2, 32 MiB, flush 0, crowd 2000 | power | 142,415 | 5 | held |
| `f9b4d84` | 42002 | 120 s, etcd1, TLS none, serial × 2, 64 MiB, flush 0, crowd 2000 | chaos, churn, failed_handover, freeze_all, power | 100,027 | 8 | held |
| `f9b4d84` | 42003 | 120 s, etcd1, TLS none, serial × 2, 64 MiB, flush 1, crowd 2000 | chaos, churn, kill_primary, power, resets | 242,244 | 9 | **failed** `wait` (12) |
| `f9b4d84` | 42004 | 120 s, etcd1, TLS none, sharded × 2, 64 MiB, flush 1, crowd 0 | churn, failed_handover, kill_primary, power | 116,699 | 8 | held |

12. The check assumes three backups, and the tester's harness can start more. The complaints that were printed are all of a `WAIT` that counted four, each of which showed the write, as is right with five members.
    The tester reported no bug. The history was not kept, so the reviewer could not judge it again.

### The reviewer's runs

`f0e5fe8` has the last fixes, those of B219 to B221. Every run is here.

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `a5188a2` | 701 | 110 s, etcd1, TLS all, sharded × 2, 32 MiB, flush 0, crowd 0 | distant_primary, hiccups, kill_primary, slow_link_and_late_clock, two_distant_backups | 120,543 | 5 | held |
| `a5188a2` | 702 | 110 s, etcd3, TLS none, sharded × 2, 256 MiB, flush 0, crowd 5000 | damage_where_the_newest_writes_are, damaged_disk, damaged_logs_apart, greedy_neighbour, old_disk, one_write_damaged_twice, torn_write, two_damaged_logs, two_old_disks | 175,812 | 9 | held |
| `a5188a2` | 703 | 120 s, etcd3, TLS all, sharded × 8, 32 MiB, flush 1, crowd 0 | distant_backup, empty_disk, etcd_value_lost, failover_with_a_backlog, slow_link_and_late_clock, small_clock_error, two_damaged_logs | 180,862 | 7 | held |
| `f0e5fe8` | 711 | 75 s, etcd1, TLS none, sharded × 2, 64 MiB, flush 1, crowd 5000 | damaged_logs_apart, greedy_neighbour, one_write_damaged_twice, torn_write, two_damaged_logs, two_old_disks | 134,856 | 7 | held |
| `f0e5fe8` | 712 | 75 s, etcd1, TLS none, graph × 2, 32 MiB, flush 0, crowd 5000 | distant_backup, slow_link_and_late_clock, small_clock_error | 107,409 | 3 | held |
| `f0e5fe8` | 713 | 70 s, etcd3, TLS peers,http, sharded × 2, 64 MiB, flush 0, crowd 5000 | halves, kill_all, kill_primary, old_disk, old_value, rebuild, sigterm, switchover | 105,222 | 9 | held |

| commit | `abreast-check run` | operations | faults | result |
| --- | --- | --- | --- | --- |
| `a5188a2` | `--seed 31 --seconds 70 --large` | 438,617 | 19 | passed |
| `f0e5fe8` | `--seed 32 --seconds 60` | 568,200 | 18 | passed |

| commit | scenes or scripts, each once | result |
| --- | --- | --- |
| `a5188a2` | all 28 scenes | held |
| `f0e5fe8` | all 28 scenes | held |
| `a5188a2` | the 10 cases of B194 to B196, B202 to B204, B206 and B210 | passed |
| `f0e5fe8` | the 14 cases of B197, B200, B211, B213, B214, B216 and B219 to B222 | The 10 mended ones passed. The open ones of B211, B213, B216 and B222 **failed**, as expected. |

The list gained P130 to P136. Three older rows that only pointed at an open bug, or did not name it, now say **BROKEN**: P41 (B207, B222), P105 (B85) and P116 (B86).

## An hour

`abreast-check run --seed 4001 --seconds 3660 --think-micros 8000 --ballast 2 --large` ran once, on `2ba1921`, with the machine's load at 40 to 70. It passed: 9,836,948 operations, 476 faults of all 30 kinds, and 400 failovers.
The gap in writes at a failover had a median of 0.64 s. Its worst was 0.69 s after a killed primary, 1.0 s after a frozen or isolated one, and 6.6 s after a lost copy.
The later fixes of the log's recovery, `accept-loss`, `trust`, full disks and the clock have had only the short runs above. `scripts/mutate-syncs.sh` was not run again after the fixes.

## The fifth series: B226 on

The load was up to 150. No check or fault was added or changed, so the scripts of B205 and B226 onwards remain the sharper test of those bugs. **No run lost a write or got a wrong answer.**

### An earlier tester's eleven runs

They were on `29b5690`. The record was lost but for these totals, so the reviewer could judge none of it again: 1,140,310 requests, and 94 faults of all 48 kinds. The 28 scenes and `abreast-check` passed. **Four runs failed** a check:

- Two failed `serving`: backups refused reads of expired keys during a stall of commits of 2.5 s. That was probably overload, but **it was not proved**, and it has no bug's number.
- One met the `TRYAGAIN` that is now B246.
- One was an artefact of the harness.

An hour's run was begun on that commit, and its result was lost.

### A tester's seven runs

They had 1,716,009 requests, 360,022 acknowledged writes, and 86 faults of all 48 kinds.

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `4e69073` | 801 | 150 s, etcd1, TLS peers,http, sharded × 2, 256 MiB, flush 0, crowd 2000 | distant_backup, distant_primary, freeze, hiccups, isolate, kill_primary, slow_link_and_late_clock, small_clock_error, two_distant_backups | 237,707 | 9 | **failed** `serving` (13) |
| `4e69073` | 802 | 150 s, etcd3, TLS none, serial × 2, 32 MiB, flush 0, crowd 5000 | damage_where_the_newest_writes_are, damaged_disk, damaged_logs_apart, empty_disk, greedy_neighbour, old_disk, one_write_damaged_twice, torn_write, two_damaged_logs, two_old_disks | 181,945 | 11 | held |
| `4e69073` | 803 | 190 s, etcd3, TLS all, sharded × 2, 256 MiB, flush 1, crowd 0 | backups_without_etcd, etcd_member_and_primary, etcd_paused, etcd_value_lost, kill_all, old_value, operator_errs, primary_without_etcd, rebuild, replace_member, sigterm, sigterm_all, switchover, twin | 250,362 | 16 | held |
| `4e69073` | 804 | 240 s, etcd1, TLS peers,http, serial × 8, 32 MiB, flush 1, crowd 5000 | all_apart, archive_at_failover, cold_queue, cut_one_way, down_to_two, failover_with_a_backlog, halves, hot_backlog, kill_backup, primary_reaches_one_backup, restart_primary_at_once, slow_backup, storm, stuck_primary, stutter | 308,769 | 19 | **failed** `serving` (14, 15) |
| `4e69073` | 805 | 150 s, etcd1, TLS all, graph × 8, 64 MiB, flush 0, crowd 0 | backups_without_etcd, cold_queue, distant_backup, distant_primary, down_to_two, primary_reaches_one_backup, replace_member, storm | 225,328 | 8 | held |
| `4e69073` | 806 | 150 s, etcd1, TLS none, serial × 8, 32 MiB, flush 0, crowd 2000 | archive_at_failover, cold_queue, damage_where_the_newest_writes_are, distant_backup, distant_primary, empty_disk, etcd_paused, etcd_value_lost, primary_reaches_one_backup, rebuild, stutter, switchover | 265,364 | 12 | **failed** `serving` (13) |
| `4e69073` | 807 | 130 s, file, TLS all, sharded × 8, 32 MiB, flush 0, crowd 0 | down_to_two, halves, kill_all, kill_backup, rebuild, replace_member, sigterm, slow_link_and_late_clock, small_clock_error, torn_write, twin | 246,534 | 11 | held |

13. [B246](../bugs/246-successor-refuses-new-readers.md), which is open: after `distant_backup` the successor refused reads on new connections for 0.23 and 0.56 s. That breaks P37.
14. [B240](../bugs/240-ready-flickers.md), which is open: a restarted backup began to serve, and then refused for 0.11 s. That breaks P42.
15. The tester found this second complaint to be the check's fault. Half a second after `all_apart` had healed, `settled` took a backup for recovered because its 2 s of freshness had not run out.
    Its link to the primary was still dead, so it was right to refuse for 0.42 s. `settled` should also ask for a small lag. It is unchanged, and this was not staged.

The self-test and all 28 scenes passed. So did `abreast-check run` for 90 s with seeds 41 (`--large`), 42 (`--crowd --rate 5000 --nuisance slow-command`) and 43: 1,788,856 operations and 57 faults.
The tester's own checker held in six runs of 2 to 7 nodes, with overlapping kills, freezes, handovers and rebuilds. So did its trials of paused replay, 4,400 switchovers, 1,200 more with two members away, and the expiry of large blocks.
Its staged scenes found [B239](../bugs/239-many-epochs-stop-elections.md) (2 of 2), and showed B240 (3 of 5; two set no scene) and B246 (3 of 3). Their controls passed, but for one of B246's, which met a single refusal in a quick failover; that script now lets 0.1 s pass.

### An hour, again

`abreast-check run --seed 5002 --seconds 3660 --think-micros 8000 --ballast 2 --large` ran on `2d9ec39`. It passed: 11,658,634 operations, 586 faults of all 30 kinds, and 473 failovers.
The gap in writes at a failover had a median of 0.60 s. Its worst was 0.65 s after a killed primary, 1.0 s after a frozen or isolated one, and 6.2 s after a lost copy. The fixes that came later have had only the short runs below.

### The runs on the merged fixes

Seeds from 901 are the reviewer's, who wrote none of the code. Those from 811 are a developer's, as far as they had ended when this was written.
The program that is called `443a787` here was built from that work half a minute before it was committed.

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `4292fa7` | 811 | 90 s, etcd3, TLS none, graph × 8, 256 MiB, flush 1, crowd 5000 | distant_primary, hiccups, kill_primary, slow_link_and_late_clock, small_clock_error | 219,194 | 5 | held |
| `4292fa7` | 812 | 90 s, etcd1, TLS none, sharded × 2, 32 MiB, flush 1, crowd 2000 | empty_disk, etcd_value_lost, one_write_damaged_twice, operator_errs, replace_member, torn_write, two_damaged_logs | 212,266 | 13 | held |
| `443a787` | 813 | 75 s, file, TLS peers,http, sharded × 8, 64 MiB, flush 1, crowd 5000 | backups_without_etcd, distant_primary, kill_primary, sigterm, switchover, two_damaged_logs | 183,137 | 9 | held |
| `4292fa7` | 901 | 90 s, etcd3, TLS none, sharded × 2, 256 MiB, flush 0, crowd 5000 | damaged_logs_apart, one_write_damaged_twice, operator_errs, replace_member, sigterm, slow_link_and_late_clock, switchover, two_damaged_logs | 235,799 | 9 | held |
| `443a787` | 902 | 60 s, file, TLS peers,http, graph × 2, 64 MiB, flush 1, crowd 2000 | distant_primary, slow_link_and_late_clock, small_clock_error | 158,930 | 3 | held |
| `443a787` | 903 | 40 s, etcd3, TLS peers,http, sharded × 8, 64 MiB, flush 0, crowd 5000 | damaged_logs_apart, operator_errs, replace_member, sigterm, switchover, two_damaged_logs | 111,825 | 6 | held |

| commit | check | result |
| --- | --- | --- |
| `c5c65b8` | all 28 scenes, once | held: all 105 checks, by its output; its exit status was not kept |
| `443a787` | `abreast-check run --seed 51 --seconds 45` | passed: 872,852 operations, 10 faults |

None of these runs had `distant_backup` or a backlog, which met B246 and B240, so they say nothing of those. The reviewer ran no script of `tests/bugs`.
The list gained P137 to P141. Three more of its rows now say **BROKEN**: P37 (B246), and P10 and P36 (B241).

## The sixth series: scripts and subscribers

The reviewer wrote none of the code, and read only the documents and the checkers. The programs were built with `--profile quick`. The machine's load was 60 to 180, and the data was in memory-backed files.
No run lost a write or got a wrong answer.

### What was added

The recorded run has two more client processes, so a seed's load is heavier than before. They move money between eight accounts, take a lock, publish and subscribe.
The older blocks learn their order from a journal key that every write appends to. That would make all scripts conflict, and hide a missed conflict on an undeclared key.
So each account carries its own version, and a transfer returns the two states that it replaced. A quarter of the transfers are plain blocks.

Seven checks judge that: `scripts_atomic`, `scripts_one_prefix`, `script_lock`, `messages_once`, `messages_in_order`, `messages_committed` and `messages_readable`. The self-test plants 19 violations for them, and each is caught.
None has been tried on a program with a planted bug. `feature_checks.py` has seven staged scenes: the limits of scripts, stored scripts, subscribers, a slow subscriber, copied folders, a restored etcd, and cursors.

### Before the last fixes

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `97b5eae` | 7101 | 40 s, etcd3, TLS peers,http, sharded × 8, 64 MiB, flush 0, crowd 5000 | freeze, kill_all, kill_primary, restart_primary_at_once | 38,390 | 5 | **failed** `messages_once` |
| `97b5eae` | 7102 | 120 s, etcd3, TLS none, sharded × 2, 64 MiB, flush 0, crowd 2000 | etcd_paused, kill_primary, old_disk, sigterm, slow_link_and_late_clock | 49,820 | 5 | held |
| `97b5eae` | 7103 | 120 s, etcd3, TLS peers,http, graph × 2, 256 MiB, flush 0, crowd 5000 | archive_at_failover, backups_without_etcd, cut_one_way, kill_backup, two_distant_backups, two_old_disks | 113,596 | 6 | held |
| `97b5eae` | 7105 | 120 s, etcd3, TLS peers,http, graph × 2, 64 MiB, flush 0, crowd 2000 | damage_where_the_newest_writes_are, failover_with_a_backlog, freeze, kill_all, rebuild | 49,591 | 5 | held |
| `97b5eae` | 7106 | 120 s, etcd3, TLS peers,http, sharded × 2, 32 MiB, flush 1, crowd 2000 | all_apart, cold_queue, down_to_two, stuck_primary, stutter, two_damaged_logs | 89,328 | 6 | held |
| `97b5eae` | 7107 | 120 s, etcd3, TLS all, sharded × 8, 32 MiB, flush 1, crowd 0 | distant_primary, empty_disk, hiccups, old_value, one_write_damaged_twice, switchover, twin | 105,466 | 7 | held |
| `97b5eae` | 7104 | 100 s, etcd3, TLS all, graph × 8, 64 MiB, flush 0, crowd 0 | damaged_disk, greedy_neighbour, halves, hot_backlog, primary_without_etcd, replace_member, restart_primary_at_once, storm | 251,733 | 8 | held |

Seed 7104 first ended in its first fault, which could not be set up (below). Its row is the run after that was mended.

| commit | check | result |
| --- | --- | --- |
| `97b5eae` | `spot_checks.py` | 25 scenes held. `large_things` **failed**. `long_absence` and `full_disks` could not be set up, and held once that was mended. |
| `97b5eae` | `feature_checks.py`, and an upgrade from `c0f0f06` under four writers | held |
| `97b5eae` | `abreast-check run`, 150 s: seeds 7111 and 7112 (`--large`, a file coordinator) | passed: 596,185 operations, 48 faults |

### On the merged work

| commit | seed | settings | faults played | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `8601f52` | 7201 | 150 s, etcd3, TLS peers,http, serial × 2, 256 MiB, flush 0, crowd 5000 | damaged_logs_apart, distant_backup, etcd_paused, isolate, kill_primary, old_disk, sigterm, slow_link_and_late_clock | 220,262 | 10 | held |
| `8601f52` | 7202 | 150 s, etcd3, TLS peers,http, sharded × 2, 32 MiB, flush 0, crowd 2000 | archive_at_failover, backups_without_etcd, cut_one_way, kill_backup, sigterm_all, torn_write, two_distant_backups, two_old_disks | 221,666 | 13 | held |
| `8601f52` | 7203 | 150 s, etcd3, TLS none, sharded × 2, 64 MiB, flush 0, crowd 5000 | backups_without_etcd, distant_primary, down_to_two, empty_disk, etcd_value_lost, failover_with_a_backlog, kill_backup, kill_primary, old_disk, stuck_primary, stutter, two_damaged_logs | 277,234 | 12 | **failed** `serving` |
| `8601f52` | 7204 | 150 s, etcd3, TLS all, sharded × 8, 256 MiB, flush 1, crowd 0 | damaged_disk, greedy_neighbour, halves, hot_backlog, primary_without_etcd, replace_member, restart_primary_at_once, storm | 229,916 | 10 | held |
| `8601f52` | 7205 | 150 s, etcd3, TLS none, sharded × 8, 64 MiB, flush 0, crowd 5000 | damage_where_the_newest_writes_are, etcd_member_and_primary, failover_with_a_backlog, freeze, kill_all, primary_reaches_one_backup, rebuild, slow_backup | 248,025 | 11 | held |
| `8601f52` | 7206 | 150 s, etcd3, TLS all, sharded × 8, 64 MiB, flush 1, crowd 0 | failover_with_a_backlog, freeze, greedy_neighbour, hot_backlog, kill_backup, sigterm, slow_backup, small_clock_error, stuck_primary, twin | 287,984 | 10 | held |
| `8601f52` | 7207 | 150 s, etcd3, TLS none, sharded × 8, 32 MiB, flush 0, crowd 2000 | all_apart, cold_queue, down_to_two, etcd_value_lost, operator_errs, stuck_primary, stutter, two_damaged_logs | 273,377 | 8 | **failed** `messages_once` |
| `8601f52` | 7208 | 150 s, etcd3, TLS all, sharded × 2, 64 MiB, flush 0, crowd 0 | distant_primary, empty_disk, hiccups, old_value, one_write_damaged_twice, small_clock_error, switchover, twin | 243,518 | 11 | held |
| `8601f52` | 7209 | 150 s, file, TLS all, sharded × 2, 64 MiB, flush 0, crowd 0 | all_apart, cold_queue, distant_primary, empty_disk, isolate, primary_reaches_one_backup, rebuild, replace_member, sigterm, sigterm_all, small_clock_error, torn_write, two_old_disks | 322,248 | 13 | held |
| `59940df` | 7301 | 100 s, etcd3, TLS all, sharded × 2, 64 MiB, flush 0, crowd 0 | kill_primary | 332,896 | 12 | held |
| `8d36d47` | 7401 | 75 s, etcd1, TLS none, graph × 8, 64 MiB, flush 1, crowd 2000 | archive_at_failover, damaged_disk, down_to_two, etcd_paused, etcd_value_lost, kill_all, old_disk, twin | 159,894 | 8 | held |

| commit | check | result |
| --- | --- | --- |
| `8601f52` | `spot_checks.py`, and the upgrade from `c0f0f06` | held: all 105 checks; 37,652 writes |
| all three | `feature_checks.py` | held: all 22 checks |
| `8601f52` | `abreast-check run`: seeds 7211 and 7212 (`--large`, a file coordinator) for 240 s, and 7213 (six nodes, `--crowd "--rate 10000"`) for 180 s | passed: 3,465,870 operations, 136 faults |
| `8d36d47` | `abreast-check run --seed 7411 --seconds 120 --large` | passed: 597,633 operations, 29 faults |

### Long reads on a small node

In seed 7203 a settled backup of 64 MiB refused one `SDIFF` after 0.74 s, with `TRYAGAIN the command could not finish on one prefix`. It had just logged that its checkpoints were behind.
The documents allow that, and did in 0.2. The check was left as it is. To compare the builds, a scene made two equal sets of 200,000 members. Three connections then wrote values of 1 MiB
flat out, while two ran `SDIFF` of the sets on one backup. Each pair ran side by side for 25 s, with four nodes each.

| `--memory` | `c0f0f06` refused | `8d36d47` refused | writes of each |
| --- | --- | --- | --- |
| 64 MiB | 6 of 275 | **131 of 211** | 4,063 and 3,703 |
| 64 MiB | 7 of 328 | **143 of 233** | 4,437 and 4,016 |
| 256 MiB | 6 of 414 | 4 of 359 | 5,491 and 4,788 |
| 256 MiB | 2 of 481 | 2 of 379 | 6,437 and 5,801 |
| 1 GiB | 0 of 533 | 0 of 444 | 10,573 and 8,767 |

Two earlier pairs at 64 MiB ran one after the other, for 40 s. `c0f0f06` refused 4% and 15%, and `8d36d47` 55% and 94%. The newer program was a `quick` build and the older a release build,
which may explain its lower rates and some of the refusals. The cause was not looked for. A guess is that a backup's replay no longer waits for checkpoints, so they come due sooner.

### Large writes at once

`large_things` sends 48 writes of 8 MiB at once, over TLS, and wants none refused. At a load of 150, 12 got `TRYAGAIN the primary is overloaded`.
In three more runs beside `c0f0f06`, `97b5eae` refused 0, 0 and 5, and `c0f0f06` refused 4, 0 and 3. So it is not new. The promise that such writes are only slowed conflicts with the one that no write waits over 3 s. The scene is unchanged.

### The failures that were the checkers'

- **A subscription on a loading node** is confirmed at once, and misses what is published until the node serves: up to 15 messages in seed 7101. The documents say so, and the first `messages_once` did not allow for it.
  It now counts from the node's first served read. Seed 7207 failed in the same way, since the check knew the operator's starts but not a node's own restart after `abreast recover`.
  Both histories pass the mended check, and neither seed was run again. A subscriber cannot see this gap unless it asks `INFO`; a `LOADING` error would be safer.
- **Two scenes and the fault `greedy_neighbour` moved killed nodes' folders** to a small disk. Such copies now count as having lost data, so the cluster rightly stopped.
  They now stop the nodes with SIGTERM before the move. The fault still kills all nodes twice, and now also requires them to recover before each move.

## After the last fix: B709

Every check of `make promises` ran once on the release build of `5b359e17`, with seed 5105. They ran four at a time on 16 cores, beside the full CI. All held.

| check | what it covered |
| --- | --- |
| `promise_check.py` | 90 s with etcd and TLS, through 11 elections |
| `zone_check.py` | 601,186 requests, on three layouts of zones |
| `keyspace_check.py` | 36,080 requests through 20 faults |
| `feed_check.py` | 372,234 requests through 22 faults, with 9 restores and a rolling upgrade |
| the spot, feature, data and client checks | 207 staged results |

`upgrade_and_roll_back.py` also passed against the real `defb7234`. It saved 109,790 blocks, and the longest gap in writes was 0.56 s.
None of these runs stages an open bug, so the promises that are marked as broken stay so.
