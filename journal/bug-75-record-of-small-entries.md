# B75: a record of very many small entries is refused under 64 MiB (open)

## How it showed
`tests/bugs/record_under_64_mib_refused.py` and `block_under_64_mib_refused.py`.

## Cause
The write set (store/txn/writes.rs) takes 126 bytes for a member besides its own, and a `SET` in a block about 400 with its queued command. The smallest budget allows a request 288 MiB.

## Fix
None was tried, for lack of time. Trimming those structures would move the limit and not remove it: 64 MiB can hold about ten million members, which leaves under 30 bytes for each, input and arguments included.

The design to build: keep the write set as the record's own bytes, in sorted runs with a small tree in front, merged as they grow and once more to encode; install from the record, as replay does;
and keep a block's commands as their input bytes alone, to be parsed again at `EXEC`.

## Test
The two scripts, which are expected to fail.

## Cost
None.
