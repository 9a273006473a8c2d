# B157: a node whose reads hang holds up a search that does not need it

**Found by** an attack on the fix for [B87](087-records-behind-damage.md).

**How it showed.** Two logs had holes in turns, and could restore each other. A third node, outside the sync set, answered the search, and then its reads hung.
There was no primary. `status` did not name that node, and offered `accept-loss`, which is refused while the search lasts. No write was lost: once the node was stopped, all were back within a second.

**Cause.** A search took the nodes one at a time, and gave each an hour (`cluster/src/restoring.rs`), since one with bad sectors may need it.

**Fix.** All nodes are asked at once, and a batch is saved only the first time that it comes. The search ends as soon as the gaps are filled. After 3 s of silence it restores what it has, if that is anything,
and stops waiting for nodes that are gone. Otherwise it waits as before, since a shorter limit would bring back B87's mode `slow`. But its reports name the node that it waits for, or on which it has failed, and `status` says so on every node.

**Test.** Modes `hung` and `stuck` of `sound_records_are_not_found.py` fail without the fix. `endless` now also requires that `status` names the node.

**Cost.** Another field in reports (protocol 8). Each node that has a missing batch may send it. A hung node is still waited for, for up to an hour, while a record has no copy elsewhere. It may have that, so only an operator can give it up, by stopping it.

**Attack.** A tester found that a slow source now cost a start for each batch: [B185](185-slow-source-uses-up-restorations.md).
