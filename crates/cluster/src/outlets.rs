//! What a node's threads can report without the driver's lock.

use std::path::Path;
use std::sync::Arc;

use abreast_store::{Event, Store};
use abreast_view::HashSecret;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::digests::Digests;
use crate::service::Services;
use crate::{Error, Options};

/// Where a store's events go. They can come while the driver's lock is held, so none needs it.
#[derive(Debug, Default)]
pub(crate) struct Outlets {
    pub(crate) services: Services,
    pub(crate) digests: Mutex<Digests>,
    /// The first fatal error.
    pub(crate) failure: watch::Sender<Option<Error>>,
}

impl Outlets {
    /// Opens the store in `dir`, with its events coming here.
    pub(crate) fn open_store(
        self: &Arc<Self>,
        dir: &Path,
        options: &Options,
        hash_secret: HashSecret,
    ) -> Result<Arc<Store>, abreast_store::Error> {
        // The service holds the store, which must not hold the service.
        let outlets = Arc::downgrade(self);
        let on_event = move |event| {
            if let Some(outlets) = outlets.upgrade() {
                outlets.take(event);
            }
        };
        let store_options = abreast_store::Options { memory: options.memory, hash_secret };
        Store::open_with(&*options.storage.engine, dir, store_options, on_event)
    }

    fn take(&self, event: Event) {
        match event {
            Event::Readable(mark) => self.services.advance(mark.position),
            Event::Checkpointed { mark, digest } => {
                self.digests.lock().checkpointed(mark.into(), digest)
            }
            Event::Verified { mark, digest } => self.digests.lock().verified(mark.into(), digest),
            Event::Failed(error) => self.fail(error.into()),
        }
    }

    pub(crate) fn fail(&self, error: Error) {
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            if is_first {
                tracing::error!("this node must stop: {error}");
                *failure = Some(error);
            }
            is_first
        });
    }
}
