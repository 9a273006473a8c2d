# B324: options after the fields of `HSETEX` become a field

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

Redis 8.8 passed on `HSETEX session FIELDS 1 token abc PXAT …`. The hash got a field `PXAT`, the deadline was not named, and the exit code was 0.

## Cause

The translation ignored the count after `FIELDS`.

## Fix

It takes that many pairs, as for `MSETEX`, and reads options on both sides.

**Cost.** None is expected. Not measured.

## Test

Three cases in `translate::tests::later_versions_commands_become_ours_or_are_named`. The tester's script needs Redis 8.8, which CI lacks. It fails on 0.3.0, and passes.
