# B107: the recipe for a lost etcd value mixed two histories

## How it showed
A tester of the operator's tools took [B85](085-unaware-nodes.md)'s scene, in which two nodes serve on a restored snapshot, and then followed "etcd has lost its data".
In `tests/bugs/data_loss/remade_value_mixes_histories.py`, nodes then gave different answers at one position (`mixed`), 100 saved writes on two sound disks were cut (`lost`),
or the candidate aborted (`crash`). `status` showed no trouble.

## Cause
Logs were compared by epoch and position, and only the coordinator's record of the epochs' ids kept other histories out. A value that is made anew has no such record.
For the same reason, no node guarded its committed records.

## Fix
- A `History` carries each epoch's id. Logs agree only through an epoch that has the same id in both, so two histories are never joined, whatever the coordinator knows.
- While nobody has taken office on the value, reports carry the log's `Descent`. The first election hears every member anyway. It stops with `Trouble::Forked`
  if one has saved records that the best log cannot be shown to have, and names the position where they part.
- A node that is merely far behind must not stop it, though the other logs have been trimmed beyond its end. So `seen.json` keeps the old value's floors,
  which tell what a log had before its start. They can only let an election go on: no data is called foreign by them.

A record counts as saved if its node had noted it as committed, if it is a leader's first and a second follows, or if two disks have it.

## Test
The stories from `two_histories_stop_a_cluster_whose_value_was_made_anew_…` on, in `crates/sim/tests/sim/losses.rs`. They fail on every seed with `Weakening::ElectAmongHistories`,
`MatchByNumbers` and `ForgetFloors`. The simulator's records now have epoch ids.

## What failed
At first only what a node knew to be committed was guarded. That note is written once a second, so the writes of a history that ran for less were still cut.
`they_stop_it_though_no_disk_has_noted_what_was_committed` showed it.

## What remains
A history was still cut without a word if it had no election of its own, lasted under about a second, and only one of its disks was left. That is [B139](139-short-history-cut.md).

## Cost
`seen.json` grows by up to about 5 KB. Older ones are still read. The peer protocol changes (version 8).
After the recipe, an operator must also step in for a node that still has writes which an earlier `accept-loss` gave up, for two that share a tail which never committed,
and for one that is behind the trimmed logs by more floors than are on record. Folders of earlier builds have none until they have run with this one.

To see how often one history is taken for two, 20,000 random runs of the simulator were ended with a power cut in the midst of their faults, and the recipe. None lost a write, and 66 stopped as `Forked`.
In those that were looked at, logs had been trimmed into an epoch whose floor no disk had noted, or a node had stopped on the one record of an epoch in which nobody took office.

## Attack
The remainder showed on real processes, and is mended as B139. With that fix, under load and with real etcd, nothing else lost a write or stopped as a fork:

- 173 kills, pauses, switchovers and power cuts with no recipe, and 77 recipes after such faults. In 34 of those the nodes were killed again as they started, and mostly the value was made once more.
- Folders of `a240445` and `37dc8b3`, left by such faults: 62 upgrades, 43 of them with the recipe.
- A node 40 changes of primary behind the trimmed logs. At 70 the cluster stopped, as documented.
- 15 recipes over logs with holes, which were [restored](087-records-behind-damage.md) where needed (with the folder as coordinator).

All 35 true forks stopped, 13 of them over a value that was made twice, and none was mixed.
Two runs had to be repeated, because the nodes halted: the harness had apparently held more elections than seconds had passed, so the time of day was no higher than the last epoch.
