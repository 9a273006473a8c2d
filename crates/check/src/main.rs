//! The checker's command line.

use std::path::PathBuf;
use std::process::ExitCode;

use abreast_check::{Fuzzing, History, Load, Setup, fuzz, judge, record, run};
use anyhow::Result;
use clap::Parser;

/// Checks Abreast's promises from outside. Exits 0 only if all of them held.
#[derive(Parser)]
enum Arguments {
    /// Start a cluster on this machine, inject faults under load, and check what clients saw
    Run {
        /// Where to make the run's folder, which is kept only if the check fails
        #[arg(long, default_value_os_t = std::env::temp_dir())]
        dir: PathBuf,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        setup: Setup,
    },
    /// Record clients of a running, empty cluster, while something else injects faults
    Record {
        /// Every node's client address, as HOST:PORT
        #[arg(long, required = true, value_delimiter = ',')]
        nodes: Vec<String>,
        /// Where to write the history
        #[arg(long)]
        out: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// Check a recorded history
    Check { history: PathBuf },
    /// Send hostile requests to a small cluster, and check that what they cost is in proportion
    Fuzz(Fuzzing),
}

fn main() -> Result<ExitCode> {
    let report = match Arguments::parse() {
        Arguments::Run { dir, load, setup } => {
            let prefix = format!("abreast-check-{}-", load.seed);
            let folder = tempfile::TempDir::with_prefix_in(prefix, std::path::absolute(dir)?)?;
            let history = run(&setup, &load, folder.path())?;
            let report = judge(&history);
            if !report.passed() {
                history.save(&folder.path().join("history.jsonl"))?;
                println!("the history, logs and data are in {}", folder.keep().display());
            }
            report
        }
        Arguments::Record { nodes, out, load } => {
            record(&nodes, &load)?.save(&out)?;
            return Ok(ExitCode::SUCCESS);
        }
        Arguments::Check { history } => judge(&History::load(&history)?),
        Arguments::Fuzz(options) => return Ok(ExitCode::from(u8::from(fuzz(&options)? > 0))),
    };
    println!("{report}");
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
