# B289: with one late clock, a retry 25 s after its write runs again

Found by a tester of clocks and positions, in the review of 0.3.0.

## How it shows

Two nodes of three come back after an outage, and the backup's clock is 15 minutes behind. `ONCE checkout 1 INCRBY charged 100` answers 100. The third node starts, and the retry answers 200. The same happens when all clocks step ahead.

## Cause

A client's last use is dated in the log's time, which follows the earlier of two clocks. When the wrong one is outvoted the log's time jumps, and the next sweep took the jump for idleness.

## Fix

See [one rule for time](../decisions/one-rule-for-time.md). Every node notes the log's time after each pause of 5 s. A client is idle only if its date is also before the note of 120 pauses ago.
The log's time never goes back, so its last use came before that note, whatever the clocks have done since. Pauses are counted, so a jump of the monotonic clock cuts only one short.

| rejected | why |
| --- | --- |
| Date it by the later clock | It does not cover a step of all clocks, and a clock that is a year ahead would keep replies for a year. |
| Refuse `ONCE` while clocks disagree | Many applications send every write under it. |
| Skip ten minutes after each jump | It needs a threshold, under which jumps add up. |

## Test

`late_clock_forgets_once.py`, and `a_jump_of_the_logs_time_does_not_count_as_idleness` in the unit tests of `ONCE`. Those tests' helper for passing time feeds the notes too.

## Cost

A primary forgets no client in the first ten and a half minutes of its process. Nothing was added to a write.
