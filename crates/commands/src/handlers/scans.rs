//! Walks over the keyspace or a map. A cursor is a hash, so no node remembers anything of a scan.
//!
//! Clients keep cursors in signed integers and in doubles, so none that they get has over 32 bits.

use abreast_budget::Charge;
use abreast_resp::{Aggregate, Double, Reply};
use abreast_view::View;
use rand::seq::IndexedRandom;
use rand::{Rng, rng};

use super::scan_cursor::{Cursor, KEPT_PLACES};
use super::small_maps::rows_if_small;
use crate::args::{Rest, before_nul, integer, keyword, value};
use crate::context::{Context, ScanRestart};
use crate::failure::{Outcome, SYNTAX, error};
use crate::glob::Glob;
use crate::layout::{Head, Key, Kind, Map, Rows, Score, key_name};
use crate::limits::MAX_SCAN_COUNT;
use crate::request::Args;

/// `KEYS` asks the view for this many at a time.
const KEYS_STEP: usize = 1024;

/// The first page after a move of the database has up to this many keys, or bytes of them. Unless the
/// database is larger, it is the last.
const RESTART_KEYS: usize = 1 << 18;
const RESTART_KEYS_IN_SCRIPT: usize = 4096;
const RESTART_BYTES: usize = 16 << 20;

/// A step ends once it has passed this many keys of other databases.
const MOST_PASSED: usize = 4096;

/// `RANDOMKEY` takes one of about this many after a random cursor, which evens out their gaps.
const RANDOM_WINDOW: usize = 16;

struct Options<'a> {
    /// None admits all.
    pattern: Option<Glob>,
    count: usize,
    type_name: Option<&'a [u8]>,
    members_only: bool,
}

impl<'a> Options<'a> {
    const DEFAULT: Self = Self { pattern: None, count: 10, type_name: None, members_only: false };

    /// Reads the options for a scan of a map of this kind, or of the keyspace.
    fn parse(mut rest: Rest<'a>, of: Option<Kind>) -> Outcome<Self> {
        let mut options = Self::DEFAULT;
        while let Some(option) = rest.split_off_first() {
            match (&keyword(option)[..], of) {
                (b"match", _) => options.pattern = Some(Glob::new(value(&mut rest)?)?),
                (b"count", _) => match integer(value(&mut rest)?)? {
                    count @ 1.. => options.count = MAX_SCAN_COUNT.min(count as usize),
                    _ => return Err(SYNTAX),
                },
                (b"type", None) => options.type_name = Some(value(&mut rest)?),
                (b"novalues", Some(Kind::Hash)) | (b"noscores", Some(Kind::SortedSet)) => {
                    options.members_only = true;
                }
                _ => return Err(SYNTAX),
            }
        }
        Ok(options)
    }

    fn matches(&self, text: &[u8]) -> Outcome<bool> {
        abreast_budget::step()?;
        Ok(self.pattern.as_ref().map_or(Ok(true), |glob| glob.matches(text))?)
    }

    fn admits_key(&self, view: &mut dyn View, context: &Context, key: &[u8]) -> Outcome<bool> {
        if !self.matches(key)? {
            return Ok(false);
        }
        // A header may be on disk, so it is read only if it could matter.
        if self.type_name.is_none() && view.totals().expiring == 0 {
            return Ok(true);
        }
        let Some(kind) = Head::load(view, Key::new(key, context))?.kind() else { return Ok(false) };
        Ok(self.type_name.is_none_or(|name| name.eq_ignore_ascii_case(kind.name().as_bytes())))
    }

    /// Takes one step from `cursor`, and returns the keys that it admits and the next cursor.
    fn step(&self, view: &mut dyn View, context: &Context, cursor: u64) -> Outcome<(Rows, u64)> {
        let (mut admitted, mut own, mut others, mut next) = (Rows::default(), 0, 0, cursor);
        loop {
            let Some(cursor) = view.skip_to_spaces(&[context.space], next)? else {
                return Ok((admitted, 0));
            };
            let (mut found, mut charge, others_before) = (Vec::new(), Charge::default(), others);
            next = view.keys(cursor, self.count.max(others / 4), &mut found)?;
            charge.add(found.iter().map(|key| size_of_val(key) + key.len()).sum())?;
            for key in found {
                let Some(key) = key_name(view, context.space, key)? else {
                    others += 1;
                    continue;
                };
                own += 1;
                if self.admits_key(view, context, &key)? {
                    admitted.push(&key, &[])?;
                }
            }
            // It goes on only to make up for the keys of other databases.
            if next == 0 || own >= self.count || others == others_before || others >= MOST_PASSED {
                return Ok((admitted, next));
            }
        }
    }
}

/// As with C's `strtoul`, nothing is zero, and a negative number wraps around.
fn cursor(arg: &[u8]) -> Outcome<u64> {
    let number = match before_nul(arg) {
        [] => Some(0),
        text => str::from_utf8(text).ok().and_then(|text| text.parse::<i128>().ok()),
    };
    let number = number.filter(|number| number.unsigned_abs() <= u64::MAX.into());
    number.map(|number| number as u64).ok_or(error("ERR invalid cursor"))
}

/// The 32 bits of a cursor of `SCAN`.
fn keyspace_cursor(arg: &[u8]) -> Outcome<u32> {
    let cursor = cursor(arg)?;
    // Cursors stay good for ever, and version 0.2 gave out the view's, of which only the top half counts.
    Ok(cursor.try_into().unwrap_or((cursor >> u32::BITS) as u32))
}

fn begin_page(reply: &mut Reply, next: u32) {
    reply.array(2);
    reply.bulk(itoa::Buffer::new().format(next));
}

pub(crate) fn scan(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let context = args.context();
    let bits = keyspace_cursor(args[1])?;
    let mut options = Options::parse(&args[2..], None)?;
    let restart_keys = match context.scan_restart {
        ScanRestart::SmallPage => RESTART_KEYS_IN_SCRIPT,
        ScanRestart::LargePage => RESTART_KEYS,
    };
    // Pairs are of use if one such page may not end the scan, but reaches a place that they can keep.
    let paired = KEYS_STEP..restart_keys * KEPT_PLACES * 5 / 8;
    let keeps_pairs = context.has_seen_move && paired.contains(&(view.totals().keys as usize));
    let (cursor, restarts) = Cursor::resume(bits, context.space, keeps_pairs);
    // The page ends a little before the step does, which usually costs it one key.
    options.count = if restarts { KEYS_STEP } else { options.count + 1 };
    let (mut steps, mut next, mut listed, mut bytes) = (Vec::new(), cursor.start(), 0, 0);
    let (end, bits) = loop {
        let keys;
        (keys, next) = options.step(view, context, next)?;
        listed += options.count;
        bytes += keys.members().map(<[u8]>::len).sum::<usize>();
        steps.push(keys);
        match cursor.last_stop(next) {
            _ if next == 0 => break (0, 0),
            _ if restarts && listed < restart_keys && bytes < RESTART_BYTES => {}
            Some(stop) => break stop,
            None => options.count = MAX_SCAN_COUNT.min(2 * options.count),
        }
    };
    let is_in_page = |key: &&[u8]| end == 0 || Key::new(key, context).hashed().hash() < end;
    begin_page(reply, bits);
    let array = reply.begin(Aggregate::Array);
    let page = steps.iter().flat_map(Rows::members).filter(is_in_page);
    let len = page.inspect(|key| reply.bulk(key)).count();
    reply.end(array, len);
    Ok(())
}

pub(crate) fn keys(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let options =
        Options { pattern: Some(Glob::new(args[1])?), count: KEYS_STEP, ..Options::DEFAULT };
    let (array, mut len, mut cursor) = (reply.begin(Aggregate::Array), 0, 0);
    loop {
        let (keys, next) = options.step(view, args.context(), cursor)?;
        keys.members().for_each(|key| reply.bulk(key));
        (len, cursor) = (len + keys.len(), next);
        if cursor == 0 {
            reply.end(array, len);
            return Ok(());
        }
    }
}

pub(crate) fn randomkey(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let options = Options { count: RANDOM_WINDOW, ..Options::DEFAULT };
    let mut window = Vec::new();
    for mut cursor in [rng().random(), 0] {
        while window.len() < RANDOM_WINDOW {
            let (keys, next) = options.step(view, args.context(), cursor)?;
            window.extend(keys.members().map(<[u8]>::to_vec));
            cursor = next;
            if cursor == 0 {
                break;
            }
        }
    }
    // In a small keyspace the second pass meets keys of the first.
    window.sort_unstable();
    window.dedup();
    reply.bulk_or_null(window.choose(&mut rng()));
    Ok(())
}

pub(crate) fn hscan(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    scan_map(view, args, Kind::Hash, reply)
}

pub(crate) fn sscan(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    scan_map(view, args, Kind::Set, reply)
}

pub(crate) fn zscan(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    scan_map(view, args, Kind::SortedSet, reply)
}

fn scan_map(view: &mut dyn View, args: &Args, kind: Kind, reply: &mut Reply) -> Outcome {
    let cursor = cursor(args[2])?;
    let map = Map::open(view, args.key(1), kind)?;
    // Redis does not look at the options for a key that is absent.
    let options = Options::parse(if map.len() == 0 { &[] } else { &args[3..] }, Some(kind))?;
    let mut next = 0;
    let rows = if cursor == 0
        && let Some(all) = rows_if_small(view, &map, kind)?
    {
        all
    } else {
        Rows::collect(|visit| map.scan(view, cursor, options.count, visit).map(|n| next = n))?
    };
    begin_page(reply, next);
    let (array, mut len) = (reply.begin(Aggregate::Array), 0);
    for (member, value) in rows.iter() {
        if !options.matches(member)? {
            continue;
        }
        reply.bulk(member);
        len += 1;
        match kind {
            _ if options.members_only => continue,
            Kind::Hash => reply.bulk(value),
            Kind::SortedSet => reply.bulk(Double::new(Score::decode(value).value()).as_bytes()),
            _ => continue,
        }
        len += 1;
    }
    reply.end(array, len);
    Ok(())
}

#[cfg(test)]
mod tests {
    use abreast_resp::Protocol;
    use abreast_view::MapView;

    use super::*;
    use crate::Command;

    #[test]
    fn a_cursor_with_no_mark_starts_again() {
        let mut view = MapView::default();
        let mut keys_in_reply = |request: &str| {
            let (words, mut out) =
                (Vec::from_iter(request.split(' ').map(str::as_bytes)), Vec::new());
            let context = Context::PUBLIC;
            let reply = &mut Reply::new(&mut out, Protocol::Resp2);
            Command::find(words[0])
                .unwrap()
                .run(&mut view, &Args::new(&words, &context), reply)
                .unwrap();
            String::from_utf8(out).unwrap().matches("key").count()
        };
        (0..200).for_each(|n| _ = keys_in_reply(&format!("SET key{n} v")));
        let second_half = format!("SCAN {} COUNT 1000", (1_u32 << 31) + 77);
        assert_eq!(keys_in_reply(&second_half), 200);
    }
}
