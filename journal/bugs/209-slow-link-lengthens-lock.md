# B209: behind a slow link a time to live can last 0.5 s too long

**Outcome.** Mended by [the steady clocks](../decisions/steady-clocks.md). There is no allowance any more. The lock of 1 s lasts 1.01 s. [B252](252-hidden-lead-lengthens-lock.md) is a narrower relative. The rest of this page describes the clock that they replaced.

Found by a second reader of the fix for [B188](188-restart-forgets-hidden-lag.md), which caused it. That fix had also weakened the promise in docs/reference/contract.md to match, and the promise is back as it was.

## How it shows

The primary's wall clock is 0.5 s behind, and one backup's link is as slow. A lock of 1 s lasts 1.41 s, where it lasted 1.01 s before that fix. With right clocks it does the same if all that the primary sends is late.
That breaks P33 and P114.

## Cause

A deadline now allows for the lag that a slow link may hide. If the clock does not make that lag up while the key lives, the allowance is simply added.

## What was tried

The primary cannot know at the time whether the link will clear before the deadline. If it does, the clock has to gain the lag, and a deadline without the allowance ends early. So one logged deadline cannot be right in both cases.

- Leaving the allowance out and stepping is [B165](165-slow-link-and-late-clock.md), a lock with two holders.
- Leaving it out and slewing was built, for B165, B178 and B187. It needs every successor to know of the lag, and gave B188, where keys end early, and B189, where deadlines are refused for up to 10 s.
- Refusing deadlines behind a slow link would be a bug too, as [B113](113-slower-link-refuses-deadlines.md) was.

The fix of B188 stays, since a lock that lasts too long does the least harm.

## Test

`tests/bugs/clock/slow_link_lengthens_lock.py` is expected to fail.
