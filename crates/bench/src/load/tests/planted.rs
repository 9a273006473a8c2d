//! Each check fires on a planted wrong answer, and not on the right one beside it.

use std::sync::Arc;

use super::{block, strings, text};
use crate::load::clock::{Nanos, SECOND};
use crate::load::connection::{Answer, Pending, Request};
use crate::load::judge::Judge;
use crate::load::ledger::Owed;
use crate::load::links::{Listener, TIMEOUT};
use crate::load::wire::Scanner;
use crate::workload::{Dataset, Deleted, Item, Like, Picture, Purge, Read, Shape, Workload, Write};

const ALBUM: u32 = 7;
const COMMENT: u64 = 1007;
const LIKE: Like = Like { album: ALBUM, user: 1 };
const PICTURE: Picture = Picture { id: 2007, album: ALBUM, version: 2 };

/// A judge with two backups, and one connection to it.
struct Court<'a> {
    judge: Judge<'a>,
    position: u64,
    pool: usize,
    now: Nanos,
}

fn court(trial: impl FnOnce(&mut Court<'_>, &Dataset)) {
    let data = Arc::new(Dataset::new(Shape { albums: 10, ..Shape::default() }));
    let mut workload = Workload::new(data.clone(), 0, 0, 1);
    let mut judge = Judge::new(&mut workload, true, true);
    judge.nodes = (0..3).map(|port| ([127, 0, 0, 1], port).into()).collect();
    judge.backups = vec![1, 2];
    trial(&mut Court { judge, position: 0, pool: 0, now: 0 }, &data);
}

impl Court<'_> {
    /// Gives the judge `replies`, with `|` for line ends, and returns its complaint or "".
    fn hear(&mut self, request: Request, replies: &str, position: Option<u64>) -> String {
        let position_reply = position.map_or(String::new(), |position| format!(":{position}|"));
        let bytes = format!("{replies}{position_reply}").replace('|', "\r\n");
        let whole = (1..100).map_while(|count| Scanner(bytes.as_bytes()).replies(count).ok());
        let answer = Answer { replies: whole.last().unwrap(), position: &mut self.position };
        let (due, next_receipt) = (self.now, self.judge.ledger.next());
        let pending = Pending { request, due, next_receipt, with_position: position.is_some() };
        self.judge.in_flight += 1;
        self.judge.answered(self.pool, pending, answer, self.now);
        std::mem::take(&mut self.judge.stats.wrong).examples.concat()
    }

    fn read(&mut self, read: Read, is_owed: bool, replies: &str) -> String {
        let owed = if is_owed { Owed::Surely } else { Owed::NOTHING };
        self.hear(Request::Read { read, owed }, replies, None)
    }

    fn acknowledge_comment(&mut self, position: u64) {
        let write = Write::Comment { album: ALBUM, id: COMMENT };
        let replies = block(&["+OK|", ":1|", ":1|"]);
        assert_eq!(
            self.hear(
                Request::Write { write, probed: true, ticket: None },
                &replies,
                Some(position)
            ),
            ""
        );
    }

    fn probe(&mut self, pool: usize, seen: bool, position: u64) -> String {
        let text = text(&self.judge.workload.data().comment(COMMENT));
        let replies = if seen { strings(&[&text]) } else { "*1|$-1|".into() };
        (self.pool, self.position) = (pool, 0);
        let request = match pool {
            0 => Request::ReadBack { id: COMMENT, owed: Owed::Surely },
            _ => Request::Probe { id: COMMENT, at: None },
        };
        self.hear(request, &replies, Some(position))
    }
}

#[test]
fn a_write_that_finds_its_like_already_there() {
    court(|court, _| {
        let mut like = |replies: &str| {
            court.hear(
                Request::Write { write: Write::Like(LIKE), probed: false, ticket: None },
                replies,
                None,
            )
        };
        assert_eq!(like(&block(&[":1|", ":5|", ":1|"])), "");
        assert!(like(&block(&[":0|", ":5|", ":1|"])).contains("other than earlier writes"));
        assert!(like(&block(&[":1|", ":0|", ":1|"])).contains("other than earlier writes"));
        assert!(like(&block(&[":1|", "-WRONGTYPE|", ":1|"])).contains("shape"));
        assert_eq!((court.judge.stats.acks.done(), court.judge.stats.acks.missed), (1, 3));
    });
}

#[test]
fn a_refusal_is_a_miss_and_another_error_is_wrong() {
    court(|court, _| {
        assert_eq!(court.read(Read::Liked(LIKE, 0), true, "-MASTERDOWN too far behind|"), "");
        assert!(court.read(Read::Liked(LIKE, 0), true, "-ERR oops|").contains("not a refusal"));
        assert_eq!(court.judge.stats.misses, [("MASTERDOWN", 1), ("wrong", 1)].into());
    });
}

#[test]
fn a_like_that_is_lost_or_invented() {
    court(|court, _| {
        assert_eq!(court.read(Read::Liked(LIKE, 0), true, ":1|"), "");
        assert_eq!(court.read(Read::Liked(LIKE, 0), false, ":0|"), "", "a backup may be behind");
        assert!(court.read(Read::Liked(LIKE, 0), true, ":0|").contains("missing"));
        assert_eq!(court.read(Read::NotLiked(LIKE), false, ":0|"), "");
        assert!(court.read(Read::NotLiked(LIKE), false, ":1|").contains("never made"));
    });
}

#[test]
fn a_deletion_that_finds_too_little_or_too_much_or_is_undone() {
    court(|court, _| {
        let mut write = |write, replies: &[&str]| {
            court.hear(Request::Write { write, probed: false, ticket: None }, &block(replies), None)
        };
        let album = |sizes| Write::DeleteAlbum { album: ALBUM, sizes };
        assert_eq!(write(album(Some([5, 0, 1])), &[":5|", ":0|", ":1|", ":3|"]), "");
        assert_eq!(write(album(None), &[":0|", ":0|", ":0|", ":0|"]), "");
        for replies in [[":6|", ":0|", ":1|", ":3|"], [":5|", ":0|", ":1|", ":2|"]] {
            assert!(write(album(Some([5, 0, 1])), &replies).contains("other than earlier"));
        }
        let items = [Item::Like(1), Item::Picture(2)];
        let purge = |is_in_doubt| Write::Purge(Purge::new(ALBUM, &items, is_in_doubt));
        assert_eq!(write(purge(false), &[":1|", ":1|", ":1|", ":0|"]), "");
        assert_eq!(write(purge(true), &[":0|", ":1|", ":0|"]), "");
        assert!(write(purge(false), &[":1|", ":0|", ":1|", ":0|"]).contains("other than earlier"));

        let gone = || Read::Gone(Deleted::Comment(COMMENT), 0);
        assert_eq!(court.read(gone(), true, ":0|") + &court.read(gone(), false, ":1|"), "");
        assert!(court.read(gone(), true, ":1|").contains("missing"));
    });
}

#[test]
fn a_picture_that_is_torn_old_or_gone() {
    court(|court, data| {
        let row = |version: &str, caption| {
            let (owner, caption) = (data.owner(PICTURE.id), data.caption(PICTURE.id, caption));
            let (owner, caption) = (owner.to_string(), text(&caption));
            strings(&["caption", &caption, "album", "7", "owner", &owner, "version", version])
        };
        let mut read = |is_owed, row: &str| court.read(Read::Picture(PICTURE, 0), is_owed, row);
        assert_eq!(read(true, &row("2", 2)) + &read(true, &row("3", 3)), "");
        assert_eq!(read(false, &row("1", 1)) + &read(false, "*0|"), "");
        assert!(read(false, &row("2", 1)).contains("wrong contents"));
        assert!(read(true, &row("1", 1)).contains("missing"));
        assert!(read(true, "*0|").contains("missing"));
    });
}

#[test]
fn a_page_that_is_unsorted_foreign_or_without_its_texts() {
    court(|court, data| {
        let mut page = |items: &[&str]| {
            court.read(Read::Comments { album: ALBUM, count: 20 }, false, &strings(items))
        };
        assert_eq!(page(&["1007", "9", "3007", "8", "2007", "8"]), "");
        assert!(page(&["1007", "8", "2007", "9"]).contains("out of order"));
        assert!(page(&["1007", "8", "1007", "8"]).contains("out of order"));
        assert!(page(&["1008", "8"]).contains("another album"));
        assert_eq!((court.judge.follow_ups.len(), court.judge.stats.reads.done()), (1, 0));

        let mut texts = |replies: &str| court.read(Read::Texts(vec![COMMENT]), false, replies);
        assert_eq!(texts(&strings(&[&text(&data.comment(COMMENT))])), "");
        assert!(texts(&strings(&[&text(&data.comment(COMMENT + 1))])).contains("wrong text"));
        assert!(texts("*1|$-1|").contains("has no text"));
    });
}

#[test]
fn half_a_transaction_on_an_album_page() {
    court(|court, _| {
        let mut page = |likes, comments: &[&str]| {
            let (counters, comments) = ("*3|$1|5|$1|1|$-1|", strings(comments));
            let replies = block(&[counters, likes, ":1|", ":0|", &comments, "*0|"]);
            court.read(Read::AlbumPage { album: ALBUM }, false, &replies)
        };
        assert_eq!(page(":5|", &["1007"]), "");
        assert!(page(":6|", &["1007"]).contains("half a transaction"));
        assert!(page(":5|", &[]).contains("length differs"));
    });
}

#[test]
fn half_a_transfer_between_funds() {
    court(|court, _| {
        let mut funds = |first, second| {
            let credits: Vec<_> = [first, second].into_iter().chain(["$-1|"; 14]).collect();
            court.read(Read::Funds, false, &block(&credits))
        };
        assert_eq!(funds("$2|-2|", "$1|2|"), "");
        assert!(funds("$2|-2|", "$1|1|").contains("sum to zero"));
    });
}

#[test]
fn a_position_that_goes_back() {
    court(|court, _| {
        let mut read_at = |position| {
            let request = Request::Read { read: Read::Liked(LIKE, 0), owed: Owed::NOTHING };
            court.hear(request, ":1|", Some(position))
        };
        assert_eq!(read_at(10) + &read_at(10), "");
        assert!(read_at(9).contains("went back"));
    });
}

#[test]
fn a_write_that_disagrees_with_its_position_or_is_stale() {
    court(|court, _| {
        court.acknowledge_comment(10);
        assert_eq!(court.probe(0, true, 10) + &court.probe(1, false, 9), "");
        assert!(court.probe(0, false, 10).contains("missing"));
        assert!(court.probe(1, false, 10).contains("position that includes it"));
        assert!(court.probe(1, true, 9).contains("before its own"));
        court.now = 2 * SECOND + 1;
        assert!(court.probe(1, false, 9).contains("stale"));
    });
}

#[test]
fn lag_is_the_slowest_backups_and_a_backup_that_never_shows_is_a_miss() {
    court(|court, _| {
        court.acknowledge_comment(10);
        assert_eq!(court.probe(1, true, 10), "");
        court.now = SECOND;
        assert_eq!(court.probe(2, true, 10), "");
        assert_eq!(court.judge.stats.lag.done(), 1);
        assert!((court.judge.stats.lag.max_ms() - 1000.0).abs() < 1.0);

        court.acknowledge_comment(11);
        court.now += TIMEOUT + 1;
        court.hear(Request::Probe { id: COMMENT, at: None }, "-MASTERDOWN|", Some(0));
        assert!(court.judge.stats.lag.missed == 1 && court.judge.probes.is_empty());
    });
}
