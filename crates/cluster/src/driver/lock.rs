//! The driver's lock, which no other file can take. Each way in runs a closure, so no guard can be
//! held by mistake across a wait.

use std::sync::Arc;

use abreast_replication::{Envelope, Input, Name, Node};
use abreast_store::Store;
use parking_lot::{Mutex, MutexGuard};

use super::Driver;
use crate::clock;
use crate::digests::DigestReport;
use crate::peers::notes::{Gossip, Note};
use crate::peers::table::Peers;
use crate::runtime::shared::Shared;
use crate::runtime::worker::Worker;

pub(crate) struct DriverLock(Mutex<Driver>);

impl From<Driver> for DriverLock {
    fn from(driver: Driver) -> Self {
        Self(Mutex::new(driver))
    }
}

impl Shared {
    /// Reads several things as they stand at one moment. It cannot change the state machine.
    pub(crate) fn inspect<T>(&self, read: impl FnOnce(&Driver) -> T) -> T {
        read(&self.driver.0.lock())
    }

    pub(crate) fn machine<T>(&self, read: impl FnOnce(&Node) -> T) -> T {
        self.inspect(|driver| read(&driver.machine))
    }

    /// The node's store at present. A rebuild may replace it.
    pub(crate) fn store(&self) -> Arc<Store> {
        self.inspect(|driver| Arc::clone(&driver.store))
    }

    pub(crate) fn with_peers<T>(&self, work: impl FnOnce(&mut Peers) -> T) -> T {
        work(&mut self.driver.0.lock().peers)
    }

    /// Sends `note` from this thread, unless the connection is busy. It may overtake those that are queued.
    pub(crate) fn send_at_once(&self, to: Name, note: Note) {
        if !self.control_lines.try_send(&self.clock, to, &note) {
            self.with_peers(|peers| peers.send(to, note));
        }
    }

    pub(crate) fn hear_gossip(&self, from: Name, gossip: Gossip, digests: DigestReport) {
        let mut driver = self.driver.0.lock();
        if driver.peers.hear(from, gossip) {
            self.events.digests.lock().heard(from, digests, self.name);
            driver.heed_digests(self);
        }
    }

    /// See [`Driver::stop`].
    pub(crate) fn stop_driver(&self) -> Vec<Worker> {
        self.driver.0.lock().stop(self)
    }

    /// Lets `work` use the driver, and then carries out the state machine's outputs.
    pub(crate) fn drive<T>(self: &Arc<Self>, work: impl FnOnce(&mut Driver) -> T) -> T {
        let mut driver = self.lock_driver();
        let outcome = work(&mut driver);
        self.carry_out(driver, None);
        outcome
    }

    pub(crate) fn handle(self: &Arc<Self>, input: Input) {
        self.handle_and_divert(input, None);
    }

    /// As [`Self::handle`], but messages for `peer` are returned, for a caller who has a quicker
    /// way there.
    pub(crate) fn handle_and_divert(
        self: &Arc<Self>,
        input: Input,
        peer: Option<Name>,
    ) -> Vec<Envelope> {
        let mut driver = self.lock_driver();
        driver.machine.handle(clock::now(), input);
        self.carry_out(driver, peer)
    }

    /// The state machine must hear of a pause before anything that arrived during it.
    fn lock_driver(&self) -> MutexGuard<'_, Driver> {
        let mut driver = self.driver.0.lock();
        self.clock.watch_for_pauses(|| driver.wake(self));
        driver
    }

    fn carry_out(
        self: &Arc<Self>,
        mut driver: MutexGuard<'_, Driver>,
        divert: Option<Name>,
    ) -> Vec<Envelope> {
        let diverted = driver.dispatch(self, divert);
        let (outflows, awaited) = (driver.take_news(), std::mem::take(&mut driver.awaited));
        drop(driver);
        awaited.into_iter().for_each(|(to, it)| self.send_at_once(to, Note::Protocol(it)));
        outflows.iter().for_each(|outflow| outflow.push(&self.tail));
        diverted
    }
}
