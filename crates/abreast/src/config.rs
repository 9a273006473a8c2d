//! Options from a TOML file.
//!
//! An option that has the variable `ABREAST_PEER_LISTEN` has the key `peer-listen`, in whichever
//! commands take it. The file only supplies defaults to the command-line parser. So no option is
//! declared twice, values are checked alike wherever they come from, and the command line wins over
//! the environment, which wins over the file.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::{Arg, Command, Parser, value_parser};
use toml::Value;

/// Each key's value, as it would be written on a command line.
type Settings = BTreeMap<String, String>;

/// Parses a command line, with the file that it or the environment names.
/// An error about the command line itself is a [`clap::Error`].
pub(crate) fn parse<T: Parser>(words: &[OsString]) -> anyhow::Result<T> {
    let option = Arg::new("config").long("config").value_name("FILE").env("ABREAST_CONFIG");
    let option = option.value_parser(value_parser!(PathBuf)).global(true);
    let mut command = T::command().arg(option.help("A TOML file of options"));
    let first_look = command.clone().ignore_errors(true).try_get_matches_from(words)?;
    if let Some(path) = first_look.get_one::<PathBuf>("config") {
        let settings = read(path, &command);
        command = apply(command, &settings.with_context(|| path.display().to_string())?);
    }
    Ok(T::from_arg_matches(&command.try_get_matches_from(words)?)?)
}

fn read(path: &Path, command: &Command) -> anyhow::Result<Settings> {
    let text = abreast_security::read_text(path)?;
    // The parser's own report quotes the line, and this might be a file of secrets given by mistake.
    let table: toml::Table = text.parse().map_err(|error: toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        anyhow::anyhow!("line {}: {}", before.split(|&b| b == b'\n').count(), error.message())
    })?;
    let mut settings = Settings::new();
    for (name, value) in table {
        let key = name.replace('_', "-");
        match spell(&value) {
            _ if !has_key(command, &key) => bail!("there is no option `{name}`"),
            // Every switch is off by default, and `--tls` has no value that means that.
            _ if value.as_bool() == Some(false) => continue,
            Some(value) => settings.insert(key, value),
            None => bail!("`{name}` must be text, a whole number, true, false or a list"),
        };
    }
    Ok(settings)
}

fn spell(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Integer(number) => Some(number.to_string()),
        Value::Boolean(flag) => Some(flag.to_string()),
        Value::Array(list) => Some(list.iter().map(spell).collect::<Option<Vec<_>>>()?.join(",")),
        _ => None,
    }
}

fn key_of(option: &Arg) -> Option<String> {
    let variable = option.get_env()?.to_str()?.strip_prefix("ABREAST_")?;
    Some(variable.to_ascii_lowercase().replace('_', "-"))
}

fn has_key(command: &Command, key: &str) -> bool {
    command.get_subcommands().any(|inner| {
        inner.get_arguments().filter_map(key_of).any(|found| found == key) || has_key(inner, key)
    })
}

fn apply(command: Command, settings: &Settings) -> Command {
    let set = |option: Arg| match key_of(&option).and_then(|key| settings.get(&key)) {
        Some(value) => option.default_value(value.clone()).required(false),
        None => option,
    };
    command.mut_args(set).mut_subcommands(|inner| apply(inner, settings))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_option_of_a_node_has_a_variable_and_a_key_and_is_documented() {
        let manual = include_str!("../../../docs/operate/configuration.md");
        let command = crate::Command::command();
        for name in ["node", "init"] {
            for option in command.find_subcommand(name).unwrap().get_arguments() {
                let long = option.get_long().unwrap();
                assert_eq!(key_of(option).as_deref(), Some(long));
                assert!(manual.contains(&format!("| `{long}` |")), "{long} is not documented");
            }
        }
    }
}
