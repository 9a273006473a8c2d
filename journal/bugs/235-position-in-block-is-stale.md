# B235: `POSITION` inside a block gave the position from before the block

**Found by** a tester of the clients, in plain use.

**How it showed.** The docs say to pipeline `POSITION` after a command, and redis-py's `pipeline()` is a `MULTI` block unless told otherwise.
There `POSITION` gave the position of the connection's command before the block, with no error. A backup that was asked for that position lacked the write in 68 to 107 reads of 300.

**Cause.** A block's replies are made while it runs, but it gets its position only afterwards.

**Fix.** `POSITION` is one of the commands that a block may not have. It gets an error, and `EXEC` answers `-EXECABORT` and writes nothing.
No document, test or part of the Python package had used it there. `POSITION` after `EXEC`, and `AT … EXEC`, give the block's position as before.

We considered filling the position in afterwards. That would touch every path by which a block can run, for an answer that there are two ways to get already.

**Cost.** A program that sends `POSITION` in a block now gets an error, even if no data command comes before it there. No format or message changed.

**Test.** `tests/bugs/requests/position_in_block_is_stale.py`, and `position_is_refused_in_a_block_and_nothing_is_written` in the contract tests.

**Attack.** A tester searched the documents and scripts for another `POSITION` in a block, and found none.
