# B218: merging the oldest losses could name a later position

**Found by** a tester of [B202](202-third-loss-names-wrong-position.md)'s fix.

**How it showed.** After B202's scene, 64 forced elections in a row were killed before their first record. The next said "after position 3", and lost the acknowledged write at 3.

**Cause.** The oldest loss, whose leader had taken office, was merged into the next, whose leader had not. `Config::spared_since` leaves out losses later than the last office, and so left out both.

**Fix.** In a full record the oldest entry is never left out for being too late, since it may stand for earlier ones.

**Test.** `a_loss_still_counts_once_it_is_merged_with_one_that_never_took_effect` in `replication/config.rs`. The tester's script takes a minute, and was run by hand.

**Cost.** After 64 losses in a row that never took effect, the position may be earlier than it need be.

**Attack.** A tester tried a blank value, one that was made anew twice, and the merged loss. Each named a right position. The upgrade was only read.
