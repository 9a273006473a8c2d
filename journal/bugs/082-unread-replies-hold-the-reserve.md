# B82: a client with unread replies held up large requests, and was evicted for it

Found by a test that failed now and then.

## How it showed

`connections::clients_that_do_not_read_hold_up_nobody_and_lose_nothing` lost a connection in 3 of 32 runs, eight at a time on four cores. The node's log showed evictions.

## Cause

After 200 ms of unread replies a connection reads ahead. If a few more kilobytes of requests took its account over a step of 32 KiB, it drew on the reserve, and kept its turn
for as long as it read ahead. A large write then waited for a second, until that client was evicted. On a quiet machine the test's write came before the 200 ms were over.
By reading, a connection that had been refused memory, and then had to wait for its client, also stayed in the queue. That code is as it was in a240445.

## Fix

A connection that waits for its replies to go, and has at most 64 KiB of input and no block that needs the reserve, has no place in the queue. One with a deeper pipeline still takes its turn, and may be evicted.

## Test

`connections::clients_with_few_requests_and_many_unread_replies_keep_nobody_from_the_reserve`, which failed 7 times of 7 without the fix, and 24 of 24 with only the fixes of B64 to B71. The older test is unchanged.

## Cost

None expected, and not measured.

## Two other tests that failed now and then

- `room::a_new_primary_on_a_nearly_full_disk_refuses_writes_from_the_start` got `Busy`. The primary could learn of its own full disk before the others', and rightly began a handover. A delay there
  showed it. The primary's disk now fills last, once every node knows of the others. No assertion changed.
- `tls::etcd_is_reached_with_a_certificate_and_not_without` did not fail in 152 runs, 120 of them six at a time on two cores, so its cause is still not known. It now prints the logs of
  etcd and the nodes if it fails, and fails at once if a node has exited, as one does whose port is taken.

One more failed once on a very busy machine, and has not been mended: `memory::a_deep_pipeline_and_a_large_request_do_not_wait_for_each_other` got `NOREPLICAS`, so the lease had lapsed. Why is not known.

## Attack

A hundred clients that each pipelined 60 `GET`s of 1 MiB showed evictions that are described under B68. The `NOREPLICAS` above is B93.
