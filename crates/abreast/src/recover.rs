//! `abreast recover`.
//!
//! It refuses a key that holds another cluster's data, unless `abreast init` has only just made
//! that, and a value in a format that it cannot read. It needs `--force` to move the metadata under
//! another cluster name or folder than the node last ran with. A folder has no copy of the value if
//! that file is damaged or 0.2 last used it, and `--members` must then be given on the command
//! line. The epoch jumps by a million, to pass any that has been used.

use std::path::PathBuf;

use abreast_cluster::{RecoverOptions, RecoverOutcome, Storage};
use anstream::println;

use crate::security::Coordinator;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Any member's data folder. It is only read, and its node may be running.
    #[arg(long, env = "ABREAST_DIR")]
    dir: PathBuf,
    #[command(flatten)]
    coordinator: Coordinator,
    // Not from the file or the environment, which have the members that the cluster was founded with.
    /// Each current member's name and peer address. Used only if the folder has no copy of the value.
    #[arg(long, value_name = "NAME=HOST:PORT,…")]
    #[arg(value_delimiter = ',', value_parser = crate::parse_member)]
    members: Vec<(String, String)>,
    // Off by default, since it restarts every node for nothing if the value is sound. It keeps a
    // rollback that no node has noticed from electing a primary that lacks saved writes. Turn it on
    // if etcd is known to have been rolled back. See journal/decisions/coordinator-recovery.md.
    /// Recover even if the value shows no sign of being out of date, or under another cluster name. Every node restarts.
    #[arg(long)]
    force: bool,
    // Off by default, since only a person can know it: the lost value held the record that would have
    // shown old disks. It saves running `abreast resume` once every member has started. Give it unless
    // a disk was restored from a snapshot. See journal/decisions/fault-model.md.
    /// Confirm that no node's disk was put back to an earlier state, so that the members elect a primary without asking.
    #[arg(long)]
    nothing_was_put_back: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let Args { dir, coordinator, members, force, nothing_was_put_back } = args;
    let options = RecoverOptions { members, force, is_confirmed: nothing_was_put_back };
    let url = coordinator.url()?;
    let members = match abreast_cluster::recover(&Storage::default(), &dir, &url, &options)? {
        RecoverOutcome::NotNeeded => {
            println!(
                "Nothing was changed: the coordinator's value is no older than this folder's copy. \
                 If you know that it was rolled back, add --force."
            );
            return Ok(());
        }
        RecoverOutcome::UnderWay(members) => {
            println!("Nothing was changed: the coordinator's value has already been recovered.");
            members
        }
        RecoverOutcome::Confirmed(members) => {
            println!(
                "Added your confirmation: the coordinator's value has already been recovered."
            );
            members
        }
        RecoverOutcome::Recovered(members) => {
            println!("Recovered the coordinator's value.");
            members
        }
    };
    println!(
        "Start every member that is stopped: {}, and any that was added since this folder was last \
         used. Running nodes restart by themselves.\n\
         There is no primary until all have started. `abreast status` shows who is missing.",
        members.join(", ")
    );
    if !nothing_was_put_back {
        println!(
            "Then, if no node's disk was put back to an earlier state, run `abreast resume ADDRESS \
             --nothing-was-put-back`."
        );
    }
    Ok(())
}
