# Which codec for blocks

**Partly in force.** The symbols remain, beside [words](records-and-words.md) and [templates](templates.md).

**Decision, in force: blocks are compressed with a trained table of symbols, which is our own code. Anything over 2 KiB goes to Zstandard, with no dictionary.**
The table had 4,096 symbols and 12-bit codes, as below; [both have changed since](fewer-bytes.md).
A block decodes ten times as fast as before and encodes twice as fast. Prose and the main job's data take a little less disk, and small JSON documents take 20 to 65% more.
Since then, [the codes have become shorter, and long values are coded by themselves](fewer-bytes.md). So is [each key, and text is coded by words](records-and-words.md).

**Problem.** Beyond memory a lookup cost 10 µs of CPU, of which Zstandard was 3.4, and Zstandard was most of compaction. Its dictionary also held whole records, in plain text, after they had been deleted.

## Options

Blocks of about a kibibyte, in the engine's layout. Each codec was trained on up to 1,200 blocks and measured on others. "Photo" is a real store after four million writes of the main workload.
The prose is Debian's `fortunes`, `fortunes-ru` and `fortunes-zh`, one saying to a key. "JSON, places" is `iso-codes`, and "JSON, sessions" is made up: six fixed names, an address and a random id.

| stored size, % | photo | English | Russian | Chinese | JSON, places | JSON, sessions | random bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Zstandard 1, 32 KiB dictionary (before) | 56.8 | 53.1 | 41.4 | **54.3** | **29.7** | **21.3** | 97.0 |
| Zstandard 1 | 67.9 | 63.9 | 56.7 | 69.6 | 45.0 | 35.1 | 98.0 |
| LZ4 with that dictionary (`lz4_flex`) | 71.5 | 68.7 | 60.1 | 64.4 | 41.6 | 36.7 | 96.4 |
| FSST (`fsst-rs` 0.7): 255 symbols | 65.8 | 59.2 | 45.6 | 64.8 | 38.7 | 31.1 | **94.9** |
| **4,096 symbols** | **51.8** | **51.1** | **39.4** | 54.5 | 34.4 | 35.0 | 100 |
| the same for each long value by itself, and not for keys or fields | 69.1 | 57.3 | 45.3 | 58.9 | 47.3 | 40.9 | 100 |

| µs for a block of the photo store; the best of seven passes, on a busy machine | encode | decode |
| --- | --- | --- |
| Zstandard 1, dictionary | 5.8 to 6.0 | 3.1 to 3.4 |
| LZ4, dictionary (this crate hashes the dictionary again for each block) | 14.0 | 0.91 |
| FSST | 6.3 | 0.73 |
| **4,096 symbols** | **3.1** | **0.33** |

- **`fsst-rs` was the first choice,** being a library. It makes the photo store 27% larger than our table does, and disk is what ends the ten-minute run. It is also half as fast both ways.
- **Coding values one by one** would let compaction copy them and a lookup decode only its own. But keys and fields are a third of a block, and they compress well.
- **A third of the sample** (400 blocks) costs half a point and trains in 40 ms, not 170. So the sample is 512 KiB.
- **The encoder** first took 3.75 µs. Keeping a mask for each symbol, and its length beside its code, made that 3.1. It is still a third of the engine's time in a checkpoint or a compaction.

A symbol has at most eight bytes, and must occur four times in the sample. So the table holds no record, and a wipe drops it all the same.

## Wrong guesses

- *The generator's 20,000 words flatter a table of symbols.* They do not: English and Russian gain nearly as much. What a table cannot do is long repeats, since a code covers eight bytes at most. That is why JSON with fixed names loses.
- *A saved table can be rebuilt by the code that trains one.* That code left out a symbol whose slot in the encoder's hash table was taken, so a change of hash function shifted every later code, and old blocks decoded to nonsense behind good checksums. A symbol's code is now its place in the list, and a test pins that.
- *Training is rare, since it waits until the store has been written over a few times.* A new store has no size until its first checkpoint ends, so it trained without a pause throughout: 1.4 cores on each node for ten seconds. Training now backs off.
