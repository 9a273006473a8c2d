# B268: the busiest client thread is taken for idle, and is given more connections

## How it shows

A ten-minute run at 300,000 writes a second fell behind at second 450, after a slow spell of the disk, and never caught up. It then carried about 230,000, with a fifth of the machine idle.
Over 20 s of that, one of the primary's client threads ran for 96% of the time, and the other seven for 48 to 58%.

## Cause

This is from reading the code. The connections of each thread were not counted.

1. A thread reports its load between rounds, and one whose report was 30 ms late was taken to be asleep. A round over 75 backlogged connections takes that long.
   So the other threads gave it their connections, which made its rounds longer still.
2. A connection could move only on a visit in which it read its socket. One with a backlog seldom reads.

## Fix

A thread now says when it is asleep, and a connection with requests left over from its last turn may move too.
[client-thread-balance.md](../decisions/client-thread-balance.md) has the measurements.

## Test

A unit test in `crates/server/src/net/balance.rs` covers the first cause. No test stages the second, or the whole collapse.
