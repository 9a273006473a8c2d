# How a collection is stored

**Partly in force.** Ranks and changes in the middle of a list have since been [made cheap](cliffs.md). The rest is in force.

**Problem.** Each object written is logged, shipped, replayed three times and checkpointed four times; we reckon about 2 µs in all. Most
collections are small (a picture's row, most albums' likes), and a few have millions of members. One layout must serve both.

**Options.** A collection as one value costs its size for each change, which rules it out alone. An object for each member costs the same at
any size, but at least two objects for a new member, since the count changes too. The third is both: packed while small, then spilled.

Counted through a view that adds up keys, fields and values, with 13-byte keys and 8-byte members. Times include a B-tree view, and were taken on
a heavily loaded machine: best of nine passes, and rough.

| command | packed, 8 members | spilled, 1,000 members |
| --- | --- | --- |
| `SADD` | 1 object, 96 bytes, 210 ns | 2 objects, 41 bytes, 470 ns |
| `ZADD` | 1 object, 166 bytes, 430 ns | 3 objects, 77 bytes, 610 ns |
| `LPUSH` | 1 object, 96 bytes, 190 ns | 2 objects, 39 bytes, 200 ns |
| `HSET` of a new row: five fields, 200 bytes of text | 1 object, 280 bytes, 480 ns | would be 6 objects |
| `HINCRBY` in that row | 1 object, 280 bytes, 320 ns | would be 1 object, of a few dozen bytes |
| `SISMEMBER` | 1 read, 190 ns | 2 reads, 400 ns |
| `ZREVRANGE 0 19` | 1 read, 610 ns | 1 read and 1 scan, 1,170 ns |

**Chosen.** Both, with the line at 16 members and 512 bytes, or 24 and 768 for hashes (`crates/commands/src/limits.rs`). Packing halves the objects and reads, and
**more than doubles the bytes** at eight members. Where the network binds before the cores, a lower line may win. The line is a judgement and has not been
tuned on a cluster; any setting reads what any other wrote, and zero turns packing off. A spilled collection never packs again, so one that hovers at the line does not
move back and forth.

Smaller choices:

- **Members are ordered by a 31-bit hash**, for four bytes each. In their own order, a cursor would have to be a member, which does not fit the number that
  clients parse, or be remembered by one node. The hash also gives `SPOP` a place to seek to.
- **No counts inside a sorted set.** A tree of counts would give any rank in logarithmic time, and add several objects to every `ZADD`. Pages are
  read from the ends, so ranks are walked from the nearer one.
- **A list's indexes have no gaps**, so any index is one seek, and `LINSERT` and `LREM` move the shorter side.
- **`INCRBYFLOAT` uses software x87 arithmetic** (`rustc_apfloat`), because with doubles 0.1 and 0.2 do not make Redis's `0.3`.

**A wrong guess.** We took comparing empty slices to be free, and the header's field is empty. `GET` took 309 ns. Rust's `&[]`, `b""` and `Vec::new()` point at
address 1, and on this AMD EPYC `memcmp` took 113–119 ns with that pointer and 3 ns with a real one, for the same length of zero; we believe that its masked
vector load takes a slow path on an unmapped page. With no such comparison `GET` took 99 ns. `HEADER` now has a real address. An empty `Vec` or `Box` has the same
trap, so test such things with `is_empty`.
