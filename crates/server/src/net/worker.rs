//! The threads that serve clients. Each has its own event loop, and keeps the connections that it
//! is given, so a request is read, run and answered without changing threads.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use abreast_lobby::Session;
use tokio::sync::mpsc;

use crate::Server;
use crate::client::Client;
use crate::client::input::Input;
use crate::net::coalesce;
use crate::net::commit_watch::Relay;
use crate::net::connection;

/// Threads that may block take several megabytes each of the allocator's memory, so a node has one
/// for each this much of `--memory`, and each worker between 2 and 32.
const MEMORY_A_PATIENT_THREAD: u64 = 48 << 20;
/// How many new connections may wait for a busy worker.
const ARRIVALS: usize = 1024;

/// A new connection, and who is on it.
pub(crate) struct Arrival {
    pub(crate) socket: std::net::TcpStream,
    pub(crate) session: Option<Session>,
    pub(crate) client: Client,
    /// What was read along with its password.
    pub(crate) input: Input,
}

pub(crate) struct Worker {
    server: Arc<Server>,
    /// Its own task keeps it until its service ends.
    relay: RefCell<Weak<Relay>>,
    connections: Cell<usize>,
}

impl Worker {
    /// Starts a thread that serves whatever is sent to it.
    pub(crate) fn spawn(server: Arc<Server>, workers: usize) -> io::Result<mpsc::Sender<Arrival>> {
        let patient_threads = (server.memory / MEMORY_A_PATIENT_THREAD) as usize / workers;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(coalesce::nap_if_crowded)
            .thread_name("patient")
            .max_blocking_threads(patient_threads.clamp(2, 32))
            .build()?;
        let (arrivals, queue) = mpsc::channel(ARRIVALS);
        std::thread::Builder::new().name("clients".into()).spawn(move || {
            let worker =
                Rc::new(Self { server, relay: RefCell::default(), connections: Cell::new(0) });
            tokio::task::LocalSet::new().block_on(&runtime, worker.run(queue));
        })?;
        Ok(arrivals)
    }

    async fn run(self: Rc<Self>, mut arrivals: mpsc::Receiver<Arrival>) {
        while let Some(arrival) = arrivals.recv().await {
            let (worker, id) = (self.clone(), arrival.client.entry.id);
            let task = tokio::task::spawn_local(async move {
                worker.connections.update(|count| count + 1);
                if let Err(error) = worker.serve(arrival).await {
                    tracing::debug!(%error, "a client's connection failed");
                }
                worker.connections.update(|count| count - 1);
            });
            self.server.clients.attach(id, task.abort_handle());
        }
    }

    async fn serve(&self, Arrival { socket, session, client, input }: Arrival) -> io::Result<()> {
        let mut socket = tokio::net::TcpStream::from_std(socket)?;
        socket.set_nodelay(true)?;
        let Some(session) = session else {
            let (reader, writer) = socket.split();
            return connection::serve(self, client, input, true, reader, writer).await;
        };
        // Boxed, so that plain connections do not carry room for TLS.
        Box::pin(async {
            let (reader, writer) = tokio::io::split(Box::pin(session.resume(socket)).await?);
            connection::serve(self, client, input, false, reader, writer).await
        })
        .await
    }

    /// How many connections this thread serves.
    pub(crate) fn connections(&self) -> usize {
        self.connections.get()
    }

    /// This thread's relay for the node's current service, if it has one.
    pub(crate) fn relay(&self) -> Option<Rc<Relay>> {
        let mut relay = self.relay.borrow().upgrade();
        // A service that ends just as it is taken has been replaced already.
        while relay.as_ref().is_none_or(|relay| relay.progress().ended) {
            let changes = self.server.node.changes();
            let next = Relay::start(self.server.node.service()?, changes);
            self.relay.replace(Rc::downgrade(&next));
            relay = Some(next);
        }
        relay
    }
}
