# Edited tests, run on their bugs

A reviewer who wrote none of them checked the edits to existing tests since `28b61ec7`, and the earlier ones that [had only been read](../decisions/strict-tests.md).
Bugs were planted in one `quick` build, each behind an environment variable. With no variable set, each test that was given a planted bug passed.
Each result is of one run on a busy machine, unless it gives a count.

## Tests that missed a bug

| test | the bug | outcome |
| --- | --- | --- |
| `follow::a_busy_source…`, with its frequent `FLUSHDB` back | some `INCR`s in databases 4 to 9 are applied twice | **Weaker.** It passed 3 times of 3, since the flushes erase the evidence. Its earlier form failed 3 times of 3. Both forms now run |
| the promise checker's `serving` | a settled primary's lease lapses briefly (a doctored record) | **Weaker since `8c63e63d`,** which has reads wait such a lapse out. It now counts `NOREPLICAS` in a settled cluster too. During a fault it still judges only reads |
| B262's script, which was not edited | an overtaken read does not turn to the checkpoint | **It passed 4 times of 4,** with no read refused. A new case with longer reads failed 4 times of 4. It needs 4 reads where the plain case needs 9, since the mended build answered only 4 to 8 in ten runs |
| `a_busy_source…` | `IMPORT BEGIN` ignores the mark, or the database | It passed. `a_write_that_fails…` hung with both bugs. The new `a_block_runs_only_in_its_turn…` fails on each |
| `mvcc::lock_free` | an evicted key leaves the index before it enters the filter | It passed 9 times of 9. A new test stages that race, and fails on it |
| the fuzzer's short run | no limit on CPU time | It passed, in the three rounds that fit. So did the old forms on `28b61ec7`, in two. **Left** |
| the checker's `damaged-disk` and `damaged-metadata` (`dd03e4a3`, and the manifest's next format) | blocks' checksums are ignored | The parser finds the runs, and the faults hit them. One run of 7 faults scribbled on the pool once, and passed. **Not shown to catch this** |

## Tests that failed on their bugs

| test | run on | how it failed |
| --- | --- | --- |
| B259, B260, B261, B265 and B266, whose scripts were not edited | `28b61ec7` | each with its bug's symptom |
| `a_busy_source…`, with the flushes | `FLUSHDB` is dropped; `SWAPDB` is dropped | the data differs |
| `import::an_unfinished_copy…` | others' writes go unnoticed; only keys' names are compared; the old copy stays | the import goes ahead, or the data differs. It no longer expects a restart once another's key is deleted again, which the documents now refuse too |
| `tracking::prefixes…` (`00c88bd4`) | `NOLOOP` is ignored; a backup announces nothing | a wrong message; none. The product was right: a write that becomes readable on a backup after tracking began must be announced |
| `crash_tests::archive` | no sync of the files; none of the folder; the store is not installed | damaged; gone; no data |
| `mvcc::headers`, `mvcc::lock_free` | an older version is lost; an eviction is not noted; a chunk is freed early | wrong values, in the first; both; the second |
| the fuzzer's short run, with its new forms | a budget of 6 GiB for requests | memory, in round 0 |
| Python's `test_without_once…` | an uncertain write is sent again | no `UncertainWrite` |
| B93's `huge_record_stops_heartbeats.py` | a seal runs under the driver's lock | `NOREPLICAS` |
| B93's `huge_record_meets_another_seal.py` | the same | only because a failover followed. It now writes too, and is told `NOREPLICAS` |
| B149 (`1d800a08`) | a leader is named before it serves | it answered as a backup |
| B244, both cases (`d6edfb91`) | a successor need not reach the coordinator | no writes; no switchover. Both were in epoch 1, which the older verdict passed |
| B228 (`f8502577`) | a deadline follows the last members | a list with no deadline |
| B250 (`f8502577`), `every_way_of_reading…` (`73501171`) | only database 0 is copied | a key is missing |
| the two tests of TLS whose set-up `21a595fe` changed | no channel binding; a close beneath TLS is an error | the go-between gets in; the connection is dropped |
| `PromiseFromDisk` (`42ce60cf`) | its own weakening | the test finds the lost write |
| B240, B241 and B264 (`bff7e402`), new or not edited | `b7ed51c` | B240 in 3 runs of 4. B264 at the first of its three faults |
| B242 `tls`, B243's `hang_up_loses_tail.py` and B246, not edited | `c0f0f06` | each with its bug's symptom |

## Only read

None of these is weaker.

| edit | why |
| --- | --- |
| `notifications`, the commands' `table.rs`, Valkey's harness | They follow new features, and excuse fewer commands |
| `zone_check.py`; tests of `verify`, the pool's tally, transactions and the generator's texts | The code moved |
| the expiry tests, `optimistic/tests.rs`, `window.rs`, the engine's histories, the tests of the load's judge, `log_archive.rs`, `once/tests.rs` | New signatures, with the same or more assertions |
| `full_disk_with_reserve_lost.py` | It gained a mode. That one was run, and failed on `142e6b61`, which has B267 |
| `renewed_deadlines` (`3b5f6337`) | Its deadlines went from 40 and 55 s to 65 and 77 s. The time allowed after each is the same |
| `37217b8c`, `5af1da64`, `b232a255`, `816b0c77`, and the tests that `953f3519` moved | They add checks, or change only costs and places |
