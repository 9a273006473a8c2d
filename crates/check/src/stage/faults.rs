//! The faults. Each begins on a whole cluster, and stays within what the store says it survives,
//! above all the loss of one disk at a time. Where the store promises to go on *during* a fault,
//! the fault lasts until writes have resumed.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use rustix::process::{Pid, Signal, kill_process};

use super::cluster::name;
use super::disk;
use super::manifest::LEAST_ENTRY_BYTES;
use super::marked_values::MarkedValues;
use super::scene::Scene;
use crate::record::wait_for;

/// Something to do to a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// kill -9 the primary
    KillPrimary,
    /// kill -9 from one to all of the backups
    KillBackups,
    /// kill -9 every node at once
    KillAll,
    /// Stop the primary until another has taken over, and then wake it
    FreezePrimary,
    /// Stop a backup until it is stale
    FreezeBackup,
    /// Stop nodes again and again, for about as long as a lease
    Stutter,
    /// Cut the primary off from everything but its clients
    IsolatePrimary,
    /// Cut a backup off from everything but its clients
    IsolateBackup,
    /// Lose all that the primary sends, or all that is sent to it
    OneWay,
    /// Cut the primary and one backup off from the others
    Split,
    /// Cut links at random, one way each, and change them a few times
    RandomCuts,
    /// Let only one backup hear the primary, then kill both, and bring one back with no disk
    LoseACopy,
    /// Restart a node on a copy of its disk from some seconds before
    OldDisk,
    /// Restart a node with nothing
    EmptyDisk,
    /// Restart a node with files deleted, shortened or scribbled on, and then one with damaged values, which are read
    DamagedDisk,
    /// The same, but only to files that are too few to be met often among the store's runs
    DamagedMetadata,
    /// Give one node a time of day that is wrong, and jumps. This needs `cc`
    WrongClock,
    /// Kill or stop etcd, and sometimes the primary as well
    CoordinatorOutage,
    /// Hand the primary's role over
    Switchover,
    /// Hit a node in the middle of a switchover
    DuringSwitchover,
    /// Stop each node in turn with SIGTERM, and start it again
    RollingRestart,
    /// Order a node rebuilt, and hit a node meanwhile
    OrderedRebuild,
    /// Remove a member, kill the primary, and add the member again
    Membership,
    /// Hit a second node while the primary is being replaced
    DuringElection,
    /// Kill a node just as its store writes a new run
    DuringCheckpoint,
    /// Kill a node while it replaces its store's manifest, and again as it starts
    DuringCommit,
    /// Kill a node during a compaction, and again as one frees its inputs
    DuringCompaction,
    /// Hit nodes while an empty one is being filled
    DuringRebuild,
    /// Kill one primary after another, down to two nodes
    Cascade,
    /// Hit nodes and restore them in quick succession, with no time to recover between
    Storm,
}

impl Scene<'_> {
    /// Injects the fault, and returns when it is time to undo whatever is left of it. Says
    /// whether it met every moment that it aims at.
    pub(super) fn play(mut self, fault: Fault) -> Result<bool> {
        let (primary, backup) = (self.primary, self.backups[0]);
        match fault {
            Fault::KillPrimary => self.kill(&[primary]).and_then(|()| self.go_on(0..1500)),
            Fault::KillBackups => self.kill_backups(),
            Fault::KillAll => self.kill_all(),
            Fault::FreezePrimary => self.freeze(primary).and_then(|()| self.go_on(0..3000)),
            Fault::FreezeBackup => self.freeze(backup).and_then(|()| self.go_on(2200..4000)),
            Fault::Stutter => self.stutter(),
            Fault::IsolatePrimary => self.isolate(&[primary]).go_on(0..3000),
            Fault::IsolateBackup => self.isolate(&[backup]).go_on(2200..4000),
            Fault::OneWay => self.one_way(),
            Fault::Split => self.split([primary, backup]),
            Fault::RandomCuts => self.random_cuts(),
            Fault::LoseACopy => self.lose_a_copy(),
            Fault::OldDisk => self.old_disk(),
            Fault::EmptyDisk => self.take_down().and_then(|node| self.wipe(node)),
            Fault::DamagedDisk => self.damaged_disk(|_| true).and_then(|()| self.damaged_values()),
            Fault::DamagedMetadata => self.damaged_disk(|path| !disk::has_runs(path)),
            Fault::WrongClock => self.wrong_clock(),
            Fault::CoordinatorOutage => self.coordinator_outage(),
            Fault::Switchover => self.switchover(),
            Fault::DuringSwitchover => self.during_switchover(),
            Fault::RollingRestart => self.rolling_restart(),
            Fault::OrderedRebuild => self.ordered_rebuild(),
            Fault::Membership => self.membership(),
            Fault::DuringElection => self.during_election(),
            Fault::DuringCheckpoint => self.during_checkpoint(),
            Fault::DuringCommit => self.during_commit(),
            Fault::DuringCompaction => self.during_compaction(),
            Fault::DuringRebuild => self.during_rebuild(),
            Fault::Cascade => self.cascade(),
            Fault::Storm => self.storm(),
        }?;
        Ok(self.is_on_target)
    }

    fn kill_backups(&mut self) -> Result<()> {
        let victims = self.backups[..self.rng.random_range(1..self.cluster.nodes)].to_vec();
        self.kill(&victims)?;
        if victims.len() < self.cluster.nodes - 1 {
            self.go_on(0..1)?;
        }
        self.rest(0..2500);
        Ok(())
    }

    fn kill_all(&mut self) -> Result<()> {
        let mut nodes: Vec<_> = (0..self.cluster.nodes).collect();
        self.kill(&nodes)?;
        nodes.shuffle(&mut self.rng);
        nodes.into_iter().try_for_each(|node| {
            self.rest(0..400);
            self.start(node)
        })
    }

    fn stutter(&mut self) -> Result<()> {
        for _ in 0..6 {
            let node = self.anyone();
            self.freeze(node)?;
            self.rest(200..1000);
            self.cluster.restore()?;
            self.rest(0..200);
        }
        Ok(())
    }

    /// Every write needs a third record. So a pair that has lost etcd too must refuse writes, serve
    /// reads, and go on once it has etcd again.
    fn split(&mut self, pair: [usize; 2]) -> Result<()> {
        self.isolate(&pair);
        if !self.cluster.is_cut_off_from_etcd(self.primary) {
            return self.go_on(2200..4000);
        }
        self.rest(2200..4000);
        let look = || -> Result<Option<bool>> {
            for node in pair {
                if self.recorder.refuses_only_writes(node).context("with no witness")? {
                    return Ok(Some(true));
                }
            }
            // The others can elect if the pair's backup had yet to return to the sync set.
            let mut others = (0..self.cluster.nodes).filter(|node| !pair.contains(node));
            Ok(others.any(|node| self.recorder.is_primary(node)).then_some(false))
        };
        let refuses =
            wait_for("the pair to refuse writes and serve reads", || look().transpose())??;
        self.aim_at("the refusal", self.primary, refuses);
        self.say("reconnect etcd to", &pair);
        for node in pair {
            self.cluster.network.reconnect(node, self.cluster.etcd());
        }
        self.go_on(2200..4000)
    }

    fn one_way(&mut self) -> Result<()> {
        let (primary, outward) = (self.primary, self.rng.random());
        for backup in self.backups.clone() {
            if outward { self.cut(primary, backup) } else { self.cut(backup, primary) }
        }
        self.go_on(0..3000)
    }

    fn random_cuts(&mut self) -> Result<()> {
        for _ in 0..3 {
            self.say("heal", &[]);
            self.cluster.restore()?;
            for _ in 0..self.rng.random_range(2..8) {
                let from = self.anyone();
                let to = (from + self.rng.random_range(1..=self.cluster.nodes))
                    % (self.cluster.nodes + 1);
                self.cut(from, to);
            }
            self.rest(400..2500);
        }
        Ok(())
    }

    /// The newest saved writes end up on one disk only, whose node is the last to come back.
    fn lose_a_copy(&mut self) -> Result<()> {
        let mut holders = [self.primary, self.backups[0]];
        for other in 1..self.cluster.nodes - 1 {
            self.cut(self.primary, self.backups[other]);
        }
        self.rest(50..1500);
        self.kill(&holders)?;
        holders.shuffle(&mut self.rng);
        self.wipe(holders[0])?;
        self.cluster.network.heal();
        self.start(holders[0])?;
        self.rest(1500..3000);
        Ok(())
    }

    /// Kills a node whose disk is about to be lost, and sometimes all the others with it.
    fn take_down(&mut self) -> Result<usize> {
        let node = self.anyone();
        let victims =
            if self.rng.random_bool(0.25) { (0..self.cluster.nodes).collect() } else { vec![node] };
        self.kill(&victims).map(|()| node)
    }

    fn old_disk(&mut self) -> Result<()> {
        let node = self.anyone();
        let (disk, old) = (self.cluster.disk(node), self.cluster.disk(node).with_extension("old"));
        self.kill(&[node])?;
        self.say("copy the disk of", &[node]);
        disk::copy(&disk, &old)?;
        self.start(node)?;
        self.recorder.await_health()?;
        if self.rng.random() {
            self.hand_over_to(node);
        }
        self.rest(200..3000);
        self.recorder.await_health()?;
        let victims =
            if self.rng.random_bool(0.25) { (0..self.cluster.nodes).collect() } else { vec![node] };
        self.kill(&victims)?;
        self.wipe(node)?;
        self.say("put back the old disk of", &[node]);
        Ok(fs::rename(old, disk)?)
    }

    fn damaged_disk(&mut self, is_target: fn(&Path) -> bool) -> Result<()> {
        let node = self.take_down()?;
        self.cluster.excuse_errors(node)?;
        let damage = disk::damage(&self.cluster.disk(node), is_target, &mut self.rng)?;
        self.say(&format!("{damage} of"), &[node]);
        self.await_repair(node)
    }

    /// Random damage is seldom read by a client before it is repaired. This damage is read at once.
    fn damaged_values(&mut self) -> Result<()> {
        let (node, values) = (self.anyone(), MarkedValues::new(&mut self.rng));
        let addresses = self.cluster.addresses[..self.cluster.nodes].to_vec();
        wait_for("marked values to be saved", || {
            addresses.iter().find_map(|at| values.write(*at))
        })?;
        // The digest has each node put them in its store.
        self.await_repair(node)?;
        self.recorder.await_health()?;
        self.kill(&[node])?;
        self.cluster.excuse_errors(node)?;
        let struck = values.damage(&self.cluster.disk(node))?;
        self.aim_at("the marked values", node, struck > 0);
        let wrong = wait_for("a damaged node to serve", || {
            self.cluster.restore().ok().and_then(|()| values.count_wrong(addresses[node]))
        })?;
        ensure!(wrong == 0, "{} served {wrong} damaged values", name(node));
        self.await_repair(node)
    }

    /// Damage that nobody has met yet would make the next lost disk a second one. A full digest
    /// meets all of it, and may fail until the node has been repaired.
    fn await_repair(&mut self, node: usize) -> Result<()> {
        let address = self.cluster.addresses[node].to_string();
        wait_for("a damaged node to be repaired", || {
            self.cluster
                .restore()
                .and_then(|()| self.cluster.abreast(&["verify", &address]))
                .map(drop)
                .ok()
        })
    }

    fn coordinator_outage(&mut self) -> Result<()> {
        if self.rng.random() {
            self.kill(&[self.cluster.etcd()])?
        } else {
            self.freeze(self.cluster.etcd())?
        }
        self.rest(1000..3000);
        self.go_on(0..500)?;
        if self.rng.random() {
            let node = self.anyone();
            self.hit(node)?;
            self.rest(500..2500);
        }
        Ok(())
    }

    fn switchover(&mut self) -> Result<()> {
        self.hand_over_to(self.backups[0]);
        self.go_on(0..500)
    }

    fn during_switchover(&mut self) -> Result<()> {
        let (address, heir) = (self.cluster.addresses[self.primary].to_string(), self.backups[0]);
        self.say("begin to switch over to", &[heir]);
        let mut command =
            self.cluster.command(&["switchover", &address, "--to", &name(heir)]).spawn()?;
        self.rest_briefly(2..40);
        let node = if self.rng.random() { self.primary } else { heir };
        self.aim_at("the switchover", node, command.try_wait()?.is_none());
        let outcome = self.hit(node);
        self.rest(500..2500);
        command.kill()?;
        command.wait()?;
        outcome
    }

    fn rolling_restart(&mut self) -> Result<()> {
        for node in 0..self.cluster.nodes {
            self.say("terminate", &[node]);
            self.cluster.terminate(node)?;
            self.start(node)?;
            self.recorder.await_health()?;
        }
        Ok(())
    }

    fn ordered_rebuild(&mut self) -> Result<()> {
        let rebuilt = self.anyone();
        if rebuilt == self.primary {
            self.hand_over_to(self.backups[0]);
        }
        self.order(&["rebuild"], &name(rebuilt))?;
        self.rest_briefly(0..500);
        let node = if self.rng.random() { rebuilt } else { self.anyone() };
        self.aim_at("the rebuild", rebuilt, self.recorder.refuses_reads(rebuilt));
        self.hit(node)?;
        self.rest(0..1500);
        Ok(())
    }

    fn membership(&mut self) -> Result<()> {
        let leaver = self.backups[0];
        self.kill(&[leaver])?;
        self.order(&["member", "remove"], &name(leaver))?;
        self.wipe(leaver)?;
        self.kill(&[self.primary])?;
        self.go_on(0..500)?;
        self.order(&["member", "add"], &self.cluster.members[leaver].clone())
    }

    fn during_election(&mut self) -> Result<()> {
        self.hit(self.primary)?;
        self.rest_briefly(0..1000);
        let is_over = self.backups.iter().any(|&node| self.recorder.is_primary(node));
        self.aim_at("the election", self.backups[0], !is_over);
        self.hit(self.backups[0])?;
        self.rest(500..2500);
        Ok(())
    }

    fn during_checkpoint(&mut self) -> Result<()> {
        let node = self.anyone();
        let disk = self.cluster.disk(node);
        let process = self.cluster.process_id(node).context("the node is not running")?;
        let modified = Cell::new(disk::pool_modified(&disk));
        // The pool also changes when it gives space back, and those threads also compute digests.
        self.watch_for("a new run", node, || {
            let is_busy = has_busy_thread(process, "checkpoint");
            modified.replace(disk::pool_modified(&disk)) != modified.get() && is_busy
        })?;
        self.rest(0..30);
        self.kill(&[node])
    }

    /// The manifest's draft is there for only a few milliseconds. So some kills
    /// come just after its rename, and we go on until one has come before it.
    fn during_commit(&mut self) -> Result<()> {
        let node = self.anyone();
        let draft = self.cluster.disk(node).join("store/manifest.new");
        let mut caught = false;
        for most_micros in [4000, 1000, 250, 1] {
            let process = self.cluster.process_id(node).context("the node is not running")?;
            // On a quick disk even the last kill would be late, so for that one the node is stopped.
            let seen = self.watch_for("a new manifest", node, || {
                draft.exists() && (most_micros > 1 || stop_if(process, || draft.exists()))
            })?;
            sleep(Duration::from_micros(self.rng.random_range(0..most_micros)));
            self.kill(&[node])?;
            caught = draft.exists();
            self.start(node)?;
            self.rest(0..150);
            self.kill(&[node])?;
            if caught || !seen {
                break;
            }
            self.start(node)?;
        }
        self.aim_at("a commit", node, caught);
        Ok(())
    }

    /// A compaction's output looks like a checkpoint's, so its thread is what shows it.
    fn during_compaction(&mut self) -> Result<()> {
        let node = self.anyone();
        let process = self.cluster.process_id(node).context("the node is not running")?;
        self.watch_for("a compaction", node, || has_busy_thread(process, "compact"))?;
        sleep(Duration::from_micros(self.rng.random_range(0..4000)));
        self.kill(&[node])?;
        self.start(node)?;
        self.recorder.await_health()?;
        let disk = self.cluster.disk(node);
        // A run's space is free to be written over once the manifest no longer names it.
        let size = Cell::new(disk::manifest_bytes(&disk));
        self.watch_for("a run freed", node, || {
            let sizes = size.replace(disk::manifest_bytes(&disk)).zip(size.get());
            sizes.is_some_and(|(before, now)| now + LEAST_ENTRY_BYTES <= before)
        })?;
        self.kill(&[node])
    }

    /// One node's time of day is wrong from its start, and jumps about, while roles change. The
    /// clients' clock stays right, so expiry is judged as strictly as ever.
    fn wrong_clock(&mut self) -> Result<()> {
        let node = self.anyone();
        self.kill(&[node])?;
        self.skew_clock(node)?;
        self.start(node)?;
        for _ in 0..3 {
            let primary = self.recorder.await_health()?;
            self.skew_clock(node)?;
            self.rest(1000..2000);
            match self.rng.random_range(0..4) {
                0 => self.kill(&[primary]).and_then(|()| self.go_on(0..1000))?,
                1 => self.kill_all()?,
                _ => self.hand_over_to(node),
            }
            self.rest(2000..4000);
            self.cluster.restore()?;
        }
        self.kill(&[node])?;
        self.cluster.mend_clock(node);
        Ok(())
    }

    fn during_rebuild(&mut self) -> Result<()> {
        let empty = self.backups[0];
        self.kill(&[empty])?;
        self.wipe(empty)?;
        for is_first in [true, false] {
            self.cluster.restore()?;
            self.rest_briefly(50..1200);
            if is_first {
                self.aim_at("the rebuild", empty, self.recorder.refuses_reads(empty));
            }
            let node = if self.rng.random() { self.primary } else { empty };
            self.hit(node)?;
            self.rest(0..1500);
        }
        Ok(())
    }

    fn cascade(&mut self) -> Result<()> {
        for _ in 2..self.cluster.nodes {
            let primary = wait_for("a primary", || {
                (0..self.cluster.nodes).find(|&n| self.recorder.is_primary(n))
            })?;
            self.kill(&[primary])?;
            self.go_on(0..1000)?;
        }
        Ok(())
    }

    fn storm(&mut self) -> Result<()> {
        for _ in 0..16 {
            let node = self.rng.random_range(0..self.cluster.nodes);
            if self.rng.random_bool(0.55) {
                self.hit(node)?;
            } else {
                self.say("restore", &[]);
                self.cluster.restore()?;
            }
            self.rest(0..900);
        }
        Ok(())
    }
}

/// Stops a process, and wakes it again unless `condition` then holds.
fn stop_if(process: u32, condition: impl Fn() -> bool) -> bool {
    let signal = |signal| Pid::from_raw(process as i32).map(|pid| kill_process(pid, signal));
    signal(Signal::STOP);
    sleep(Duration::from_millis(1));
    let holds = condition();
    if !holds {
        signal(Signal::CONT);
    }
    holds
}

/// Whether one of the process's threads with this name is running, or waiting for the disk.
fn has_busy_thread(process: u32, name: &str) -> bool {
    let busy = [format!("({name}) R"), format!("({name}) D")];
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let mut states = threads.flat_map(|thread| fs::read_to_string(thread.path().join("stat")));
    states.any(|state| busy.iter().any(|busy| state.contains(busy)))
}
