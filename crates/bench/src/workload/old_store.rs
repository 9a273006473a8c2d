//! An old store: albums of every size, loaded in bulk before the traffic begins.
//!
//! A store that starts empty has one large collection and millions of tiny ones. A real one also has
//! thousands of large collections that are each written a little, which is much harder on
//! checkpoints and compaction.
//!
//! Album `n` starts with `largest / (n + 1)` members, so each doubling of size holds an equal share of
//! the store. The viral album can be given a size of its own. All members follow from their album and
//! their index in it, so nothing has to be remembered to check them:
//!
//! | collection | share | what the traffic does to the old members |
//! | --- | --- | --- |
//! | likes | 60% | asks for those with an even index, and removes those with an odd one |
//! | pictures | 30% | removes them, from anywhere in the sorted set. They have no rows. |
//! | comments | 10% | reads them with their texts |

use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

use super::dataset::{SHARDS, STRIDE, mix};
use super::word::Word;
use super::{Commands, Dataset, Like, Memory, Read, Receipt, Shape, Write};

/// The receipt that stands for the whole bulk load.
pub(super) const LOADED: Receipt = 0;
/// The most members that one command of the bulk load adds.
const CHUNK: u64 = 1000;
/// Old ids begin here, far above any that the traffic makes.
const FIRST_SERIAL: u64 = 1_000_000_000_000;
/// The users of old likes have eleven digits, which is more than any that the traffic names.
const OLD_USERS: Range<u64> = 10_000_000_000..100_000_000_000;

/// One of an album's three collections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Collection {
    Likes,
    Pictures,
    Comments,
}

/// How large each album is at the start.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sizes {
    /// The size of album 0.
    largest: u64,
    /// The albums below this number have members.
    albums: u32,
    /// The viral album and its size, if it was given one.
    viral: Option<(u32, u64)>,
}

impl Sizes {
    pub(super) fn new(shape: &Shape, viral_album: u32) -> Self {
        let albums = |largest: u64| largest.min(shape.albums.into());
        // The sum of a harmonic series, less what rounding down takes from each album.
        let total = |largest: u64| {
            let albums = albums(largest) as f64;
            largest as f64 * (albums.ln() + 0.577 + 0.5 / albums) - 0.42 * albums
        };
        // Sets each bit, from the highest, unless the total would then be too large.
        let largest = (0..40).rev().fold(0, |found, bit| {
            let tried = found | 1 << bit;
            if total(tried) <= shape.old_members as f64 { tried } else { found }
        });
        let viral = (shape.viral_members > 0).then_some((viral_album, shape.viral_members));
        Self { largest, albums: albums(largest) as u32, viral }
    }

    fn viral_size(&self, album: u32) -> Option<u64> {
        self.viral.filter(|(viral, _)| *viral == album).map(|(_, size)| size)
    }

    /// How many members one of an album's collections starts with.
    fn of(&self, album: u32, collection: Collection) -> u64 {
        let size = self.viral_size(album).unwrap_or(self.largest / (u64::from(album) + 1));
        let (pictures, comments) = (size * 3 / 10, size / 10);
        match collection {
            Collection::Likes => size - pictures - comments,
            Collection::Pictures => pictures,
            Collection::Comments => comments,
        }
    }

    /// The id of an album's old picture or comment. The albums of each doubling of size share a range
    /// of `largest` serial numbers, and the viral album's range follows them all.
    fn id(&self, album: u32, index: u64) -> u64 {
        let rank = u64::from(album) + 1;
        let class = rank.ilog2();
        let start = match self.viral_size(album) {
            Some(_) => u64::from(u32::BITS) * self.largest,
            None => {
                u64::from(class) * self.largest + (rank - (1 << class)) * (self.largest >> class)
            }
        };
        (FIRST_SERIAL + start + index) * SHARDS + u64::from(album) % SHARDS
    }

    /// The user of an album's old like. They rise with the index, so the bulk load appends. They are
    /// spread evenly, so new likes sort anywhere among them.
    fn liker(&self, album: u32, index: u64) -> u64 {
        let step = (OLD_USERS.end - OLD_USERS.start) / self.of(album, Collection::Likes);
        OLD_USERS.start + index * step + mix(mix(album.into()) ^ index) % step
    }

    /// Draws an album so that each doubling of size is as likely as another.
    pub(super) fn draw(&self, rng: &mut SmallRng) -> Option<u32> {
        let rank = |rng: &mut SmallRng| (f64::from(self.albums) + 1.0).powf(rng.random()) as u32;
        (self.albums > 0).then(|| rank(rng).min(self.albums) - 1)
    }

    pub(super) fn chunks(self) -> impl Iterator<Item = Chunk> + Send {
        let viral = self.viral.map(|(album, _)| album).filter(|album| *album >= self.albums);
        let collections = [Collection::Likes, Collection::Pictures, Collection::Comments];
        (0..self.albums).chain(viral).flat_map(move |album| {
            collections.into_iter().flat_map(move |collection| {
                let size = self.of(album, collection);
                let chunk = move |first: u64| Chunk {
                    album,
                    collection,
                    indexes: first..size.min(first + CHUNK),
                };
                (0..size).step_by(CHUNK as usize).map(chunk)
            })
        })
    }
}

/// A piece of the bulk load: some members of one collection.
#[derive(Clone, Debug)]
pub struct Chunk {
    album: u32,
    collection: Collection,
    indexes: Range<u64>,
}

impl Chunk {
    /// The album that it adds to.
    pub fn album(&self) -> u32 {
        self.album
    }

    /// How many members it adds.
    pub fn members(&self) -> u64 {
        self.indexes.end - self.indexes.start
    }

    /// Gives its commands, which belong in one transaction. The first replies with
    /// [`members`](Self::members).
    pub fn commands(&self, data: &Dataset, out: &mut impl Commands) {
        let (album, indexes) = (self.album, self.indexes.clone());
        let (name, suffix) = match self.collection {
            Collection::Likes => ("SADD", ":likes"),
            Collection::Pictures => ("ZADD", ":pictures"),
            Collection::Comments => ("ZADD", ":comments"),
        };
        let id = |index| data.old.id(album, index);
        // An old member's index serves as its time.
        let members: Vec<Word> = if self.collection == Collection::Likes {
            indexes.clone().map(|index| Word::number(data.old.liker(album, index))).collect()
        } else {
            indexes.clone().flat_map(|index| [index, id(index)]).map(Word::number).collect()
        };
        let key = |suffix| Word::key(data, "album:", album.into(), suffix);
        let collection = key(suffix);
        let mut command = vec![name.as_bytes(), &collection];
        command.extend(members.iter().map(|word| &**word));
        out.push(&command);
        out.push(&[b"HINCRBY", &key(""), &suffix.as_bytes()[1..], &Word::number(self.members())]);
        if self.collection == Collection::Comments {
            for id in indexes.map(id) {
                out.push(&[b"SET", &Word::key(data, "comment:", id, ""), &data.comment(id)]);
            }
        }
    }
}

/// One lane's requests about old members. No two lanes remove the same one.
pub(super) struct Traffic {
    data: Arc<Dataset>,
    lane: u32,
    lanes: u32,
    /// For each old album, how many likes and how many pictures this lane has picked for removal.
    picked: Vec<[u32; 2]>,
    unliked: Memory<(Like, Receipt)>,
}

impl Traffic {
    /// None if no albums are drawn by size.
    pub(super) fn new(data: Arc<Dataset>, lane: u32, lanes: u32) -> Option<Self> {
        let picked = vec![[0; 2]; data.old.albums as usize];
        (!picked.is_empty()).then(|| Self { data, lane, lanes, picked, unliked: Memory::new() })
    }

    /// Removes an old like or picture, unless this lane has used up those of the album that it draws.
    pub(super) fn next_removal(&mut self, rng: &mut SmallRng) -> Option<Write> {
        let (old, is_like) = (&self.data.old, rng.random::<bool>());
        let album = old.draw(rng)?;
        let picked = &mut self.picked[album as usize][usize::from(is_like)];
        let nth = u64::from(*picked) * u64::from(self.lanes) + u64::from(self.lane);
        let write = if is_like {
            let odd = Some(old.of(album, Collection::Likes) / 2).filter(|all| nth < *all)?;
            Write::UnlikeOld(Like { album, user: old.liker(album, 2 * (nth * STRIDE % odd) + 1) })
        } else {
            let pictures = Some(old.of(album, Collection::Pictures)).filter(|all| nth < *all)?;
            Write::DeleteOld { album, id: old.id(album, nth * STRIDE % pictures) }
        };
        *picked += 1;
        Some(write)
    }

    pub(super) fn confirm(&mut self, write: &Write, receipt: Receipt, rng: &mut SmallRng) {
        if let Write::UnlikeOld(like) = *write {
            self.unliked.put((like, receipt), rng);
        }
    }

    /// Asks for an old like that must still be there, or for one that must be gone.
    pub(super) fn next_read(&mut self, rng: &mut SmallRng) -> Option<Read> {
        if rng.random() {
            return self.unliked.peek(rng).map(|(like, receipt)| Read::Unliked(like, receipt));
        }
        let album = self.data.old.draw(rng)?;
        let index = rng.random_range(0..self.data.old.of(album, Collection::Likes)) & !1;
        Some(Read::Liked(Like { album, user: self.data.old.liker(album, index) }, LOADED))
    }
}
