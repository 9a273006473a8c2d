//! TCP proxies in front of every peer port and etcd, so that links can be cut without privileges.
//!
//! A cut holds bytes back in one direction, and closings too. When it heals they arrive late, as
//! they would over TCP. All peers dial a node at one address, so the proxy learns who is calling
//! from `/proc`, by finding which node's process owns the socket.

use std::collections::HashSet;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

/// Ends are numbered: the nodes, then etcd.
#[derive(Default)]
struct Links {
    /// Nothing passes from the first to the second.
    cuts: Mutex<HashSet<(usize, usize)>>,
    /// Each node's process ids, past and present.
    processes: Mutex<Vec<(usize, u32)>>,
    closed: AtomicBool,
}

#[derive(Default)]
pub(super) struct Network {
    links: Arc<Links>,
    proxies: Vec<SocketAddr>,
}

struct Call {
    links: Arc<Links>,
    callee: usize,
    /// The caller's socket, as `/proc/net/tcp` shows it.
    ports: (u16, u16),
    /// Looked up only once there is a cut, because that is slow.
    caller: OnceLock<Option<usize>>,
}

impl Network {
    /// Returns an address that leads to `target`, where `callee` listens.
    pub(super) fn proxy(&mut self, callee: usize, target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?;
        let links = self.links.clone();
        thread::spawn(move || {
            while let Ok((near, from)) = listener.accept()
                && !links.closed.load(Relaxed)
            {
                let ports = (from.port(), address.port());
                let call = Call { links: links.clone(), callee, ports, caller: OnceLock::new() };
                thread::spawn(move || call.connect(&near, target));
            }
        });
        self.proxies.push(address);
        Ok(address)
    }

    pub(super) fn introduce(&self, node: usize, process: u32) {
        self.links.processes.lock().push((node, process));
    }

    pub(super) fn cut(&self, from: usize, to: usize) {
        self.links.cuts.lock().insert((from, to));
    }

    pub(super) fn heal(&self) {
        self.links.cuts.lock().clear();
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.heal();
        self.links.closed.store(true, Relaxed);
        // Wakes each listener, so that it sees that it is closed.
        self.proxies.iter().for_each(|proxy| drop(TcpStream::connect(proxy)));
    }
}

impl Call {
    fn connect(&self, near: &TcpStream, target: SocketAddr) -> io::Result<()> {
        // A handshake needs both directions.
        self.wait_while_cut(true);
        self.wait_while_cut(false);
        let far = TcpStream::connect(target)?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| self.relay(near, &far, true));
            self.relay(&far, near, false);
        });
        Ok(())
    }

    fn relay(&self, mut from: &TcpStream, mut to: &TcpStream, outward: bool) {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            self.wait_while_cut(outward);
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                // It fails only if the other end is gone already.
                let _ = to.shutdown(Shutdown::Both);
                return;
            }
        }
    }

    fn wait_while_cut(&self, outward: bool) {
        while !self.links.cuts.lock().is_empty() {
            let Some(caller) = *self.caller.get_or_init(|| self.find_caller()) else { return };
            let link = if outward { (caller, self.callee) } else { (self.callee, caller) };
            if !self.links.cuts.lock().contains(&link) {
                return;
            }
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// `None` if the caller has closed its socket.
    fn find_caller(&self) -> Option<usize> {
        let (local, remote) = (format!(":{:04X}", self.ports.0), format!(":{:04X}", self.ports.1));
        // The table is not a snapshot: a row can be missed while others come and go.
        let inode = (0..3).find_map(|_| {
            fs::read_to_string("/proc/net/tcp").ok()?.lines().find_map(|row| {
                let mut fields = row.split_whitespace().skip(1);
                let ours = fields.next()?.ends_with(&local) && fields.next()?.ends_with(&remote);
                ours.then(|| fields.nth(6).map(str::to_owned))?
            })
        })?;
        let socket = PathBuf::from(format!("socket:[{inode}]"));
        let processes = self.links.processes.lock().clone();
        processes.into_iter().find_map(|(node, process)| {
            let mut files = fs::read_dir(format!("/proc/{process}/fd")).ok()?.flatten();
            files
                .any(|file| fs::read_link(file.path()).is_ok_and(|to| to == socket))
                .then_some(node)
        })
    }
}
