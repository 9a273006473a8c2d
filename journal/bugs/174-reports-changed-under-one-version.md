# B174: the peers' reports changed, and the protocol's version did not

**Found by** a tester who attacked the fix for [B143](143-lossy-primary-stays.md).

**How it showed.** Halfway through a node-by-node upgrade from `e41302e`, the handshake passed and the reports could not be read. Each half took the other for gone, and `status` advised a loss.
Accepting it dropped an acknowledged write, 3 times in 3. That is [B132](132-upgrade-advises-loss.md) again.

**Cause.** Version 8 had not been released, so fixes changed it in place. But any commit may have been deployed.

**Fix.** The version is 9. Both builds then name each other, and no loss is accepted.

**Test.** `the_version_rises_when_heartbeats_gain_a_field` in `link/handshake.rs` pins the number of fields to the version. It does not see a changed type, or other messages.
It was not run without the fix at the time. A second reader has since set the version back to 8, and it failed. It is only a reminder: whoever changes the counts can leave the version alone.
The tester's script needs two builds, so it is not in `make test`. It passes now.

**Cost.** All nodes upgrade together, as they already had to. Builds from the commits between the two still share version 8 with `e41302e`.

**Attack.** The fix held in a mixed upgrade from `e41302e`.
