//! `CLIENT REPLY`: requests whose replies are dropped. They run, and wait, as any others do.

use abreast_commands::{Command, ServerCommand, keyword};

use super::{Answer, Handled, Session};
use crate::client::request::Request;
use crate::errors;

/// Which replies a connection is sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReplyMode {
    On,
    Off,
    /// `CLIENT REPLY SKIP` is being answered.
    SkipNext,
    /// The request after that is.
    SkipThis,
}

impl Session {
    pub(super) fn set_reply_mode(&mut self, word: &[u8]) -> Handled {
        self.reply_mode = match &keyword(word)[..] {
            b"on" => ReplyMode::On,
            b"skip" if self.reply_mode != ReplyMode::Off => ReplyMode::SkipNext,
            b"skip" | b"off" => ReplyMode::Off,
            _ => return self.error(errors::SYNTAX),
        };
        // This is the only reply that can tell the client whether its writes were saved.
        if self.client.position.is_none() {
            return self.error(errors::UNCERTAIN);
        }
        let offset = self.output.end();
        self.reply().ok();
        self.share_last_fate(offset);
        Ok(Answer::Replied)
    }

    /// Drops the reply to `request`, which has been answered from `offset` on. Confirmations of
    /// subscriptions are pushes, which are always sent.
    #[cold]
    pub(super) fn drop_reply(&mut self, request: &Request<'_>, offset: usize) {
        let id = request.command.and_then(Command::server);
        if !matches!(id, Some(ServerCommand::Subscribe(_) | ServerCommand::Unsubscribe(_))) {
            self.output.silence(offset);
        }
        self.reply_mode = match self.reply_mode {
            ReplyMode::SkipNext => ReplyMode::SkipThis,
            ReplyMode::SkipThis => ReplyMode::On,
            lasting => lasting,
        };
    }
}
