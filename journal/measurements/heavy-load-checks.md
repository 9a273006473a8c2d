# Outside checks of 0.3.0, at half of the peak load and beyond memory

The outside check had never run at over 15,500 writes a second, or on data of over about twice `--memory`.
`DBSIZE`, `SCAN`, `KEYS` and flushes had just been changed, and nothing judged them exactly while nodes failed.
A model that read only the documents added those checks, and then ran everything on the release's program.

## How the new checks were designed

- **One run of the load generator lasts through all the faults.** The older `--crowd` starts a new one every 20 s, which forgets what the last one wrote, and it passes over a run that gives no report.
  `--heavy` fails then. Its writes go under `ONCE`, so their outcomes stay known across a failover.
- **The generator's requests are not recorded.** Python judges about 4,000 requests a second, and the generator sends 600,000. So it checks its own answers, and the recorded clients run beside it.
- **`--beyond-memory` loads an old store,** since the generator then reads and removes members from all over it. The run fails unless `live_bytes` is that many times `--memory`. That is the stored size, about 28 bytes a member.
- **The rate and the size are separate options.** At first they were one. On eight idle cores, 40,000 writes a second on an old store gave 20,000, while 50,000 on a new store with 1 GiB gave 49,000 in the median second.
- **A heavy run takes fewer archives,** one every 40 to 80 s instead of 5 to 15, at 1 GiB a second. Each has every node read all its data, and at 20 MiB a second one of gigabytes could not end in the two minutes allowed. Every limit that is judged is the same.
- **The keyspace's model needs no total order.** Each writer has its own keys, so only flushes and swaps do not commute, and each write reads how many of those there have been.
  Writers therefore do not conflict, and a race on a shared count can show. After a lost reply, both orders are allowed for the positions in doubt.
- **The fault `damaged_values` damages what it then reads.** `damaged_disk` changes bytes at random, mostly in holes and garbage.
  The new one writes 32 marked values, finds them in the node's files, changes a byte of each, and asks that node for them. It fails if it finds none.
  On a build that ignores blocks' checksums it failed in both runs (seeds 105 and 106): all 32 damaged values were served.

`keyspace_check.py` is tested on 12 doctored copies of each record. Neither it nor the new scenes has been tried on a program with a planted bug.

## Rehearsals, on `d69fb746`

These ran on eight cores of a machine with a load of 25 to 90, but for 104 and 107, whose cores were idle. None found a bug in the store.

| check | seed | offered rate, and data | result |
| --- | --- | --- | --- |
| `keyspace_check.py` | 101 | | **failed:** `DBSIZE` and `KEYS` had five keys too many. The run's own probe of a lost zone had written them. It now writes no key, and the same seed passed. |
| `promise_check.py` | 102 | only `damaged_values` | passed |
| | 103 | 15,000, beyond 128 MiB | **did not start:** it loaded only 2.6 times `--memory`. It now loads more. |
| | 103 | 10,000, beyond 64 MiB | passed, at 4,800 a second |
| | 104 | 40,000, beyond 192 MiB | **not judged:** its time on the idle cores ran out. The generator had no wrong answer. |
| | 107 | 50,000 | passed |
| | 111 | 8,000, beyond 64 MiB | passed: 899,956 requests, 23 faults |
| `feed_check.py` | 108 | 4,000, beyond 32 MiB | passed |
| | 110 | 15,000, with an upgrade | passed |
| `zone_check.py` | 109 | 10,000, beyond 64 MiB | passed |
| both, as in `make test` | 1 | | passed |

| what a new scene found | why | what changed |
| --- | --- | --- |
| `BLPOP` in a script gave nil, and Redis 7.0 an error | [queues.md](../../docs/use/features.md#queues-and-blocking-commands) promises nil, but the page on scripts did not list that difference. | It does now, and the scene wants nil. |
| `DBSIZE` after an import differed from the source's, in two runs | The scene's helpers write two keys of their own. | The source gets them too. |
| A waiter on a backup was told of a cut after 6.9 s, and not the documented 5 | Probably the 5 s begin when the node stops serving, 2 s after the cut. | The manual says about 7 s. The scene allows 10. |

## The whole check, on `5421c0b1`

This was the release's program, built with profile-guided optimization. Up to seven checks shared one 32-core machine, whose load reached 110. For some minutes a build and other clusters ran there too.
Data was in memory-backed files, but for seed 50105. Each seed and scene ran once. **No saved write was lost and no reply to a client was wrong, but two runs failed.**

| check | seed | offered, median and mean writes a second | `--memory`; stored data, MiB | recorded requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `promise_check.py` | 50101 | 200,000; 198,941; 171,499 | 4,096; 0 to 2,376 | 585,822 | 13 | **failed** `serving` |
| `zone_check.py` | 50102 | 200,000; 200,772; 197,504 | 4,096; 0 to 684 | 100,130 | 10 | passed |
| `feed_check.py` | 50103 | 200,000; 199,602; 190,111 | 3,072; 30 to 421 | 68,699 | 4 | passed |
| `promise_check.py` | 50104 | 60,000; 59,353; 53,195 | 256; 1,185 to 2,220 | 707,228 | 21 | passed |
| `zone_check.py` | 50105 | 10,000; 9,979; 10,011 | 64; 304 to 412 | 95,579 | 9 | passed |
| `feed_check.py` | 50106 | 10,000; 9,964; 9,818 | 64; 357 to 416 | 196,964 | 12 | passed |
| `keyspace_check.py` | 50107 | light | | 39,515 | 20 | passed |
| `zone_check.py`, three layouts | 50108 | light | | 429,123 | 54 | passed |
| `feed_check.py --next` | 50109 | light | | 329,415 | 22 | **failed** `restored_point` |
| `promise_check.py` | 50111, 50112 | light | | 1,594,995 | 53, of all 49 kinds | passed |
| 58 staged scenes | | | | | | all 215 checks held |

The longest judged gap in writes was 3.1 s. Writes resumed at most 1.5 s after a zone was lost, and a rolling upgrade stopped them for at most 0.14 s.
`down_to_two`, which [had failed on starved CPUs](zone-and-queue-checks.md#what-failed), was played once and passed. `abreast-check` ran only as part of `make test`.

### What failed

Neither run was repeated, and neither check was changed. Neither cause has been found.

- **A healthy primary handed over (seed 50101).** It was 23 s into `slow_link_and_late_clock`, which slows no disk, and the machine's load was about 110.
  The primary logged "this disk is far slower than a backup's", and another served 80 ms later. The old one turned away 32 reads over 1.3 s, as after any handover.
  A guess is that starved CPUs made its syncs look slow. The test's library for wrong clocks may have added to that, since it reads files at each sync and each reading of the time of day.
- **`check-backup` named a flush that nobody sent (seed 50109).** It listed record 646055 beside the run's one `FLUSHALL`, at 1016365.
  That record was written 1.8 s into `cut_then_destroy`, so near an election, and after a finished upgrade. No client sent a flush then, and `CHANGES` lists none.
  Every node, and the clusters restored to before and after it, equalled the model. So only the report seems to be wrong, but an operator who trusts it would restore too early a point.
  The command was `feed_check.py PROGRAM --seed 50109 --crowd 5000 --next NEXT`.

That run also showed that `restore`, just after a flush in the background, counts the flushed keys in the total that it prints. No check judges that total.

### After the last fix

A review then found that `PING` could overtake a burst of messages, which the scene `message_before_ping` had missed by sending one at a time. The scene now sends bursts too, and fails on `5421c0b1`.
On a release build of `70071b30`, which has the fix, it held. So did the seven other short scenes of `client_checks.py`, and 22 s of `promise_check.py` (seed 50120). The rest was not repeated.

## In sum

The runs recorded 4.1 million requests through 218 faults, on one overloaded 32-core machine. No saved write was lost, and no reply to a client was wrong. **Two runs failed:** one by B276, which is mended, and one by a mistake of the check itself (B274).

| load | runs | faults | result |
| --- | --- | --- | --- |
| 200,000 writes a second offered, and 171,000 to 198,000 carried through the faults | 3 | 27 | two passed. In one, a healthy primary handed over. |
| data of 4.6 to 8.7 times `--memory`, at 10,000 to 60,000 writes a second | 3 | 42 | passed |
| light, with every kind of fault and a rolling upgrade | 5 | 149 | four passed. In one, `check-backup` named a flush that never happened. |
| 58 staged scenes | | | all held |

The runs at 200,000 began on empty stores, and played only some kinds of fault. All runs but one kept their files in RAM, so they say little about slow reads of a disk.

A later build has had [one lighter run of every check](promise-checks.md#after-the-last-fix-b709), and all held.
