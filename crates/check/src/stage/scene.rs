//! The steps that faults are made of. Each is printed as it is taken.

use std::fs;
use std::ops::Range;
use std::process::Child;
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
    /// Whether every step so far came at the moment that it aimed at.
    pub(super) is_on_target: bool,
    /// How often in a row this fault has missed before.
    misses: usize,
}

impl<'a> Scene<'a> {
    pub(super) fn new(
        cluster: &'a mut Cluster,
        recorder: &'a Recorder,
        primary: usize,
        mut rng: StdRng,
        misses: usize,
    ) -> Self {
        let mut backups: Vec<_> = (0..cluster.nodes).filter(|&node| node != primary).collect();
        backups.shuffle(&mut rng);
        Self { cluster, recorder, rng, primary, backups, is_on_target: true, misses }
    }

    pub(super) fn say(&self, what: &str, nodes: &[usize]) {
        let names: Vec<_> = nodes.iter().map(|&node| self.cluster.name(node)).collect();
        println!("{:9.3}   {what} {}", self.recorder.now() as f64 / 1e6, names.join(" "));
    }

    pub(super) fn rest(&mut self, milliseconds: Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(milliseconds)));
    }

    /// Rests before a step that must come while something lasts. How long that lasts depends on the
    /// machine, so after each miss the rest is halved, down to a sixteenth, and then starts over.
    pub(super) fn rest_briefly(&mut self, milliseconds: Range<u64>) {
        sleep(
            Duration::from_millis(self.rng.random_range(milliseconds)) / (1 << (self.misses % 5)),
        );
    }

    /// Requires that writes resume with the fault in force, and keeps it so a while longer.
    pub(super) fn go_on(&mut self, milliseconds: Range<u64>) -> Result<()> {
        // A signal or a cut takes a moment to bite.
        sleep(Duration::from_millis(100));
        self.recorder.await_writes()?;
        self.rest(milliseconds);
        Ok(())
    }

    /// Notes whether the fault met the `moment` that it aims at. If not, it does not count.
    pub(super) fn aim_at(&mut self, moment: &str, node: usize, is_met: bool) {
        self.say(&format!("{} {moment} on", if is_met { "met" } else { "missed" }), &[node]);
        self.is_on_target &= is_met;
    }

    /// Polls until something happens in a node's store, and says whether it did. With much memory or
    /// little load checkpoints are rare, so after a while it forces them, with `abreast verify`.
    pub(super) fn watch_for(
        &mut self,
        what: &str,
        node: usize,
        happened: impl Fn() -> bool,
    ) -> Result<bool> {
        let (start, address) = (Instant::now(), self.cluster.addresses[node].to_string());
        let mut verify: Option<Child> = None;
        let is_met = loop {
            let is_met = happened();
            if is_met || start.elapsed() > Duration::from_secs(10) {
                break is_met;
            }
            let has_ended = |child: &mut Child| matches!(child.try_wait(), Ok(Some(_)));
            if start.elapsed() > Duration::from_secs(5) && verify.as_mut().is_none_or(has_ended) {
                verify = Some(self.cluster.command(&["verify", &address]).spawn()?);
            }
            sleep(Duration::from_micros(100));
        };
        if let Some(mut child) = verify {
            // On another thread, or the moment would pass meanwhile.
            std::thread::spawn(move || child.kill().and_then(|()| child.wait()));
        }
        self.aim_at(what, node, is_met);
        Ok(is_met)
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

    /// Puts a node's time of day ahead or behind.
    pub(super) fn skew_clock(&mut self, node: usize) -> Result<()> {
        let size = [1, 5, 45, 3600, 400 * 86_400].choose(&mut self.rng).expect("not empty");
        let seconds = if self.rng.random() { *size } else { -size };
        self.say(&format!("skew by {seconds:+} s the clock of"), &[node]);
        self.cluster.skew_clock(node, seconds)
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

    /// A refusal is no violation, since the node may not be fit to lead just now. But it is a miss.
    pub(super) fn hand_over_to(&mut self, node: usize) {
        self.say("switch over to", &[node]);
        let address = self.cluster.addresses[node].to_string();
        if let Err(error) = self.cluster.abreast(&["switchover", &address, "--to", &name(node)]) {
            self.say(error.to_string().trim(), &[]);
            self.aim_at("the primary's role", node, self.recorder.is_primary(node));
        }
    }
}
