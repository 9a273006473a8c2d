//! `docs/reference/commands.md`: the table, for people.

use crate::absent::ABSENT;
use crate::command::{Access, Command};
use crate::limits::{HASH_PACKING, MAX_STRING_BYTES, MOST_MOVED_BYTES, PACKING, Sizes};
use crate::table::{GROUPS, Group};

/// The reference page, in Markdown.
pub fn reference_page() -> String {
    let mut page = introduction();
    page.extend(GROUPS.iter().map(section));
    page += "\n## Not here\n\n| command | why, or what to do instead |\n| --- | --- |\n";
    for (names, advice) in ABSENT {
        page += &format!("| `{}` | {advice} |\n", names.join("`, `").to_uppercase());
    }
    page
}

/// A group's names by where they run, then their summaries, and then their costs.
fn section(group: &Group) -> String {
    let mut text = format!("\n## {}\n", group.title);
    let (writes, others): (Vec<_>, Vec<_>) =
        group.commands.iter().partition(|command| needs_the_primary(command));
    for (place, commands) in [("any node", others), ("the primary", writes)] {
        if !commands.is_empty() {
            text += &format!("\nOn {place}: {}.\n", names(&commands));
        }
    }
    let notes = list(group, "", notable_summary) + &list(group, "Cost of ", |command| command.cost);
    if notes.is_empty() { text } else { format!("{text}\n{notes}") }
}

fn needs_the_primary(command: &Command) -> bool {
    command.subcommands.iter().chain([command]).any(|row| row.access == Access::Write)
}

/// A data command's summary is no news to a reader who knows Redis, unless it has a second sentence.
fn notable_summary(command: &Command) -> Option<&'static str> {
    (command.access == Access::Server || command.summary.contains(". ")).then_some(command.summary)
}

/// One item for each note, with all the commands that share it.
fn list(group: &Group, label: &str, note_of: fn(&Command) -> Option<&'static str>) -> String {
    let mut notes: Vec<(&str, Vec<&Command>)> = Vec::new();
    for command in group.commands {
        let Some(note) = note_of(command) else { continue };
        match notes.iter_mut().find(|(known, _)| *known == note) {
            Some((_, commands)) => commands.push(command),
            None => notes.push((note, vec![command])),
        }
    }
    let items: Vec<_> = notes
        .iter()
        .map(|(note, commands)| format!("- {label}{}: {note}\n", names(commands)))
        .collect();
    items.concat()
}

fn names(commands: &[&Command]) -> String {
    let names: Vec<_> = commands.iter().map(|command| command.name.to_uppercase()).collect();
    format!("`{}`", names.join("`, `"))
}

fn introduction() -> String {
    let record = MAX_STRING_BYTES >> 20;
    let (piece, moved) = (Sizes::USUAL.piece >> 10, MOST_MOVED_BYTES >> 10);
    format!(
        "\
# Commands

<!-- Generated from crates/commands/src/table. To bring it up to date:
     UPDATE_DOCS=1 cargo test --release -p abreast-commands --test commands table -->

These commands take Redis 7's arguments and give its replies and errors, in RESP2 and RESP3. Any other gets `ERR unknown command`.
`COMMAND DOCS name` says what one does, and [Compatibility](compatibility.md) what differs from Redis. All that a command or a transaction writes must fit in one *record* of {record} MiB.

A cursor of `SCAN`, `HSCAN`, `SSCAN` or `ZSCAN` is valid on any node, never expires, and is below 2^32.
If its database is swapped or flushed meanwhile, `SCAN` may start again, and so list keys twice, in pages of up to about 250,000 keys, or 4,000 in a script.

## Costs

A command costs what Redis documents, within a logarithm, in both time and bytes logged. That holds however large its key is, whatever was
deleted from it, and also when it reads from disk. The exceptions are noted with each group, and here:

- A collection of up to {} members and {} bytes (for a hash, {} and {}) is stored as one object. Once it has been larger, each member is stored by itself.
- A string of more than {piece} KiB is stored in pieces. The first change to part of a piece logs that whole piece once more, and so does the first change to the deadline of a shorter string.
  A string that was written at once and is within 128 KiB of the limit is not divided, so any command reads all of it, and any change logs all of it.
- The first scan to meet a long stretch of deleted members steps over it once. Now and then a deletion also moves a few dozen live members away from deleted ones.
  Members of more than {moved} KiB are not moved, so a scan of a collection that has one may meet all that was deleted since the last compaction.
- In a sorted set, ranks and counts walk through the members that share both a score and their first kilobyte.
- A hash's values, a list's elements and a sorted set's members are stored whole. So a command that needs only a hash's field, such as `HKEYS`, reads its value too.
- Setting or moving a deadline may also write an entry of the expiry index.
",
        PACKING.members, PACKING.bytes, HASH_PACKING.members, HASH_PACKING.bytes,
    )
}
