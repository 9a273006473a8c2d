//! Searches every plan of faults for one layout.

use std::process::ExitCode;

use abreast_model::{Layout, Model, Rule};
use clap::Parser;

/// Searches every run of a small cluster whose disks and etcd forget, and prints those that lose a write.
#[derive(Parser)]
struct Options {
    /// A digit for each node's zone, and + before those that may be added: 123, 1123 or 12+3.
    layout: Layout,
    /// Leave this rule out. Some plan should then fail.
    #[arg(long, value_name = "RULE")]
    without: Vec<Rule>,
    /// How many memories forget.
    #[arg(long, default_value_t = 2)]
    faults: u32,
    /// The most elections in a run.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..8))]
    elections: u8,
    /// The most changes of the sync set or the members in a run.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..8))]
    changes: u8,
}

fn main() -> ExitCode {
    let Options { layout, without, faults, elections, changes } = Options::parse();
    let model = Model { layout, without, elections, changes };
    let (plans, mut failures, mut states) = (model.plans(faults), 0, 0);
    for &plan in &plans {
        let verdict = model.search(plan);
        states += verdict.states;
        if let Some(run) = verdict.failure {
            failures += 1;
            println!("{plan}: {run}");
        }
    }
    println!("{failures} of {} plans fail, in {states} states", plans.len());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
