//! A node's log, on standard error.

mod outlet;

use std::io::{IsTerminal, stderr};

use anyhow::{Context, ensure};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use self::outlet::Outlet;

/// All that a node writes to standard error goes through this.
static STDERR: Outlet = Outlet::new();

#[derive(Debug, clap::Args)]
pub(crate) struct Logging {
    // `debug` is off by default, to keep the log short. Turn it on for one crate while looking into
    // a fault, for more detail. Neither gain nor cost was measured. See
    // journal/decisions/switches.md.
    /// What to log: error, warn, info or debug, or by crate, as in info,abreast_server=debug.
    #[arg(long, value_name = "FILTER", default_value = "info", env = "ABREAST_LOG")]
    log: String,
    // `json` is off by default, since text is easier to read at a terminal. Turn it on where a
    // program collects the log: every line can then be parsed. No gain was measured. See
    // journal/decisions/switches.md.
    /// How to write it. JSON is one object a line.
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "ABREAST_LOG_FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Logging {
    pub(crate) fn start(&self) -> anyhow::Result<()> {
        let filter = parse_filter(&self.log)?;
        let report = |dropped| tracing::warn!(dropped, "lines of this log were not read in time");
        std::thread::Builder::new()
            .name("stderr".into())
            .spawn(move || STDERR.serve(stderr(), report))?;
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| &STDERR);
        // Those would go straight to standard error.
        let logs = logs.log_internal_errors(false);
        match self.log_format {
            Format::Text => logs.with_target(false).with_ansi(stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).with_span_list(false).init(),
        }
        Ok(())
    }

    /// Whether a fatal error must go in the log too, so that every line can be parsed.
    pub(crate) fn is_structured(&self) -> bool {
        matches!(self.log_format, Format::Json)
    }
}

/// Crates that `text` leaves out log at its one bare level, or else at `info`.
fn parse_filter(text: &str) -> anyhow::Result<EnvFilter> {
    let mut parts = Vec::from_iter(text.split(',').map(str::trim).filter(|it| !it.is_empty()));
    let is_level = |part: &&str| part.parse::<LevelFilter>().is_ok();
    for part in &parts {
        // The library would take any other word for a crate's name.
        let is_known = is_level(part) || part.contains('=') || part.starts_with("abreast");
        ensure!(is_known, "--log: `{part}` is no level: use error, warn, info or debug");
    }
    if !parts.iter().any(is_level) {
        parts.push("info");
    }
    EnvFilter::try_new(parts.join(",")).context("--log is not a filter")
}

/// Adds a plain line, whatever the log's format and filter.
pub(crate) fn write_plainly(line: impl std::fmt::Display) {
    STDERR.add(format!("{line}\n").as_bytes());
}

/// Gives the last lines a moment to be written. Call it before the process ends or is replaced.
pub(crate) fn flush() {
    STDERR.drain();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_slip_turns_the_log_off() {
        let level = |text| parse_filter(text).ok().and_then(|filter| filter.max_level_hint());
        for slip in ["warning", "verbose", "info,notice", "abreast_server=warning"] {
            assert_eq!(level(slip), None, "{slip}");
        }
        assert_eq!(level("WARN"), Some(LevelFilter::WARN));
        assert_eq!(level("warn, abreast_server=debug"), Some(LevelFilter::DEBUG));
        assert_eq!(["", "abreast_server=error"].map(level), [Some(LevelFilter::INFO); 2]);
    }
}
