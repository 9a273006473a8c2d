# Checks of the promises, after the fixes

An independent review ran the checkers on each batch of fixes. [The list](../tests/promises/PROMISES.md) has the results by promise, and this page has every run.
The machine had 32 cores and a load of 30 to over 800, so the runs say little about speed. All data was in memory-backed files, and no run was longer than a few minutes.

**No run on the mended builds lost a write or gave a wrong answer.** One bug was found, [B94](bug-94-kept-logs-fill-shared-disk.md), which `a240445` has too.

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
2. The new check `wait` required a backup to show the write after `WAIT 1`. [clients.md](../docs/clients.md) promises that only for a larger number. The same history passes the corrected check.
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
