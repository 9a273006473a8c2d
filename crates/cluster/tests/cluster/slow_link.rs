//! A proxy that passes bytes on slowly.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{sleep, spawn};
use std::time::Duration;

use parking_lot::RwLock;

const BYTES_BEFORE_GATE: usize = 1 << 20;

/// An address that leads to `target`, at `rate` bytes a second for each connection and direction.
/// A connection that is made while `gate` is locked carries a mebibyte, and then waits for it.
/// One that is made while the link `refuses` is closed at once.
pub(crate) fn to(
    target: &str,
    rate: u32,
    gate: &Arc<RwLock<()>>,
    refuses: &Arc<AtomicBool>,
) -> String {
    let (gate, refuses) = (Arc::clone(gate), Arc::clone(refuses));
    let (host, _) = target.rsplit_once(':').unwrap();
    let listener = TcpListener::bind((host, 0)).unwrap();
    let (address, target) = (listener.local_addr().unwrap().to_string(), target.to_owned());
    spawn(move || {
        for caller in listener.incoming().flatten().filter(|_| !refuses.load(Ordering::SeqCst)) {
            let Ok(called) = TcpStream::connect(&target) else { continue };
            for (from, to) in [(&caller, &called), (&called, &caller)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                let gate = gate.is_locked_exclusive().then(|| Arc::clone(&gate));
                let pass_on = move || {
                    pass_on(&from, &to, rate, gate).or_else(|_| to.shutdown(Shutdown::Both))
                };
                spawn(pass_on);
            }
        }
    });
    address
}

fn pass_on(
    mut from: &TcpStream,
    mut to: &TcpStream,
    rate: u32,
    gate: Option<Arc<RwLock<()>>>,
) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (mut buffer, mut carried) = ([0; 16 << 10], 0);
    while let size @ 1.. = from.read(&mut buffer)? {
        carried += size;
        if let Some(gate) = gate.as_ref().filter(|_| carried > BYTES_BEFORE_GATE) {
            drop(gate.read());
        }
        to.write_all(&buffer[..size])?;
        sleep(Duration::from_secs(size as u64) / rate);
    }
    to.shutdown(Shutdown::Both)
}
