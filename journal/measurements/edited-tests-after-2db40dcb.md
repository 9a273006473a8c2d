# A review of the edits to tests and promises after 2db40dcb

The reviewer is a model. It read every changed line of an existing test or promise up to `c95c454d`. It wrote only the edits of the last section. Each run was made once, on a busy machine. "Before" is a build of `2db40dcb`, with its Python package.

## Edits

| file | change | verdict | checked |
| --- | --- | --- | --- |
| `server/once/tests.rs` | `FLUSHALL` must forget nothing, and the later finish of that flush trims as it used to. | Stricter | It fails if the flush itself forgets |
| `cluster/main.rs`, `a_primary_whose_log_fails…` | A file takes the log's place, since a renamed folder is now put back. | As strict: the assertions are the same | Ran. No bug was planted |
| `server/parking.rs`, `an_attempt_at_a_block…` | A block is sent again after "overloaded", and after no other reply. It had failed so under load. | As strict about its subject, since a trace of a refused attempt would fail the next. **It no longer requires** that a checkpoint of 64 MiB ends within 3 s | Ran. No bug was planted |
| `sim/losses/witnesses.rs` | `DropLastWitness` must lose a write on all 20 seeds again. | Stricter | Ran, with its mutation |
| `sim/zones.rs`, `laggards.rs` | `CommitInOwnZone` and `CountUntilTick` are caught with the witness on. The old scenes still have to hold. | Stricter | Ran, with their mutations |
| `sim/seeds.rs` | Two searches say that they switch the witness off, with the same seeds. New stories catch each mutation alone. | As strict, and the stories are stricter. Random runs are still not shown to catch those two with the witness on | Ran the stories |
| `sim/last_copies.rs`, `sim/src` | A command's new name, a new fault, and a new reason to halt, which the old assertion covers. | As strict | Read |
| `loss_of_nothing_loses_writes.py`, `new_log_is_given_up.py`, `new_log_keeps_old_store.py` | New modes. The old ones take the same steps. | Stricter | The new modes fail before |
| `full_backup_never_sees_deletions.py` | The new mode `settles`. | As strict | **It passes before,** so it shows B634 only at times |
| `files_are_put_back.py` (`7c6ec432`) | It killed the nodes 4 s after the harm. Under load, `manifest` once **lost a store** that way. The script was then eased: it waits up to 60 s for the nodes to rest. | **Weaker** than when it was added: it no longer tests a kill while files are being put back. That a store was still being copied in that run is inferred, and not shown | All its modes fail before |
| `cache_keeps_unswept_key.py`, `flush_with_little_room.py`, `old_cursor_starts_again.py` (after this review) | New modes for the open bugs B659, B660 and B661. The old ones take the same steps. | As strict, says their author | The new modes fail, and one old mode of each passed. No other model has checked them |
| `flush_with_little_room.py` (`2863c7ec`) | `backlog long` flushes at another moment. | Another scene, which is meant to show B588 | It still passed before |
| `cases.txt` | Open cases are mended. No mended one was opened or removed. The new cases of B610 and B611 were later made to run alone. | Stricter | See below |
| `PROMISES.md` | Marks of broken promises come and go. No promise's words have changed. | As strict. F4 is still weaker than in 0.3.0, as the price of B85's fix | Read |

## New cases, on the build before

Every case that the other fixers added as mended, or changed to mended, was run on that build, or from B640 on, on `eb11a28c`. All failed, but for these.

| case | why it passes |
| --- | --- |
| B629, both | Its bug came later. Both fail on `eb11a28c` |
| B588 `flush once long` and `backlog long` | The first was known to show only at times. That bug's four other cases fail |
| B587 `rotated` | Not found. It failed in a second run, in its later form |
| B643 | Not found. It fails on a build of `6018b487` |
| B634 | As above |
| B100 `backlog`, B374 `long` | They guard older fixes. Their bugs were not planted again |

## The reviewer's own edits

The scripts of B500 and B546 and `no_plain_cursor_reads_as_a_pair` each gained a step, and kept their old ones: see [why](eased-tests-put-back.md#the-tests-of-b498-to-b589-on-their-bugs). The test of the claims' encoding gained two fields. B601's new script once took the stopping primary for its successor, and now waits for another node. It still fails before. No other model had checked those when this was written.
