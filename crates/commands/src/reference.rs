//! `docs/commands.md`: the table, for people.

use crate::command::Access;
use crate::limits::{HASH_PACKING, MAX_STRING_BYTES, PACKING};
use crate::table::GROUPS;

/// The reference page, in Markdown.
pub fn reference_page() -> String {
    let mut page = introduction();
    for group in &GROUPS {
        page += &format!("\n## {}\n\n", group.title);
        page += "| command | runs on | does | cost, where it is not Redis's |\n";
        page += "| --- | --- | --- | --- |\n";
        for command in group.commands {
            let node = if command.access == Access::Write { "primary" } else { "any node" };
            let (name, cost) = (command.name.to_uppercase(), command.cost.unwrap_or_default());
            page += &format!("| `{name}` | {node} | {} | {cost} |\n", command.summary);
        }
    }
    page
}

fn introduction() -> String {
    let record = MAX_STRING_BYTES >> 20;
    format!(
        "\
# Commands

<!-- Generated from crates/commands/src/table.rs. To bring it up to date:
     UPDATE_DOCS=1 cargo test --release -p abreast-commands --test table -->

These commands take Redis 7's arguments and give its replies and errors, in RESP2 and RESP3. Any other gets
`ERR unknown command`. [Compatibility](compatibility.md) says how that is tested, and what differs.

- Adding a member, counting, reading a page from either end and deleting a whole collection cost about the same at any size.
- A collection of up to {} members and {} bytes (a hash: {} and {}) is stored as one object. Once it has been larger, each
  member is stored by itself, and a hash's fields no longer come back in the order they were added.
- A string is one object, and any command that names it reads all of it, even `EXISTS` or `TTL`.
- A key may have 64 KiB at most.
- A command, or a `MULTI` block, writes one record of at most {record} MiB. Its arguments, what it loads, its writes and its
  reply must together fit [the memory budget](operations.md#clients-memory). Beyond these it gets an error and writes nothing.
- A cursor of `SCAN`, `HSCAN`, `SSCAN` or `ZSCAN` is good on any node, for ever.
",
        PACKING.members, PACKING.bytes, HASH_PACKING.members, HASH_PACKING.bytes,
    )
}
