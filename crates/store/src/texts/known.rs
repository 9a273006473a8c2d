//! The texts whose codes a thread knows: its request's, and those of the last body that it decoded.
//!
//! They are recognized by their bytes. So one that is left over from another request is harmless, as long
//! as its vocabulary is still there when it is used.

use std::cell::RefCell;
use std::ops::Range;

use abreast_engine::TextBuffers;
use arrayvec::ArrayVec;

use super::pieces::{self, PLAIN};
use super::vocabularies::{Vocabulary, encode};
use crate::{Shared, Store};

/// Of each of the two kinds. It bounds the work that is done ahead, and each search.
const MOST_TEXTS: usize = 32;
/// Coding goes on for as long as one text in so many comes to be stored.
const REWARD: u32 = 3;
const MOST_CREDIT: u32 = 64;
/// Otherwise, one in so many is tried. It is a prime, so that few clients keep step with it.
const PROBE_EVERY: u32 = 31;

struct Text {
    vocabulary: u64,
    /// Places in its list's bytes.
    plain: Range<usize>,
    codes: Range<usize>,
}

#[derive(Default)]
struct List {
    texts: ArrayVec<Text, MOST_TEXTS>,
    bytes: Vec<u8>,
}

impl List {
    #[inline]
    fn clear(&mut self) {
        self.texts.clear();
        self.bytes.clear();
    }

    /// Adds a text if there is room, and `put_codes` says that it has appended its codes.
    #[inline]
    fn add(&mut self, vocabulary: u64, text: &[u8], put_codes: impl FnOnce(&mut Vec<u8>) -> bool) {
        let start = self.bytes.len();
        if !self.texts.is_full() && put_codes(&mut self.bytes) {
            let codes = start..self.bytes.len();
            self.bytes.extend_from_slice(text);
            self.texts.push(Text { vocabulary, plain: codes.end..self.bytes.len(), codes });
        }
    }
}

#[derive(Default)]
struct Known {
    ahead: List,
    decoded: List,
    buffers: Option<TextBuffers>,
    /// Each text that is coded ahead takes one from this, and one that is then stored earns a [`REWARD`].
    /// So texts in a foreign language, or those that go to large collections, soon cost nothing.
    credit: u32,
    /// The vocabulary that it last coded with. Another starts with full credit.
    newest: u64,
    /// How many texts it has been shown.
    shown: u32,
}

thread_local!(static KNOWN: RefCell<Known> = RefCell::default());

impl Store {
    /// Codes the texts among the values that `values` shows, for the next transaction of this thread, which
    /// should not have begun. Some also join the sample for the next vocabulary.
    #[inline]
    pub fn code_ahead(&self, values: impl FnOnce(&mut dyn FnMut(&[u8]))) {
        KNOWN.with_borrow_mut(|known| {
            known.ahead.clear();
            known.decoded.clear();
            values(&mut |value| known.code_ahead(&self.shared, value));
        });
    }
}

impl Known {
    fn code_ahead(&mut self, store: &Shared, value: &[u8]) {
        if !super::is_text(value) {
            return;
        }
        self.shown = self.shown.wrapping_add(1);
        store.texts.sampler.offer(store, value, self.shown);
        store.texts.vocabularies.with_list(|list| {
            list.last()
                .filter(|it| it.is_live(store))
                .inspect(|newest| self.try_to_code(newest, value));
        });
    }

    fn try_to_code(&mut self, newest: &Vocabulary, value: &[u8]) {
        if std::mem::replace(&mut self.newest, newest.id) != newest.id {
            self.credit = MOST_CREDIT;
        }
        if self.credit == 0 && !self.shown.is_multiple_of(PROBE_EVERY) {
            return;
        }
        self.credit = self.credit.saturating_sub(1);
        let buffers = self.buffers.get_or_insert_default();
        self.ahead.add(newest.id, value, |out| encode(&newest.coder, value, buffers, out));
    }
}

pub(super) fn forget_decoded() {
    KNOWN.with_borrow_mut(|known| known.decoded.clear());
}

pub(super) fn note_decoded(vocabulary: u64, text: &[u8], codes: &[u8]) {
    let put_codes = |out: &mut Vec<u8>| {
        out.extend_from_slice(codes);
        true
    };
    KNOWN.with_borrow_mut(|known| known.decoded.add(vocabulary, text, put_codes));
}

/// Where `text` first is in `body`. A body is little more than its texts, so there are few places to try.
#[inline]
fn find(body: &[u8], text: &[u8]) -> Option<usize> {
    let starts = &body[..=body.len().checked_sub(text.len())?];
    memchr::memchr_iter(text[0], starts).find(|start| body[*start..].starts_with(text))
}

/// A known text, where it has been found in a body.
struct Found<'a> {
    place: Range<usize>,
    number: u8,
    codes: &'a [u8],
}

impl Shared {
    /// Replaces `coded` with the coded form of `body`, if that has known texts, and says whether it did.
    /// The caller must hold a shard's lock until it commits, and must not have wiped.
    #[inline]
    pub(crate) fn code_texts(&self, body: &[u8], coded: &mut Vec<u8>) -> bool {
        KNOWN.with_borrow_mut(|known| {
            let knows_any = !known.ahead.texts.is_empty() || !known.decoded.texts.is_empty();
            knows_any && known.code(self, body, coded)
        })
    }
}

impl Known {
    fn code(&mut self, store: &Shared, body: &[u8], coded: &mut Vec<u8>) -> bool {
        let mut all = ArrayVec::<Found<'_>, { 2 * MOST_TEXTS }>::new();
        for (List { texts, bytes }, reward) in [(&self.ahead, REWARD), (&self.decoded, 0)] {
            for text in texts {
                let Some(start) = find(body, &bytes[text.plain.clone()]) else { continue };
                let number = store.texts.vocabularies.with_list(|list| {
                    let vocabulary = list.iter().rfind(|it| it.id == text.vocabulary)?;
                    vocabulary.is_live(store).then_some(vocabulary.number)
                });
                if let Some(number) = number {
                    let place = start..start + text.plain.len();
                    all.push(Found { place, number, codes: &bytes[text.codes.clone()] });
                    self.credit = (self.credit + reward).min(MOST_CREDIT);
                }
            }
        }
        if all.is_empty() {
            return false;
        }
        all.sort_unstable_by_key(|it| it.place.start);
        coded.clear();
        let mut done = 0;
        for Found { place, number, codes } in all {
            // One text may be part of another.
            if done <= place.start {
                if done < place.start {
                    pieces::put(coded, PLAIN, &body[done..place.start], false);
                }
                done = place.end;
                pieces::put(coded, number, codes, done == body.len());
            }
        }
        if done < body.len() {
            pieces::put(coded, PLAIN, &body[done..], true);
        }
        true
    }
}
