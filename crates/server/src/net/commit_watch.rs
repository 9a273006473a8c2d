//! Follows the node's service and its progress, for all of one thread's connections.
//!
//! If each connection listened for itself, the thread that commits a batch would have to wake
//! thousands. This way it wakes only threads that are asleep while one of their connections waits.

use std::future::pending;
use std::sync::Arc;

use abreast_cluster::{Node, Progress, Service};
use abreast_log::Position;
use tokio::sync::watch;

pub(super) struct CommitWatch {
    node: Arc<Node>,
    /// Fires when the node's service changes.
    changes: watch::Receiver<()>,
    current: Option<Current>,
}

struct Current {
    service: Arc<Service>,
    source: watch::Receiver<Progress>,
    /// As of the last refresh, when the service had not ended.
    readable: Position,
}

impl CommitWatch {
    pub(super) fn new(node: Arc<Node>) -> Self {
        Self { changes: node.changes(), node, current: None }
    }

    /// Catches up with the node. Says whether a service has ended, which every connection must hear.
    pub(super) fn refresh(&mut self) -> bool {
        let has_ended = self.current.take_if(|current| !current.refresh()).is_some();
        // A service that ends just as it is taken has been replaced already.
        while self.current.is_none()
            && let Some(service) = self.node.service()
        {
            let mut source = service.progress();
            let Progress { readable, ended } = *source.borrow_and_update();
            self.current = (!ended).then_some(Current { service, source, readable });
        }
        has_ended
    }

    pub(super) fn service(&self) -> Option<&Arc<Service>> {
        self.current.as_ref().map(|current| &current.service)
    }

    pub(super) fn readable(&self) -> Option<Position> {
        self.current.as_ref().map(|current| current.readable)
    }

    /// The progress of any service. If that is the current one, it may be a little out of date.
    #[inline]
    pub(super) fn progress_of(&self, service: &Arc<Service>) -> Progress {
        match self.current.as_ref().filter(|current| Arc::ptr_eq(&current.service, service)) {
            Some(current) => Progress { readable: current.readable, ended: false },
            None => *service.progress().borrow(),
        }
    }

    /// Waits until the service may have ended or, with `on_commit`, has moved on.
    pub(super) async fn changed(&mut self, on_commit: bool) {
        match &mut self.current {
            Some(Current { service, source, .. }) if on_commit || service.has_ended() => {
                _ = source.changed().await;
                source.mark_changed();
            }
            Some(_) => _ = self.changes.changed().await,
            None => pending().await,
        }
    }
}

impl Current {
    /// Says whether the service goes on.
    fn refresh(&mut self) -> bool {
        if self.source.has_changed().is_ok_and(|has_changed| !has_changed) {
            return true;
        }
        let progress = *self.source.borrow_and_update();
        self.readable = progress.readable;
        !progress.ended
    }
}
