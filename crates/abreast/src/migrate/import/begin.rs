//! How the load of a snapshot begins: what becomes of the cluster's own data, and of an unfinished run's.

use std::collections::BTreeSet;

use anstream::println;
use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::{Import, Snapshot};
use crate::migrate::cluster::block::Block;
use crate::migrate::cluster::lane::{Lane, Stored};
use crate::migrate::cluster::records::{KeyName, List, Writers};
use crate::migrate::follow::{Following, all_databases};
use crate::migrate::load;
use crate::migrate::report::{key_in, quoted};
use crate::migrate::survey::{self, KeyVisitor, library_names};

const LEFT_OVER: &str = "an unfinished run may have written it, and the source does not have it";
/// How many keys of an unfinished run are deleted in one block.
const DELETIONS_A_BLOCK: usize = 256;

/// Lane 0's mark while a snapshot is being loaded.
#[derive(Debug, Serialize, Deserialize)]
struct Loading {
    /// Is new with each of that lane's blocks.
    run: u32,
    /// All that decides which blocks the load is made of, besides `now_ms`.
    snapshot: String,
    /// The time by which the [`survey::Selection`] judges which keys have expired.
    now_ms: u64,
    #[serde(default)]
    reach: Reach,
    /// Whether the cluster may have something that is [`LEFT_OVER`].
    #[serde(default)]
    has_leftovers: bool,
    /// A bit for each database that it writes.
    #[serde(default = "all_databases")]
    databases: u16,
}

/// Which keys a load may have written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Reach {
    Nothing,
    /// The cluster had keys before. If the source is a server, the load's are in [`List::Loaded`].
    Some,
    #[default]
    All,
    /// The same, and the load was whole. The cluster may be in use, so nothing is deleted unasked.
    Followed,
}

impl Loading {
    /// Reads lane 0's mark. A run that followed, and never cut over, is unfinished too.
    fn of_unfinished_run(mark: &str) -> Option<Self> {
        let Ok(Following { run, databases, keys_at_stop, .. }) = serde_json::from_str(mark) else {
            return serde_json::from_str(mark).ok();
        };
        let (reach, (snapshot, now_ms, has_leftovers)) = (Reach::Followed, Default::default());
        keys_at_stop.is_none().then_some(Self {
            run,
            snapshot,
            now_ms,
            reach,
            has_leftovers,
            databases,
        })
    }

    /// Saves `block`, with this as the mark.
    fn save(&mut self, lane: &mut Lane<'_>, block: Block) -> anyhow::Result<()> {
        self.run = rand::random();
        lane.save(Block { mark: serde_json::to_string(self)?, ..block })
    }
}

impl Import<'_> {
    /// Makes the cluster ready for a load, takes a hold, and returns the marks to load from.
    pub(super) fn begin(&self, snapshot: &mut Snapshot) -> anyhow::Result<Vec<Stored>> {
        let lanes = self.to.read_lanes()?;
        let earlier = Loading::of_unfinished_run(&lanes[0].mark).filter(|_| !self.args.flush);
        let used = snapshot.survey.databases | earlier.as_ref().map_or(0, |it| it.databases);
        let writers = self.to.records().writers(used)?;
        ensure!(
            !self.args.follow || !matches!(writers, Writers::Unrecorded),
            "the primary's release cannot show that a followed copy is whole: upgrade it, or use its own program"
        );
        let lane = &mut self.to.lane(0, lanes[0].mark.clone());
        if earlier.as_ref().is_some_and(|it| it.has_leftovers) {
            self.to.omissions.add("some deletions", "an earlier run named them");
        }
        match earlier {
            Some(mut earlier) if self.can_go_on(&earlier, snapshot, &writers)? => {
                snapshot.wanted.now_ms = earlier.now_ms;
                if let Writers::Listed(_) = writers {
                    let Snapshot { file, wanted, .. } = snapshot;
                    load::ensure_rest_is_absent(file, wanted, self.to.cluster, &lanes)?;
                }
                let (written, mut block) = (load::written_keys(&lanes), Block::default());
                println!("Going on after the {written} keys that an earlier run wrote.");
                self.to.push_hold(&mut block);
                earlier.save(lane, block)?;
            }
            earlier => self.begin_anew(snapshot, lane, earlier, &writers)?,
        }
        let lanes = self.to.read_lanes()?;
        ensure!(lanes[0].mark == lane.saved_mark(), "another import of this source has taken over");
        Ok(lanes)
    }

    /// Whether an earlier run was loading this same snapshot, and nobody has touched its keys.
    fn can_go_on(
        &self,
        earlier: &Loading,
        snapshot: &Snapshot,
        writers: &Writers,
    ) -> anyhow::Result<bool> {
        let is_same =
            earlier.snapshot == self.identity(snapshot) && earlier.reach != Reach::Nothing;
        let is_plain = !self.args.replace && !self.args.follow;
        Ok(is_same
            && is_plain
            && writers.keys().is_some()
            && snapshot.written_keys(writers)?.is_empty())
    }

    fn identity(&self, Snapshot { survey, .. }: &Snapshot) -> String {
        let (replace, version) = (self.args.replace, env!("CARGO_PKG_VERSION"));
        format!("{} {:x} {replace} {version}", survey.bytes, survey.checksum)
    }

    fn begin_anew(
        &self,
        snapshot: &Snapshot,
        lane: &mut Lane<'_>,
        earlier: Option<Loading>,
        writers: &Writers,
    ) -> anyhow::Result<()> {
        let (import, records) = (self.to.import.as_bytes(), &mut self.to.records());
        let (mut block, has_leftovers, libraries) =
            self.make_room(snapshot, lane, earlier, writers)?;
        // The shards of a Redis Cluster have no keys in common.
        match self.args.replace && !self.is_shard && !matches!(writers, Writers::Unrecorded) {
            true => block.push(&[b"IMPORT", b"CLAIM", import, b"REPLACE"]),
            false => block.push(&[b"IMPORT", b"CLAIM", import]),
        }
        self.to.push_hold(&mut block);
        self.set_load_marks(&mut block, "");
        let (identity, now_ms) = (self.identity(snapshot), snapshot.wanted.now_ms);
        let mut loading = Loading {
            run: 0,
            snapshot: identity,
            now_ms,
            reach: Reach::Nothing,
            has_leftovers,
            databases: snapshot.survey.databases,
        };
        loading.save(lane, block)?;

        records.set_libraries(&libraries)?;
        [List::Own, List::Replaced, List::Loaded]
            .into_iter()
            .try_for_each(|list| records.delete_list(list))?;
        loading.reach = if let Writers::Sole | Writers::Unrecorded = records.writers(0)? {
            Reach::All
        } else {
            Reach::Some
        };
        if loading.reach == Reach::Some && self.is_server {
            records.save_list(List::Loaded, |add| snapshot.each_key(add))?;
            if self.args.follow {
                let replaced = snapshot.key_set()?;
                records.save_list(List::Own, |add| {
                    self.each_key_since_claim(&mut |database, name| {
                        if replaced.contains(database, name) { Ok(()) } else { add(database, name) }
                    })
                })?;
            }
        }
        let mut block = Block::default();
        self.set_load_marks(&mut block, &load::first_mark(loading.run));
        loading.save(lane, block)
    }

    /// Shows `visit` the cluster's keys, and those that clients have deleted since the claim. Some come twice.
    fn each_key_since_claim(&self, visit: &mut KeyVisitor<'_>) -> anyhow::Result<()> {
        self.to.cluster.primary().each_key(true, visit)?;
        let writers = self.to.records().writers(0)?;
        let mut older = writers.keys().unwrap_or_default().iter().filter(|key| !key.is_new);
        older.try_for_each(|key| visit(key.database, &key.name))
    }

    /// Fails if the cluster's own keys are in the way. Returns a block that deletes what has to go,
    /// whether anything of an `earlier` run may be left after that, and the libraries that the load will add.
    fn make_room(
        &self,
        snapshot: &Snapshot,
        lane: &mut Lane<'_>,
        mut earlier: Option<Loading>,
        writers: &Writers,
    ) -> anyhow::Result<(Block, bool, BTreeSet<Vec<u8>>)> {
        let (mut block, primary) = (Block::default(), &mut self.to.cluster.primary());
        let (mut kept, theirs) =
            (library_names(&primary.libraries()?), library_names(&snapshot.survey.libraries));
        if self.args.flush {
            block.push(&[b"FLUSHALL"]);
            block.push(&[b"FUNCTION", b"FLUSH"]);
            kept.clear();
        } else if earlier.as_ref().is_some_and(|it| it.reach != Reach::Followed)
            && matches!(writers, Writers::Sole)
        {
            let keys = primary.count_keys()?;
            println!("Deleting the {keys} keys of an unfinished run, and starting again.");
            block.push(&[b"IMPORT", b"GUARD", self.to.import.as_bytes()]);
            block.push(&[b"FLUSHALL"]);
        } else if primary.count_keys()? > 0 {
            if !self.args.replace {
                survey::ensure_no_clash(&snapshot.file, &snapshot.wanted, self.to.cluster)?;
            }
            if let Some(earlier) = earlier.as_mut().filter(|_| self.is_server) {
                self.clear_leftovers(snapshot, lane, earlier, writers)?;
            }
        }
        if let Some(earlier) = &mut earlier {
            for name in &self.to.records().libraries()? & &kept {
                if writers.keys().is_some() && earlier.reach != Reach::Followed {
                    block.push(&[b"FUNCTION", b"DELETE", &name]);
                    kept.remove(&name);
                } else if !theirs.contains(&name) {
                    self.name_leftover(earlier, &format!("the library {}", quoted(&name)));
                }
            }
        }
        let loaded = if self.args.replace { theirs } else { &theirs - &kept };
        Ok((block, earlier.is_some_and(|it| it.has_leftovers), loaded))
    }

    /// Finds the keys that an `earlier` snapshot may have brought, and that this one lacks. It deletes those
    /// that are known to be that run's, and names the others.
    fn clear_leftovers(
        &self,
        snapshot: &Snapshot,
        lane: &mut Lane<'_>,
        earlier: &mut Loading,
        writers: &Writers,
    ) -> anyhow::Result<()> {
        let (current, written) = (snapshot.key_set()?, writers.key_set());
        let primary = &mut self.to.cluster.primary();
        let is_shared = self.to.records().is_shared()?;
        let is_untouched = |key: &KeyName| {
            !is_shared && written.as_ref().is_some_and(|keys| !keys.contains(key.0, &key.1))
        };
        match earlier.reach {
            Reach::Nothing => Ok(()),
            Reach::All | Reach::Followed => primary.each_key(false, &mut |database, name| {
                let is_clients = written.as_ref().is_some_and(|keys| keys.contains(database, name));
                if !current.contains(database, name) && !is_clients {
                    self.name_leftover(earlier, &key_in(database.into(), name));
                }
                Ok(())
            }),
            Reach::Some => self.to.records().read_list(List::Loaded, |mut keys| {
                keys.retain(|(database, name)| !current.contains(*database, name));
                let (ours, doubtful): (Vec<_>, Vec<_>) = keys.into_iter().partition(is_untouched);
                let databases = ours.chunk_by(|a, b| a.0 == b.0);
                for keys in databases.flat_map(|keys| keys.chunks(DELETIONS_A_BLOCK)) {
                    let mut block = Block { database: keys[0].0, ..Block::default() };
                    keys.iter().for_each(|(_, name)| block.push(&[b"DEL", name]));
                    earlier.save(lane, block)?;
                }
                for (database, name) in primary.existing(doubtful)? {
                    self.name_leftover(earlier, &key_in(database.into(), &name));
                }
                Ok(())
            }),
        }
    }

    fn name_leftover(&self, earlier: &mut Loading, thing: &str) {
        earlier.has_leftovers = true;
        self.to.omissions.add(format!("any deletion of {thing}"), LEFT_OVER);
    }
}
