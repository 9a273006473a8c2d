//! TCP proxies in front of every peer port and etcd, so that links can be cut without privileges.
//!
//! A cut holds bytes back in one direction, and closings too. When it heals they arrive late, as
//! they would over TCP. All peers dial a node at one address, so the proxy learns who is calling
//! from the kernel, by finding which node's process owns the socket.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

/// Ends are numbered: the nodes, then etcd.
#[derive(Default)]
struct Links {
    /// Nothing passes from the first to the second.
    cuts: Mutex<HashSet<(usize, usize)>>,
    /// Each node's latest process id.
    processes: Mutex<HashMap<usize, u32>>,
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
    /// `None` for the command line, and for a node that has hung up already.
    caller: Option<usize>,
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
                let links = links.clone();
                thread::spawn(move || {
                    let caller = links.owner_of(from.port(), address.port());
                    Call { links, callee, caller }.connect(&near, target)
                });
            }
        });
        self.proxies.push(address);
        Ok(address)
    }

    /// Starts a node. Its first calls wait until it is known, or no cut would ever hold them.
    pub(super) fn spawn(&self, node: usize, command: &mut Command) -> io::Result<Child> {
        let mut processes = self.links.processes.lock();
        let child = command.spawn()?;
        processes.insert(node, child.id());
        Ok(child)
    }

    pub(super) fn cut(&self, from: usize, to: usize) {
        self.links.cuts.lock().insert((from, to));
    }

    pub(super) fn is_cut(&self, from: usize, to: usize) -> bool {
        self.links.cuts.lock().contains(&(from, to))
    }

    /// In both directions.
    pub(super) fn reconnect(&self, one: usize, other: usize) {
        self.links.cuts.lock().retain(|&cut| cut != (one, other) && cut != (other, one));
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
        let Some(caller) = self.caller else { return };
        let link = if outward { (caller, self.callee) } else { (self.callee, caller) };
        while self.links.cuts.lock().contains(&link) {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Links {
    /// The node that holds the loopback socket between these ports.
    fn owner_of(&self, local: u16, remote: u16) -> Option<usize> {
        let inode = socket_inode(local, remote).expect("the kernel answers sock_diag")?;
        let socket = PathBuf::from(format!("socket:[{inode}]"));
        let processes = self.processes.lock().clone();
        processes.into_iter().find_map(|(node, process)| {
            let mut files = fs::read_dir(format!("/proc/{process}/fd")).ok()?.flatten();
            files
                .any(|file| fs::read_link(file.path()).is_ok_and(|to| to == socket))
                .then_some(node)
        })
    }
}

/// Looks one socket up, as sock_diag(7) describes. Reading `/proc/net/tcp` would be plainer, but
/// on a busy machine that stalled links for many seconds.
fn socket_inode(local: u16, remote: u16) -> io::Result<Option<u32>> {
    const BY_FAMILY: u16 = 20;
    const INODE_AT: usize = 16 + 68;
    let mut loopback = [0; 16];
    loopback[..4].copy_from_slice(&[127, 0, 0, 1]);
    let request: [&[u8]; 12] = [
        &72u32.to_ne_bytes(), // the length of all this
        &BY_FAMILY.to_ne_bytes(),
        &1u16.to_ne_bytes(), // a request
        &[0; 8],             // sequence number and sender
        &[2, 6, 0, 0],       // IPv4, TCP
        &[0xff; 4],          // in any state
        &local.to_be_bytes(),
        &remote.to_be_bytes(),
        &loopback,
        &loopback,
        &[0; 4],    // on any interface
        &[0xff; 8], // no cookie
    ];
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let kernel = net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
    net::send(&kernel, &request.concat(), SendFlags::empty())?;
    let mut reply = [0; 512];
    net::recv(&kernel, &mut reply, RecvFlags::empty())?;
    let found = reply[4..6] == BY_FAMILY.to_ne_bytes();
    Ok(reply[INODE_AT..].first_chunk().filter(|_| found).map(|&inode| u32::from_ne_bytes(inode)))
}
