# B157: a node whose reads hang holds up a search that does not need it (open)

**Found by** an attack on the fix for [B87](bug-87-records-behind-damage.md).

**How it shows.** Two logs have holes in turns, and could restore each other. A third node, outside the sync set, answers the search, and then its reads hang.
There is no primary. `status` does not name that node, and offers `accept-loss`, which is refused while the search lasts. No write is lost: once the node is stopped, all are back within a second.

**Cause.** A search takes the nodes one at a time, and gives each an hour (`cluster/src/restoring.rs`), since one with bad sectors may need it. By reading, the next node is asked after that hour, and each further search may cost another.

**Why it is open.** No fix was written. A shorter limit would bring back B87's mode `slow`. Asking the sync set first would help only if the hung node is outside it.
The fix is to ask all nodes at once, and stop when the gaps are filled, without saving each batch once for every node. That was too large for the time left.

**Test.** Mode `hung` of `sound_records_are_not_found.py` is expected to fail. It passes with `control`.
