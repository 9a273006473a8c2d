//! One album, as Redis would keep it. It shares no code with the store.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use crate::command::{Command, Key, Span, Verb, member, score, trail_entry, value};
use crate::history::{MILLISECOND, Micros, Window};
use crate::wire::Reply;

/// How much too early a key may expire: the log's clock moves by batches, and after a failover
/// it is another machine's.
const EXPIRY_EARLY: Micros = 250 * MILLISECOND;
/// How much too late: a backup may lag by 2 s, and the log's clock by a little more.
const EXPIRY_LATE: Micros = 3000 * MILLISECOND;
/// Clocks this close count as agreeing, so a deadline given as a time of day may be out by as much.
const CLOCKS_AGREE: Micros = 2000 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    String,
    Hash,
    Set,
    Zset,
    List,
}

/// Only the field for `kind` is used.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Value {
    kind: Kind,
    text: String,
    /// To a hash field's value number, or a score.
    members: BTreeMap<u32, u64>,
    items: VecDeque<u64>,
}

/// Cheap to clone, since the judge keeps several while it cannot tell which is the true one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Album {
    /// When each key that has a deadline is seen to go. Every key here is in `values`.
    pub(super) deadlines: BTreeMap<Key, Window>,
    values: BTreeMap<Key, Rc<Value>>,
}

impl Album {
    pub(super) fn remove(&mut self, key: Key) -> bool {
        self.deadlines.remove(&key);
        self.values.remove(&key).is_some()
    }

    /// Runs a command that the server ran some time within `when`.
    pub(super) fn run(&mut self, Command(key, verb): Command, when: Window) -> Reply {
        let present = self.values.get(&key).map(|value| value.kind);
        let Some(kind) = kind_needed(verb) else { return self.run_on_any_kind(key, verb, when) };
        if present.is_some_and(|present| present != kind) {
            return Reply::Error("WRONGTYPE".into());
        }
        if !verb.is_write() {
            return match self.values.get(&key) {
                Some(value) => value.read(verb),
                None if verb == Verb::Get => Reply::Nil,
                None => Value::empty(kind).read(verb),
            };
        }
        let value =
            Rc::make_mut(self.values.entry(key).or_insert_with(|| Value::empty(kind).into()));
        let reply = value.write(verb);
        if *value == Value::empty(kind) {
            self.remove(key);
        }
        reply
    }

    fn run_on_any_kind(&mut self, key: Key, verb: Verb, when: Window) -> Reply {
        let present = self.values.get(&key).map(|value| value.kind);
        match verb {
            Verb::SetNx(_) if present.is_some() => Reply::Nil,
            Verb::Set(number) | Verb::SetNx(number) => {
                self.remove(key);
                let text = Value { text: value(number), ..Value::empty(Kind::String) };
                self.values.insert(key, text.into());
                Reply::Text("OK".into())
            }
            Verb::SetLong(filler) => {
                self.remove(key);
                let text = Value { text: filler.text(), ..Value::empty(Kind::String) };
                self.values.insert(key, text.into());
                Reply::Text("OK".into())
            }
            Verb::SetPx(number, life) => {
                let reply = self.run_on_any_kind(key, Verb::Set(number), when);
                self.run_on_any_kind(key, Verb::Pexpire(life), when);
                reply
            }
            Verb::Pexpire(_) | Verb::PexpireAt(_) if present.is_none() => Reply::Int(0),
            Verb::PexpireAt(deadline) => {
                let deadline = deadline * MILLISECOND;
                let earliest = deadline.saturating_sub(CLOCKS_AGREE + EXPIRY_EARLY);
                let latest = (deadline + CLOCKS_AGREE).max(when.latest).saturating_add(EXPIRY_LATE);
                self.deadlines.insert(key, Window { earliest, latest });
                Reply::Int(1)
            }
            Verb::Pexpire(life) => {
                let life = Micros::from(life) * MILLISECOND;
                let earliest = (when.earliest + life).saturating_sub(EXPIRY_EARLY);
                let latest = when.latest.saturating_add(life + EXPIRY_LATE);
                self.deadlines.insert(key, Window { earliest, latest });
                Reply::Int(1)
            }
            Verb::Persist => Reply::Int(self.deadlines.remove(&key).is_some().into()),
            Verb::Del => Reply::Int(self.remove(key).into()),
            Verb::Type => Reply::Text(
                present.map_or("none".into(), |kind| format!("{kind:?}").to_lowercase()),
            ),
            _ => unreachable!("{verb:?} needs one kind of value"),
        }
    }
}

fn kind_needed(verb: Verb) -> Option<Kind> {
    use Verb::*;
    match verb {
        Set(_) | SetNx(_) | SetPx(..) | Pexpire(_) | Persist | Del | Type => None,
        PexpireAt(_) | SetLong(_) => None,
        Append(_) | IncrBy(_) | Get | Strlen => Some(Kind::String),
        AppendLong(_) | Setrange(..) | Getrange(_) => Some(Kind::String),
        Hset(..) | Hdel(_) | Hget(_) | Hlen | Hgetall => Some(Kind::Hash),
        Sadd(_) | Srem(_) | Sismember(_) | Scard | Smembers => Some(Kind::Set),
        Zadd(..) | Zrem(_) | Zcard | Ztop | Zall => Some(Kind::Zset),
        ZremRanks(_) | Zpopmin(_) | Zrank(_) | Zrevrank(_) | Zcount(..) | Zrange(_) => {
            Some(Kind::Zset)
        }
        Rpush(..) | Lpop | Llen | Lall => Some(Kind::List),
        RpushSpan(_) | Linsert(..) | Lrem(..) | Ltrim(..) | Lrange(_) => Some(Kind::List),
    }
}

impl Value {
    fn empty(kind: Kind) -> Self {
        Self { kind, text: String::new(), members: BTreeMap::new(), items: VecDeque::new() }
    }

    fn write(&mut self, verb: Verb) -> Reply {
        match verb {
            Verb::Append(id) => {
                self.text += &trail_entry(id);
                count(self.text.len())
            }
            Verb::IncrBy(step) => {
                let sum = self.text.parse().unwrap_or(0) + step;
                self.text = sum.to_string();
                Reply::Int(sum)
            }
            Verb::Hset(span, number) => self.add(span, |_| number),
            Verb::Sadd(span) => self.add(span, |_| 0),
            Verb::Zadd(span, number) => self.add(span, |m| score(m, number)),
            Verb::Hdel(m) | Verb::Srem(m) | Verb::Zrem(m) => {
                Reply::Int(self.members.remove(&m).is_some().into())
            }
            Verb::Rpush(copies, number) => {
                self.items.extend((0..copies).map(|_| number));
                count(self.items.len())
            }
            Verb::Lpop => self.items.pop_front().map_or(Reply::Nil, |n| Reply::Text(value(n))),
            Verb::AppendLong(filler) => {
                self.text += &filler.text();
                count(self.text.len())
            }
            Verb::Setrange(offset, filler) => {
                let (start, end) = (offset as usize, (offset + filler.length) as usize);
                self.text += &"\0".repeat(end.saturating_sub(self.text.len()));
                self.text.replace_range(start..end, &filler.text());
                count(self.text.len())
            }
            Verb::ZremRanks(ranks) => count(self.remove_ranks(ranks).len()),
            Verb::Zpopmin(most) => {
                list(self.remove_ranks(Span(0, most)).into_iter().flat_map(with_score))
            }
            Verb::RpushSpan(span) => {
                self.items.extend(span.members().map(u64::from));
                count(self.items.len())
            }
            Verb::Linsert(..) if self.items.is_empty() => Reply::Int(0),
            Verb::Linsert(pivot, number) => match self.items.iter().position(|&n| n == pivot) {
                Some(index) => {
                    self.items.insert(index, number);
                    count(self.items.len())
                }
                None => Reply::Int(-1),
            },
            Verb::Lrem(most, number) => count(self.remove_items(most, number)),
            Verb::Ltrim(head, tail) => {
                self.items.truncate(self.items.len().saturating_sub(tail as usize));
                self.items.drain(..self.items.len().min(head as usize));
                Reply::Text("OK".into())
            }
            _ => unreachable!("{verb:?} is not a write to one kind of value"),
        }
    }

    fn remove_ranks(&mut self, ranks: Span) -> Vec<(u64, u32)> {
        let rows: Vec<_> = within(self.by_score(), ranks).collect();
        for (_, m) in &rows {
            self.members.remove(m);
        }
        rows
    }

    /// As `LREM` does, for a count that is not 0.
    fn remove_items(&mut self, most: i64, number: u64) -> usize {
        let mut found: Vec<_> =
            (0..self.items.len()).filter(|&i| self.items[i] == number).collect();
        if most < 0 {
            found.reverse();
        }
        found.truncate(most.unsigned_abs() as usize);
        found.sort_unstable();
        found.iter().rev().filter_map(|&index| self.items.remove(index)).count()
    }

    fn add(&mut self, span: Span, to: impl Fn(u32) -> u64) -> Reply {
        count(span.members().filter(|&m| self.members.insert(m, to(m)).is_none()).count())
    }

    fn read(&self, verb: Verb) -> Reply {
        let rank = |m, order| match self.members.get(&m) {
            Some(&score) => count(
                self.members.iter().filter(|&(&n, &s)| (s, n).cmp(&(score, m)) == order).count(),
            ),
            None => Reply::Nil,
        };
        match verb {
            Verb::Get => Reply::Text(self.text.clone()),
            Verb::Strlen => count(self.text.len()),
            Verb::Hget(m) => self.members.get(&m).map_or(Reply::Nil, |&n| Reply::Text(value(n))),
            Verb::Hlen | Verb::Scard | Verb::Zcard => count(self.members.len()),
            Verb::Hgetall => list(self.members.iter().flat_map(|(&m, &n)| [member(m), value(n)])),
            Verb::Sismember(m) => Reply::Int(self.members.contains_key(&m).into()),
            Verb::Smembers => list(self.members.keys().copied().map(member)),
            Verb::Ztop => list(self.by_score().rev().take(20).flat_map(with_score)),
            Verb::Zall => list(self.by_score().flat_map(with_score)),
            Verb::Llen => count(self.items.len()),
            Verb::Lall => list(self.items.iter().copied().map(value)),
            Verb::Getrange(bytes) => Reply::Text(within(self.text.chars(), bytes).collect()),
            Verb::Zrank(m) => rank(m, Ordering::Less),
            Verb::Zrevrank(m) => rank(m, Ordering::Greater),
            Verb::Zcount(least, most) => {
                count(self.members.values().filter(|&score| (least..=most).contains(score)).count())
            }
            Verb::Zrange(ranks) => list(within(self.by_score(), ranks).flat_map(with_score)),
            Verb::Lrange(indexes) => list(within(self.items.iter().copied(), indexes).map(value)),
            _ => unreachable!("{verb:?} is not a read of one kind of value"),
        }
    }

    fn by_score(&self) -> impl DoubleEndedIterator<Item = (u64, u32)> {
        let mut rows: Vec<_> = self.members.iter().map(|(&m, &score)| (score, m)).collect();
        rows.sort_unstable();
        rows.into_iter()
    }
}

fn within<T>(items: impl Iterator<Item = T>, span: Span) -> impl Iterator<Item = T> {
    items.skip(span.0 as usize).take(span.1 as usize)
}

fn with_score((score, m): (u64, u32)) -> [String; 2] {
    [member(m), score.to_string()]
}

fn count(number: usize) -> Reply {
    Reply::Int(number as i64)
}

fn list(items: impl Iterator<Item = String>) -> Reply {
    Reply::List(items.map(Reply::Text).collect())
}
