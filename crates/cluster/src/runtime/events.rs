//! What a node's threads can report without the driver's lock.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use abreast_replication::Name;
use abreast_store::{Event, Store};
use abreast_view::HashSecret;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::data_dir::DataDir;
use crate::digests::Digests;
use crate::peers::holdings::HoldingNews;
use crate::service::Services;
use crate::space::ballast::Ballast;
use crate::{Error, Options};

/// Where a store's events go. They can come while the driver's lock is held, so none needs it.
#[derive(Debug, Default)]
pub(crate) struct Events {
    pub(crate) services: Services,
    pub(crate) digests: Mutex<Digests>,
    pub(crate) holding_news: HoldingNews,
    /// See [`Node::are_clients_stuck`](crate::Node::are_clients_stuck).
    pub(crate) are_clients_stuck: AtomicBool,
    /// The first fatal error.
    pub(crate) failure: watch::Sender<Option<Error>>,
}

impl Events {
    /// Opens the store in `dir`, with its events coming here. On a full disk it waits for room.
    pub(crate) fn open_store(
        self: &Arc<Self>,
        dir: &Path,
        options: &Options,
        ballast: &Ballast,
        hash_secret: HashSecret,
    ) -> Result<Arc<Store>, abreast_store::Error> {
        let store_options = abreast_store::Options { memory: options.memory, hash_secret };
        ballast.retry(abreast_store::Error::is_no_space, || {
            // The service holds the store, which must not hold the service.
            let events = Arc::downgrade(self);
            let on_event = move |event| {
                if let Some(events) = events.upgrade() {
                    events.take(event);
                }
            };
            Store::open_with(&*options.storage.engine, dir, store_options, on_event)
        })
    }

    /// Forgets the digests of any earlier store, and takes up the records of the one just opened.
    pub(crate) fn begin_digests(
        &self,
        folder: &DataDir,
        name: Name,
        store: &Store,
    ) -> Result<(), Error> {
        let (lineage, coverage, case) = (folder.lineage(name)?, folder.coverage()?, folder.case()?);
        let end = store.checkpointed().position;
        self.digests.lock().begin(lineage, coverage, case, end, store.earlier_checkpoints());
        Ok(())
    }

    fn take(&self, event: Event) {
        match event {
            Event::Readable(mark) => self.services.advance(mark.position),
            Event::Checkpointed { mark, after, digest } => {
                self.digests.lock().checkpointed(after, mark.into(), digest)
            }
            Event::Verified { mark, digest } => self.digests.lock().verified(mark.into(), digest),
            Event::Scrubbed { mark, slice, digest } => {
                self.digests.lock().scanned(mark.into(), slice, digest)
            }
            Event::CacheDiffers => {
                tracing::error!(
                    "this node's cache differs from its files: check its memory, and restart it"
                );
                self.digests.lock().own.has_wrong_cache = true;
            }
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
