# B463: the Python package's `blmove` took an empty element for a timeout

Found by a second tester of the fixes to the Python package.

## How it showed

An empty element that came at the very end of a turn was moved, and the call went on to move and return another. It came with the fix of B436, and was never released.

## Cause

The turns went on while the reply was false.

## Fix

They go on only after nil.

## Test

`test_an_empty_element_ends_a_wait` in the package's tests, which fails without the fix. The tester's script takes over a minute, and is not kept.

## Cost

None.
