# A review of the edits to tests and promises after 3e800ce6

The reviewer is a model, and wrote none of them. The review ends at `9afbf1a2`. Pure additions are left out. No Rust test was built or run. Each run was made once, on a very busy machine.
"Old" and "new" are the script's versions. "Before" is the program before these changes, and "now" is a build of `798388b2`, which lacks the last commits.

## Weaker or doubtful

The three rows about the witness have since been [put right](weakenings-beside-the-witness.md).

| file | change | verdict | checked |
| --- | --- | --- | --- |
| `full_disk_with_reserve_lost.py flush` (B100) | The other program goes on taking room, so that deletions are still refused. | **Weaker.** They are refused for room, before any backlog forms, so it [passes with its bug planted](eased-tests-put-back.md). Only unit tests guard B100, as its entry says. It needs a scene in which a write gets "overloaded", which `flush_with_little_room.py backlog` has since added. | Ran. Old: no scene now, twice. New: passes now. The planted bug was not run again. |
| `sim/losses/recovery.rs`, `guarantees.md`, P39 | "A power cut and a lost disk need no operator though a member is long gone" is reversed, and needs `accept-loss`. | Stricter about data, and a **weaker** promise of availability. It is the [recorded price](../decisions/latest-value.md) of B85's fix. P39 is newly broken by B583, where 0.3.0 fails over. F4 does not list the new waits. | Read |
| `sim/losses/witnesses.rs`, `a_backup_leaves_only_once…` (`2aeb39fe`) | `needs`, in place of `story`. | **Weaker** than when it was added. It has 10 seeds for 20, and `DropLastWitness` must lose a write on one of them, not on all. The commit changes the product, and gives no reason for this. | Read |
| `sim/seeds.rs`, `node/witness.rs` | `ElectLongest`, `PromiseFromDisk`, `CommitInOwnZone` and `CountUntilTick` also switch the witness off. | **Weaker.** Each of their tests now removes two rules. A search of twelve minutes found neither of the first two by itself, so the random runs are no longer shown to catch those bugs in the product as it is. | Read |
| `commands/behaviour.rs`, `scans.rs`, `upgrading.md` | `a_cursor_of_version_0_3_resumes…` is deleted, and a unit test requires the opposite. | **Weaker,** as the price of B511's fix. A scan from 0.3 may start again once after the upgrade. It skips nothing, but P27 says that a cursor is good for ever. | Read |
| `cases.txt` (B490) | The open case is removed, and the bug counts as mended. | **Doubtful.** Its script needs 0.3.0's program, and nothing runs it. A unit test checks only the stored bytes. | Read |
| `sim/losses/witnesses.rs`, `the_coordinator_stands_in…` (`5b9b945b`) | An isolated third member, in place of one with a stuck disk. | **Doubtful.** The assertion is stricter, but a stuck disk is left only to that file's random schedules. | Read |
| `limits.md`, `queues.md` | A half-closed client's blocking pop ends its requests once it has been held up for 0.5 s. A pop at its timeout may pass waiters that are held up, and later waiters may pass a client that does not read. | **Weaker** promises, for B537, B509 and B488. Q7 and P172 have none of these exceptions. | Read |
| `scripting.md`, `time.md`, `disk-space.md`, `failover.md`, `deploying.md` | A script that waits for `TIME` can have others refused. A write of over 8 MiB waits for room. A node with a stuck checkpoint gives no archive. Writes may wait for etcd, which needs more quota. | **Weaker** promises of waiting and availability, and none about data. | Read |

## As strict, or stricter

| file | change | verdict | checked |
| --- | --- | --- | --- |
| `retaken_own_key_is_deleted.py` (B493), `remade_value_cuts_short_history.py restored` (B85) | A proxy sets the race. No primary is required on the old value. | As strict | Ran. Old: no scene now. New: fails before, passes now. |
| `library_load_ends_all_guards.py` (B482), `rebuild_ends_running_archive.py` (B453), `accept_loss_uses_fork.py unused recover` (B88) | A shorter wait, and the mode `flush`. A lower limit on files. The fork must be named. | As strict, or stricter | Ran. New: fails before, passes now. |
| `deaf_subscriber_stalls_queue.py` (B488) | Both waiters must be served. | Stricter | Ran. New: fails before. |
| The scripts of B107, B108, B139, B140 and B171, and `sim/losses.rs` | Second histories are staged by `serve_old_value` and `BelieveValue`. | As strict. Stories of a noticed restore also run with the product's own rule. | Read |
| `sim/seeds.rs` | Thirteen searches begin at later seeds. | As strict. Each is within the old search of 100,000. `CountLeaving` moved furthest, by 10,475. | Read |
| `sim/last_copies.rs`, `losses.rs`, `coordinator.rs`, `cluster/room.rs` | Waits and faults that set the scene. | Timing changed, but no assertion was eased, and the weakenings must still show. | Read |
| `sim/src` | Full backups, unknown refusals, late watermarks, and one more promise. | Stricter | Read |
| `clock/tests`, `admission/tests`, `contract`, `engine/paring.rs`, `once/tests.rs`, `crates/check` | Old limits are back, excuses are gone, and there are more cases. | Stricter. The deleted test of the clock was the weaker twin of a restored one. | Read |
| `migrate/commands.rs`, `resume.rs`, `follow.rs` | Some harmless swaps no longer fail an import. | As strict. They require the right data instead, and new rows require the failures. | Read |
| `told_time.rs` | `TIME` no longer runs on from the commit. | Those assertions described B489, whose script is a mended case. | Read |
| `small_backup_refuses_long_reads.py` (B262), `full_disk_with_reserve_lost.py flush once` (B267), other scripts with new modes | A longer read, and more saved replies. | As strict, or stricter | Read |
| `cases.txt` | Open cases become mended, three of them `alone`. | Stricter. No mended case was opened or removed. | Read |
| `tests/promises` | P33, P161 and P196 are tighter, and so are the judges. | Stricter. No promise's own words are weaker than at `3e800ce6`. | Read |
