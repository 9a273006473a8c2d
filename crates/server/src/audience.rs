//! What a command's handler can ask about the node's clients.

use abreast_budget::OverBudget;
use abreast_commands::{Audience, Context, Message};
use abreast_view::HashedKey;

use crate::blocking::Blocked;
use crate::pubsub::Broker;

/// It lasts as long as the process, so that a request's context can refer to it.
#[derive(Default)]
pub(crate) struct NodeAudience {
    pub(crate) broker: Broker,
    pub(crate) blocked: Blocked,
}

impl Audience for NodeAudience {
    fn receivers(&self, message: Message<'_>) -> Result<usize, OverBudget> {
        self.broker.receivers(message)
    }

    fn waits_ahead(&self, context: &Context, key: HashedKey<'_>, label: &[u8]) -> bool {
        self.blocked.lock().must_defer(context, key.into(), label)
    }
}

impl std::fmt::Debug for NodeAudience {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("NodeAudience").finish_non_exhaustive()
    }
}
