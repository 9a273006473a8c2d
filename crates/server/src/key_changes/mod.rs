//! Passes the writes of [awaited keys](abreast_store::AwaitedKeys) on to the clients that await them.
//!
//! On the primary a transaction reports its keys as it takes its position, and the thread that ran it
//! then calls [`pass_on`]. A backup learns of them from the log, through the [`feed`].

pub(crate) mod feed;

use abreast_cluster::Service;
use abreast_log::Position;
use abreast_store::Written;

use crate::Server;

/// How many blocked commands one call may run. The clients of any more are woken, and run their own.
pub(crate) const ATTEMPTS_A_CALL: usize = 64;

/// Acts on the writes that have been reported. No request may be running on this thread. Returns the position
/// of the last blocked command that it has served.
#[inline]
pub(crate) fn pass_on(server: &Server, service: &Service) -> Option<Position> {
    act_on(server, service, service.store.awaited().take_written()?)
}

/// The same, starting with `written`. Blocked commands that are served write more.
fn act_on(server: &Server, service: &Service, written: Written) -> Option<Position> {
    let (mut next, mut attempts, mut served) = (Some(written), ATTEMPTS_A_CALL, None);
    while let Some(written) = next {
        server.tracking.table.lock().note(server, &written);
        let before = attempts;
        served = served.max(server.blocked.serve(server, &written, &mut attempts));
        next = if attempts < before { service.store.awaited().take_written() } else { None };
    }
    served
}

/// The last write that a request on this node could be made to see.
pub(crate) fn newest_position(service: &Service) -> Position {
    service.sequencer.as_ref().map_or_else(|| service.store.readable(), |it| it.end()).position
}
