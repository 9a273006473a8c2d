//! The scripts that a node has in memory.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;

use crate::{Script, Sha};

const MAX_BYTES: usize = 16 << 20;
/// What an entry counts as, besides its text.
const ENTRY_BYTES: usize = 256;

/// Scripts by their digests, within 16 MiB. The oldest is evicted first, but one that has been used
/// gets a second chance. So a client that sends new text with each call does not displace the others'.
#[derive(Default)]
pub struct Cache(RwLock<Entries>);

#[derive(Default)]
struct Entries {
    scripts: HashMap<Sha, Entry>,
    oldest_first: VecDeque<Sha>,
    bytes: usize,
    latest_generation: u64,
}

struct Entry {
    script: Arc<Script>,
    /// The latest in which it was inserted.
    generation: u64,
    is_used: AtomicBool,
}

fn size(script: &Script) -> usize {
    ENTRY_BYTES + script.source().len()
}

impl Cache {
    /// The script with this digest, unless it was last inserted before `generation`.
    pub fn get(&self, sha: Sha, generation: u64) -> Option<Arc<Script>> {
        let entries = self.0.read();
        let entry = entries.scripts.get(&sha).filter(|entry| entry.generation >= generation)?;
        if !entry.is_used.load(Relaxed) {
            entry.is_used.store(true, Relaxed);
        }
        Some(entry.script.clone())
    }

    /// Adds a script, unless it is there already, and returns the one that is kept.
    pub fn insert(&self, script: Arc<Script>, generation: u64) -> Arc<Script> {
        let Entries { scripts, oldest_first, bytes, latest_generation } = &mut *self.0.write();
        *latest_generation = generation.max(*latest_generation);
        if let Some(entry) = scripts.get_mut(&script.sha()) {
            entry.generation = entry.generation.max(generation);
            return entry.script.clone();
        }
        *bytes += size(&script);
        while *bytes > MAX_BYTES
            && let Some(oldest) = oldest_first.pop_front()
        {
            if scripts[&oldest].is_used.swap(false, Relaxed) {
                oldest_first.push_back(oldest);
            } else {
                *bytes -= scripts.remove(&oldest).map_or(0, |entry| size(&entry.script));
            }
        }
        oldest_first.push_back(script.sha());
        scripts.insert(
            script.sha(),
            Entry { script: script.clone(), generation, is_used: false.into() },
        );
        script
    }

    /// Inserts all the scripts of `other`.
    pub fn absorb(&self, other: Self) {
        let Entries { scripts, oldest_first, .. } = other.0.into_inner();
        for entry in oldest_first.iter().map(|sha| &scripts[sha]) {
            self.insert(entry.script.clone(), entry.generation);
        }
    }

    /// The latest generation of any script.
    pub fn latest_generation(&self) -> u64 {
        self.0.read().latest_generation
    }

    /// Forgets every script.
    pub fn clear(&self) {
        drop(std::mem::take(&mut *self.0.write()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_in_use_outlasts_a_flood_of_others() {
        let cache = Cache::default();
        let add = |nth: usize| {
            let source = format!("return {nth} --{}", "x".repeat(1000));
            cache
                .insert(
                    Script::new(Sha::of(source.as_bytes()), source.as_bytes()).unwrap().into(),
                    0,
                )
                .sha()
        };
        let (used, idle) = (add(0), add(1));
        for nth in 2..50_000 {
            add(nth);
            assert!(nth % 5000 != 0 || cache.get(used, 0).is_some());
        }
        assert!(cache.get(idle, 0).is_none());
        assert!(cache.0.read().bytes <= MAX_BYTES);
    }
}
