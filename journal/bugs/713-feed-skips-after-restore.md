# B713: the change feed skipped records after a restore

Mended.

An archive was made, 20 keys were written, and a consumer followed them. The cluster was restored, and 60 other keys
were written. `CHANGES` from the consumer's position never listed 19 of those, nor the 20 that had gone, and gave no
warning. `AT` with a position from before the restore was refused even by the primary. An accepted loss did the same.

The cause was that the new history used the lost one's positions again. The manual told operators to restart their
consumers, but nothing told a consumer. Now [positions jump ahead](../decisions/positions-never-repeat.md).

The tests are `no_restored_cluster_uses_a_position_that_an_earlier_one_has` and `positions_jump_after_an_accepted_loss_and_consumers_are_told`
in `crates/abreast/tests/contract/log_archive.rs`, and the simulator's `leaps.rs`.
