# A waiter's turn looks at all its keys

**Problem.** A turn was for one key, chosen by which queues were due. That gave wrong orders ([B310](../bugs/310-waiter-served-from-later-key.md)), and quadratic work, since each turn locks all the keys anyway ([B383](../bugs/383-wide-workers-starve.md), [B384](../bugs/384-wide-waiter-stalls-queue.md)).

**Rule.** Every attempt, the first included, goes through its keys in order under their locks, and stops at the first that has an item. If nobody earlier waits there, it takes the item.
Otherwise it stays *behind* those waiters, and has no turn until one of them has found the key empty, or all have left. The earliest waiter is behind nobody, so this cannot deadlock.

| option | outcome, by argument |
| --- | --- |
| Run the due queues of a waiter's earlier keys first | It goes by reports, not by data. A turn that is already running for the later key still takes from it. And a key that is written all the time, with nothing to take, could starve the later ones. |
| Skip a key that others wait for, as 0.3.0's first attempt did | `BLPOP high low` takes from `low` while `high` has more items than waiters. |
| Retry everyone who was behind, once the key is empty | A thousand idle workers would each make an attempt for each job. Only those who are first for another due key are retried. |
| **Decide in the handler, by the data** | Chosen. |

A command that is behind others could time out with an item there for it. So a timeout waits, for at most 1 s, while one of the command's queues is due.

## A push that was answered before its waiters were served

[That happened once in 11,563 tries](blocking-commands.md#other-threads-took-over-a-pushs-waiters), and could fail a test. Any thread could take a write's report, and any could take or hand over the turns that it led to, while the writer's thread had released the queues' lock.
Both now stay with the writer's thread. With a chain of ten `BRPOPLPUSH`es and two other busy clients on four cores, 0.3.0 answered 19 of 11,170 pushes early, and this build none of 9,481.

The writer still leaves a turn to the waiter's own connection after 64 attempts, or if it is large, or needs the disk or a lock. It does not wait for those. Holding its reply until they end would let a slow waiter delay a producer.
A read in between sees the element while its waiter is still waiting, which is a correct history.

## Cost

A wake-up reads the header of each key before the one that has the item, where it read one. Not measured.
