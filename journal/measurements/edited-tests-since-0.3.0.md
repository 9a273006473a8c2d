# A review of the edits to tests and promises since 0.3.0

The reviewer wrote none of them. Pure additions are left out. No Rust test was built or run. Each run was made once.
"Old" and "new" are the script's versions, and "now" is the new program.

## Weaker or doubtful

| file | change | verdict | checked |
| --- | --- | --- | --- |
| `saved_replies_block_flushall.py` (B267) | Requires the saved reply, in place of `-TOOOLD`. | Stricter about replies, but **weaker** about room. `-TOOOLD` was its only sign of a wipe, so a flush that answers OK and frees nothing would pass. It should store some data, and require the room back. | Ran. Old: passes on 0.3.0, fails now. New: fails on 0.3.0, passes now. |
| `full_disk_with_reserve_lost.py flush once` (B267) | None, but the limit that it has to pass went from 256 KiB to 2 or 5 MiB. | **Doubtful.** Its 60 clients save about 0.7 MiB, which is no longer "more replies than a FLUSHALL writes again". It needs over 5 MiB. | Read. Two copies, with 60 and 600 clients, were cut off after 80 s with no verdict. |
| `sim/src/coordinator.rs` | Every swap that a full coordinator refuses, and half of those that are lost, are reported as void. Their outcome was unknown before. | Slightly **weaker.** It follows the product, but a swap that reaches a full coordinator never has an unknown outcome now. Some should. | Read |
| `sim/src/driver.rs`, `sensors.rs` | `restores_may_hide` is off but in two stories, and `leaves_log` is always false. | As strict as before, but **doubtful.** With etcd the product has the first on, so the random runs do not use its rule for elections. | Read |
| `contract/pubsub.rs`, slow patterns | 2,000 `SUBSCRIBE`s, in place of 1,000 pairs with `UNSUBSCRIBE`. | As strict for `SUBSCRIBE`, and **weaker** for `UNSUBSCRIBE`. The old demand contradicts B273's fix, but the test no longer ends a subscription beside slow patterns. That can wait 10 s and cost the connection. | Read |
| `cases.txt`, B257 with two nodes | From open to mended. | The case is stricter, but closing the bug is **doubtful.** Its journal entry says that keys still end early if both clocks of a lone peer jump. That has no open case, and P30 and `guarantees.md` no longer mark it. | Ran. The script is unchanged. It passes now, and fails on 0.3.0. |
| `runner/cases.py`, `main.py`, `test_runner.py` | The known issues are read from the README. | As strict. But **the check fails:** the README has B257, and lacks B453, B458 and B460. | Ran the check and its unit test, which passes. |
| `PROMISES.md` | Q1 to Q118 are added. | **Doubtful.** Q12 says the opposite of B270's fix. Q21's "finishes with the old code" has left the manual. No row names B453, B458 or B460. | Read |
| `compatibility.md` | One more case of `EXEC` giving nil with no change. | A **weaker** promise. It is B280's recorded cost. | Read |
| `limits.md` | A writing block with `INFO keyspace` holds up other writes. Blocking commands wait for a lease, and subscriptions for the node. A closing connection may stay longer. | **Weaker** promises of waiting, and none about data. | Read |
| `clients.md`, `queues.md`, `time.md` | `ONCE` may remember for longer. A timeout may come 1 s late. More commands are refused while clocks disagree. | **Weaker** promises of waiting and availability. | Read |

## As strict, or stricter

| file | change | verdict | checked |
| --- | --- | --- | --- |
| `cases.txt`, `full_backup_never_sees_deletions.py` (B48) | `partly` is mended, and `beyond` is open. | Stricter. `partly` keeps its sizes and its 40 s. | Ran. Old `partly` passes now, new `partly` fails on 0.3.0, and `beyond` fails now. |
| `stopped_follower_leaves_log.py` | The mode `down`. | As strict | Ran. Both modes pass now, and fail on 0.3.0. |
| `wait_after_once_repeat.py` | Waits until the backup has stopped. | As strict | Ran. It passes now, and fails on 0.3.0. |
| `sim/tests/sim/seeds.rs` | Fourteen searches begin at later seeds. | As strict. Each new seed is within the old search of 100,000. The promises, the run without the weakening, and the 7,000 random runs are the same. Three moved far: `ElectLongest` by 29,102, `ShrinkToOwnZone` by 4,327 and `CountAnyStuckLog` by 2,428. So the random runs seldom meet those cases. | Read |
| `sim/src/fault.rs`, `world.rs`, `tests/sim/zones.rs` | Code is moved or shared. | As strict | Read |
| `clock/tests/*.rs`, `contract/clocks.rs` | New scenes, and nine more required refusals. | Stricter. No tolerance has changed. | Read |
| `contract/recover.rs` | One more required refusal, and two tests. | Stricter. No older test of `accept-loss` is edited. | Read |
| `contract/released_data.rs` | Shared with recordings of 0.3. | As strict. Only the new test of 0.3's copied folders uses `accept-loss`, and it compares every reply. | Read |
| `contract/pubsub.rs`, restart | Subscribes again after `-LOADING`. | As strict. It still forbids an old message, and a new test requires the refusal. | Read |
| `once/tests.rs` | Time passes in steps. The test of trimming has ten times the bytes, and no room. | As strict. The minutes and assertions are the same, and the old size must now keep every reply. | Read |
| `script_checks.py`, `script_selftest.py`, P150, F13 | A loading node is no longer excused. | Stricter | Ran `promise_check.py --self-test`, which passes. |
| `mixed_run.py`, `keyspace_run.py` (B274) | The probe is a `PUBLISH`. | As strict. It must be committed too, and the judge is unchanged. | Read |
| P196 | "A backup", for "a node". | Narrower in words. `queues.md` has the primary's case. | Read |
| `limits.md` | Subscriptions count against the budget. A wait after a pause has 2 s at most. | Stricter | Read |
| `coordinator.rs`, `against_redis.rs`, `admission/tests/model.rs`, `migrate/*.rs`, `scripts/*.rs` | Shared functions, and a field whose default keeps the old scenes. | As strict | Read |
| Tests in `access.rs`, `cache.rs`, `translate.rs` and `crash_tests` | They follow changed calls, or have moved with all their cases. | As strict | Read |
