//! The steps that faults are made of. Each is printed as it is taken.

use std::fs;
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;

use super::cluster::{Cluster, name};
use crate::record::{Recorder, wait_for};

/// One fault in progress.
pub(super) struct Scene<'a> {
    pub(super) cluster: &'a mut Cluster,
    pub(super) recorder: &'a Recorder,
    pub(super) rng: StdRng,
    /// As they were when the fault began.
    pub(super) primary: usize,
    pub(super) backups: Vec<usize>,
}

impl<'a> Scene<'a> {
    pub(super) fn new(
        cluster: &'a mut Cluster,
        recorder: &'a Recorder,
        primary: usize,
        mut rng: StdRng,
    ) -> Self {
        let mut backups: Vec<_> = (0..cluster.nodes).filter(|&node| node != primary).collect();
        backups.shuffle(&mut rng);
        Self { cluster, recorder, rng, primary, backups }
    }

    pub(super) fn say(&self, what: &str, nodes: &[usize]) {
        let names: Vec<_> = nodes.iter().map(|&node| self.cluster.name(node)).collect();
        println!("{:9.3}   {what} {}", self.recorder.now() as f64 / 1e6, names.join(" "));
    }

    pub(super) fn rest(&mut self, milliseconds: Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(milliseconds)));
    }

    /// Requires that writes resume with the fault in force, and keeps it so a while longer.
    pub(super) fn go_on(&mut self, milliseconds: Range<u64>) -> Result<()> {
        // A signal or a cut takes a moment to bite.
        sleep(Duration::from_millis(100));
        self.recorder.await_writes()?;
        self.rest(milliseconds);
        Ok(())
    }

    /// Polls until something happens on a node, and says whether it did. With much memory or little
    /// load, checkpoints are rare, so it may not.
    pub(super) fn watch_for(&self, what: &str, node: usize, happened: impl Fn() -> bool) -> bool {
        let start = Instant::now();
        while !happened() {
            if start.elapsed() > Duration::from_secs(10) {
                self.say(&format!("waited in vain for {what} on"), &[node]);
                return false;
            }
            sleep(Duration::from_micros(100));
        }
        self.say(&format!("saw {what} on"), &[node]);
        true
    }

    /// The primary as often as a backup.
    pub(super) fn anyone(&mut self) -> usize {
        if self.rng.random() {
            self.primary
        } else {
            self.backups[self.rng.random_range(0..self.backups.len())]
        }
    }

    pub(super) fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.say("kill", nodes);
        self.cluster.kill(nodes)
    }

    pub(super) fn start(&mut self, node: usize) -> Result<()> {
        self.say("start", &[node]);
        self.cluster.start(node)
    }

    pub(super) fn freeze(&mut self, node: usize) -> Result<()> {
        self.say("freeze", &[node]);
        self.cluster.signal(node, Signal::STOP)
    }

    pub(super) fn wipe(&mut self, node: usize) -> Result<()> {
        self.say("wipe", &[node]);
        Ok(fs::remove_dir_all(self.cluster.disk(node))?)
    }

    /// Puts a node's time of day ahead or behind, and returns by how many seconds.
    pub(super) fn skew_clock(&mut self, node: usize) -> Result<i64> {
        let size = [1, 5, 45, 3600, 400 * 86_400].choose(&mut self.rng).expect("not empty");
        let seconds = if self.rng.random() { *size } else { -size };
        self.say(&format!("skew by {seconds:+} s the clock of"), &[node]);
        self.cluster.skew_clock(node, seconds).map(|()| seconds)
    }

    pub(super) fn cut(&mut self, from: usize, to: usize) {
        self.say("cut from and to", &[from, to]);
        self.cluster.network.cut(from, to);
    }

    /// Cuts `side` off from the other nodes, and half the time from etcd too.
    pub(super) fn isolate(&mut self, side: &[usize]) -> &mut Self {
        let ends = self.cluster.nodes + usize::from(self.rng.random::<bool>());
        self.say(
            if ends > self.cluster.nodes { "isolate, from etcd too," } else { "isolate" },
            side,
        );
        for other in (0..ends).filter(|other| !side.contains(other)) {
            for &node in side {
                self.cluster.network.cut(node, other);
                self.cluster.network.cut(other, node);
            }
        }
        self
    }

    /// Kills, restarts, freezes or isolates a node.
    pub(super) fn hit(&mut self, node: usize) -> Result<()> {
        match self.rng.random_range(0..4) {
            0 => self.kill(&[node]),
            1 => self.kill(&[node]).and_then(|()| self.start(node)),
            2 => self.freeze(node),
            _ => {
                self.isolate(&[node]);
                Ok(())
            }
        }
    }

    /// Runs `abreast COMMAND… ADDRESS ARGUMENT` against one node after another, until it works.
    pub(super) fn order(&mut self, command: &[&str], argument: &str) -> Result<()> {
        let what = format!("{} {argument}", command.join(" "));
        self.say(&what, &[]);
        let mut addresses = self.cluster.addresses.iter().cycle().map(ToString::to_string);
        wait_for(&what, || {
            let outcome =
                self.cluster.abreast(&[command, &[&addresses.next()?, argument]].concat());
            outcome.map(drop).map_err(|error| self.say(error.to_string().trim(), &[])).ok()
        })
    }

    /// A refusal is no violation: the node may not be fit to lead just now.
    pub(super) fn hand_over_to(&mut self, node: usize) {
        self.say("switch over to", &[node]);
        let address = self.cluster.addresses[node].to_string();
        if let Err(error) = self.cluster.abreast(&["switchover", &address, "--to", &name(node)]) {
            self.say(error.to_string().trim(), &[]);
        }
    }
}
