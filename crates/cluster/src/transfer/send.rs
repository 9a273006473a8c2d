//! The sending end, and its pace.

use std::fs::{self, File};
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use abreast_replication::{Input, StreamId};
use abreast_store::Store;

use super::{CHUNK_SIZE, Part, Receipt};
use crate::clock;
use crate::link::Purpose;
use crate::peers::Contact;
use crate::shared::Shared;
use crate::worker::Worker;

/// Keeps a transfer from taking the disk and the network that the primary's writes need.
#[derive(Debug)]
struct Pace {
    /// In bytes a second.
    rate: u64,
    total: u64,
    sent: u64,
    room_for_log: u64,
}

impl Pace {
    /// How long the next `bytes` should take, with `log_bytes` of log behind the checkpoint so far.
    ///
    /// If that log outgrew its room, the transfer would be in vain, and so would the next. So it
    /// goes at full speed whenever it would not otherwise end with half of the room to spare.
    fn allot(&mut self, bytes: u64, log_bytes: u64) -> Duration {
        self.sent += bytes;
        let done = self.sent as f64 / self.total as f64;
        let used = log_bytes as f64 / self.room_for_log as f64;
        // The first tenth is for the log that was already there.
        let is_on_course = used < 0.1 + 0.4 * done;
        Duration::from_secs_f64(if is_on_course { bytes as f64 / self.rate as f64 } else { 0.0 })
    }
}

/// Starts sending the last checkpoint of `store`.
pub(crate) fn start(
    shared: &Arc<Shared>,
    to: Contact,
    stream: StreamId,
    store: &Arc<Store>,
) -> Worker {
    let store = Arc::clone(store);
    shared.spawn("transfer", async move |shared| {
        tracing::info!(peer = %to.name, "sending a checkpoint");
        if let Err(error) = send(shared, &to, stream, &store).await {
            tracing::warn!(peer = %to.name, "the checkpoint was not delivered: {error}");
            shared.handle(Input::StreamFailed(stream));
        }
    })
}

async fn send(shared: &Shared, to: &Contact, stream: StreamId, store: &Store) -> io::Result<()> {
    let mut link = to.call(shared, Purpose::Checkpoint).await?;
    link.sender.send(&stream).await?;
    let scratch = shared.folder.scratch()?;
    let dir = scratch.path().join("checkpoint");
    let mark = store.export(&dir).map_err(io::Error::other)?;
    let mut chunk = vec![0; CHUNK_SIZE as usize];
    let entries = fs::read_dir(&dir)?.collect::<io::Result<Vec<_>>>()?;
    let sizes = entries.iter().map(|entry| Ok(entry.metadata()?.len()));
    let mut pace = Pace {
        rate: shared.options.tuning.rebuild_rate,
        total: sizes.sum::<io::Result<u64>>()?,
        sent: 0,
        room_for_log: shared.room_for_log()?,
    };
    for entry in entries {
        let mut file = File::open(entry.path())?;
        let (name, size) = (entry.file_name().to_string_lossy().into(), file.metadata()?.len());
        link.sender.send(&Part::File { name, size }).await?;
        for offset in (0..size).step_by(CHUNK_SIZE as usize) {
            let chunk = &mut chunk[..CHUNK_SIZE.min(size - offset) as usize];
            let began = clock::now();
            file.read_exact(chunk)?;
            link.sender.send_data(chunk).await?;
            let log_bytes = shared.tail.log.bytes_after(mark.position);
            let allotted = pace.allot(chunk.len() as u64, log_bytes);
            // With no lease there are no writes to spare, and they may be waiting for this.
            if shared.driver.lock().machine.primary() == Some(shared.name) {
                tokio::time::sleep(allotted.saturating_sub(clock::now() - began)).await;
            }
        }
    }
    link.sender.send(&Part::End(mark)).await?;
    // Until the receiver has taken it, a broken link must still be reported from this end.
    match link.receiver.receive().await? {
        Receipt::Installed => Ok(()),
        Receipt::Damaged => {
            // If the damage is here, every further copy would have it too.
            if let Err(error) = abreast_store::inspect(&dir)
                && error.is_damage()
            {
                shared.fail(error.into());
            }
            Err(io::Error::other("the receiver found it damaged"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seconds that 100 GB take at 100 MB/s, on a link ten times as fast, with 64 GB for the log.
    fn seconds_taken(log_rate: f64) -> f64 {
        let (rate, total) = (100_000_000, 100_000_000_000);
        let mut pace = Pace { rate, total, sent: 0, room_for_log: 64_000_000_000 };
        (0..100_000).fold(0.0, |seconds, _| {
            seconds + pace.allot(1_000_000, (seconds * log_rate) as u64).as_secs_f64().max(0.001)
        })
    }

    #[test]
    fn a_transfer_keeps_to_its_rate_unless_the_log_would_outgrow_its_room() {
        assert_eq!(seconds_taken(10e6).round(), 1000.0);
        assert_eq!((seconds_taken(100e6) * 100e6 / 1e9).round(), 32.0);
    }
}
