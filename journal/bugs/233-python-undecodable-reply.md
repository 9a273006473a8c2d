# B233: a reply that was no UTF-8 left a session's position behind

Suspected by a tester of the clients.

## How it showed

With `decode_responses`, a block raised a counter and read a binary field. It raised `UnicodeDecodeError`, and the session's position stayed before its own write, which a backup could then hide from it.
Calling `execute` again raised the counter a second time.

## Cause

redis-py decodes as it reads, so the error came before the package had noted the position, and that the block had run.

## Fix

Replies are read as bytes, and decoded after both have been noted. The error is the same.

## Test

`tests/bugs/clients/python_undecodable_reply.py`, on both protocols. It fails without the fix.

## Cost

One more pass over each reply, which was not measured.

## Attack

7,560 replies were compared with the old package's, in three versions of redis-py and both protocols, with and without hiredis. The one difference is that a command's error now comes before a `UnicodeDecodeError`.
