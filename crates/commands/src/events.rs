//! What commands put in the log beside their writes. The kinds' numbers are part of its format.

use abreast_budget::OverBudget;
use abreast_log::Event;
use abreast_view::{HashedKey, View};

/// The longest channel or pattern.
pub const MAX_CHANNEL_BYTES: usize = 1024;

/// Sentinel's news of a new primary.
pub const SWITCH_MASTER: &str = "+switch-master";
/// Sentinel's news of a backup.
pub const NEW_REPLICA: &str = "+slave";
/// Sentinel's news of a backup that has stopped serving reads.
pub const REPLICA_DOWN: &str = "+sdown";
/// Sentinel's news of one that serves them again.
pub const REPLICA_UP: &str = "-sdown";

const PUBLISHED: u8 = 1;
const PUBLISHED_TO_SHARD: u8 = 2;
pub(crate) const NOTIFIED: u8 = 3;
// `abreast_view` has 4 to 6.

/// Whether only the node itself publishes on `channel`. Clients go where these messages tell them to.
pub fn is_sentinel_channel(channel: &[u8]) -> bool {
    [SWITCH_MASTER, NEW_REPLICA, REPLICA_DOWN, REPLICA_UP]
        .iter()
        .any(|name| name.as_bytes() == channel)
}

/// A published message. In the log it is the channel's length in two bytes, the channel and the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// It came by `SPUBLISH`, whose channels are apart from the others.
    pub is_sharded: bool,
    /// At most [`MAX_CHANNEL_BYTES`] long.
    pub channel: &'a [u8],
    /// What subscribers get.
    pub text: &'a [u8],
}

/// A node's subscribers and blocked clients.
pub trait Audience: std::fmt::Debug + Sync {
    /// How many subscriptions `message` is for. Trying the patterns counts as the request's work.
    fn receivers(&self, message: Message<'_>) -> Result<usize, OverBudget>;

    /// Whether a blocked command with this [label](crate::Wait::label) waits for `key`, and came before
    /// the one that is running in `context`.
    fn waits_ahead(&self, context: &crate::Context, key: HashedKey<'_>, label: &[u8]) -> bool;
}

impl<'a> Message<'a> {
    pub(crate) fn log(self, view: &mut dyn View) {
        let kind = if self.is_sharded { PUBLISHED_TO_SHARD } else { PUBLISHED };
        let length = u16::try_from(self.channel.len()).expect("a channel is short").to_le_bytes();
        view.log_event(kind, &[&length, self.channel, self.text]);
    }

    /// None if the event is of another kind.
    pub fn decode(Event { kind, payload }: Event<'a>) -> Option<Self> {
        let is_sharded = kind == PUBLISHED_TO_SHARD;
        let (length, rest) =
            payload.split_first_chunk().filter(|_| is_sharded || kind == PUBLISHED)?;
        let (channel, text) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(Self { is_sharded, channel, text })
    }
}
