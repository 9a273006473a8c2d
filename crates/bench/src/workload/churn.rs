//! The photo workload at a fixed size: old albums are deleted as new ones come.
//!
//! Each lane has albums of its own, in a fixed number of *slots*. Slots are drawn as the main
//! workload draws albums, and the mix of requests is the same. Every [`Shape::churn`] writes, the
//! oldest album is *closed*: a new, empty one takes its slot. An album's number is never used again,
//! and nor are the ids in it.
//!
//! A closed album is deleted as an application would do it. One transaction deletes its own four
//! keys. Then *purges* delete its comments, its pictures and its entries in users' lists, a few at a
//! time. The lane remembers what each album holds, so it knows what every one of those commands
//! must reply, and a sample of what was deleted is looked for again later.
//!
//! Two rules keep the checks exact:
//!
//! - Each request *pins* its album until it ends, and a pinned album is not deleted. So no read races
//!   with a deletion, and no write comes after one.
//! - A write that was missed may have taken effect. Its album is then *in doubt*: it is still
//!   deleted in full, but its deletion may find more or less than the lane knows of.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

#[cfg(doc)]
use super::Shape;
use super::dataset::ITEMS_AN_ALBUM;
use super::requests::{Deleted, Item, Purge};
use super::zipf::Zipf;
use super::{Dataset, Like, Memory, PAGE, Picture, Read, Receipt, Write, draw_album};

/// While something waits to be deleted, deletions take this share of the writes. That is more than
/// they need at the fastest churn, so no backlog builds up.
const DELETION_SHARE: f64 = 1.0 / 3.0;
/// How many albums are drawn in the search for something to edit, remove or read by id.
const SEARCH: usize = 8;

/// What a lane knows of one album.
#[derive(Default)]
struct Album {
    /// None once it is closed.
    slot: Option<u32>,
    /// How many likes, comments and pictures have been sent to it.
    items_made: u32,
    /// How many requests about it have not ended.
    pins: u32,
    is_in_doubt: bool,
    /// As in the main workload, what is read by id is removed only with its album.
    lasting_likes: Vec<(u32, Receipt)>,
    lasting_pictures: Vec<(Picture, Receipt)>,
    doomed_likes: Vec<u32>,
    doomed_pictures: Vec<Picture>,
    /// Its comments, and whatever is in doubt.
    other_items: Vec<Item>,
}

impl Album {
    /// The numbers of its likes, comments and pictures, unless it is in doubt.
    fn sizes(&self) -> Option<[u32; 3]> {
        let likes = self.lasting_likes.len() + self.doomed_likes.len();
        let pictures = self.lasting_pictures.len() + self.doomed_pictures.len();
        (!self.is_in_doubt).then(|| [likes, self.other_items.len(), pictures].map(|n| n as u32))
    }

    fn into_items(self) -> Vec<Item> {
        let likes = self.lasting_likes.into_iter().map(|(user, _)| user).chain(self.doomed_likes);
        let pictures = self.lasting_pictures.into_iter().map(|(picture, _)| picture);
        let pictures = pictures.chain(self.doomed_pictures).map(Item::of_picture);
        likes.map(Item::Like).chain(pictures).chain(self.other_items).collect()
    }
}

/// One lane's albums, and its stream of requests about them.
pub(super) struct Churn {
    data: Arc<Dataset>,
    rng: SmallRng,
    ranks: Zipf,
    lane: u32,
    lanes: u32,
    /// The number of the album in each slot.
    slots: Vec<u32>,
    /// Oldest first. An album is None from when its deletion is confirmed.
    albums: VecDeque<Option<Album>>,
    /// How many have left the front of `albums`.
    forgotten: u32,
    /// No album with a lower number is open.
    oldest_open: u32,
    writes: u64,
    /// Deletions that may be sent now, in order.
    deletions: VecDeque<Write>,
    deleted: Memory<(Deleted, Receipt)>,
}

impl Churn {
    pub(super) fn new(
        data: Arc<Dataset>,
        rng: SmallRng,
        ranks: Zipf,
        (lane, lanes): (u32, u32),
    ) -> Self {
        let slots = data.shape().albums.div_ceil(lanes);
        let mut churn = Self {
            data,
            rng,
            ranks,
            lane,
            lanes,
            slots: vec![0; slots as usize],
            // With room for the closed ones, since growing would stall a thread that keeps time.
            albums: VecDeque::with_capacity(slots as usize * 5 / 4),
            forgotten: 0,
            oldest_open: lane,
            writes: 0,
            deletions: VecDeque::new(),
            deleted: Memory::new(),
        };
        (0..slots).for_each(|slot| churn.open_album(slot));
        churn
    }

    pub(super) fn next_write(&mut self, now_ms: u64) -> Write {
        self.writes += 1;
        if self.data.shape().churn.is_some_and(|period| self.writes.is_multiple_of(period.into())) {
            self.close_oldest();
        }
        if self.rng.random_bool(DELETION_SHARE)
            && let Some(deletion) = self.deletions.pop_front()
        {
            return deletion;
        }
        let change = match self.rng.random_range(0..100) {
            0..50 => {
                let (album, nth) = self.new_item(now_ms);
                Some(Write::Like(Like { album, user: self.data.liker(album, nth.into()) }))
            }
            50..72 => {
                let (album, nth) = self.new_item(now_ms);
                Some(Write::Comment { album, id: Dataset::id_in_album(album, nth) })
            }
            72..82 => None,
            82..90 => self.search(now_ms, |_, album, rng| {
                let (old, receipt) = take_any(&mut album.lasting_pictures, rng)?;
                Some(Write::Edit(old.edited(), receipt))
            }),
            90..94 => self.search(now_ms, |_, album, rng| {
                take_any(&mut album.doomed_pictures, rng).map(Write::Delete)
            }),
            _ => self.search(now_ms, |number, album, rng| {
                let user = take_any(&mut album.doomed_likes, rng)?.into();
                Some(Write::Unlike(Like { album: number, user }))
            }),
        };
        change.unwrap_or_else(|| {
            let (album, nth) = self.new_item(now_ms);
            Write::Upload(Picture { id: Dataset::id_in_album(album, nth), album, version: 1 })
        })
    }

    pub(super) fn confirm(&mut self, write: &Write, receipt: Receipt) {
        match *write {
            Write::Session(_) => return,
            Write::DeleteAlbum { album, .. } => return self.start_purges(album, receipt),
            Write::Purge(purge) => {
                let sample = purge.items().iter().find_map(|item| item.key(write.album()));
                if let (Some(deleted), false) = (sample, purge.is_in_doubt) {
                    self.deleted.put((deleted, receipt), &mut self.rng);
                }
                return;
            }
            _ => {}
        }
        let (number, chance) = (write.album(), self.rng.random_range(0..4));
        let album = self.album(number);
        match *write {
            Write::Like(like) if chance < 1 => album.doomed_likes.push(like.user as u32),
            Write::Like(like) => album.lasting_likes.push((like.user as u32, receipt)),
            Write::Upload(picture) if chance < 2 => album.doomed_pictures.push(picture),
            Write::Upload(picture) | Write::Edit(picture, _) => {
                album.lasting_pictures.push((picture, receipt));
            }
            Write::Comment { .. } => album.other_items.extend(write.item()),
            _ => {}
        }
        self.unpin(number);
    }

    /// A deletion is sent again, or the store would grow. No other write is.
    pub(super) fn abandon(&mut self, write: &Write) {
        match *write {
            Write::Session(_) => {}
            Write::DeleteAlbum { album, .. } => {
                self.deletions.push_back(Write::DeleteAlbum { album, sizes: None });
            }
            Write::Purge(purge) => self.deletions.push_back(Write::Purge(purge.in_doubt())),
            _ => {
                let album = self.album(write.album());
                album.is_in_doubt = true;
                album.other_items.extend(write.item());
                self.unpin(write.album());
            }
        }
    }

    /// Half of the questions about likes that were never made ask for something deleted instead.
    pub(super) fn next_read(&mut self, now_ms: u64) -> Read {
        let read = match self.rng.random_range(0..16) {
            0..4 => self.search(now_ms, |_, album, rng| {
                let &(picture, receipt) = album.lasting_pictures.choose(rng)?;
                Some(Read::Picture(picture, receipt))
            }),
            4..8 => Some(Read::Comments { album: self.pin_any(now_ms), count: PAGE }),
            8..10 => self.search(now_ms, |number, album, rng| {
                let &(user, receipt) = album.lasting_likes.choose(rng)?;
                Some(Read::Liked(Like { album: number, user: user.into() }, receipt))
            }),
            10 => {
                let user = self.data.lurker(self.rng.random());
                Some(Read::NotLiked(Like { album: self.pin_any(now_ms), user }))
            }
            11 => self.deleted.peek(&mut self.rng).map(|(it, receipt)| Read::Gone(it, receipt)),
            _ => None,
        };
        read.unwrap_or_else(|| Read::AlbumPage { album: self.pin_any(now_ms) })
    }

    pub(super) fn pin(&mut self, number: u32) {
        self.album(number).pins += 1;
    }

    pub(super) fn unpin(&mut self, number: u32) {
        let album = self.album(number);
        album.pins -= 1;
        if album.pins == 0 && album.slot.is_none() {
            let sizes = album.sizes();
            self.deletions.push_back(Write::DeleteAlbum { album: number, sizes });
        }
    }

    fn entry(&mut self, number: u32) -> Option<&mut Option<Album>> {
        self.albums.get_mut((number / self.lanes).checked_sub(self.forgotten)? as usize)
    }

    fn album(&mut self, number: u32) -> &mut Album {
        self.entry(number).and_then(Option::as_mut).expect("an album that is in use is remembered")
    }

    fn draw(&mut self, now_ms: u64) -> u32 {
        let slot = draw_album(&self.data, self.ranks, &mut self.rng, now_ms) / self.lanes;
        self.slots[slot as usize]
    }

    fn pin_any(&mut self, now_ms: u64) -> u32 {
        let number = self.draw(now_ms);
        self.pin(number);
        number
    }

    /// Draws albums until `find` makes a request of one, which is then pinned.
    fn search<T>(
        &mut self,
        now_ms: u64,
        find: impl Fn(u32, &mut Album, &mut SmallRng) -> Option<T>,
    ) -> Option<T> {
        (0..SEARCH).find_map(|_| {
            let number = self.draw(now_ms);
            let album = self.albums[(number / self.lanes - self.forgotten) as usize].as_mut()?;
            find(number, album, &mut self.rng).inspect(|_| album.pins += 1)
        })
    }

    /// Pins an album, and numbers a new item in it. An album that fills up is closed early: if the
    /// viral one lived as long as the others, the store's size would rise and fall with it.
    fn new_item(&mut self, now_ms: u64) -> (u32, u32) {
        let number = self.pin_any(now_ms);
        let album = self.album(number);
        let nth = album.items_made;
        album.items_made += 1;
        if album.items_made == ITEMS_AN_ALBUM {
            self.close(number);
        }
        (number, nth)
    }

    fn open_album(&mut self, slot: u32) {
        let serial = u64::from(self.forgotten) + self.albums.len() as u64;
        let number = u32::try_from(serial * u64::from(self.lanes) + u64::from(self.lane));
        self.slots[slot as usize] = number.expect("a run makes fewer than four billion albums");
        self.albums.push_back(Some(Album { slot: Some(slot), ..Album::default() }));
    }

    fn close_oldest(&mut self) {
        let is_open =
            |entry: &mut Option<Album>| entry.as_ref().is_some_and(|it| it.slot.is_some());
        while !self.entry(self.oldest_open).is_some_and(is_open) {
            self.oldest_open += self.lanes;
        }
        self.close(self.oldest_open);
    }

    fn close(&mut self, number: u32) {
        // Taking the last pin off a closed album is what deletes it.
        self.pin(number);
        let slot = self.album(number).slot.take().expect("it is open");
        self.open_album(slot);
        self.unpin(number);
    }

    /// No page lists the album's comments and pictures any more, so they may go.
    fn start_purges(&mut self, number: u32, receipt: Receipt) {
        let album = self.entry(number).and_then(Option::take).expect("an album is deleted once");
        while let Some(None) = self.albums.front() {
            self.albums.pop_front();
            self.forgotten += 1;
        }
        let is_in_doubt = album.is_in_doubt;
        if !is_in_doubt {
            self.deleted.put((Deleted::Album(number), receipt), &mut self.rng);
        }
        let purge = |items| Write::Purge(Purge::new(number, items, is_in_doubt));
        self.deletions.extend(album.into_items().chunks(Purge::MOST_ITEMS).map(purge));
    }
}

fn take_any<T>(things: &mut Vec<T>, rng: &mut SmallRng) -> Option<T> {
    (!things.is_empty()).then(|| things.swap_remove(rng.random_range(0..things.len())))
}
