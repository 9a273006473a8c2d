# B113: a link that slows has deadlines refused for seconds

Found by a tester of the core. The mend of [B83](083-monotonic-jump-ends-keys-early.md) caused it, and stays, since keys that end early are worse.

## How it showed

What was sent to the primary began to take 0.35 s. `SET … EX` waited for 3 s, and was then refused until about 4.5 s, as if the clocks disagreed.

## Cause

The peers seem to have counted 0.35 s less than the primary. That time is unproven, and wears off only at 5%.

## What was tried

A jump lengthens one round trip, and a slower link all of them. So 9efa409 counted time as proven as far as the least round trip of half a second had grown. That passed the script, and B83's tests at the second try.

But a jump while the way *out* slows gives the very same stamps and echoes, and so ended keys early: [B141](141-slow-way-out-hides-jump.md). 252774e narrowed that, and could not close it. A wrong answer is worse than a refusal, so both were undone.

The node's own wall clock cannot tell the two apart either, since a real jump moves both clocks.

## Fix

The two need not be told apart. The true time lies between the proven time and the node's own count, and each use can take the end that is safe for it.
The log gets only the proven time, exactly as before, so keys expire by that. A new time to live counts from the node's own count, and so does one that is told. Neither can end a key early.
A command that meets a key which is due between the two waits, as it did.

This holds only for time that a link explains whose round trips have been slow for 0.15 s, and for 0.5 s at most (`excused` in `clock/witnesses.rs`). After a jump on quick links commands still wait, until it is taken back.

## Test

`tests/bugs/clock/slower_link_refuses_deadlines.py`, and B141's script, which still passes. In `clock/agreement/tests/jumps.rs`, `a_way_in_that_slows_holds_deadlines_up_only_for_a_moment` fails if nothing is excused,
and the next test sets deadlines all through B141's scene, and checks each against the log's time. A test in the server's `execute.rs` shows what the commands count from.
On real nodes, locks of 1.5 s were taken every 0.1 s through both scenes, with the link clearing and not. None ended early, or was seen over 0.31 s late. None was refused for the clock, though the lease lapses for a moment as the link slows.

## Cost

If it was a jump after all, a key that is set in those seconds lasts up to 0.5 s longer. A command that walks all the keys, while some keep falling due, can still wait and be refused then: whether those have expired cannot be known.

**Attack on this fix.** It held in 11 random runs with 12,000 keys and 400,000 reads, under slow links, repeated jumps, wrong wall clocks, switchovers and kills. The worst key was 0.14 s early or 1.8 s late, and none came back.
