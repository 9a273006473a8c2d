//! Proxies. One stalls, so that an import can be caught in the middle however fast it is.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

/// It passes on every request. Once those have `limit` bytes, over all connections, it drops the replies.
pub(crate) struct Valve {
    pub(crate) address: String,
    sent: Arc<AtomicUsize>,
    limit: usize,
}

impl Valve {
    pub(crate) fn before(server: SocketAddr, limit: usize) -> Self {
        let (listener, sent) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
        let address = listener.local_addr().unwrap().to_string();
        let valve = Self { address, sent: Arc::clone(&sent), limit };
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(server) else { continue };
                let (requests, replies) = (Arc::clone(&sent), Arc::clone(&sent));
                pump(&near, &far, move |len| {
                    requests.fetch_add(len, Relaxed);
                    true
                });
                pump(&far, &near, move |_| replies.load(Relaxed) < limit);
            }
        });
        valve
    }

    pub(crate) fn is_shut(&self) -> bool {
        self.sent.load(Relaxed) >= self.limit
    }
}

/// An address whose new connections lead to any server, or to none. Its old connections stay as they are.
pub(crate) struct Switch {
    pub(crate) address: String,
    server: Arc<Mutex<Option<SocketAddr>>>,
    /// The connections with lower numbers drop all that the server sends.
    silenced: Arc<AtomicUsize>,
    accepted: Arc<AtomicUsize>,
}

impl Switch {
    pub(crate) fn before(server: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (silenced, accepted)) =
            (listener.local_addr().unwrap().to_string(), Default::default());
        let switch = Self { address, server: Arc::new(Some(server).into()), silenced, accepted };
        let (server, silenced, accepted) =
            (switch.server.clone(), switch.silenced.clone(), switch.accepted.clone());
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Some(Ok(far)) = server.lock().map(TcpStream::connect) else { continue };
                let (number, silenced) = (accepted.fetch_add(1, Relaxed), silenced.clone());
                pump(&near, &far, |_| true);
                pump(&far, &near, move |_| number >= silenced.load(Relaxed));
            }
        });
        switch
    }

    pub(crate) fn lead_to(&self, server: Option<SocketAddr>) {
        *self.server.lock() = server;
    }

    pub(crate) fn silence_old_connections(&self) {
        self.silenced.store(self.accepted.load(Relaxed), Relaxed);
    }
}

/// Copies what `admit` allows, until `from` closes.
fn pump(from: &TcpStream, to: &TcpStream, admit: impl Fn(usize) -> bool + Send + 'static) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    std::thread::spawn(move || {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            if admit(len) && to.write_all(&buffer[..len]).is_err() {
                break;
            }
        }
        drop(to.shutdown(Shutdown::Both));
    });
}
