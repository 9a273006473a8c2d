//! HyperLogLogs.

use super::{Group, read, write};
use crate::command::Command;
use crate::handlers::hyperloglog;
use crate::key_spec::{ALL, ONE};

pub(super) const GROUP: Group = Group {
    title: "HyperLogLogs",
    name: "hyperloglog",
    category: "@hyperloglog",
    commands: COMMANDS,
};

const REWRITES: &str = "Reads the whole value, of up to 12 KiB. Logs a sparse one whole (up to 3,000 bytes), and of a dense one each 512-byte block that changes.";

#[rustfmt::skip]
const COMMANDS: &[Command] = &[
    write("pfadd", -2, ONE, hyperloglog::pfadd, "Adds elements to a HyperLogLog.").costs(REWRITES),
    read("pfcount", -2, ALL, hyperloglog::pfcount, "Estimates the distinct elements in the union of HyperLogLogs.").costs("Counts again each time, since it stores no count."),
    write("pfmerge", -2, ALL, hyperloglog::pfmerge, "Adds HyperLogLogs to the first one."),
];
