# Review of the scripts and promises that changed with the fault model

The reviewer was a model that wrote none of the changes. It compared `c9b149d3` with `eca5f304`, and changed no test.

A test that demanded what is now refused must assert the refusal, its reason, and that the saved write comes back. One that only needed a new scene keeps its claim. Only the promises that [the fault model](../decisions/fault-model.md) gives up may become weaker.

**No change hides a lost write. Three mended bugs are back, wholly or in part, behind looser scripts: B608, B558 and B610.** Smaller gaps follow them.

## What was read

- The diffs of all 193 scripts in `tests/bugs`: 178 changed, 13 new and 2 deleted. Those named below were also read around their verdicts.
- The diffs of 13 libraries, of the promise checkers, of the 35 changed rows of `PROMISES.md`, and of `contract.md`, `guarantees.md` and `limits.md`.
- The authors' tables, in [the scripts under the fault model](scripts-under-the-fault-model.md) and [the proof of the last write](../decisions/proof-of-the-last-write.md).

Of the runner, only `attempt.py` and `schedule.py` were read. No build with a fix taken out was made, so "as strict" below comes from reading. The Rust tests have [their own review](review-of-the-changed-rust-tests.md).

## Looser than the fault model needs

| test | what is lost | the edit that tightens it |
| --- | --- | --- |
| B608 `fitful_witness_stalls_writes.py` | The bug had two halves: stalls, and a warning that flaps, so that no alert fires. The model gives up only the first. The script now takes one warning for enough, and **the warning flaps again**: it was in 153 of 382 samples, while `AbreastTrouble` needs two unbroken minutes. | `is_explained = bool(warnings) and all(warnings)`. That fails until `status` keeps a warning for some seconds after a lapse. |
| B558 `watermarks_fill_small_etcd.py`, B619 `deleted_key_ends_compaction.py` | Both give `--etcd-dedicated`, so neither tests the default. Without it **B558 is back**: etcd raised `NOSPACE` after 13,000 writes, and writes now stop too. The cause is [B722's fix](../decisions/etcd-defaults.md). The script's quota of 2 MiB is far below what the manual asks for. | In B558's script, use `extra=["--etcd-dedicated"] * ("default" not in sys.argv)`, take a write's timeout for the bug, add `# case: B558 open -- default`, and list it in the known issues. If it is to be a limit, that case should assert the refusal, its reason, and every write after a compaction. |
| B610 `old_cursor_starts_again.py`, P27 | The fix was withdrawn, and the script allows the bug, yet the case says `mended`. Its earlier text passes on `9608effa`, and fails now with 3,000 keys listed for 2,000. | `most = 2 if "swapped" in sys.argv else 1`, with the fix restored or the case `open`. If the withdrawal stands, label the case B661, and add `# case: B661 mended -- control`, since no case of this script now demands each key once. |
| B239, B241 `many_epochs_stop_elections.py` | It passes if the cluster never asks, and elects a primary without the absent member. B241 had 20 s to elect. It now has 20 s to ask, and then 30 s in `ready`. | `if not resumes(cl, 0, UNHEARD, 20) or cl.primary(5) is None:`, as B248 does. |
| B584 `new_log_is_given_up.py restarted`, B653 `new_log_given_up_in_company.py` | The wait is not asserted, nor the outcome of `resume`. A cluster that never asks gains 15 s. | In `go_on_without_n2`, return `bool(wait_for(…, 15)) and cluster.command("resume", 1, NOTHING_WAS_PUT_BACK)[0] == 0`. Both callers return `True, "they did not ask about n2"` if that is false. |
| B583 `short_etcd_outage_blocks_failover.py` | The model gives up outages of 5 s or more, but with a member down only 1 s is tested. A build that waited after 2 s would pass, against P36 and P39. | `time.sleep(3 if control else 6)`. That passed. |
| B405 `export_gives_abandoned_history.py`, B579 `backup_stays_stale_after_loss.py`, B687 and B701 `follower_under_longer_copy.py` | They keep their claims at level 8, but no longer run at level 9, which every new cluster has. | Use `None if "new" in sys.argv else released()` as the creator, and add a case with `new` for each. All four passed at level 9. |
| B607 `dropped_witness_is_forgotten.py` | Its new ending may run `accept-loss`, which the authors' table omits. The run here did not need that. Any reason passes for the stop. | Delete the `accept-loss` step and its `if`, and wait for `"may be only on [c]"` in place of `"there is no primary"`. |
| B182 `torn_write_waits_for_outsider.py loop` | The word is given before the loop of restarts, which then never runs. This mode is no case. `hung`, which is one, is as strict as the model allows. | Run `cl.kill(2), cl.start(2)` every 3 s until `status` asks, or delete the mode. |
| B357 `spaced_etcd_list_has_no_failover.py` | Its verdicts are unchanged, but any failure of `init` and any `Trouble:` pass, and the new certificates can cause both. The run here did reach the failover. | Return `True` in those two branches, since the spaces are accepted. |

## Promises that are weaker for another reason

None of these follows from the five rules. Each is stated in its row, and some were marked as broken before.

| promise | what changed | to restore it |
| --- | --- | --- |
| P27 | A cursor of 0.3 may repeat keys in any database, not only in one that has moved. The row says "held". | As for B610. |
| Q116 | Expired archives may go before there is a new one. It also gains "never deletes the last good archive", which three new cases test. | Keep the old words, and **BROKEN** (B395). |
| Q7 | After a wait of 0.5 s, a half-closed client's pop is refused. B614's script demands that, and checks more than it did. | Keep the old words, and **BROKEN** (B614). |
| P115 | Copies that cannot be joined are excepted. B131's `shredded` now checks the stop and its position, and can fail a run. | Keep the old words, and **BROKEN** (B131). |
| Q119 | Up to three round trips, for one. That is the third record's price, which was paid before. B658's script allows 3.5. | Use 3.0 in place of 3.5, or say "about three". Not run. |
| P14, P17, P36, Q22 | They need a way round a library's fault. The deleted cases of B199, B689, B702 and B704 were open, so they could fail no run. | Nothing, unless those faults are to count as open bugs. |

The model's own sentence, that the loss of one zone does not stop the cluster, had a condition that it did not state: see P166. `30591913` has since added it.

## As strict

- B84, B86, B460, B582, B711, B570, B358, B211, B85, B254, B645 and B248 assert their refusals, and that the write survives. B570 keeps its old ending, which any stop passes.
- The five migration scripts are stricter. Each demands exit code 1 and its reason, and then every value after a marker. The larger backlog is the replica's, and serves only the second run, which is new. It does not change what the first must refuse.
- B9, `lagging_node_elected.py` and `Linked.lead` give `needs_sync_set=False`. That is still stricter than the old `ready`, which could not fail.
- The deleted scripts of B481 and B490 were no cases, and needed a running 0.3.0.
- No slip was found in the uses of `layout` or the shims. `# nodes may exit` only exempts a script from a check that is new. It does so for all of that script's nodes and cases.

The cases of B3 and B85 in `unaware_nodes_serve_old_value.py`, and B3's `old_coordinator_value_loses_writes.py`, pass on any stop, as they did before. With the new waits they may stop before they reach their own guards. They should assert a reason, and then the write.

## What the authors' tables leave out

The rows that they have match the diff, but for B607's `accept-loss`, and B239's "within 20 s it asks", which the script does not demand.
They omit B610, B558, B619, B357, B614, B615, the four bugs at level 8, B9, `lagging_node_elected.py`, `Linked.lead` and the two deleted scripts. Most of those are in their bugs' own entries.
They also omit that B340 and B341 now begin from the real last release, and that the promise checker's nodes get `--insecure`. Neither is looser.

## What was run

Each was a copy of the script, run once on a busy machine, unless it says otherwise.

| script | on `9608effa` | on the day's build |
| --- | --- | --- |
| B610, its earlier text | passes | **fails**. It passed on a build from before the withdrawal. |
| B558 without the option | | **fails**. A first run, with its one retry, ended as "no scene" at a write's timeout, so the copy was made to report that. |
| B608 | fails: 882 of 956 writes had no witness | passes on two builds, with the warning in 158 of 383 and 153 of 382 samples |
| B583 | fails: it does not wait | `control` passes with 3 s |
| B607 | fails: a write with no witness is acknowledged | passes, without `accept-loss` |
| B570 | fails in the same way | |
| B668 `delay` | fails: the cut-over exits with 0 | |
| B405, B579, B687 and B701 at level 9; B405 at level 8 | | pass |
| B239 with the wait demanded; B584 `restarted` | | pass, and both clusters asked |
| B182 `loop`; B357; B3 | | pass |

The edits to B241 and B653 were not run.

## What was tightened afterwards

This part is by a model that did not write the review. Each case named here passed five runs of five on the day's build, on a busy machine.
None was run against a build with a fix taken out. Four edits differ from the review's, so that they do not fail by timing. Nobody else has checked those.

| test | now | how it differs from the review's edit, and why |
| --- | --- | --- |
| B239, B241 | The cluster must ask within 20 s, take the word, and then elect. | It has 20 s to elect, and not 5 s. That is B241's first limit, and its switchovers', for a log of 330,000 epochs. |
| B584 `restarted`, B653 | They must ask about n2 within 15 s, and `resume` must succeed. | |
| B583 `control` | etcd is away for 2 s, for 1 s. | Not 3 s. etcd's start and the nodes' poll of 1 s count towards the 5 s too. 3 s passed five runs and 4 s three, but neither leaves 2 s for a stall. |
| B607 | The old disks must wait for c, and say so. | The `accept-loss` step stays. By the code, c recalls what the other disks held as of its last `seen.json`, so the moment of its death decides whether the step is needed. Five runs passed without it. The write must come back either way. |
| B182 | `loop` is deleted, and `hung` keeps its 40 s. | |
| B357 | A refusal by `init` is the bug. Every other run goes on to the failover. | The look for `Trouble:` is deleted, and not made a failure: a busy machine can cause a passing warning. |
| B405, B579, B687, B701 | Each has a case `new`, at level 9. | |
| B610 | Its case is B661's, and `control` is a case too, which demands each key once. | The withdrawal stands. [Its entry](../bugs/610-old-cursor-starts-again.md) says that it is not mended. |

Not tightened here:

- **B558 and B619** have no case of the default. Compacting only with `--etcd-dedicated` is intended, and their quota is far below the manual's 150 MB. Their entries now say that such an etcd fills, and that writes on two nodes then stop.
- **B608** needs a change to `status`, and not only to its script.
- **Q119's limit**, the rows of the promises, and the cases of B3 and B85 were outside this change, and are as they were.
