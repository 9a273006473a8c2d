# A review of the edits to tests and promises after d1350eb8

The verdicts are those of two models, and neither wrote any of the edits. The first read every change to an existing test or promise up to `4543cf46`, and ran nothing.
The second read those from there to `0eb35fb2`, and looked at what had become of the first's objections. Its runs were made once, on a busy machine, unless a count is given.

| file | change | verdict | checked |
| --- | --- | --- | --- |
| `lone_new_log_waits_for_ever.py` | It waits for states, and the offer must keep the old store. | **Looser in time,** and still so: the offer may take 50 s, and had 20. Its verdict is stricter | Fails on `d1350eb8`. Its modes `other` and `running control` pass there |
| `server/parking.rs` | It waits for the checkpoint, and retries nothing. | Stricter than at `d1350eb8`. **Still looser** than before `489f4c5f`: a checkpoint need not end within 3 s | Read |
| `cases.txt` (`767945d5`) | B610 and B611 run alone. | **Less load.** B611's script has timed sleeps. No reason is recorded for B610, whose backup has 0.5 s to hear a heartbeat | Read |
| `full_disk_leaves_log_deleted.py` | The filler leaves the reserve alone. A deletion must be taken, and the keys are checked after the restart. | **A milder scene,** with a stricter verdict. B694's case has the disk without a reserve, but no case fills it during a checkpoint | `idle` fails on 0.3.0, and the plain mode passes there. The old script passed 6 runs of 6 with B694's fix |
| `popped_jobs_keep_disk_full.py` | Its client follows the primary. | As strict about the room, with the same pops and 60 s. **It no longer notices** a broken connection or a change of primary | Fails on 0.3.0, across such a change |
| `contract/pubsub.rs` | `fc283075` dropped the second client and its last message. `0c323b3f` has them again, in two tests. | Was weaker, and is now as strict. The last message may come early only once the slow subscriber has gone | Read |
| `contract/clocks.rs` | `b747e2f3` waited for the advice. `e0815c27` asserts it at once again. | Was looser, and is now as strict. The cause was B685 | Read |
| `follower_stalls_after_authority_rotation.py` | The scene waits up to 30 s for a status without trouble. | As strict: the verdict and its 60 s are the same | Fails on 0.3.0 |
| `deleted_store_folder_is_not_rewritten.py` | The deletion is repeated until it succeeds. | As strict | The old and the new script each failed 3 runs of 4 on 0.3.0 |
| `full_backup_goes_by_own_links.py` | Its rig moved to `lib`, and its cases are mended. | As strict | Both fail on `d1350eb8` |
| `archive_waits_on_dead_connection.py` | The new mode `request`. The old one takes the same steps. | Stricter | The new mode fails on `d1350eb8` |
| `log/disk.rs`, `crash_tests/archived_log.rs` | A file takes the place of the log's folder, which is now made again. A helper is split in two. | As strict: the assertions are the same | Read |
| `deletions_use_up_reserve.py`, `rebuild_without_room_stops_writes.py` | One waits for the merges to rest, and the other counts the reserve in its room. | Only the scenes changed | Read |
| `flush_with_little_room.py` | New modes. | As strict. `backlog long steady`, which shows B588 every time, is **still not a case** | Read |
| `cluster/main.rs`, `engine/damage.rs`, `sim/rebuilds.rs`, `sim/rollbacks.rs`, `storage_rig.py`, and the other scripts that changed before `4543cf46` | New modes, checks and waits for scenes. `files_are_put_back.py` kills after 4 s again. | As strict, or stricter | Read |
| `cases.txt`, after `4543cf46` | B646 and B678 are mended. No mended case was opened, removed or made to run alone. | Stricter | Read |
| `PROMISES.md` | Marks come and go, and Q119 is new. No promise's words have changed. | As strict. The marks that the first reviewer missed are there, and every open bug has one. **Q116 stays broken** on a full disk, as the price of B395's fix, with no open case | Read, and compared with `cases.txt` |

The first reviewer's corrections to the README, the changelog and the manual have all been made.

One edit came after this review, and nobody else has checked it. `merge_outgrows_its_inputs.py` once could not set its scene, since a write was still accepted after its disks had been shrunk twice.
It now shrinks them until a write is refused, up to six times. Its workload and verdict are the same, and it passed 7 runs of 7, each in two rounds.
