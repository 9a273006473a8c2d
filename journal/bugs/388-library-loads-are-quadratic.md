# B388: loading libraries took quadratic time

Found by a tester of commands, in the review of 0.3.0.

## How it showed

Of 8,000 one-line libraries, the first 500 loaded in 0.05 s and the last 500 in about 3 s.

## Cause

Each load or deletion decoded every library, to compare names and add up sizes.

## Fix

Names are looked up, and the table keeps its size in a field.

## Test

`tests/bugs/scripting/library_loads_are_quadratic.py`, which fails on 0.3.0.

## On the way

A primary of 0.3.0 does not keep the field up to date. So the libraries are still counted if it is missing, and before any load is refused.

## Cost

What a primary of 0.3.0 loads in the midst of an upgrade may not count towards the 8 MiB until the next such count.
