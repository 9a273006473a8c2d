//! Passes the writes of [awaited keys](abreast_store::AwaitedKeys) on to the clients that await them.
//!
//! On the primary a transaction reports its keys as it takes its position, and the request that ran it
//! calls [`pass_on`] before it is answered. A backup learns of them from the log, through the [`feed`].

pub(crate) mod feed;

use abreast_cluster::Service;
use abreast_log::Position;
use abreast_store::{OwnReports, Written};

use crate::Server;

/// Acts on the caller's `own` writes, or on those that nobody has kept. No request may be running on this thread. Returns the position
/// of the last blocked command that it has served.
#[inline]
pub(crate) fn pass_on(
    server: &Server,
    service: &Service,
    own: &mut OwnReports,
) -> Option<Position> {
    act_on(server, service, service.store.awaited().take_written(own)?)
}

/// The same, starting with `written`.
fn act_on(server: &Server, service: &Service, written: Written) -> Option<Position> {
    server.tracking.table.lock().note(server, &written);
    serve_waiters(server, service, &written)
}

/// The same for blocked commands alone. Those that are served write more, and their clients too must have
/// their invalidations before their replies.
pub(crate) fn serve_waiters(
    server: &Server,
    service: &Service,
    written: &Written,
) -> Option<Position> {
    let invalidate = |written: &Written| server.tracking.table.lock().note(server, written);
    let more = |own: &mut OwnReports| service.store.awaited().take_written(own).inspect(invalidate);
    server.blocked.serve(server, written, more)
}

/// The last write that a request on this node could be made to see.
pub(crate) fn newest_position(service: &Service) -> Position {
    service.sequencer.as_ref().map_or_else(|| service.store.readable(), |it| it.end()).position
}
