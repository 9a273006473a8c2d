# B104: a block of over six million commands is refused under 64 MiB (open)

## How it showed
Found while measuring the fix for [B75](bug-75-record-of-small-entries.md), of which it is the rest. A node of 256 MiB takes a block of six million `RPUSH k v`, and refuses one of eight million, whose record would just fit.

## Cause
The packed commands take 96 MB, the replies 79 MB and more while they grow, and the write set and the record over 60 MB each. The smallest budget allows a request 302 MB.

## Fix
None. A number in place of each command's name would save 40 MB, and only move the limit: commands and replies have no bound in the size of their record. The refusal is an error, and writes nothing.

A second look built nothing either. The script's block would need shorter names and replies that grow without being copied. A block of twenty million `INCR k`, whose record is a few bytes, would still be refused:
its commands must be kept in case it runs again, and its replies until it has committed. Only spilling both to the disk would take every such block within a bound on memory.

## Test
`tests/bugs/block_of_millions_refused.py`, which is expected to fail.
