//! `docs/reference/commands.md`: the table, for people.

use crate::absent::ABSENT;
use crate::command::Access;
use crate::limits::{HASH_PACKING, MAX_STRING_BYTES, MOST_MOVED_BYTES, PACKING, Sizes};
use crate::table::GROUPS;

/// The reference page, in Markdown.
pub fn reference_page() -> String {
    let mut page = introduction();
    for group in GROUPS {
        page += &format!("\n## {}\n\n", group.title);
        page += "| command | runs on | does | cost, where it is not Redis's |\n";
        page += "| --- | --- | --- | --- |\n";
        for command in group.commands {
            let mut rows = command.subcommands.iter().chain([command]);
            let writes = rows.any(|row| row.access == Access::Write);
            let node = if writes { "primary" } else { "any node" };
            let (name, cost) = (command.name.to_uppercase(), command.cost.unwrap_or_default());
            page += &format!("| `{name}` | {node} | {} | {cost} |\n", command.summary);
        }
    }
    page += "\n## Not here\n\n| command | why, or what to do instead |\n| --- | --- |\n";
    for (names, advice) in ABSENT {
        page += &format!("| `{}` | {advice} |\n", names.join("`, `").to_uppercase());
    }
    page
}

fn introduction() -> String {
    let record = MAX_STRING_BYTES >> 20;
    let (piece, moved) = (Sizes::USUAL.piece >> 10, MOST_MOVED_BYTES >> 10);
    format!(
        "\
# Commands

<!-- Generated from crates/commands/src/table. To bring it up to date:
     UPDATE_DOCS=1 cargo test --release -p abreast-commands --test commands table -->

These commands take Redis 7's arguments and give its replies and errors, in RESP2 and RESP3. Any other gets
`ERR unknown command`. [Compatibility](compatibility.md) says how that is tested, and what differs.

[Limits](limits.md) has the bounds on sizes, memory and CPU time. In particular, a command or a `MULTI` transaction writes one record of at most {record} MiB.

A cursor of `SCAN`, `HSCAN`, `SSCAN` or `ZSCAN` is valid on any node, and never expires. It is below 2^32, so a signed 64-bit integer or a double holds it.
If its database is swapped or flushed meanwhile, `SCAN` may start again, with a page of up to about 250,000 keys, or 4,000 in a script, and so list keys twice. Its later pages may be large too.
In a cluster of over 10 million keys, or 160,000 for a scan in a script, it needs time to end between two such moves.

## Costs

A command costs what Redis documents, within a logarithm, in both time and bytes logged. That holds however large its key is, whatever was
deleted from it, and also when it reads from disk. [`abreast bench commands`](../develop/benchmarking.md#every-command) measures this. The exceptions are in the tables, and in this list:

- A collection of up to {} members and {} bytes (for a hash, {} and {}) is stored as one object. Once it has been larger, each
  member is stored by itself, and a hash's fields no longer come back in the order in which they were added.
- A string of more than {piece} KiB is stored in pieces. The first change to part of a piece logs that whole piece once more, and so does the first change to the deadline of a shorter string.
  A string that was written at once and is within 128 KiB of the limit is not divided: any command reads all of it, and any change logs all of it.
- Scans have to step over deleted members. So now and then a deletion also moves a few dozen live members away from deleted ones. Members of more than
  {moved} KiB are not moved, so a scan of a collection that has one may meet all that was deleted since the last compaction.
- The first scan to meet a long stretch of deleted members steps over it once, as after `SSCAN` and `SREM` have drained part of a set.
- In a sorted set, ranks and counts walk through the members that share both a score and their first kilobyte.
- A hash's field is stored with its value. So a command that needs only the field, such as `HKEYS`, `HDEL` or `HSET`, reads the value too.
- Setting or moving a deadline may also write an entry of the expiry index, which [costs CPU time](../develop/performance.md#the-cost-of-deadlines).
",
        PACKING.members, PACKING.bytes, HASH_PACKING.members, HASH_PACKING.bytes,
    )
}
