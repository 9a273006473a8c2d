//! Waiting for many cache misses at once.
//!
//! Finding an object is a chain of loads, each of which misses the cache and needs the one before.
//! Twenty such misses together take hardly longer than one. Replay knows many objects in advance, as
//! does a connection that has read a pipeline. So they take a group down their *trails* together, a
//! step at a time, before working on any.

use abreast_view::prefetch::{Intent, prefetch};
use arrayvec::ArrayVec;
use smallvec::SmallVec;

use crate::key::Tag;
use crate::mvcc::shard::Shard;
use crate::mvcc::tree::Node;

/// A tree of this many levels of branches would not fit in any memory.
const MOST_LEVELS: usize = 8;

/// What a trail leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// A header, to be replaced by a version with this many bytes of key and value.
    Replace(usize),
    /// The page of a field with this [`head`](crate::mvcc::tree::head).
    Member(u64),
    /// The same, to be written.
    Insert(u64),
}

/// What has been asked for, and is to be read next.
#[derive(Clone, Copy)]
enum Step {
    HeaderBucket,
    Version,
    CollectionBucket,
    Node,
    Heads,
}

/// A lookup that is under way. It borrows nothing, so its shard may change between two steps.
pub(crate) struct Trail {
    tag: Tag,
    step: Step,
    intent: Intent,
    head: u64,
    collection: u32,
    /// Which child it has taken in each branch.
    path: ArrayVec<u8, MOST_LEVELS>,
}

/// Brings all that the `goals` lead to into the cache, or at least asks for it.
#[inline]
pub(crate) fn follow<'a>(goals: impl Iterator<Item = (&'a Shard, Tag, Goal)>) {
    let mut trails = SmallVec::<[_; 48]>::new();
    goals.for_each(|(shard, tag, goal)| trails.push((shard, Trail::begin(shard, tag, goal))));
    while !trails.is_empty() {
        trails.retain(|(shard, trail)| trail.advance(shard));
    }
}

impl Trail {
    #[inline(always)]
    pub(crate) fn begin(shard: &Shard, tag: Tag, goal: Goal) -> Self {
        let (step, intent, head) = match goal {
            Goal::Replace(payload) => {
                shard.headers.chunks().prefetch_end(payload);
                shard.headers.buckets().prefetch(tag, Intent::Write);
                (Step::HeaderBucket, Intent::Write, 0)
            }
            Goal::Member(head) => {
                shard.collections.buckets().prefetch(tag, Intent::Read);
                (Step::CollectionBucket, Intent::Read, head)
            }
            Goal::Insert(head) => {
                shard.collections.buckets().prefetch(tag, Intent::Read);
                Intent::Write.prefetch_line(shard.collections.listed.as_ptr_range().end);
                (Step::CollectionBucket, Intent::Write, head)
            }
        };
        Self { tag, step, intent, head, collection: 0, path: ArrayVec::new() }
    }

    /// Takes one step, and says whether another follows.
    #[inline(always)]
    pub(crate) fn advance(&mut self, shard: &Shard) -> bool {
        self.next_step(shard).map(|step| self.step = step).is_some()
    }

    #[inline(always)]
    fn next_step(&mut self, shard: &Shard) -> Option<Step> {
        let Shard { headers, collections, on_disk, .. } = shard;
        match self.step {
            Step::HeaderBucket => {
                headers.likely(self.tag)?.prefetch_front(Intent::Write);
                Some(Step::Version)
            }
            Step::Version => {
                headers.chunks().prefetch_chunk_of(headers.likely(self.tag)?);
                None
            }
            Step::CollectionBucket => {
                let Some(number) = collections.buckets().likely(self.tag) else {
                    on_disk.prefetch(self.tag.for_members());
                    return None;
                };
                self.collection = number as u32;
                self.intent.prefetch(collections.slot(self.collection));
                Some(Step::Node)
            }
            Step::Node => match self.node(shard)? {
                Node::Page(page) => {
                    page.rows.prefetch_for(self.intent);
                    None
                }
                Node::Branch(branch) => {
                    branch.prefetch_heads();
                    Some(Step::Heads)
                }
            },
            Step::Heads => {
                let Node::Branch(branch) = self.node(shard)? else { return None };
                let index = branch.index_of_head(self.head);
                prefetch(branch.child(index)?);
                self.path.try_push(index as u8).ok().map(|()| Step::Node)
            }
        }
    }

    /// The node that it has come to. The way there is in the cache by now.
    #[inline(always)]
    fn node<'a>(&self, shard: &'a Shard) -> Option<&'a Node> {
        let collection = shard.collections.slot(self.collection).as_ref()?;
        let root = &collection.generations.last()?.pages.root;
        self.path.iter().try_fold(root, |node, index| match node {
            Node::Branch(branch) => branch.child((*index).into()),
            Node::Page(_) => None,
        })
    }
}
