//! Runs the cases of <https://github.com/tair-opensource/resp-compatibility> that apply.
//!
//! They are not part of this project, so this test runs only when asked: see
//! `docs/reference/compatibility.md`. `CASES` is the path of their `cts.json`. With `SERVER=HOST:PORT` they
//! run against that server, **which they empty**; without, over a plain map, leaving out the cases
//! that need a connection.

use std::net::TcpStream;

use crate::common::{Local, Remote, Target, Value};
use abreast_commands::{Access, Command};
use serde_json::{Value as Json, json};

#[derive(serde::Deserialize)]
struct Case {
    command: Vec<String>,
    result: Vec<Json>,
    since: String,
    tags: Option<String>,
    #[serde(default)]
    sort_result: bool,
    #[serde(default)]
    skipped: bool,
    /// Its words have escapes, as `\xf5`.
    #[serde(default)]
    command_binary: bool,
}

impl Case {
    fn applies(&self, has_connection: bool) -> bool {
        let is_supported = |line: &String| {
            Command::find(words(line)[0].as_bytes())
                .is_some_and(|command| has_connection || command.access != Access::Server)
        };
        self.since.as_str() <= "7.0.0"
            && !self.skipped
            && self.tags.as_deref() != Some("cluster")
            && self.command.iter().all(is_supported)
    }

    fn run(&self, target: &mut dyn Target) -> Result<(), String> {
        assert_eq!(target.line("flushall"), "OK");
        for (line, expected) in self.command.iter().zip(&self.result) {
            let bytes = |word: &str| if self.command_binary { unescape(word) } else { word.into() };
            let words = Vec::from_iter(words(line).into_iter().map(bytes));
            let reply = target.call_bytes(&Vec::from_iter(words.iter().map(Vec::as_slice)));
            let mut both = [to_json(reply), expected.clone()];
            if self.sort_result {
                both.iter_mut().for_each(sort);
            }
            if both[0] != both[1] {
                return Err(format!("{line}: got {}, not {}", both[0], both[1]));
            }
        }
        Ok(())
    }
}

/// Splits at spaces, except within double quotes.
fn words(line: &str) -> Vec<&str> {
    let parts = line.split('"').enumerate();
    parts
        .flat_map(
            |(n, part)| if n % 2 == 1 { vec![part] } else { part.split_whitespace().collect() },
        )
        .collect()
}

fn unescape(word: &str) -> Vec<u8> {
    let mut parts = word.split('\\');
    let mut bytes = Vec::from(parts.next().unwrap());
    for part in parts {
        let (byte, len) = match part.as_bytes()[0] {
            b'x' => (u8::from_str_radix(&part[1..3], 16).unwrap(), 3),
            letter => (7 + b"abtnvfr".iter().position(|it| *it == letter).unwrap() as u8, 1),
        };
        bytes.push(byte);
        bytes.extend(&part.as_bytes()[len..]);
    }
    bytes
}

fn to_json(value: Value) -> Json {
    match value {
        Value::Null(_) => Json::Null,
        Value::Text(':', text) => json!(text.parse::<i64>().unwrap()),
        Value::Text(_, text) => json!(text),
        Value::Many(_, values) => values.into_iter().map(to_json).collect(),
    }
}

fn sort(json: &mut Json) {
    if let Json::Array(values) = json {
        values.iter_mut().for_each(sort);
        values.sort_by_key(Json::to_string);
    }
}

// Off by default, since the cases are not part of this project. It adds 350 of them, with SERVER,
// so run it after a change to a command's replies. See docs/reference/compatibility.md and
// journal/decisions/switches.md.
#[test]
#[ignore = "needs CASES, the path of outside data"]
fn the_applicable_cases_pass() {
    let path = std::env::var("CASES").expect("CASES is the path of the cases");
    let mut cases: Vec<Case> = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let server = std::env::var("SERVER").ok();
    cases.retain(|case| case.applies(server.is_some()));
    let run = |case: &Case| match &server {
        Some(address) => case.run(&mut Remote::new(TcpStream::connect(address).unwrap())),
        None => case.run(&mut Local::at_present()),
    };
    let failures: Vec<_> = cases.iter().filter_map(|case| run(case).err()).collect();
    println!("{} of {} cases pass", cases.len() - failures.len(), cases.len());
    assert!(!cases.is_empty() && failures.is_empty(), "{}", failures.join("\n"));
}
