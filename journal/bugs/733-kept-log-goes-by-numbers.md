# B733: `accept-loss` keeps another history than was shown

Found by reading, and then staged in the simulator.

## How it showed

On a recovered value, two histories ended in epochs of the same number. The operator was shown the shorter. Its nodes went away and the others came, and the loss was accepted with their log, which passed for more of the same.

A loss that was on record had the same gap. It was called off only if a log ended exactly where the kept one had.

## Fix

`--keep` and the loss on record carry the id of the kept epoch, while the value cannot tell histories apart. No log with another id is elected in their name. If the best logs differ when they are shown, no id is given, or nothing could be accepted.

## Test

The two stories in `sim/tests/sim/losses/offers.rs` that `KeepByNumbers` breaks.
