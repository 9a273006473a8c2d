# B4: the recipe for a lost coordinator turned off the detection of empty disks

Found by the review of a240445.

## How it showed
`tests/bugs/data_loss/remade_value_forgets_floor.py`: after the recipe, two nodes started on empty folders, the stale third was elected, and 100 acknowledged writes were lost.

## Cause
The recipe leaves the floor at 0, and a node knows that its disk is empty only by ending before the floor.

## Fix
Only a new cluster has a sync set of one. With a larger one, nodes read a floor of 0 as the first record, 1@1 (`Node::floor`). The recipe is unchanged, so
copies of it in operators' notes are mended too.

## Test
`after_the_recipe_for_a_lost_value_…` in `crates/abreast/tests/contract/losses.rs` runs the recipe from the text of `docs/operations.md`, with a stand-in for `etcdctl`.
`two_empty_disks_stop_a_cluster_whose_value_was_made_anew` in `crates/sim/tests/sim/losses.rs` loses a saved write on every seed with the old rule (`Weakening::BelieveZeroFloor`).

## Cost
Two members that have never had data also stop the first election after the recipe, until `accept-loss`, which then loses nothing.

## What remains
The true floor is lost with the value. So in that one election, two disks that are old and not empty are noticed only if another node's folder shows it.

## Attack
The floor held in the mixed runs of [B2's attack](002-two-old-disks.md#attack). Two old disks are now also noticed if the third node had heard of later states of them. The rest is [B86](086-old-disks-after-remade-value.md).
That second guard hid the first from both tests above, so they now take the third node's `seen.json` away. `BelieveZeroFloor` is still caught on every seed.
