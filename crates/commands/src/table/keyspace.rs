//! Keys.

use super::{Group, delete, read, write};
use crate::command::Command;
use crate::flags::Flags;
use crate::handlers::{databases, expiry, keys, scans, sort};
use crate::key_spec::{ALL, KeySpec, ONE, TWO, WHOLE};

pub(super) const GROUP: Group =
    Group { title: "Keys", name: "generic", category: "@keyspace", commands: COMMANDS };

const CONSTANT: &str = "The same for a collection of any size.";
const MEETS_DELETED: &str =
    "The first call after a mass deletion also steps over the deleted keys.";
const FLUSHES: &str =
    "One small record. If other databases have keys, the space comes back in the background.";
const COPIES: &str = "Writes every member again, and must fit in one record.";
const RENAMES: &str = "Not constant: it copies every member, at 2 to 5 s for a million, and must fit in one \
    record and in the memory budget. To swap in a large key, keep its name in a small one.";
const SORTS: &str = "With `STORE` it locks the keys that `BY` and `GET` lead to. What it stores must fit in one record.";

const SORT_KEYS: KeySpec = KeySpec::Found { find: sort::key_places, has_first: true };

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    write("copy", -3, TWO, keys::copy, "Copies a key.").costs(COPIES),
    read("dbsize", 1, WHOLE, databases::dbsize, "Counts the database's keys, with expired ones that are not yet deleted.").with(Flags::COUNTS_KEYS),
    delete("del", -2, ALL, keys::del, "Deletes keys.").costs(CONSTANT).with(Flags::STREAMED),
    read("exists", -2, ALL, keys::exists, "Counts the given keys that exist."),
    write("expire", -3, ONE, expiry::expire, "Sets a deadline, in seconds from now.").sets_deadline_with(3),
    write("expireat", -3, ONE, expiry::expireat, "Sets a deadline, in seconds since 1970.").sets_deadline_with(3),
    read("expiretime", 2, ONE, expiry::expiretime, "Reads a deadline, in seconds since 1970."),
    delete("flushall", -1, WHOLE, databases::flushall, "Deletes the keys of every database.").costs("One small record.").with(Flags::ADMIN).with(Flags::LOGGED),
    delete("flushdb", -1, WHOLE, databases::flushdb, "Deletes the keys of one database.").costs(FLUSHES).with(Flags::ADMIN).with(Flags::FINDS_KEYS).with(Flags::LOGGED),
    read("keys", 2, WHOLE, scans::keys, "Lists the keys that match a pattern.").costs("Reads every key, from disk if need be."),
    write("move", 3, ONE, keys::move_to_database, "Moves a key to another database.").costs(COPIES),
    write("persist", 2, ONE, expiry::persist, "Removes a deadline."),
    write("pexpire", -3, ONE, expiry::pexpire, "Sets a deadline, in milliseconds from now.").sets_deadline_with(3),
    write("pexpireat", -3, ONE, expiry::pexpireat, "Sets a deadline, in milliseconds since 1970.").sets_deadline_with(3),
    read("pexpiretime", 2, ONE, expiry::pexpiretime, "Reads a deadline, in milliseconds since 1970."),
    read("pttl", 2, ONE, expiry::pttl, "Reads a deadline, in milliseconds from now."),
    read("randomkey", 1, WHOLE, scans::randomkey, "Draws a key at random.").costs(MEETS_DELETED),
    write("rename", 3, TWO, keys::rename, "Renames a key.").costs(RENAMES),
    write("renamenx", 3, TWO, keys::renamenx, "Renames a key, if the new name is free.").costs(RENAMES),
    read("scan", -2, WHOLE, scans::scan, "Lists some keys, from a cursor.").costs(MEETS_DELETED),
    write("sort", -2, SORT_KEYS, sort::sort, "Sorts a list, a set or a sorted set. ALPHA compares bytes, whatever the locale.").costs(SORTS).with(Flags::MAY_STORE).with(Flags::FINDS_KEYS),
    read("sort_ro", -2, ONE, sort::sort_ro, "The same, without STORE.").with(Flags::FINDS_KEYS),
    write("swapdb", 3, WHOLE, databases::swapdb, "Exchanges two databases.").costs("One small record.").with(Flags::ADMIN).with(Flags::FINDS_KEYS).with(Flags::LOGGED),
    read("touch", -2, ALL, keys::exists, "The same as EXISTS."),
    read("ttl", 2, ONE, expiry::ttl, "Reads a deadline, in seconds from now."),
    read("type", 2, ONE, keys::kind, "Gives a key's type."),
    delete("unlink", -2, ALL, keys::del, "The same as DEL.").costs(CONSTANT).with(Flags::STREAMED),
];
