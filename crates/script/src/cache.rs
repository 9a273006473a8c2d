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
}

struct Entry {
    script: Arc<Script>,
    is_used: AtomicBool,
}

fn size(script: &Script) -> usize {
    ENTRY_BYTES + script.source().len()
}

impl Cache {
    /// The script with this digest.
    pub fn get(&self, sha: Sha) -> Option<Arc<Script>> {
        let entries = self.0.read();
        let entry = entries.scripts.get(&sha)?;
        if !entry.is_used.load(Relaxed) {
            entry.is_used.store(true, Relaxed);
        }
        Some(entry.script.clone())
    }

    /// Adds a script, unless it is there already, and returns the one that is kept.
    pub fn insert(&self, script: Script) -> Arc<Script> {
        let Entries { scripts, oldest_first, bytes } = &mut *self.0.write();
        if let Some(entry) = scripts.get(&script.sha()) {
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
        let script = Arc::new(script);
        oldest_first.push_back(script.sha());
        scripts.insert(script.sha(), Entry { script: script.clone(), is_used: false.into() });
        script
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
            cache.insert(Script::new(Sha::of(source.as_bytes()), source.as_bytes()).unwrap()).sha()
        };
        let (used, idle) = (add(0), add(1));
        for nth in 2..50_000 {
            add(nth);
            assert!(nth % 5000 != 0 || cache.get(used).is_some());
        }
        assert!(cache.get(idle).is_none());
        assert!(cache.0.read().bytes <= MAX_BYTES);
    }
}
