//! A proxy that stalls, so that an import can be caught in the middle however fast it is.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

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
