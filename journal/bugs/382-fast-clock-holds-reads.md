# B382: a backup with a racing clock neither answers nor refuses

Found by a tester of clocks, in the review of 0.3.0.

## How it showed

With a time of day that ran 20 times too fast, a `GET` waited for up to 11 s.

## Cause

A request waits for a node that may have been paused until its freshness runs out. But now and then a heartbeat renewed that, and the next jump voided it before the request looked again.

## Fix

`Service::is_worth_awaiting` decides for commands and `CHANGES` alike. A request is refused once it has waited for 2 s of one run of jumps.

## Rejected

- Counting from the request's arrival alone. One pause would then end every long `BLPOP` that woke at that moment.
- Refusing everything during a long run of jumps. With ten jumps a second, a node serves after short waits.

## Test

`fast_clock_holds_reads.py`, where the slowest `GET` takes 2.0 s.

## Cost

None for a request that is admitted.
