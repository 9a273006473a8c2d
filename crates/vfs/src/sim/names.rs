//! The folders of a simulated disk, as readers see them and as a power loss would leave them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Component, Path};

use rand::Rng;
use rand::rngs::SmallRng;

/// A file or folder, whatever names it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Inode {
    File(u64),
    Dir(u64),
}

const ROOT: Inode = Inode::Dir(0);

/// A name in a folder.
pub(super) type Slot = (Inode, String);

#[derive(Clone, Default)]
pub(super) struct Names {
    visible: BTreeMap<Slot, Inode>,
    durable: BTreeMap<Slot, Inode>,
    /// Oldest first.
    unsynced: Vec<Change>,
}

/// A creation, rename or removal. It reaches the disk whole or not at all.
#[derive(Clone)]
struct Change {
    removed: Option<Slot>,
    added: Option<(Slot, Inode)>,
    /// What lost its name by this.
    unlinked: Option<Inode>,
}

impl Change {
    /// The new name comes first.
    fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.added.iter().map(|(slot, _)| slot).chain(&self.removed)
    }

    /// The only order that a disk keeps: among changes to one name, and between the emptying of a
    /// folder and its removal.
    fn depends_on(&self, earlier: &Self) -> bool {
        let concerns = |slot: &Slot| self.slots().any(|own| own == slot);
        earlier.slots().any(|slot| concerns(slot) || self.unlinked == Some(slot.0))
    }

    fn apply(&self, entries: &mut BTreeMap<Slot, Inode>) {
        if let Some(slot) = &self.removed {
            entries.remove(slot);
        }
        entries.extend(self.added.clone());
    }
}

impl Names {
    /// A relative path starts at the root.
    pub(super) fn find(&self, path: &Path) -> io::Result<Inode> {
        parts(path).try_fold(ROOT, |dir, name| {
            self.get(&(as_dir(dir)?, name)).ok_or(ErrorKind::NotFound.into())
        })
    }

    pub(super) fn find_dir(&self, path: &Path) -> io::Result<Inode> {
        as_dir(self.find(path)?)
    }

    /// Where the last part of `path` is or would be.
    pub(super) fn slot(&self, path: &Path) -> io::Result<Slot> {
        let name = parts(path).last().ok_or(ErrorKind::InvalidInput)?;
        Ok((self.find_dir(path.parent().expect("the path has a name"))?, name))
    }

    pub(super) fn get(&self, slot: &Slot) -> Option<Inode> {
        self.visible.get(slot).copied()
    }

    pub(super) fn entries(&self, dir: Inode) -> impl Iterator<Item = (&String, Inode)> {
        let from_dir_on = self.visible.range((dir, String::new())..);
        from_dir_on
            .take_while(move |(slot, _)| slot.0 == dir)
            .map(|(slot, inode)| (&slot.1, *inode))
    }

    /// All that has a path.
    pub(super) fn reachable(&self) -> BTreeSet<Inode> {
        let (mut found, mut to_visit) = (BTreeSet::new(), vec![ROOT]);
        while let Some(inode) = to_visit.pop() {
            if found.insert(inode) {
                to_visit.extend(self.entries(inode).map(|(_, child)| child));
            }
        }
        found
    }

    pub(super) fn change(&mut self, removed: Option<Slot>, added: Option<(Slot, Inode)>) {
        let mut change = Change { removed, added, unlinked: None };
        let unlinked = change.slots().next().and_then(|slot| self.get(slot));
        change.unlinked = unlinked;
        change.apply(&mut self.visible);
        self.unsynced.push(change);
    }

    pub(super) fn sync(&mut self, dir: Inode) {
        self.persist(|change| change.slots().next().is_some_and(|slot| slot.0 == dir));
    }

    /// Keeps about the share `survival` of the unsynced changes, and undoes the rest.
    pub(super) fn lose_power(&mut self, survival: f64, rng: &mut SmallRng) {
        self.persist(|_| rng.random_bool(survival));
        self.unsynced.clear();
        self.visible = self.durable.clone();
    }

    /// Makes the chosen changes durable, with the earlier ones that they depend on.
    fn persist(&mut self, mut is_chosen: impl FnMut(&Change) -> bool) {
        let mut persisted = Vec::<Change>::new();
        for change in std::mem::take(&mut self.unsynced).into_iter().rev() {
            if is_chosen(&change) || persisted.iter().any(|later| later.depends_on(&change)) {
                persisted.push(change);
            } else {
                self.unsynced.push(change);
            }
        }
        self.unsynced.reverse();
        persisted.iter().rev().for_each(|change| change.apply(&mut self.durable));
    }
}

pub(super) fn parts(path: &Path) -> impl Iterator<Item = String> {
    path.components().filter_map(|part| match part {
        Component::Normal(name) => Some(name.to_string_lossy().into_owned()),
        Component::ParentDir => unimplemented!("a simulated disk takes no path with `..`"),
        _ => None,
    })
}

fn as_dir(inode: Inode) -> io::Result<Inode> {
    matches!(inode, Inode::Dir(_)).then_some(inode).ok_or(ErrorKind::NotADirectory.into())
}
