//! The state machine's entry points. The protocol behind them follows.

use abreast_log::Position;

use crate::{
    Command, CommandError, Input, Install, LogId, Name, Output, Start, Status, StreamId, Time,
};

/// One process's part in replication. See the [crate] for how to drive it.
#[derive(Debug)]
pub struct Node {
    name: Name,
}

impl Node {
    /// A node that has just started. Its first output is to read the coordinator.
    pub fn new(_now: Time, start: Start) -> Self {
        Self { name: start.name }
    }

    /// Takes in something that happened.
    pub fn handle(&mut self, _now: Time, _input: Input) {}

    /// Whether to write the batch `first..=end`, which arrived on `stream`. If so, queue it for the
    /// log before any later call or output, and give [`Input::Synced`] in due course. If not, close
    /// the stream.
    #[must_use]
    pub fn accept_batch(
        &mut self,
        _: Time,
        _stream: StreamId,
        _first: Position,
        _end: LogId,
    ) -> bool {
        false
    }

    /// What to do with the checkpoint at `mark`, which has arrived whole on `stream`. None: delete it.
    #[must_use]
    pub fn accept_checkpoint(
        &mut self,
        _: Time,
        _stream: StreamId,
        _mark: LogId,
    ) -> Option<Install> {
        None
    }

    /// Begins a command. Unless it is refused here, one [`Output::Finished`] follows.
    pub fn command(&mut self, _now: Time, _command: Command) -> Result<(), CommandError> {
        Err(CommandError::NotRunning)
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        None
    }

    /// How far the log may be trimmed without sending a peer that is catching up back to a
    /// checkpoint. Only a disk that is running out of room is a reason to go beyond it.
    pub fn trim_limit(&self) -> Position {
        Position::MAX
    }

    /// The primary that clients should be sent to: this node if it has a lease, or one that has
    /// lately shown that it has.
    pub fn primary(&self) -> Option<Name> {
        None
    }

    /// The cluster as it looked at the last input.
    pub fn status(&self) -> Status {
        Status { name: self.name, config: None, primary: None, members: vec![], troubles: vec![] }
    }
}
