# B592: `accept-loss` says that nothing is lost, and then gives up writes

Found by a tester of the fixes to elections and recovery. It is open.

## How it showed

After a power cut with a lost disk and a member gone, the dry run printed `--after 0`. The node with the writes was then killed, and the command went on without 100 of them. Before B85's fix it refused.

## Cause

That fix's wait shows position 0, since a rollback could have cost any write. So neither `--after` nor the remembered position guards anything.

## Fix

None has been tried: it was found too late to test one. It could show the position that holds if there was no rollback, and say the rest in words.

## Test

`tests/bugs/data_loss/loss_of_nothing_loses_writes.py`, which is expected to fail.
