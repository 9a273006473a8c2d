//! Waiting for many cache misses at once.
//!
//! Finding an object is a chain of loads, each of which misses the cache and needs the one before.
//! One such miss took 315 ns where we measured, and twenty together took no longer. Replay knows
//! many objects in advance, as does a connection that has read a pipeline. So they take a group
//! down their *trails* together, a step at a time, before working on any.

use abreast_view::prefetch::{Intent, prefetch};
use smallvec::SmallVec;

use crate::key::Tag;
use crate::mvcc::chunks::Address;
use crate::mvcc::collection::Collection;
use crate::mvcc::shard::Shard;
use crate::mvcc::tree::{Branch, Node};

/// What a trail leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// A header, to be read.
    Read,
    /// A header, to be read and then written.
    Update,
    /// A header, to be replaced by a version with this many bytes of key and value.
    Replace(usize),
    /// The page of a field with this [`head`](crate::mvcc::tree::head).
    Member(u64),
    /// The same, to be written.
    Insert(u64),
}

impl Goal {
    #[inline]
    pub(crate) fn intent(self) -> Intent {
        match self {
            Self::Read | Self::Member(_) => Intent::Read,
            Self::Update | Self::Replace(_) | Self::Insert(_) => Intent::Write,
        }
    }
}

/// About the size of most keys and values that are updated.
const USUAL_PAYLOAD: usize = 96;

/// What has been asked for, and is to be read next.
#[derive(Clone, Copy)]
enum Step<'a> {
    HeaderSlot,
    Chunk(Address),
    Version(Address),
    CollectionSlot,
    Collection(&'a Option<Collection>),
    Heads(&'a Branch),
    Node(&'a Node),
}

#[derive(Clone, Copy)]
struct Trail<'a> {
    shard: &'a Shard,
    tag: Tag,
    goal: Goal,
    step: Step<'a>,
}

/// Brings all that the `goals` lead to into the cache, or at least asks for it.
pub(crate) fn follow<'a>(goals: impl Iterator<Item = (&'a Shard, Tag, Goal)>) {
    let mut trails = SmallVec::<[Trail<'_>; 96]>::new();
    goals.for_each(|(shard, tag, goal)| trails.push(Trail::begin(shard, tag, goal)));
    let mut trails = &mut trails[..];
    while !trails.is_empty() {
        let mut going_on = 0;
        for at in 0..trails.len() {
            let trail = trails[at];
            if let Some(step) = trail.next_step() {
                trails[going_on] = Trail { step, ..trail };
                going_on += 1;
            }
        }
        trails = &mut trails[..going_on];
    }
}

impl<'a> Trail<'a> {
    #[inline(always)]
    fn begin(shard: &'a Shard, tag: Tag, goal: Goal) -> Self {
        match goal {
            Goal::Member(_) | Goal::Insert(_) => {
                shard.collections.index.prefetch(tag, Intent::Read);
                return Self { shard, tag, goal, step: Step::CollectionSlot };
            }
            Goal::Update => shard.headers.chunks.prefetch_end(USUAL_PAYLOAD),
            Goal::Replace(payload) => shard.headers.chunks.prefetch_end(payload),
            Goal::Read => {}
        }
        shard.headers.index.prefetch(tag, goal.intent());
        Self { shard, tag, goal, step: Step::HeaderSlot }
    }

    #[inline(always)]
    fn next_step(&self) -> Option<Step<'a>> {
        let Shard { headers, collections, on_disk, .. } = self.shard;
        let intent = self.goal.intent();
        match (self.step, self.goal) {
            (Step::HeaderSlot, goal) => {
                let Some((_, at)) = headers.index.candidates(self.tag).next() else {
                    if !matches!(goal, Goal::Replace(_)) {
                        on_disk.prefetch(self.tag);
                    }
                    return None;
                };
                headers.chunks.prefetch_chunk(Address(at), intent);
                Some(Step::Chunk(Address(at)))
            }
            (Step::Chunk(at), goal) => {
                headers.chunks.prefetch_version(at, intent);
                (!matches!(goal, Goal::Replace(_))).then_some(Step::Version(at))
            }
            (Step::Version(at), _) => {
                prefetch(headers.chunks.read(at).value?);
                None
            }
            (Step::CollectionSlot, _) => {
                let Some((_, number)) = collections.index.candidates(self.tag).next() else {
                    on_disk.prefetch(self.tag.for_members());
                    return None;
                };
                let slot = collections.slot(number as u32);
                intent.prefetch(slot);
                Some(Step::Collection(slot))
            }
            (Step::Collection(slot), _) => {
                enter(&slot.as_ref()?.generations.last()?.pages.root, intent)
            }
            (Step::Heads(branch), Goal::Member(head) | Goal::Insert(head)) => {
                let child = branch.likely_child(head);
                prefetch(child);
                Some(Step::Node(child))
            }
            (Step::Heads(_), _) => None,
            (Step::Node(node), _) => enter(node, intent),
        }
    }
}

#[inline(always)]
fn enter(node: &Node, intent: Intent) -> Option<Step<'_>> {
    match node {
        Node::Page(page) => {
            page.rows.prefetch_for(intent);
            None
        }
        Node::Branch(branch) => {
            branch.prefetch_heads();
            Some(Step::Heads(branch))
        }
    }
}
