# The promises of 0.4.0, checked under load and faults

A model that wrote none of the store's code ran these checks. [One of them is new](../decisions/check-of-current-reads.md).

## Before the release's build

These ran on six cores, two or three clusters at a time, on a machine whose load was 60 to 150. The builds were from `3011e0ec` to `1de7d997`.

| check | seed | result |
| --- | --- | --- |
| `current_check.py` | 1 to 4, 7 | **failed** `current` in all five, by [B756](../bugs/756-ping-overtakes-an-invalidation.md), which is mended. Seed 1 also failed by running `accept-loss` too early. |
| | 5 | passed, at 10,000 writes a second, beyond memory on a real disk |
| | 8 | **failed** `writes_resume`: a primary that was stopped for half of the time handed over after 10.5 s, where the check allows 10. Its backups shared six cores with another cluster, and a successor must be far less starved than the primary. The other four such faults took 3.9 to 5.0 s. |
| | 8, two regions | passed |
| `promise_check.py` | 6; 10, beyond memory | passed |
| `feed_check.py --next`, `forgetful_check.py`, `abreast-check` | 6 | passed |
| `keyspace_check.py`; `zone_check.py`, beyond memory | 8; 9 | passed |
| 57 staged scenes | | 56 held. `long_absence` was cut short by a SIGTERM from outside the test, probably from a benchmark's clean-up (`7681421a`). |

### Attacks on late changes

Their scripts were not kept.

| change | what was tried | result |
| --- | --- | --- |
| `9733330c`: a write waits through a brief lapse | 36 freezes and cuts of all backups, of 0.3 to 4 s, some with a SIGTERM or a switchover. 160 connections sent eight kinds of write. | Held. All 26,179 acknowledged writes were there once and in order, and no refused one was. While the primary kept its role, writes that came early in a lapse succeeded if it lasted up to 1.7 s, and were refused at 1.9 s otherwise. |
| `3011e0ec`: an archive begins again after a rebuild | 1,391 archives of a node that was ordered rebuilt 214 times | All 1,238 that were made were whole and current. **The other 153 failed** with "not confirmed by the primary", though nothing differed. After `1de7d997`, 1 of 45 failed, and only said that it could not hold a checkpoint. |
| B756's fixes | `PING` and `GET` with a cache, while all backups were killed or cut off for 9 s | None hung. The longest wait was 2.0 s. |
| `7e18c37d`, `e0173175`: the cache of answers | 560,000 reads of sorted sets that were deleted and made anew, beyond memory, with the page cache dropped by turns | All were right. A node of 400 MiB peaked at 466. |

`accept-loss` also said "the cluster can go on without a loss" during an election that could not succeed. `5405ebb7` mends that.
