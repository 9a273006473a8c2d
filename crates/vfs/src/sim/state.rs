//! All that a simulated disk holds, and the fault that is waiting to strike.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Weak;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::contents::Contents;
use super::names::{Inode, Names};
use super::{Fault, Restart};

const PLENTY: u64 = 1 << 40;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    Read,
    Change,
}

pub(super) struct State {
    pub(super) names: Names,
    /// A file that has lost its last name stays until a power loss, since it may be open or return.
    files: BTreeMap<Inode, Contents>,
    inodes_made: u64,
    /// Each points to the handle that holds the lock.
    pub(super) locks: BTreeMap<Inode, Weak<()>>,
    pub(super) capacity: u64,
    /// The capacity is a quota, on a disk of [`PLENTY`].
    pub(super) is_quota: bool,
    /// With the number of operations to let pass first.
    pub(super) planned: Option<(Fault, u64)>,
    pub(super) struck: Option<String>,
    pub(super) has_crashed: bool,
    /// The blocks that cannot be read, by their files and numbers.
    pub(super) bad_sectors: Vec<(Inode, usize)>,
    pub(super) rng: SmallRng,
}

impl State {
    pub(super) fn new(seed: u64) -> Self {
        Self::with_rng(SmallRng::seed_from_u64(seed))
    }

    fn with_rng(rng: SmallRng) -> Self {
        let (names, files, inodes_made, locks, planned, struck, has_crashed, bad_sectors) =
            Default::default();
        let capacity = PLENTY;
        Self {
            names,
            files,
            inodes_made,
            locks,
            capacity,
            is_quota: false,
            planned,
            struck,
            has_crashed,
            bad_sectors,
            rng,
        }
    }

    pub(super) fn restart(&mut self, how: Restart) -> Self {
        let mut next = Self {
            names: self.names.clone(),
            files: self.files.clone(),
            inodes_made: self.inodes_made,
            ..Self::with_rng(SmallRng::from_rng(&mut self.rng))
        };
        if let Restart::PowerLoss { survival } = how {
            next.names.lose_power(survival, &mut next.rng);
            let reachable = next.names.reachable();
            next.files.retain(|inode, _| reachable.contains(inode));
            for contents in next.files.values_mut() {
                contents.drop_unsynced(survival, &mut next.rng);
                contents.drop_cache();
            }
        }
        next
    }

    /// Counts an operation, and fails if a fault stops it.
    pub(super) fn admit(&mut self, access: Access, verb: &str, path: &Path) -> io::Result<()> {
        match &mut self.planned {
            None => {}
            Some((Fault::Crash | Fault::Full, _)) if access == Access::Read => {}
            Some((_, to_pass @ 1..)) => *to_pass -= 1,
            &mut Some((fault, 0)) => {
                (self.planned, self.struck) = (None, Some(format!("{verb} {}", path.display())));
                match fault {
                    Fault::Crash => self.has_crashed = true,
                    Fault::Error => return Err(io::Error::other("a simulated I/O error")),
                    Fault::Full => self.capacity -= self.free_bytes(),
                }
            }
        }
        if self.has_crashed { Err(io::Error::other("a simulated crash")) } else { Ok(()) }
    }

    pub(super) fn contents(&mut self, file: Inode) -> (&mut Contents, &mut SmallRng) {
        (self.files.entry(file).or_default(), &mut self.rng)
    }

    pub(super) fn size(&self, inode: Inode) -> u64 {
        self.files.get(&inode).map_or(0, |contents| contents.visible().len() as u64)
    }

    pub(super) fn has_holes(&self, inode: Inode) -> bool {
        self.files.get(&inode).is_some_and(|it| it.allocated_bytes() < it.visible().len())
    }

    pub(super) fn free_bytes(&self) -> u64 {
        self.capacity.saturating_sub(self.used_bytes())
    }

    /// What the disk says is free, which takes no account of a quota.
    pub(super) fn shown_bytes(&self) -> u64 {
        if self.is_quota { PLENTY - self.used_bytes() } else { self.free_bytes() }
    }

    pub(super) fn no_room(&self) -> io::Error {
        if self.is_quota { ErrorKind::QuotaExceeded } else { ErrorKind::StorageFull }.into()
    }

    fn used_bytes(&self) -> u64 {
        let files = self.names.reachable().into_iter().filter_map(|inode| self.files.get(&inode));
        files.map(|contents| contents.allocated_bytes() as u64).sum()
    }

    pub(super) fn create(&mut self, path: &Path, kind: fn(u64) -> Inode) -> io::Result<Inode> {
        self.inodes_made += 1;
        let inode = kind(self.inodes_made);
        self.add_name(path, inode).map(|()| inode)
    }

    pub(super) fn add_name(&mut self, path: &Path, inode: Inode) -> io::Result<()> {
        let slot = self.names.slot(path)?;
        if self.names.get(&slot).is_some() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        if self.free_bytes() == 0 {
            return Err(self.no_room());
        }
        self.names.change(None, Some((slot, inode)));
        Ok(())
    }

    /// Fails unless `inode` is of the expected kind and, if a folder, empty.
    pub(super) fn check_replaceable(&self, inode: Inode, is_dir: bool) -> io::Result<()> {
        match (inode, is_dir) {
            (Inode::File(_), true) => Err(ErrorKind::NotADirectory.into()),
            (Inode::Dir(_), false) => Err(ErrorKind::IsADirectory.into()),
            _ if self.names.entries(inode).next().is_some() => {
                Err(ErrorKind::DirectoryNotEmpty.into())
            }
            _ => Ok(()),
        }
    }
}
