//! `abreast bench load` beside the recorded clients. A record of every operation would not keep up
//! with the store's best rate, but that generator does, and it checks its own answers.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::cluster::Cluster;
use crate::record::wait_for;

pub(super) struct Crowd {
    process: Child,
    output: PathBuf,
    ends: Instant,
}

impl Crowd {
    /// Returns once its load has begun. Faults could keep its set-up from ever ending.
    pub(super) fn start(
        cluster: &Cluster,
        options: &str,
        seconds: u64,
        folder: &Path,
    ) -> Result<Self> {
        let output = folder.join("crowd.log");
        let log = File::create(&output)?;
        let mut command = cluster.command(&["bench", "load", "--json", "--warmup", "0"]);
        command.args(["--place-every-write", "--timeline"]);
        command.args(["--seconds", &seconds.to_string()]).args(options.split_whitespace());
        command.args(cluster.addresses.iter().map(ToString::to_string));
        let process = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        let mut crowd = Self { process, output, ends: Instant::now() };
        // The timeline's heading is printed as the load begins. The crowd limits its own set-up.
        loop {
            let status = crowd.process.try_wait()?;
            let output = fs::read_to_string(&crowd.output)?;
            if output.lines().any(|line| line.starts_with("second ")) {
                crowd.ends = Instant::now() + Duration::from_secs(seconds);
                return Ok(crowd);
            } else if let Some(status) = status {
                bail!("the crowd ended with {status} before its load began: {output}");
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Waits for the load to end, prints what it achieved, and requires that no answer was wrong.
    pub(super) fn finish(mut self) -> Result<()> {
        std::thread::sleep(self.ends.saturating_duration_since(Instant::now()));
        let status = wait_for("the crowd to end", || self.process.try_wait().ok()?)?;
        let output = fs::read_to_string(&self.output)?;
        let report: serde_json::Value = serde_json::from_str(output.lines().last().unwrap_or(""))
            .with_context(|| {
            format!("the crowd ended with {status}, and no report: {output}")
        })?;
        let seconds = report["series"].as_array().context("the crowd's report has no series")?;
        let mut writes: Vec<_> = seconds.iter().filter_map(|s| s["writes"].as_u64()).collect();
        writes.sort_unstable();
        let total: u64 = writes.iter().sum();
        ensure!(total > 0, "the crowd had no write acknowledged");
        let (median, wrong) = (writes[writes.len() / 2], &report["wrong_answers"]);
        println!("the crowd: {total} writes, {median} in the median second, {wrong} wrong answers");
        let examples = &report["wrong_examples"];
        ensure!(status.success() && *wrong == 0, "the crowd ended with {status}: {examples}");
        Ok(())
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        // It fails only if the process is gone already.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
