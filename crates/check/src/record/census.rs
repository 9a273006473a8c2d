//! Checks `SCAN`, `HSCAN`, `SSCAN` and `ZSCAN` while most of what they list is being deleted.
//!
//! Each *round* adds a few hundred names, as keys and as members of three collections, and then
//! deletes nearly all of them. Half of the keys are left to expire instead. Between those writes,
//! four scans each take a step, on whichever node is drawn. A scan spans many positions, so it is
//! judged by Redis's rule: it lists all that was there throughout, and nothing that was gone before
//! it began. A round that had a write unanswered is not judged.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use xxhash_rust::xxh3::xxh3_128;

use super::exchange::REFUSALS;
use super::{RECOVERY, Shared, wait_for};
use crate::wire::{Connection, Reply};

const NAMES_A_ROUND: u32 = 400;
/// One name in this many stays for ever.
const STAYS: u32 = 50;
const LIFE_MS: &str = "1000";
/// A key's life, and the 3 s by which the judge lets any key be late.
const EXPIRED_AFTER: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(2);
const SCANS: [&[&str]; 4] = [&["SCAN"], &["HSCAN", "hash"], &["SSCAN", "set"], &["ZSCAN", "zset"]];

/// A round's number, and a number within the round.
type Name = (u32, u32);

fn spell((round, index): Name) -> String {
    format!("census:{round}:{index}")
}

fn parse(text: &str) -> Option<Name> {
    let (round, index) = text.strip_prefix("census:")?.split_once(':')?;
    Some((round.parse().ok()?, index.parse().ok()?))
}

fn stays((_, index): Name) -> bool {
    index.is_multiple_of(STAYS)
}

fn expires((_, index): Name) -> bool {
    index % 2 == 1
}

fn names(round: u32) -> impl Iterator<Item = Name> {
    (0..NAMES_A_ROUND).map(move |index| (round, index))
}

/// One scan, from cursor 0 until it gets 0 again.
struct Scan {
    command: &'static [&'static str],
    began: Instant,
    cursor: String,
    listed: HashSet<Name>,
}

impl Scan {
    fn begin(command: &'static [&'static str]) -> Self {
        Self { command, began: Instant::now(), cursor: "0".into(), listed: HashSet::new() }
    }

    /// `finished` says when each round's last write was acknowledged.
    fn judge(&self, finished: &HashMap<u32, Instant>) -> Result<()> {
        let command = self.command[0];
        for (&round, &when) in finished {
            let Some(age) = self.began.checked_duration_since(when) else { continue };
            for name in names(round) {
                let may_linger = command == "SCAN" && expires(name) && age < EXPIRED_AFTER;
                let is_listed = self.listed.contains(&name);
                if is_listed != stays(name) && !may_linger {
                    let wrong = if is_listed { "listed the deleted" } else { "left out" };
                    bail!("{command} {wrong} {}, {age:?} after its round", spell(name));
                }
            }
        }
        Ok(())
    }
}

struct Census<'a> {
    shared: &'a Shared,
    rng: StdRng,
    /// Of the last write that was acknowledged. Every step of a scan asks for at least this.
    position: i64,
    finished: HashMap<u32, Instant>,
    scans_judged: usize,
}

/// Goes on until the clients stop, or a scan is wrong.
pub(super) fn run(shared: &Shared, rng: StdRng) -> Result<()> {
    let mut census = Census { shared, rng, position: 0, finished: HashMap::new(), scans_judged: 0 };
    let mut scans = SCANS.map(Scan::begin);
    for round in (0..).take_while(|_| !shared.stopping.load(Relaxed)) {
        let is_added = census.write(&additions(round)).is_some();
        scans.iter_mut().try_for_each(|scan| census.step(scan))?;
        if is_added && census.write(&deletions(round)).is_some() {
            census.finished.insert(round, Instant::now());
        }
        scans.iter_mut().try_for_each(|scan| census.step(scan))?;
        sleep(Duration::from_millis(50));
    }
    println!("the census: {} rounds, {} scans", census.finished.len(), census.scans_judged);
    Ok(())
}

fn additions(round: u32) -> Vec<Vec<String>> {
    let commands = |name| {
        let (text, score) = (&*spell(name), &*name.1.to_string());
        let life: &[&str] = if expires(name) { &["PX", LIFE_MS] } else { &[] };
        let set = [&["SET", text, "v"], life].concat();
        [
            &set[..],
            &["HSET", "hash", text, "v"],
            &["SADD", "set", text],
            &["ZADD", "zset", score, text],
        ]
        .map(owned)
    };
    names(round).flat_map(commands).collect()
}

fn deletions(round: u32) -> Vec<Vec<String>> {
    let mut commands = Vec::new();
    for name in names(round).filter(|&name| !stays(name)) {
        let text = &*spell(name);
        let removals = [["HDEL", "hash", text], ["SREM", "set", text], ["ZREM", "zset", text]];
        commands.extend(removals.map(|words| owned(&words)));
        commands.extend((!expires(name)).then(|| owned(&["DEL", text])));
    }
    commands
}

fn owned(words: &[&str]) -> Vec<String> {
    words.iter().map(ToString::to_string).collect()
}

/// The cursor and the items in a scan's reply.
fn page(reply: &Reply) -> Option<(&str, &[Reply])> {
    let Reply::List(pair) = reply else { return None };
    let [Reply::Text(cursor), Reply::List(items)] = pair.as_slice() else { return None };
    Some((cursor, items))
}

impl Census<'_> {
    fn any_node(&mut self) -> usize {
        self.rng.random_range(0..self.shared.nodes.len())
    }

    /// Runs one block on the primary. `None` unless it was acknowledged.
    fn write(&mut self, commands: &[Vec<String>]) -> Option<()> {
        let primary = self.shared.primary_according_to(self.any_node())?;
        let mut connection = Connection::open(self.shared.nodes[primary], PATIENCE).ok()?;
        connection.queue(&["MULTI"]);
        commands.iter().for_each(|words| connection.queue(words));
        connection.queue(&["AT", "0", "200", "EXEC"]);
        connection.flush().ok()?;
        (0..=commands.len()).try_for_each(|_| connection.receive().map(drop)).ok()?;
        let Reply::List(pair) = connection.receive().ok()? else { return None };
        let [Reply::Int(position), Reply::List(_)] = pair.as_slice() else { return None };
        self.position = *position;
        Some(())
    }

    /// Asks any node for a scan's next page. A refusal, or no reply, leaves the scan as it was.
    fn step(&mut self, scan: &mut Scan) -> Result<()> {
        let counts = if scan.command == ["SCAN"] { ["300", "20000"] } else { ["20", "500"] };
        let (least, count) = (self.position.to_string(), counts.choose(&mut self.rng));
        let options = [&scan.cursor, "MATCH", "census:*", "COUNT", count.expect("not empty")];
        let words = [&["AT", &least, "200"], scan.command, &options].concat();
        let node = self.any_node();
        let pair = match crate::wire::ask(self.shared.nodes[node], PATIENCE, &words) {
            Some(Reply::List(pair)) => pair,
            Some(reply) if !reply.error_code().is_some_and(|code| REFUSALS.contains(&code)) => {
                bail!("node {node} answered {words:?} with {reply:?}")
            }
            _ => return Ok(()),
        };
        let (cursor, items) = pair.last().and_then(page).context("a scan's reply is malformed")?;
        scan.listed.extend(items.iter().filter_map(|item| parse(&item.to_string())));
        scan.cursor = cursor.to_owned();
        if cursor == "0" {
            scan.judge(&self.finished)?;
            self.scans_judged += 1;
            *scan = Scan::begin(scan.command);
        }
        Ok(())
    }
}

/// Once nobody writes, `DBSIZE` must come to what `SCAN` lists. It counts expired keys until they
/// are deleted, so this shows that the primary finds even those that no command meets.
pub(super) fn check_count(shared: &Shared) -> Result<()> {
    let check = |node: usize| {
        let mut counts = None;
        wait_for(&format!("node {node}'s DBSIZE to agree with SCAN"), || {
            counts = count_keys(Connection::open(shared.nodes[node], RECOVERY).ok()?);
            counts.filter(|&[before, listed, after]| before >= listed && listed >= after)
        })
        .with_context(|| format!("DBSIZE, SCAN and DBSIZE again gave {counts:?}"))
    };
    std::thread::scope(|scope| {
        let start = |node| scope.spawn(move || check(node));
        let checks: Vec<_> = (0..shared.nodes.len()).map(start).collect();
        checks.into_iter().try_for_each(|check| check.join().expect("a count panicked").map(drop))
    })
}

/// Keys may still be expiring, so the number listed comes between two sizes.
fn count_keys(mut connection: Connection) -> Option<[i64; 3]> {
    let Reply::Int(before) = connection.call(&["DBSIZE"]).ok()? else { return None };
    let (mut keys, mut cursor) = (HashSet::new(), "0".to_owned());
    loop {
        let reply = connection.call(&["SCAN", &cursor, "COUNT", "2000"]).ok()?;
        let (next, items) = page(&reply)?;
        // Freeing millions of strings would stall the allocator, and a proxy with it, for seconds.
        keys.extend(items.iter().map(|key| xxh3_128(key.to_string().as_bytes())));
        cursor = next.to_owned();
        if cursor == "0" {
            break;
        }
    }
    sleep(EXPIRED_AFTER);
    let Reply::Int(after) = connection.call(&["DBSIZE"]).ok()? else { return None };
    Some([before, keys.len() as i64, after])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_must_list_what_stays_and_nothing_that_is_gone() {
        let when = Instant::now();
        let is_right = |command, seconds, toggled: Option<Name>| {
            let listed = names(0).filter(|&name| stays(name) != (Some(name) == toggled)).collect();
            let began = when + Duration::from_secs(seconds);
            Scan { began, listed, ..Scan::begin(command) }.judge(&[(0, when)].into()).is_ok()
        };
        let [keys, fields, ..] = SCANS;
        let (staying, expiring, deleted) = (Some((0, 0)), Some((0, 1)), Some((0, 2)));
        assert!(is_right(keys, 1, None) && is_right(keys, 1, expiring));
        assert!(!is_right(keys, 1, staying) && !is_right(keys, 1, deleted));
        assert!(!is_right(keys, 5, expiring) && !is_right(fields, 1, expiring));
    }
}
