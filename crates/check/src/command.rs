//! The commands that the workload uses, in a form compact enough to record millions of.
//!
//! Keys come in *albums*: one key for each [`Key`]. Values and members are made from numbers, and
//! a value's number is the id of the operation that wrote it, so every value is written once.

use serde::{Deserialize, Serialize};

use crate::wire::Reply;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    /// A string to which every writing block appends its id: the album's writes, in order.
    Trail,
    Counter,
    Text,
    Hash,
    Set,
    Sorted,
    List,
    /// Takes every type in turn, and expires.
    Scratch,
}

impl Key {
    pub(crate) fn name(self, album: u32) -> String {
        format!("album:{album}:{self:?}")
    }
}

/// `count` consecutive members, starting at `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span(pub(crate) u32, pub(crate) u32);

impl Span {
    pub(crate) fn members(self) -> std::ops::Range<u32> {
        self.0..self.0 + self.1
    }

    /// The first and the last, as Redis takes a range.
    fn ends(self) -> Vec<String> {
        vec![self.0.to_string(), (self.0 + self.1 - 1).to_string()]
    }
}

/// A text of `length` bytes, in which a piece that is out of place shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Filler {
    pub(crate) number: u64,
    pub(crate) length: u32,
}

impl Filler {
    pub(crate) fn text(self) -> String {
        let mut text = String::new();
        while text.len() < self.length as usize {
            let noise =
                xxhash_rust::xxh3::xxh3_64_with_seed(&text.len().to_le_bytes(), self.number);
            text += &format!("<{} at {}: {noise:x}>", self.number, text.len());
        }
        text.truncate(self.length as usize);
        text
    }
}

/// A Redis command without its key. A `u64` is a value's number, and a `u32` a member's unless
/// it is said to be otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verb {
    Append(u64),
    Set(u64),
    SetNx(u64),
    /// With a life in milliseconds.
    SetPx(u64, u32),
    /// A life in milliseconds.
    Pexpire(u32),
    Persist,
    IncrBy(i64),
    Del,
    Hset(Span, u64),
    Hdel(u32),
    Sadd(Span),
    Srem(u32),
    Zadd(Span, u64),
    Zrem(u32),
    /// How many copies, and of what.
    Rpush(u32, u64),
    Lpop,
    /// A time of day, in milliseconds since 1970.
    PexpireAt(u64),
    SetLong(Filler),
    AppendLong(Filler),
    /// At an offset.
    Setrange(u32, Filler),
    /// The span is of ranks, here and in `Zrange`.
    ZremRanks(Span),
    /// How many.
    Zpopmin(u32),
    /// The span is of values' numbers, so that a later command can name an element.
    RpushSpan(Span),
    /// The pivot, and what goes before it.
    Linsert(u64, u64),
    /// How many, from the tail if negative, and of what.
    Lrem(i64, u64),
    /// Drops this many from the head, and this many from the tail.
    Ltrim(u32, u32),
    /// The span is of bytes.
    Getrange(Span),
    Zrank(u32),
    Zrevrank(u32),
    /// Between two scores.
    Zcount(u64, u64),
    Zrange(Span),
    /// The span is of indexes.
    Lrange(Span),
    Get,
    Strlen,
    Type,
    Hget(u32),
    Hlen,
    Hgetall,
    Sismember(u32),
    Scard,
    Smembers,
    Zcard,
    /// The highest 20, with scores.
    Ztop,
    Zall,
    Llen,
    Lall,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Command(pub(crate) Key, pub(crate) Verb);

pub(crate) fn trail_entry(id: u64) -> String {
    format!("{id},")
}

/// Mostly short, now and then a few kilobytes.
pub(crate) fn value(number: u64) -> String {
    let padding = if number.is_multiple_of(61) { 3000 } else { number % 40 };
    format!("v{number}{}", "~".repeat(padding as usize))
}

/// Padded, so that members sort as their numbers do.
pub(crate) fn member(number: u32) -> String {
    format!("m{number:06}")
}

/// Different for each write of a member, and in an order unrelated to the members' own.
pub(crate) fn score(member: u32, number: u64) -> u64 {
    (u64::from(member) * 7919 + number * 31) % 1009 * 1_000_000_000 + number
}

impl Verb {
    pub(crate) fn is_write(self) -> bool {
        use Verb::*;
        matches!(self, Append(_) | Set(_) | SetNx(_) | SetPx(..) | Pexpire(_) | Persist | IncrBy(_))
            || matches!(self, Del | Hset(..) | Hdel(_) | Sadd(_) | Srem(_) | Zadd(..) | Zrem(_))
            || matches!(self, Rpush(..) | Lpop | PexpireAt(_) | SetLong(_) | AppendLong(_))
            || matches!(self, Setrange(..) | ZremRanks(_) | Zpopmin(_) | RpushSpan(_))
            || matches!(self, Linsert(..) | Lrem(..) | Ltrim(..))
    }

    /// Whether a command that got this reply changed anything, and so has a position of its own.
    pub(crate) fn changed(self, reply: &str) -> bool {
        use Verb::*;
        match self {
            SetNx(_) | Lpop => reply != "(nil)",
            Pexpire(_) | Persist | Del | Hdel(_) | Sadd(_) | Srem(_) | Zrem(_) => reply != ":0",
            PexpireAt(_) | ZremRanks(_) | Lrem(..) => reply != ":0",
            Linsert(..) => reply != ":0" && reply != ":-1",
            Zpopmin(_) => reply != "[]",
            _ => self.is_write(),
        }
    }

    fn name_and_arguments(self) -> (&'static str, Vec<String>) {
        use Verb::*;
        let words = |words: &[&str]| words.iter().map(ToString::to_string).collect();
        match self {
            Append(id) => ("APPEND", vec![trail_entry(id)]),
            Set(n) => ("SET", vec![value(n)]),
            SetNx(n) => ("SET", vec![value(n), "NX".into()]),
            SetPx(n, life) => ("SET", vec![value(n), "PX".into(), life.to_string()]),
            Pexpire(life) => ("PEXPIRE", vec![life.to_string()]),
            Persist => ("PERSIST", vec![]),
            IncrBy(step) => ("INCRBY", vec![step.to_string()]),
            Del => ("DEL", vec![]),
            Hset(span, n) => ("HSET", span.members().flat_map(|m| [member(m), value(n)]).collect()),
            Hdel(m) => ("HDEL", vec![member(m)]),
            Sadd(span) => ("SADD", span.members().map(member).collect()),
            Srem(m) => ("SREM", vec![member(m)]),
            Zadd(span, n) => {
                let pair = |m| [score(m, n).to_string(), member(m)];
                ("ZADD", span.members().flat_map(pair).collect())
            }
            Zrem(m) => ("ZREM", vec![member(m)]),
            Rpush(count, n) => ("RPUSH", vec![value(n); count as usize]),
            Lpop => ("LPOP", vec![]),
            PexpireAt(deadline) => ("PEXPIREAT", vec![deadline.to_string()]),
            SetLong(filler) => ("SET", vec![filler.text()]),
            AppendLong(filler) => ("APPEND", vec![filler.text()]),
            Setrange(offset, filler) => ("SETRANGE", vec![offset.to_string(), filler.text()]),
            ZremRanks(span) => ("ZREMRANGEBYRANK", span.ends()),
            Zpopmin(count) => ("ZPOPMIN", vec![count.to_string()]),
            RpushSpan(span) => ("RPUSH", span.members().map(|n| value(n.into())).collect()),
            Linsert(pivot, n) => ("LINSERT", vec!["BEFORE".into(), value(pivot), value(n)]),
            Lrem(count, n) => ("LREM", vec![count.to_string(), value(n)]),
            Ltrim(head, tail) => ("LTRIM", vec![head.to_string(), format!("-{}", tail + 1)]),
            Getrange(span) => ("GETRANGE", span.ends()),
            Zrank(m) => ("ZRANK", vec![member(m)]),
            Zrevrank(m) => ("ZREVRANK", vec![member(m)]),
            Zcount(least, most) => ("ZCOUNT", vec![least.to_string(), most.to_string()]),
            Zrange(span) => ("ZRANGE", [span.ends(), words(&["WITHSCORES"])].concat()),
            Lrange(span) => ("LRANGE", span.ends()),
            Get => ("GET", vec![]),
            Strlen => ("STRLEN", vec![]),
            Type => ("TYPE", vec![]),
            Hget(m) => ("HGET", vec![member(m)]),
            Hlen => ("HLEN", vec![]),
            Hgetall => ("HGETALL", vec![]),
            Sismember(m) => ("SISMEMBER", vec![member(m)]),
            Scard => ("SCARD", vec![]),
            Smembers => ("SMEMBERS", vec![]),
            Zcard => ("ZCARD", vec![]),
            Ztop => ("ZRANGE", words(&["0", "19", "REV", "WITHSCORES"])),
            Zall => ("ZRANGE", words(&["0", "-1", "WITHSCORES"])),
            Llen => ("LLEN", vec![]),
            Lall => ("LRANGE", words(&["0", "-1"])),
        }
    }
}

impl Command {
    pub(crate) const READ_TRAIL: Command = Command(Key::Trail, Verb::Get);

    pub(crate) fn words(self, album: u32) -> Vec<String> {
        let (name, arguments) = self.1.name_and_arguments();
        [name.to_owned(), self.0.name(album)].into_iter().chain(arguments).collect()
    }

    /// The form in which a reply is recorded and compared: sorted where Redis promises no order,
    /// and hashed if long. A trail is kept whole, because the judge reads it.
    pub(crate) fn summarize(self, mut reply: Reply) -> String {
        if let (Verb::Smembers | Verb::Hgetall, Reply::List(items)) = (self.1, &mut reply) {
            let mut rows: Vec<_> =
                items.chunks(if self.1 == Verb::Hgetall { 2 } else { 1 }).collect();
            rows.sort_by_cached_key(|row| row[0].to_string());
            *items = rows.concat();
        }
        let text = reply.to_string();
        if text.len() <= 60 || self == Self::READ_TRAIL {
            return text;
        }
        let start: String = text.chars().take(24).collect();
        let hash = xxhash_rust::xxh3::xxh3_64(text.as_bytes());
        format!("{start}...{} bytes, hash {hash:x}", text.len())
    }
}
