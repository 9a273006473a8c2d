//! A lane asks what it must to catch a missing write.
//!
//! It picks the requests, and the test plays the nodes, which tell only what they are asked.

use std::net::SocketAddr;
use std::sync::Arc;

use clap::{Args as _, Command, FromArgMatches};

use super::*;
use crate::load::connection::Answer;
use crate::load::links::Listener;
use crate::load::plan::Pace;
use crate::load::tests::{block, strings, text};
use crate::load::wire::Scanner;
use crate::workload::{Dataset, Picture, Shape};

const OLD: u8 = 1;
const NEW: u8 = 2;
const BACKUP: u8 = 3;
/// Each read is made this often, so that none is caught only by a position asked for at random.
const READS: usize = 20;

fn address(node: u8) -> SocketAddr {
    ([127, 0, 0, node], 0).into()
}

fn led_by(primary: u8) -> Topology {
    let backups = [OLD, NEW, BACKUP].into_iter().filter(|&node| node != primary);
    Topology { primary: address(primary), backups: backups.map(address).collect(), abreast: true }
}

struct Play<'a> {
    lane: Lane<'a>,
    /// The last that a write was given.
    position: u64,
    now: Nanos,
}

fn play(act: impl FnOnce(&mut Play<'_>)) {
    let line = ["load", "--place-every-write", "--connections=1"];
    let matches = Args::augment_args(Command::new("load")).get_matches_from(line);
    let args = Args::from_arg_matches(&matches).unwrap();
    let data = Arc::new(Dataset::new(Shape { albums: 10, ..Shape::default() }));
    let mut workload = Workload::new(data, 0, 0, 1);
    let plan = Plan::measure(&args, Pace::Closed);
    let lane = Lane::new(&args, &plan, &led_by(OLD), &mut workload, (1, 0)).unwrap();
    let mut play = Play { lane, position: 0, now: 0 };
    play.follow(OLD);
    // So that a receipt that is one too low names another write.
    play.write(COMMENT);
    act(&mut play);
}

impl Play<'_> {
    fn follow(&mut self, primary: u8) {
        self.lane.upkeep(&led_by(primary), self.now);
    }

    /// The lane's next few thousand requests. Those that are not used count as lost.
    fn requests(&mut self, write_share: f64) -> impl Iterator<Item = (PoolId, Pending)> {
        self.lane.write_share = write_share;
        (0..5000).map(|_| self.lane.choose(self.now, self.now, 0).unwrap())
    }

    fn send(&mut self, wanted: fn(&Write) -> bool) -> (PoolId, Pending) {
        (self.requests(1.0))
            .find(|(_, it)| matches!(&it.request, Request::Write { write, .. } if wanted(write)))
            .unwrap()
    }

    fn next_position(&mut self) -> u64 {
        self.position += 1;
        self.position
    }

    fn acknowledge(&mut self, (pool, pending): (PoolId, Pending), position: u64) {
        let replies = block(match pending.request {
            Request::Write { write: Write::Comment { .. }, .. } => &["+OK|", ":1|", ":1|"],
            Request::Write { write: Write::Upload(_), .. } => &[":4|", ":1|", ":1|", ":1|", ":1|"],
            Request::Write { write: Write::Edit(..), .. } => &[":0|", ":1|", ":1|"],
            _ => &[":1|"; 3],
        });
        assert!(!self.answer(pool, pending, &replies, position, "master"));
    }

    /// Returns its position.
    fn write(&mut self, wanted: fn(&Write) -> bool) -> u64 {
        let (sent, position) = (self.send(wanted), self.next_position());
        self.acknowledge(sent, position);
        position
    }

    /// Writes until the lane has something to read by id, which is then all that it has.
    fn write_lasting(&mut self, wanted: fn(&Write) -> bool) -> u64 {
        loop {
            let position = self.write(wanted);
            if self.requests(0.0).any(|(_, pending)| is_by_id(&pending)) {
                return position;
            }
        }
    }

    /// Whether `node` is blamed for showing that thing's `version` at `position`. 0 is nothing.
    fn blames(&mut self, node: u8, role: &str, version: u32, position: u64) -> bool {
        let nodes = self.lane.judge.nodes.clone();
        let wanted = |(pool, it): &(PoolId, _)| nodes[*pool] == address(node) && is_by_id(it);
        let reads: Vec<_> = self.requests(0.0).filter(wanted).take(READS).collect();
        assert_eq!(reads.len(), READS);
        let mut blamed = 0;
        for (pool, pending) in reads {
            let reply = match pending.request {
                Request::Read { read: Read::Picture(picture, _), .. } => {
                    row(self.lane.judge.workload.data(), Picture { version, ..picture })
                }
                _ => format!(":{version}|"),
            };
            blamed += usize::from(self.answer(pool, pending, &reply, position, role));
        }
        assert!(blamed == 0 || blamed == READS, "only {blamed} were caught");
        blamed > 0
    }

    /// Says whether the judge complains.
    fn answer(&mut self, pool: PoolId, pending: Pending, reply: &str, at: u64, role: &str) -> bool {
        let if_asked = |asked, reply| if asked { reply } else { String::new() };
        let role = format!("role:{role}");
        let role = if_asked(pending.request.asks_role(), format!("${}|{role}|", role.len()));
        let position = if_asked(pending.with_position, format!(":{at}|"));
        let bytes = format!("{role}{reply}{position}{role}").replace('|', "\r\n");
        let whole = (1..).map_while(|count| Scanner(bytes.as_bytes()).replies(count).ok());
        let answer = Answer { replies: whole.last().unwrap(), position: &mut 0 };
        let judge = &mut self.lane.judge;
        judge.in_flight += 1;
        judge.answered(pool, pending, answer, self.now);
        let complaints = std::mem::take(&mut judge.stats.wrong).examples;
        assert!(complaints.iter().all(|it| it.contains("write is missing")), "{complaints:?}");
        !complaints.is_empty()
    }
}

fn is_by_id(pending: &Pending) -> bool {
    matches!(pending.request, Request::Read { read: Read::Picture(..) | Read::Liked(..), .. })
}

fn row(data: &Dataset, Picture { id, album, version }: Picture) -> String {
    if version == 0 {
        return strings(&[]);
    }
    let caption = text(&data.caption(id, version));
    let [album, owner, version] =
        [album.into(), data.owner(id), version.into()].map(|n| n.to_string());
    strings(&["album", &album, "owner", &owner, "version", &version, "caption", &caption])
}

const COMMENT: fn(&Write) -> bool = |write| matches!(write, Write::Comment { .. });
const LIKE: fn(&Write) -> bool = |write| matches!(write, Write::Like(_));
const UPLOAD: fn(&Write) -> bool = |write| matches!(write, Write::Upload(_));
const EDIT: fn(&Write) -> bool = |write| matches!(write, Write::Edit(..));

#[test]
fn the_node_that_acknowledged_a_like_owes_it() {
    play(|play| {
        play.write_lasting(LIKE);
        assert!(!play.blames(OLD, "slave", 1, 0));
        assert!(play.blames(OLD, "slave", 0, 0));
    });
}

#[test]
fn a_backup_owes_a_like_from_its_position_on() {
    play(|play| {
        let liked = play.write_lasting(LIKE);
        assert!(!play.blames(BACKUP, "slave", 0, liked - 1));
        assert!(play.blames(BACKUP, "slave", 0, liked));
    });
}

#[test]
fn a_new_primary_owes_a_like_before_it_has_acknowledged_anything() {
    play(|play| {
        let liked = play.write_lasting(LIKE);
        play.follow(NEW);
        assert!(!play.blames(NEW, "slave", 0, liked - 1));
        assert!(play.blames(NEW, "master", 0, liked - 1));
    });
}

#[test]
fn an_old_primary_that_may_lack_an_edit_still_owes_the_picture() {
    play(|play| {
        let late = play.send(COMMENT);
        play.write_lasting(UPLOAD);
        let position = play.next_position();
        play.now += 10 * SECOND;
        play.follow(NEW);
        play.write(EDIT);
        play.acknowledge(late, position);
        assert!(!play.blames(OLD, "slave", 1, position));
        assert!(play.blames(OLD, "slave", 0, position));
    });
}

#[test]
fn a_backup_owes_each_of_several_quick_edits_from_its_position_on() {
    play(|play| {
        let positions =
            [play.write_lasting(UPLOAD), play.write(EDIT), play.write(EDIT), play.write(EDIT)];
        for (version, position) in (1..).zip(positions) {
            assert!(!play.blames(BACKUP, "slave", version - 1, position - 1));
            assert!(play.blames(BACKUP, "slave", version - 1, position));
        }
    });
}

#[test]
fn a_backup_owes_the_last_version_that_is_over_two_seconds_old() {
    play(|play| {
        play.write_lasting(UPLOAD);
        play.write(EDIT);
        play.now += 3 * SECOND;
        play.write(EDIT);
        play.write(EDIT);
        assert!(!play.blames(BACKUP, "slave", 2, 0));
        assert!(play.blames(BACKUP, "slave", 1, 0));
    });
}

#[test]
fn an_edit_without_a_position_does_not_hide_the_uploads() {
    play(|play| {
        let uploaded = play.write_lasting(UPLOAD);
        let (pool, edit) = play.send(EDIT);
        play.acknowledge((pool, Pending { with_position: false, ..edit }), 0);
        assert!(play.blames(BACKUP, "slave", 0, uploaded));
    });
}

#[test]
fn acknowledging_a_write_vouches_for_just_those_acknowledged_before_it_was_sent() {
    play(|play| {
        play.write_lasting(UPLOAD);
        let (edit, position) = (play.send(EDIT), play.next_position());
        play.follow(NEW);
        let (pool, between) = play.send(COMMENT);
        play.acknowledge(edit, position);
        play.acknowledge((pool, Pending { with_position: false, ..between }), 0);
        assert!(!play.blames(NEW, "slave", 1, 0));
        assert!(play.blames(NEW, "slave", 0, 0));
    });
}

#[test]
fn a_comment_that_is_read_back_is_owed_from_its_position_on() {
    for behind in [0, 1] {
        play(|play| {
            // Time for another probe.
            play.now += SECOND;
            let position = play.write(COMMENT);
            play.follow(NEW);
            let (pool, request) = play.lane.next_read_back(play.now).unwrap();
            let pending = Pending { request, due: play.now, next_receipt: 0, with_position: true };
            let blamed = play.answer(pool, pending, "*1|$-1|", position - behind, "slave");
            assert_eq!(blamed, behind == 0);
        });
    }
}

#[test]
fn a_write_is_sent_again_only_if_it_certainly_did_not_run_and_is_not_too_old() {
    let cases = [("-READONLY x|", 0, 1), ("-UNCERTAIN x|", 0, 0), ("-READONLY x|", TIMEOUT, 0)];
    for (refusal, age, retries) in cases {
        play(|play| {
            play.lane.judge.retries = Some(VecDeque::new());
            let (pool, pending) = play.send(COMMENT);
            play.now += age;
            assert!(!play.answer(pool, pending, refusal, 1, "slave"));
            let judge = &play.lane.judge;
            assert_eq!(judge.retries.as_ref().map(VecDeque::len), Some(retries), "{refusal}");
            assert_eq!((judge.in_flight, judge.stats.acks.missed), (retries, 1 - retries as u64));
        });
    }
}
