# B378: a slow write outside database 0 has unrelated `SET … EX` refused

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

While a slow write that creates many keys in database 1 is repeated, `SET session v EX 100` in any database gets `-TRYAGAIN the command could not finish on one prefix`. Creating an unrelated key in database 2 waits for the whole repeat.

## Cause

A space's counts are members of each shard's expiry index. The slow write declared those keys, so its repeat reserved nearly all 4,096. Setting a deadline writes the same key.
The victim then reserved only its own keys, which waited for nobody, and used up its eight runs at once.

## Fix

1. A slow write does not declare its counts. It keeps its changes, and adds them to the newest counts once it has its locks. So others' keys neither spoil its run nor wait for it.
   A bulky write encodes its record before it locks, and reserves the counts just for that.
2. A reservation of the expiry index's key holds back only writers of its counts.
3. A slow write that meets a reservation of one of the store's own keys reserves that too, and so waits.

Giving the counts keys of their own was rejected. It changes the format, and unrelated keys would still wait.

The first form of 3 only noted the key, which did nothing for a write that already had a reservation. A load of eight quick, slow and bulky writers in three databases showed that, with 1 refusal in 4,751 small writes.
After 45 s of that load, with swaps and flushes too, `DBSIZE`, `KEYS` and `EXISTS` agreed on every node.

## Test

`slow_write_refuses_unrelated_ttl.py`, and the two tests in the server's `exec/optimistic/tests/counts.rs`.

## Cost

A slow write outside database 0 reads and writes each of its counts once more, under its locks unless it is bulky. Not measured.
