# B72: a request that waits behind a slow write froze every connection

Found by the review of a240445.

## How it showed
`tests/bugs/requests/waiting_slow_request_freezes_node.py`: `PING` took seconds while a block with `DBSIZE` waited for a slow write's shard.

## Cause
A patient transaction marked its shards as slowly held only once it had them all. Client threads took it for a quick holder, and slept on the lock.

## Fix
A quick caller never sleeps on a shard's lock. After 1 ms it naps and looks again, and after 50 ms it backs off, whoever the holder is. New readers give way to a napping writer, as they did to a sleeping one.
A patient transaction marks each shard as it takes it, and lets go of all rather than wait with them for a slow holder, up to eight times.

## Test
`a_quick_caller_gives_up_on_a_holder_that_has_not_said_that_it_is_slow` (mvcc/lock.rs) and `a_patient_transaction_keeps_no_shard_while_it_waits_for_a_slow_one` (txn/transaction.rs).
The script required the slow block to hold its lock, which since B73 it does not, and so gave no verdict. It now goes on with the same scene and limit in that case.

## Cost
A reader loads one more word of the lock's cache line. Not measured.

## Attack
The fix held, but the changed script was not as strict: with no lock holder in its scene, it passed on a build with this fix taken out.
It now makes the slow write lose two runs to `FLUSHALL`, so that it does hold its lock, and gives no verdict otherwise, as at first. The limit is the same, and the block is longer.
The slowest `PING` took 4.3 s on a240445, 9.5 s with only this fix taken out, and 0.0 s with it.

## The script's replacement
That script passed on a240445 in a later review, and failed there by as little as 0.3 s in three other runs. The bug needs a wide block whose polite attempts meet a reader, and the script sent only three, once.
Nor did it check that they had waited for the lock, and it did not ping while it set its scene.

A first replacement sent thirty blocks once. It failed 9 runs of 10 on a240445. In the tenth the slow write went on for 27 s after the blocks, so it probably had not yet taken its lock.
Now thirty clients send such blocks for as long as the slow write lasts, the bystanders ping from the start, and a pass needs a block that waited over 4 s. The limit is still 3 s.
It failed 12 runs of 12 on a240445, with a slowest `PING` of 6.6 to 11.9 s. With the fix that takes 0.1 s.
