//! The peer port: gives each call a thread, and the module that its purpose belongs to.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use abreast_replication::Name;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::link::{PeerTls, Purpose, put_off};
use crate::shared::Shared;
use crate::worker::{Worker, block_on};
use crate::{callback, intake, peers, relay, requests, transfer};

/// Each has a thread. Members need four apiece at most, and strangers are soon hung up on.
const MAX_CALLERS: usize = 256;
/// Each takes six file descriptors, and a node that runs out of those has to stop.
const MAX_STRANGERS: usize = 32;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The threads of incoming connections. Dropping it ends them, and waits for that.
#[derive(Default)]
struct Callers(Vec<Caller>);

struct Caller {
    worker: Worker,
    /// Set once it has shown the secret.
    proven: Arc<AtomicBool>,
}

impl Callers {
    /// Says whether there is room for one more, hanging up on the oldest stranger if need be.
    /// Otherwise anyone could keep the members out, by calling and saying nothing.
    fn make_room(&mut self) -> bool {
        self.0.retain(|caller| !caller.worker.is_finished());
        let is_stranger = |caller: &Caller| !caller.proven.load(Ordering::Relaxed);
        let strangers = self.0.iter().filter(|caller| is_stranger(caller)).count();
        if (self.0.len() == MAX_CALLERS || strangers >= MAX_STRANGERS)
            && let Some(oldest) = self.0.iter().position(is_stranger)
        {
            self.0.remove(oldest).worker.join();
        }
        self.0.len() < MAX_CALLERS
    }
}

impl Drop for Callers {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|caller| caller.worker.join());
    }
}

/// Tells callers that the node is opening its data, which may take long, until it is dropped.
/// Otherwise they would take it for gone, and a forced election would go on without its log.
pub(crate) struct Doorman {
    dismiss: Option<oneshot::Sender<()>>,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl Doorman {
    pub(crate) fn post(listener: &std::net::TcpListener, tls: Option<PeerTls>) -> io::Result<Self> {
        let (listener, (dismiss, dismissed)) = (listener.try_clone()?, oneshot::channel());
        let answer = async move {
            let listener = TcpListener::from_std(listener).expect("a runtime takes a listener");
            let mut calls = JoinSet::new();
            loop {
                while calls.try_join_next().is_some() {}
                match listener.accept().await {
                    Ok((stream, _)) if calls.len() < MAX_STRANGERS => {
                        calls.spawn(put_off(stream, tls.clone()));
                    }
                    _ => tokio::time::sleep(ACCEPT_PAUSE).await,
                }
            }
        };
        let until_dismissed = async move {
            tokio::select! {
                biased;
                _ = dismissed => {}
                () = answer => {}
            }
        };
        let thread = std::thread::Builder::new().name("doorman".into());
        Ok(Self {
            dismiss: Some(dismiss),
            thread: Some(thread.spawn(|| block_on(until_dismissed))?),
        })
    }
}

impl Drop for Doorman {
    /// Waits, so that the port is free once a start has failed.
    fn drop(&mut self) {
        self.dismiss = None;
        drop(self.thread.take().map(std::thread::JoinHandle::join));
    }
}

/// Dropping an entry ends that connection. A peer that calls again has given up on its last call.
type Latest = Mutex<HashMap<(Name, Purpose), oneshot::Sender<()>>>;

pub(crate) async fn listen(shared: &Arc<Shared>, listener: std::net::TcpListener) {
    let listener = TcpListener::from_std(listener).expect("a runtime takes a listener");
    let (mut callers, latest) = (Callers::default(), Arc::<Latest>::default());
    loop {
        let accepted = listener.accept().await.and_then(|(stream, _)| stream.into_std());
        match accepted {
            Ok(stream) if callers.make_room() => {
                let (latest, proven) = (Arc::clone(&latest), Arc::<AtomicBool>::default());
                let proof = Arc::clone(&proven);
                let worker = shared.spawn("peer-in", async move |shared| {
                    if let Err(error) = answer(shared, stream, &latest, &proof).await {
                        tracing::debug!("a peer's connection ended: {error}");
                    }
                });
                callers.0.push(Caller { worker, proven });
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!("cannot accept a peer: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn answer(
    shared: &Arc<Shared>,
    stream: std::net::TcpStream,
    latest: &Latest,
    proven: &AtomicBool,
) -> io::Result<()> {
    let (from, purpose, link) = shared.identity.answer(TcpStream::from_std(stream)?).await?;
    proven.store(true, Ordering::Relaxed);
    shared.driver.lock().peers.note_call_from(from);
    let (supersede, superseded) = oneshot::channel();
    if purpose != Purpose::Request {
        let mut latest = latest.lock();
        latest.retain(|_, call| !call.is_closed());
        latest.insert((from, purpose), supersede);
    }
    let work = async {
        match purpose {
            Purpose::Control => peers::receive_notes(shared, from, link).await,
            Purpose::Log => intake::receive(shared, from, link).await,
            Purpose::Checkpoint => transfer::receive::take(shared, link).await,
            Purpose::Relay => relay::hub::serve(shared, link).await,
            Purpose::Callback(flow) => callback::answer(shared, from, flow, link).await,
            Purpose::Request => requests::answer(shared, link).await,
        }
    };
    tokio::select! {
        outcome = work => outcome,
        _ = superseded => Ok(()),
    }
}
