# B156: after five failed searches the cluster went on from an older disk

**Found by** the author of the fix for [B150](150-failed-search-counts-as-done.md), and staged in an attack on it.

**How it showed.** One log had a hole, and the other node had an older disk with the missing record. The search's connections were reset for 20 s.
The cluster went on from the older disk with no operator, and without the last writes, though each had a sound copy.

**Cause.** One mark, that a node had been searched, released both `accept-loss` and the election. The first must not wait for ever, so the second did not either.

**Fix.** A search that has failed five times is reported as failed, and goes on being tried (`replication/src/node/search.rs`). That releases only `accept-loss`.

**Test.** Mode `resets` of `sound_records_are_not_found.py` lost the write before, and keeps it now. Mode `endless` requires that the cluster waits, and that `accept-loss` then works.
`sim/tests/sim/last_copies.rs` has both stories, with the fault `FailSearches`, and catches the weakening `ElectAfterFailedSearch`. No random run draws that fault.

**Attack.** None but the author's runs.

**Cost.** A field in the peers' reports (protocol 8). If a search can never succeed, and the damaged log was the longest, there is no primary until an operator accepts the loss or stops the node that cannot be asked.
`status` then offers `accept-loss`, and only the searching node's log says that the search fails.
