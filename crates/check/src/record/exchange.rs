//! Sends operations down a connection in one pipeline, and notes what became of each.

use std::io;

use super::stopwatch::Stopwatch;
use crate::history::{Operation, Outcome, Window};
use crate::wire::{Connection, Reply};

/// The errors that the contract says mean "nothing was written".
pub(super) const REFUSALS: [&str; 5] =
    ["READONLY", "MASTERDOWN", "LOADING", "TRYAGAIN", "NOREPLICAS"];
const AT_TIMEOUT_MS: &str = "200";
const INFO: [&str; 2] = ["INFO", "replication"];

/// With `ask_role`, the pipeline begins and ends by asking the node what it is. After an error the
/// connection is of no more use, and the operations that got no reply stay uncertain.
pub(super) fn exchange(
    connection: &mut Connection,
    operations: &mut [Operation],
    ask_role: bool,
    clock: &Stopwatch,
) -> io::Result<()> {
    if ask_role {
        connection.queue(&INFO);
    }
    operations.iter().for_each(|operation| queue(connection, operation));
    if ask_role {
        connection.queue(&INFO);
    }
    let sent = clock.now();
    let earliest = clock.time_of_day(sent);
    for operation in operations.iter_mut() {
        (operation.sent, operation.done) = (sent, sent);
        operation.time_of_day = Window { earliest, latest: earliest };
    }
    // If this fails, so will a read; but replies that came first still count.
    let flushed = connection.flush();

    let before = if ask_role { primary_epoch(&connection.receive()?) } else { None };
    for operation in operations.iter_mut() {
        let received = receive(connection, operation);
        operation.done = clock.now();
        operation.time_of_day.latest = clock.time_of_day(operation.done);
        if let Err(error) = &received
            && error.kind() == io::ErrorKind::InvalidData
        {
            operation.outcome = Outcome::Unexpected(error.to_string());
        }
        received?;
    }
    if ask_role && primary_epoch(&connection.receive()?) == before {
        operations.iter_mut().for_each(|operation| operation.primary_in = before);
    }
    flushed
}

fn primary_epoch(info: &Reply) -> Option<u64> {
    info.info_field("role").filter(|&role| role == "master")?;
    info.info_field("epoch")?.parse().ok()
}

fn queue(connection: &mut Connection, operation: &Operation) {
    let mut lines: Vec<_> = operation.commands.iter().map(|c| c.words(operation.album)).collect();
    if operation.block {
        lines.insert(0, vec!["MULTI".into()]);
        lines.push(vec!["EXEC".into()]);
    }
    match (operation.at, lines.last_mut()) {
        (Some(least), Some(last)) => {
            last.splice(..0, ["AT".into(), least.to_string(), AT_TIMEOUT_MS.into()]);
        }
        _ => lines.push(vec!["POSITION".into()]),
    }
    lines.iter().for_each(|words| connection.queue(words));
}

fn receive(connection: &mut Connection, operation: &mut Operation) -> io::Result<()> {
    let mut queuing_error = None;
    for _ in 0..if operation.block { operation.commands.len() + 1 } else { 0 } {
        let reply = connection.receive()?;
        queuing_error = queuing_error.or(reply.error_code().map(|_| reply.clone()));
    }
    let mut reply = connection.receive()?;
    if reply.error_code() == Some("EXECABORT") {
        reply = queuing_error.unwrap_or(reply);
    }
    let mut position = Reply::Nil;
    if let (Some(_), Reply::List(pair)) = (operation.at, &reply)
        && let [at, inner] = pair.as_slice()
    {
        (position, reply) = (at.clone(), inner.clone());
    }
    operation.outcome = match reply.error_code() {
        Some("UNCERTAIN") if operation.is_write() => Outcome::Uncertain,
        Some(code) if REFUSALS.contains(&code) => Outcome::Refused(code.to_owned()),
        Some(_) => Outcome::Unexpected(format!("{reply:?}")),
        None if operation.watched.is_some() && reply == Reply::Nil => {
            Outcome::Refused("WATCH".into())
        }
        None => Outcome::Unplaced,
    };
    if operation.at.is_none() {
        position = connection.receive()?;
    }
    if operation.outcome == Outcome::Unplaced {
        operation.outcome = answered(operation, &position, reply);
    }
    Ok(())
}

fn answered(operation: &Operation, position: &Reply, reply: Reply) -> Outcome {
    let replies = match reply {
        Reply::List(replies) if operation.block => replies,
        reply => vec![reply],
    };
    match *position {
        Reply::Int(position @ 0..) if replies.len() == operation.commands.len() => {
            let pairs = operation.commands.iter().zip(replies);
            let replies = pairs.map(|(command, reply)| command.summarize(reply)).collect();
            Outcome::Answered { position: position as u64, replies }
        }
        _ => Outcome::Unexpected(format!("position {position:?} with {replies:?}")),
    }
}
