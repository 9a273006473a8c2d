//! `abreast import`: its options, and its course from start to end.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use super::cluster::Cluster;
use super::cluster::block::Block;
use super::cluster::lane::{Destination, Lane, Stored};
use super::follow::{self, Following};
use super::load;
use super::report::{self, Omissions};
use super::source::backlog::{Backlog, CANNOT_RESUME};
use super::source::{Server, Source, SourceArgs};
use super::survey::{self, OnlyDatabase, Selection, Survey};
use crate::target::Target;

const HOLD_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: SourceArgs,
    #[command(flatten)]
    node: Target,
    // Off by default, since the command then runs until it is stopped. Turn it on to move from a
    // Redis that is in use: its writers then stop only for the cut-over, which took 0.85 s with 5
    // million keys, and not for the whole copy. See journal/decisions/import-and-export.md.
    /// After the copy, stay a replica of the source and show the lag, until Ctrl-C.
    #[arg(long)]
    follow: bool,
    // This and `--flush` are off by default, since they destroy data. They let an import go into a
    // cluster that has some of its keys, so turn one on to import again after a rehearsal. There is
    // no gain in speed to measure. See journal/decisions/import-and-export.md.
    /// Overwrite the keys and libraries that the cluster already has. Without this, such a key is an error.
    #[arg(long)]
    replace: bool,
    /// Delete all the cluster's keys and libraries before the copy.
    #[arg(long, conflicts_with = "database")]
    flush: bool,
    /// Copy only the source's database FROM, into TO or else the one of that number.
    #[arg(long, value_name = "FROM[:TO]", conflicts_with = "follow")]
    database: Option<OnlyDatabase>,
}

/// Lane 0's mark while a snapshot is being loaded.
#[derive(Debug, Serialize, Deserialize)]
struct Loading {
    run: u32,
    /// All that decides which blocks the load is made of, besides `now_ms`.
    snapshot: String,
    /// The time by which the [`Selection`] judges which keys have expired.
    now_ms: u64,
}

/// Whether a signal should now end the import in good order, and whether one has come.
static IS_FOLLOWING: AtomicBool = AtomicBool::new(false);
static STOP: AtomicBool = AtomicBool::new(false);

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let (source, omissions) = (args.source.open()?, &Omissions::default());
    crate::machine::on_stop_signals(|| {
        if !IS_FOLLOWING.load(Relaxed) || STOP.swap(true, Relaxed) {
            report::note("abreast: stopped before the copy was whole. Run it again to go on.");
            std::process::exit(1);
        }
        report::note("Applying the source's last writes. To give up, press Ctrl-C again.");
    })?;
    let cluster = &Cluster::find(&args.node)?;
    match source {
        Source::File(..) if args.follow => bail!("--follow needs a server, not a file"),
        Source::File(path, file) => {
            let snapshot = Snapshot::check(file, args, cluster, omissions)
                .with_context(|| format!("nothing was imported from {}", path.display()))?;
            let import = &format!("file {:016x}", snapshot.survey.checksum);
            Import { args, to: Destination { cluster, import, omissions } }.copy(snapshot)?;
        }
        Source::Server(server) => {
            let (server, to) = (Arc::new(server), Destination { cluster, import: "", omissions });
            let import = Import { args, to: Destination { import: &server.address, ..to } };
            if server.is_one_of_many_shards().context("cannot use the source")? {
                omissions.add(
                    "the keys of the other shards",
                    "the source is one node of a Redis Cluster",
                );
            }
            if args.follow {
                import.copy_and_follow(&server)?;
            } else {
                let file = server.snapshot(args.database.map(|only| only.from), omissions)?;
                import
                    .copy(Snapshot::check(file, args, cluster, omissions).context(UNREADABLE)?)?;
            }
        }
    }
    omissions.ensure_none()
}

const UNREADABLE: &str = "nothing was imported from the source's snapshot";

/// An RDB file that has been found sound.
struct Snapshot {
    file: File,
    survey: Survey,
    wanted: Selection,
    began: Instant,
}

impl Snapshot {
    fn check(
        file: File,
        args: &Args,
        cluster: &Cluster,
        omissions: &Omissions,
    ) -> anyhow::Result<Self> {
        // A source that is followed may have renewed any key since, and says when one expires.
        let now_ms = if args.follow { 0 } else { cluster.primary().now_ms()? };
        let (wanted, began) = (Selection { only: args.database, now_ms }, Instant::now());
        Ok(Self { survey: Survey::of(&file, &wanted, omissions)?, file, wanted, began })
    }

    fn identity(&self) -> String {
        let Survey { bytes, checksum, .. } = self.survey;
        format!("{bytes} {checksum:x} {:?} {}", self.wanted.only, env!("CARGO_PKG_VERSION"))
    }
}

struct Import<'a> {
    args: &'a Args,
    to: Destination<'a>,
}

impl<'a> Import<'a> {
    fn copy(&self, mut snapshot: Snapshot) -> anyhow::Result<()> {
        let (_, lanes) = self.prepare(&mut snapshot)?;
        self.holding_expired_keys(|_| {
            self.load(&snapshot, &lanes)?;
            self.end_load(&lanes, String::new()).map(drop)
        })
    }

    fn copy_and_follow(&self, server: &Arc<Server>) -> anyhow::Result<()> {
        let earlier = if self.args.flush { None } else { self.take_over()? };
        let waiting = report::progress("waiting for the source, {elapsed}", 0);
        let mut replication = server.replicate(earlier.as_ref().map(|state| &state.offset))?;
        drop(waiting);
        if let Some(mut state) = earlier.clone().filter(|_| !replication.is_full) {
            let backlog = Backlog::start(Arc::clone(server), replication)?;
            return self.holding_expired_keys(|was_held| {
                println!("Going on from offset {} of the source.", state.offset.bytes);
                let (lane, keys) =
                    (self.to.lane(0, state.encode()), self.to.cluster.primary().count_keys()?);
                if state.keys_at_stop.take() != Some(keys) && !was_held {
                    state.doubtful_until = server.latest_offset()?.bytes;
                }
                if !state.is_whole {
                    self.to.omissions.add("some keys or writes", "an earlier run named them");
                }
                self.follow((server, &backlog), lane, state)
            });
        }
        ensure!(earlier.is_none() || self.args.replace, CANNOT_RESUME);
        let (file, offset) =
            (server.receive_snapshot(&mut replication.link)?, replication.offset.clone());
        let backlog = Backlog::start(Arc::clone(server), replication)?;
        let mut snapshot = Snapshot::check(file, self.args, self.to.cluster, self.to.omissions)
            .context(UNREADABLE)?;
        let (Loading { run, .. }, lanes) = self.prepare(&mut snapshot)?;
        self.holding_expired_keys(|_| {
            self.load(&snapshot, &lanes)?;
            let (database, is_whole) =
                (snapshot.survey.stream_database, self.to.omissions.is_empty());
            drop(snapshot);
            let state = Following {
                run,
                offset,
                database,
                is_whole,
                keys_at_stop: None,
                doubtful_until: 0,
            };
            self.follow((server, &backlog), self.end_load(&lanes, state.encode())?, state)
        })
    }

    /// If an earlier run was following this source, shuts it out and returns how far it came.
    fn take_over(&self) -> anyhow::Result<Option<Following>> {
        let mark = self.to.read_lanes()?.swap_remove(0).mark;
        let Ok(earlier) = serde_json::from_str(&mark) else { return Ok(None) };
        let (state, mut lane) =
            (Following { run: rand::random(), ..earlier }, self.to.lane(0, mark));
        let sent = lane.send(vec![Block { mark: state.encode(), ..Block::default() }]);
        sent.and_then(|()| lane.drain()).context("is this source being followed already?")?;
        Ok(Some(state))
    }

    /// Decides what becomes of the keys that the cluster has, and returns the marks to load from.
    fn prepare(&self, snapshot: &mut Snapshot) -> anyhow::Result<(Loading, Vec<Stored>)> {
        let (mut lanes, identity) = (self.to.read_lanes()?, snapshot.identity());
        let earlier = serde_json::from_str::<Loading>(&lanes[0].mark).ok();
        let (keys, written) = (self.to.cluster.primary().count_keys()?, load::written_keys(&lanes));
        let mut block = Block::default();
        match earlier {
            _ if self.args.flush => {
                block.push(&[b"FLUSHALL"]);
                block.push(&[b"FUNCTION", b"FLUSH"]);
            }
            _ if keys == 0 => {}
            Some(earlier)
                if earlier.snapshot == identity && keys >= written && !self.args.replace =>
            {
                snapshot.wanted.now_ms = earlier.now_ms;
                if !load::wrote_all_keys(self.to.cluster, &lanes)? {
                    load::ensure_rest_is_absent(
                        &snapshot.file,
                        &snapshot.wanted,
                        self.to.cluster,
                        &lanes,
                    )?;
                }
                println!("Going on after the {written} keys that an earlier run wrote.");
                return Ok((earlier, lanes));
            }
            Some(_) if self.to.cluster.primary().is_sole_writer(self.to.import)? => {
                println!("Deleting the {written} keys of an unfinished run, and starting again.");
                block.push(&[b"IMPORT", b"GUARD", self.to.import.as_bytes()]);
                block.push(&[b"FLUSHALL"]);
            }
            _ if self.args.replace => {}
            _ => survey::ensure_no_clash(&snapshot.file, &snapshot.wanted, self.to.cluster)?,
        }
        block.push(&[b"IMPORT", b"CLAIM", self.to.import.as_bytes()]);
        let run = rand::random();
        let loading = Loading { run, snapshot: identity, now_ms: snapshot.wanted.now_ms };
        self.set_load_marks(&mut block, "");
        self.set_load_marks(&mut block, &load::first_mark(run));
        block.mark = serde_json::to_string(&loading)?;
        let mut lane = self.to.lane(0, std::mem::replace(&mut lanes[0].mark, block.mark.clone()));
        lane.send(vec![block]).and_then(|()| lane.drain())?;
        lanes[load::LANES].iter_mut().for_each(|lane| lane.mark = load::first_mark(run));
        Ok((loading, lanes))
    }

    /// The empty mark also resets a lane's count of failures.
    fn set_load_marks(&self, block: &mut Block, mark: &str) {
        for lane in std::iter::once(0).chain(load::LANES).map(|number| number.to_string()) {
            block.push(&["IMPORT", "END", self.to.import, &lane, mark].map(str::as_bytes));
        }
    }

    fn load(&self, snapshot: &Snapshot, lanes: &[Stored]) -> anyhow::Result<()> {
        let Snapshot { file, survey, wanted, began } = snapshot;
        let mut primary = self.to.cluster.primary();
        primary.add_libraries(&survey.libraries, self.args.replace, self.to.omissions)?;
        load::load(file, wanted, self.to, lanes)?;
        // From here on a signal means the cut-over, and whoever reads the next line may send one.
        IS_FOLLOWING.store(self.args.follow, Relaxed);
        println!("Imported {} keys in {:.1} s.", survey.keys, began.elapsed().as_secs_f64());
        Ok(())
    }

    /// Deletes the load's lanes, and returns lane 0 with `mark`.
    fn end_load(&self, lanes: &[Stored], mark: String) -> anyhow::Result<Lane<'a>> {
        let (mut lane, mut block) =
            (self.to.lane(0, lanes[0].mark.clone()), Block { mark, ..Block::default() });
        self.set_load_marks(&mut block, "");
        lane.send(vec![block]).and_then(|()| lane.drain()).and(Ok(lane))
    }

    fn follow(
        &self,
        source: (&Server, &Backlog),
        mut lane: Lane<'_>,
        state: Following,
    ) -> anyhow::Result<()> {
        IS_FOLLOWING.store(true, Relaxed);
        let state = follow::follow(source, (&mut lane, state), self.to, &STOP)?;
        let (offset, keys_at_stop) =
            (state.offset.bytes, Some(self.to.cluster.primary().count_keys()?));
        lane.send(vec![Block {
            mark: Following { keys_at_stop, ..state }.encode(),
            ..Block::default()
        }])?;
        self.to.report_unseen_failures(lane.finish()?)?;
        println!("Stopped at offset {offset}: the cluster has caught up with the source.");
        Ok(())
    }

    /// Has the cluster keep expired keys while `work` runs, and tells that whether it already did. If the
    /// work fails, the hold is left to lapse, so that another run can go on from there.
    fn holding_expired_keys(
        &self,
        work: impl FnOnce(bool) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Destination { cluster, import, omissions } = self.to;
        let was_held = cluster.primary().hold(import)?;
        std::thread::scope(|scope| {
            let (_running, ended) = mpsc::channel::<()>();
            scope.spawn(move || {
                let mut primary = cluster.primary();
                while ended.recv_timeout(HOLD_RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    // An error stops the work too, which reports it.
                    if let Ok(false) = primary.hold(import) {
                        omissions.add(
                            "any keys that the source renewed",
                            "the import was paused for too long",
                        );
                    }
                }
            });
            work(was_held)
        })?;
        cluster.primary().release_hold(import)
    }
}
