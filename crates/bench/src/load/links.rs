//! One thread's connections to every node.
//!
//! System calls are most of what a generator costs. So the requests that fall due together go
//! down *one* connection of a pool, and the next lot down the next: the server still sees all its
//! connections in use, but a tick costs one write and one read a pool.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use abreast_security::Credentials;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::args::Args;
use super::clock::{Clock, Nanos, SECOND};
use super::connection::{Answer, Broken, Connection, Pending, Recipient};
use super::once::Client;
use super::topology::Topology;
use crate::workload::Dataset;

/// A connection that has owed an answer for this long is given up.
pub(super) const TIMEOUT: Nanos = 10 * SECOND;
/// How many connections are tried in the search for a free one.
const SEARCH: usize = 32;
const SCRATCH: usize = 256 << 10;

/// Names a pool. Pools are never removed; there are at most two for each node ever seen.
pub(super) type PoolId = usize;

/// Is told how each request ends.
pub(super) trait Listener {
    /// As [`Recipient::take_if_right`].
    fn answered_if_right(
        &mut self,
        pool: PoolId,
        pending: &Pending,
        unscanned: Answer<'_>,
        now: Nanos,
    ) -> Option<usize>;
    fn answered(&mut self, pool: PoolId, pending: Pending, answer: Answer<'_>, now: Nanos);
    fn broke(&mut self, pool: PoolId, why: Broken, lost: impl Iterator<Item = Pending>, now: Nanos);
}

impl<L: Listener> Recipient for (PoolId, &mut L) {
    fn take_if_right(&mut self, to: &Pending, unscanned: Answer<'_>, now: Nanos) -> Option<usize> {
        self.1.answered_if_right(self.0, to, unscanned, now)
    }

    fn take(&mut self, to: Pending, answer: Answer<'_>, now: Nanos) {
        self.1.answered(self.0, to, answer, now);
    }
}

/// Connections to one node, for writing or for reading. They are kept apart as in an application,
/// where a read does not queue behind somebody's unsaved write.
struct Pool {
    node: SocketAddr,
    for_writes: bool,
    connections: Vec<Option<Connection>>,
    /// The connection that is being filled.
    cursor: usize,
}

/// Where requests go now.
#[derive(Default)]
pub(super) struct Routes {
    pub(super) writes: PoolId,
    pub(super) primary: PoolId,
    pub(super) backups: Vec<PoolId>,
}

pub(super) struct Links<'a> {
    args: &'a Args,
    poll: Poll,
    events: Events,
    pools: Vec<Pool>,
    pool_size: usize,
    topology: Topology,
    pub(super) routes: Routes,
    /// The connections to flush, perhaps more than once each.
    dirty: Vec<(PoolId, usize)>,
    scratch: Vec<u8>,
}

impl<'a> Links<'a> {
    pub(super) fn new(args: &'a Args, topology: &Topology, pool_size: usize) -> io::Result<Self> {
        let mut links = Self {
            args,
            poll: Poll::new()?,
            events: Events::with_capacity(1024),
            pools: Vec::new(),
            pool_size,
            topology: topology.clone(),
            routes: Routes::default(),
            dirty: Vec::new(),
            scratch: vec![0; SCRATCH],
        };
        links.follow(topology);
        Ok(links)
    }

    /// Routes new requests by `topology`. Those already sent stay where they are.
    pub(super) fn follow(&mut self, topology: &Topology) {
        self.topology.clone_from(topology);
        self.routes = Routes {
            writes: self.pool(topology.primary, true),
            primary: self.pool(topology.primary, false),
            backups: topology.backups.iter().map(|&node| self.pool(node, false)).collect(),
        };
    }

    fn pool(&mut self, node: SocketAddr, for_writes: bool) -> PoolId {
        let found = self.pools.iter().position(|p| (p.node, p.for_writes) == (node, for_writes));
        found.unwrap_or_else(|| {
            let connections = (0..self.pool_size).map(|_| None).collect();
            self.pools.push(Pool { node, for_writes, connections, cursor: 0 });
            self.pools.len() - 1
        })
    }

    /// The node of each pool, by id.
    pub(super) fn nodes(&self) -> impl Iterator<Item = SocketAddr> {
        self.pools.iter().map(|pool| pool.node)
    }

    /// How many connections take requests, and how many there would be if all did.
    pub(super) fn connections(&self) -> (usize, usize) {
        let all = self.pools.iter().flat_map(|pool| &pool.connections);
        let open = all.flatten().filter(|connection| connection.takes_requests()).count();
        (open, self.pools.len() * self.pool_size)
    }

    /// Gives up on silent connections, and opens those that are missing.
    pub(super) fn repair(&mut self, now: Nanos, listener: &mut impl Listener) {
        for pool in 0..self.pools.len() {
            let Routes { writes, primary, backups } = &self.routes;
            let in_use = pool == *writes || pool == *primary || backups.contains(&pool);
            for index in 0..self.pool_size {
                match &self.pools[pool].connections[index] {
                    Some(open) if open.owed_since().is_some_and(|since| since + TIMEOUT < now) => {
                        self.close(pool, index, Broken::Silent, now, listener);
                    }
                    // A failure shows as requests that find no connection.
                    None if in_use => {
                        self.pools[pool].connections[index] = self.open(pool, index, now).ok();
                    }
                    _ => {}
                }
            }
        }
    }

    fn open(&self, pool: PoolId, index: usize, now: Nanos) -> io::Result<Connection> {
        let Pool { node, for_writes, .. } = self.pools[pool];
        let mut socket = TcpStream::connect(node)?;
        socket.set_nodelay(true)?;
        let token = Token(pool * self.pool_size + index);
        self.poll.registry().register(
            &mut socket,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let wait = self.topology.wait(self.args).command().filter(|_| for_writes);
        let mut greetings =
            vec![self.args.credentials.as_ref().map_or(vec![&b"PING"[..]], Credentials::command)];
        let max_delay = self.args.max_delay_ms.map(|ms| ms.to_string());
        greetings
            .extend(max_delay.iter().map(|ms| vec![&b"CLIENT"[..], b"MAX-DELAY", ms.as_bytes()]));
        let mut connection = Connection::new(socket, &greetings, wait, now);
        connection.client = self.args.once.then(Client::new);
        Ok(connection)
    }

    fn close(
        &mut self,
        pool: PoolId,
        index: usize,
        why: Broken,
        now: Nanos,
        to: &mut impl Listener,
    ) {
        if let Some(connection) = self.pools[pool].connections[index].take() {
            to.broke(pool, why, connection.abandon(), now);
        }
    }

    /// Queues a request for the next flush, or gives it back if no connection will take it.
    pub(super) fn send(
        &mut self,
        pool: PoolId,
        pending: Pending,
        data: &Dataset,
        now_ms: u64,
    ) -> Result<(), Pending> {
        let Pool { connections, cursor, .. } = &mut self.pools[pool];
        let nearby = || (*cursor..self.pool_size).chain(0..*cursor).take(SEARCH);
        let find = |suits: &dyn Fn(&Connection) -> bool| {
            nearby().find(|&index| connections[index].as_ref().is_some_and(suits))
        };
        let index = find(&|connection| connection.is_free(self.args.pipeline as usize));
        let free = index.is_some();
        let Some(index) = index.or_else(|| find(&Connection::takes_requests)) else {
            *cursor = (*cursor + 1) % self.pool_size;
            return Err(pending);
        };
        // When none is free, share the backlog out.
        *cursor = if free { index } else { (index + 1) % self.pool_size };
        connections[index].as_mut().expect("it was found").push(pending, data, now_ms);
        if self.dirty.last() != Some(&(pool, index)) {
            self.dirty.push((pool, index));
        }
        Ok(())
    }

    pub(super) fn flush(&mut self, now: Nanos, listener: &mut impl Listener) {
        while let Some((pool, index)) = self.dirty.pop() {
            let Pool { connections, cursor, .. } = &mut self.pools[pool];
            if *cursor == index {
                *cursor = (index + 1) % self.pool_size;
            }
            if let Some(Err(why)) = connections[index].as_mut().map(Connection::flush) {
                self.close(pool, index, why, now, listener);
            }
        }
    }

    /// Takes in whatever has arrived, without waiting.
    pub(super) fn receive(
        &mut self,
        clock: &Clock,
        listener: &mut impl Listener,
    ) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let mut broken = Vec::new();
        for event in &self.events {
            let (pool, index) =
                (event.token().0 / self.pool_size, event.token().0 % self.pool_size);
            let Some(connection) = &mut self.pools[pool].connections[index] else { continue };
            match connection.receive(&mut self.scratch, clock, &mut (pool, &mut *listener)) {
                Err(why) => broken.push((pool, index, why)),
                Ok(()) if event.is_read_closed() => broken.push((pool, index, Broken::Closed)),
                Ok(()) if connection.has_unsent() => self.dirty.push((pool, index)),
                Ok(()) => {}
            }
        }
        for (pool, index, why) in broken {
            self.close(pool, index, why, clock.now(), listener);
        }
        Ok(())
    }

    /// Sleeps until something arrives. Mio's own timeout is rounded up to a whole millisecond,
    /// which is several times the latencies to be measured.
    pub(super) fn sleep(&self, at_most: Duration) {
        let timeout = Timespec::try_from(at_most).expect("the sleep is short");
        let mut poll = [PollFd::new(self.poll.registry(), PollFlags::IN)];
        // If it fails we wake early, which is harmless.
        let _ = rustix::event::poll(&mut poll, Some(&timeout));
    }
}
