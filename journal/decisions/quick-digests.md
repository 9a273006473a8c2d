# NH and AES for the digest of changes

**Decision, in force: from format level 9 on, a checkpoint hashes each short entry with NH, and enciphers that with AES.** It saves 0.21 µs a write on each node. The digests of the state stay as they were.

**Problem.** Every node digests every change, about 3.2 entries for each write of the main job. SipHash-1-3 took 0.32 µs a write for them, an eighth of a checkpoint.
An entry has four short parts, so most of that went on joining them and on the rounds at the end.

| option | µs a write | |
| --- | --- | --- |
| SipHash-1-3 with 128 bits (before) | 0.32 | It is still used for clears, for wipes, and for entries with a name over 256 bytes or a value over 1 KiB. |
| **NH, and then AES in batches of 64** | **0.11** | That includes what SipHash still does, and the scrub's share. |
| XXH3 with a secret seed | not timed | Values can be made to collide under it: see [the keyed hash](keyed-hash.md). |
| POLYVAL and AES, both from libraries | not timed | It takes whole blocks, so each part needs a padded copy, and a call of its own. |
| NH alone | not timed | It is a sum of products. Two values that have changed places give the same total. |

The times are from `perf`, with both builds replaying one log of nine million writes side by side.

**What it catches.** Two different entries have the same NH sum for at most one secret in 2^64, where SipHash's 128 bits gave one in 2^128. The key's own hash has no more than 64.
Different sums encipher to unrelated numbers, so faults do not cancel out, and a digest shows nothing of the secret. The lengths, the key's bytes and its hash are all in the sum.

AES comes from the `aes` crate, which gives the same result on a processor without AES instructions. We found no maintained crate for NH, which is twenty lines.

**Across an upgrade.** The level of a checkpoint's last mark decides for all of it. Every node has the same mark there, so a mixed cluster uses SipHash, and all change at one checkpoint.
An audit reads the log from the start of the span, and so does not know that level at first. It starts again when it meets a later one.

We did not use the level at the span's start, since an audit may no longer have the batch before it.
