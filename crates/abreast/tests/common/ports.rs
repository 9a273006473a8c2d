//! Ports that stay free while a node restarts, however many tests run at once.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::{Condvar, Mutex};
use std::thread::{self, ThreadId};

/// Below the range that the kernel gives to outgoing connections.
const FIRST: u16 = 12_000;
const BLOCKS: u16 = 500;
const MAX_NODES: u16 = 9;

/// The thread that claimed each of the blocks that this process holds.
static HELD: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());
static RELEASED: Condvar = Condvar::new();

/// One cluster's ports, laid out as `abreast up` does. Other tests keep away from them, in this
/// process and in others, because the block's last port is taken.
pub struct Ports {
    base: u16,
    holder: ThreadId,
    _claim: TcpListener,
}

impl Ports {
    /// Waits while this process has all the clusters that the machine can run well, since starved
    /// nodes would fail over when no test meant them to. A test's second claim does not wait for its first.
    pub fn claim() -> Self {
        let limit = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4);
        let holder = thread::current().id();
        let must_wait = |held: &mut Vec<_>| held.len() >= limit && !held.contains(&holder);
        RELEASED.wait_while(HELD.lock().unwrap(), must_wait).unwrap().push(holder);
        let start = (std::process::id() % u32::from(BLOCKS)) as u16;
        let blocks = (start..start + BLOCKS).map(|block| block % BLOCKS);
        let mut bases = blocks.map(|block| FIRST + block / 10 * 400 + block % 10 * 10);
        bases.find_map(Self::try_claim).expect("some ports are free")
    }

    fn try_claim(base: u16) -> Option<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let claim = bind(base + MAX_NODES)?;
        // A child that is being forked would hold a trial listener open, so this connects instead.
        let is_free = |port| std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
        let mut ports = (0..4).flat_map(|kind| (0..MAX_NODES).map(move |n| base + kind * 100 + n));
        ports.all(is_free).then(|| Self { base, holder: thread::current().id(), _claim: claim })
    }

    fn at(&self, offset: u16, node: usize) -> SocketAddr {
        assert!(node < usize::from(MAX_NODES));
        (Ipv4Addr::LOCALHOST, self.base + offset + node as u16).into()
    }

    pub fn client(&self, node: usize) -> SocketAddr {
        self.at(0, node)
    }

    pub fn peer(&self, node: usize) -> SocketAddr {
        self.at(100, node)
    }

    pub fn sentinel(&self, node: usize) -> SocketAddr {
        self.at(200, node)
    }

    /// A cluster that uses these has no ports for Sentinel.
    pub fn cluster(&self, node: usize) -> SocketAddr {
        self.sentinel(node)
    }

    pub fn http(&self, node: usize) -> SocketAddr {
        self.at(300, node)
    }
}

impl Drop for Ports {
    fn drop(&mut self) {
        let mut held = HELD.lock().unwrap();
        let index = held.iter().position(|holder| *holder == self.holder).unwrap();
        held.swap_remove(index);
        RELEASED.notify_one();
    }
}
