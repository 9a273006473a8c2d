//! Sends Redis Cluster's clients to the primary. They know nothing of `READONLY` or `MASTERDOWN` errors,
//! and go by `MOVED` and `CLUSTERDOWN` alone.

use abreast_commands::{Access, Flags};

use super::{Answer, Handled, Session};
use crate::client::request::Request;
use crate::commands::cluster::redirection;
use crate::exec::runner::RequestFlags;

impl Session {
    /// Answers a request that came in by the cluster port.
    #[inline(never)]
    pub(super) fn handle_or_redirect(
        &mut self,
        request: &Request<'_>,
        args: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        let inner = request.innermost();
        if !self.is_on_primary() && self.is_for_primary(&inner) {
            self.spoil_block();
        } else {
            match self.dispatch(request, args, flags)? {
                Answer::Refused(refusal) if refusal.is_of_wrong_node() => {}
                answer => return Ok(answer),
            }
        }
        let has_channel = inner.command.is_some_and(|it| it.has(Flags::SHARD_CHANNEL));
        let key = if has_channel { inner.words().nth(1) } else { self.first_key(&inner) };
        let key = key.unwrap_or_default();
        self.error(redirection(&self.client.server.node.status(), key))
    }

    /// A client that has not said `READONLY` takes this node for the master, so even its reads are sent on.
    fn is_for_primary(&self, request: &Request<'_>) -> bool {
        request.command.is_some_and(|command| {
            (command.access == Access::Write || !self.client.settings().reads_backups)
                && self.client.may(command)
                && self.first_key(request).is_some()
        })
    }

    fn first_key<'a>(&self, request: &Request<'a>) -> Option<&'a [u8]> {
        let (command, mut first) = (request.command?, None);
        request.in_context(&self.client.context(), |args| {
            command.key_names(args, |place, _| _ = first.get_or_insert(place));
        });
        request.words().nth(first?)
    }
}
