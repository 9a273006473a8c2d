# Bitmaps and HyperLogLogs are plain strings

**Decision: both use the string layout as it is, so no stored format changes.** None of the other options below was built or timed.

| question | chosen | the other option, and why not |
| --- | --- | --- |
| A `SETBIT` far past the end | It writes the zeros between, as `SETRANGE` does. So bitmaps end at 64 MiB, and not at Redis's 512 MiB. | Leaving holes would make it cheap. But `write_string` assumes that there are none, so it needs a new format level, and `GET` and `BITOP` could not handle the longer strings. |
| Scanning a long string | One read for each 16 KiB piece, with a look at the CPU budget between. | One scan of all pieces saves seeks, but would count bits while the store lends the bytes, perhaps under a lock. |
| `BITOP` | One buffer for the result, into which each source is scanned. | Loading all sources takes memory that grows with their number. |
| `PFCOUNT`'s cached count | It is never stored, so `PFCOUNT` is a read. A valid one from Redis is used. | `PFADD` could store it, but each change would then pay for a count and log a second block. |
| Changing a sparse HyperLogLog | Decode all 16,384 registers, change them, and encode them again. One decoder makes every check for corruption. | Editing runs in place, as Redis does, is faster for one element. It is also a second parser of bytes that clients control, and a panic ends the node. |
| Logging a dense one | Only the 512-byte blocks that changed. The test bounds one register's change at 1,100 bytes. | The whole value is 12,304 bytes. |

If `PFADD`'s CPU time comes to matter, start by reading only the touched registers of a dense value.
