//! Keeps the memory layer within its budget.
//!
//! This is the clock algorithm, with a hand that goes round the shards: what has been used since
//! the hand last passed gets another round, and what has not is dropped, provided that the engine
//! has it. Only this thread frees, so no reader or writer pays for it.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use std::time::Duration;

use abreast_log::Position;

use crate::engine::Engine;
use crate::key::{Key, SHARDS, Tag, first_hash};
use crate::memory::ShardGuard;
use crate::pages::{Field, Page};
use crate::rows::Rows;
use crate::shard::Shard;
use crate::{Error, Shared};

/// However small the budget, it may be overrun by this much before writers have to wait.
const SLACK: u64 = 64 << 20;
const POLL: Duration = Duration::from_millis(10);

/// Evicts until the store closes.
pub(crate) fn run(store: &Shared, engine: &Engine) -> Result<(), Error> {
    let mut effective = true;
    loop {
        let mut evicted = 0;
        let mut budget = room(store, engine);
        for index in 0..SHARDS {
            while store.memory.bytes() <= budget {
                store.set_overfull(false);
                store.pause(POLL)?;
                if store.memory.bytes() > store.budget / 4 {
                    budget = room(store, engine);
                }
            }
            // Writers wait only for what eviction can mend, or they might wait for ever.
            store.set_overfull(effective && store.memory.bytes() > budget + budget / 8 + SLACK);
            let garbage = sweep(store.memory.write(index));
            store.evictions.fetch_add(garbage.len() as u64, Ordering::Relaxed);
            evicted += garbage.len();
        }
        effective = evicted >= SHARDS;
        if !effective {
            // What is left is in use or waits for a checkpoint, and spinning would not help.
            store.set_overfull(false);
            store.pause(POLL * 10)?;
        }
    }
}

/// What the engine leaves for the memory layer. With hardly any cache nothing would get done, so
/// past about fifty times `--memory` in data, the bound gives way instead.
fn room(store: &Shared, engine: &Engine) -> u64 {
    store.budget.saturating_sub(engine.memory_bytes()).max(store.budget / 4)
}

/// Returns what it evicted, to be freed once the lock is released.
fn sweep(mut shard: ShardGuard<'_>) -> Vec<Rows> {
    let mut garbage = Vec::new();
    sweep_headers(&mut shard, &mut garbage);
    let keys: Vec<Field> = shard.collections.iter().map(|(_, c)| c.key.clone()).collect();
    for key in &keys {
        let key = Key::new(key);
        let mut next = Some(Field::new());
        while let Some(from) = next {
            shard.give_way(true);
            let checkpointed = shard.checkpointed;
            let evict = |page: &mut Page| garbage.extend(evict_page(page, checkpointed));
            next = shard
                .with_collection(key, |c| c.at_mut(checkpointed).pages.sweep(&from, evict))
                .flatten();
        }
    }
    let Shard { collections, on_disk, evicted_newest, growth, checkpointed, .. } = &mut *shard;
    collections.retain(|(tag, c)| {
        let empty = !c.listed && c.newest <= *checkpointed && c.at(c.newest).pages.know_nothing();
        if empty {
            on_disk.add(tag.for_members());
            *evicted_newest = c.newest.max(*evicted_newest);
            *growth -= c.bytes() as isize;
        }
        !empty
    });
    garbage
}

fn sweep_headers(shard: &mut Shard, garbage: &mut Vec<Rows>) {
    let Shard { headers, on_disk, evicted_newest, growth, checkpointed, .. } = shard;
    let idle = headers.iter().filter(|h| !h.listed && !h.used.load(Ordering::Relaxed));
    idle.for_each(|header| header.rows.prefetch());
    let evicted = headers.extract_if(|header| {
        !std::mem::take(header.used.get_mut()) && !header.listed && header.newest() <= *checkpointed
    });
    for header in evicted {
        on_disk.add(header.tag);
        *evicted_newest = header.newest().max(*evicted_newest);
        *growth -= header.rows.bytes() as isize;
        garbage.push(header.rows);
    }
}

fn evict_page(page: &mut Page, checkpointed: Position) -> Option<Rows> {
    let holds_something = page.complete || !page.rows.is_empty();
    if std::mem::take(page.used.get_mut()) || page.newest > checkpointed || !holds_something {
        return None;
    }
    (page.complete, page.untidy) = (false, false);
    Some(std::mem::replace(&mut page.rows, Rows::new(&[])))
}

/// Tells each shard which keys the engine held at the start. Until then it has to ask the engine
/// about every key that it does not have, so a start need not wait for this.
pub(crate) fn survey(store: &Shared, engine: &Engine) -> Result<(), Error> {
    for index in 0..SHARDS {
        store.check_open()?;
        let mut tags: Vec<Tag> = Vec::new();
        engine.keys(first_hash(index)..first_hash(index + 1), |key, has_members| {
            tags.push(key.tag());
            tags.extend(has_members.then_some(key.tag().for_members()));
            ControlFlow::Continue(())
        })?;
        store.memory.write(index).on_disk.finish_survey(&tags);
    }
    Ok(())
}
