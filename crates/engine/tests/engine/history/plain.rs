//! A plain map that shares no code with any engine, and the checks of an engine against it.

use std::collections::BTreeMap;
use std::ops::Bound;

use abreast_engine::{FieldRange, Members};

use crate::*;

/// A key's hash, length and bytes, which is the engine's order.
pub(super) type MapKey = (u64, usize, Arc<[u8]>);
type Objects = BTreeMap<Arc<[u8]>, Arc<[u8]>>;

fn key_of((hash, _, bytes): &MapKey) -> Key<'_> {
    Key { hash: *hash, bytes }
}

fn map_key(key: Key<'_>) -> MapKey {
    (key.hash, key.bytes.len(), key.bytes.into())
}

/// One checkpoint. Clones share the objects of the keys that have not changed.
#[derive(Clone, Default)]
pub(super) struct PlainMap {
    pub(super) metadata: Option<Vec<u8>>,
    keys: BTreeMap<MapKey, Arc<Objects>>,
}

impl PlainMap {
    pub(super) fn wipe(&mut self, hashes: Range<u64>) {
        self.keys.retain(|(hash, ..), _| !hashes.contains(hash));
    }

    pub(super) fn apply(&mut self, change: &Change) {
        let objects = Arc::make_mut(self.keys.entry(map_key(borrowed(&change.key))).or_default());
        if change.clears {
            objects.retain(|field, _| field.is_empty());
        }
        for (field, value) in &change.objects {
            match value {
                Some(value) => objects.insert(field[..].into(), value[..].into()),
                None => objects.remove(&field[..]),
            };
        }
    }

    fn objects_of(&self, key: Key<'_>) -> Arc<Objects> {
        self.keys.get(&map_key(key)).cloned().unwrap_or_default()
    }

    /// One of the fields that `key` has.
    pub(super) fn any_field_of(&self, key: Key<'_>, rng: &mut StdRng) -> Option<Vec<u8>> {
        self.objects_of(key).keys().choose(rng).map(|field| field.to_vec())
    }

    pub(super) fn check_all(&self, engine: &dyn Engine) {
        assert_eq!(engine.metadata().unwrap(), self.metadata);
        self.check_snapshot(&*engine.snapshot(), ALL_HASHES);
    }

    pub(super) fn check_snapshot(&self, snapshot: &dyn Snapshot, hashes: Range<u64>) {
        let within = || self.keys.iter().filter(|((hash, ..), _)| hashes.contains(hash));
        let mut objects = within().flat_map(|(key, objects)| {
            objects.iter().map(|(field, value)| (key_of(key), &**field, &**value))
        });
        let scanned = snapshot.scan(hashes.clone(), &mut |key, field, value| {
            assert!(objects.next() == Some((key, field, value)), "a scan has a wrong object");
            ControlFlow::Continue(())
        });
        scanned.unwrap();
        assert!(objects.next().is_none(), "a scan of objects ends too soon");

        let mut keys = within().filter(|(_, objects)| objects.contains_key(&[][..]));
        let scanned = snapshot.keys(hashes.clone(), &mut |key| {
            assert_eq!(keys.next().map(|(key, _)| key_of(key)), Some(key));
            ControlFlow::Continue(())
        });
        scanned.unwrap();
        assert!(keys.next().is_none(), "a scan of keys ends too soon");
    }

    pub(super) fn check_answer(&self, lookup: &Lookup, found: &Found) {
        let objects = self.objects_of(lookup.key());
        let (from, direction, limit) = match &lookup.target {
            Target::Members { from, direction, limit } => (from, *direction, *limit),
            Target::Object(field) => {
                let right = match objects.get(&field[..]) {
                    Some(value) if value.len() > lookup.most_bytes => Found::TooLarge(value.len()),
                    value => Found::Object(value.map(|value| value.to_vec())),
                };
                return assert!(*found == right, "{lookup:?}");
            }
        };
        let asked = match direction {
            Direction::Forward => FieldRange { start: from.clone().unwrap_or_default(), end: None },
            Direction::Backward => FieldRange { start: Bytes::new(), end: from.clone() },
        };
        let size = |(field, value): (&[u8], &[u8])| field.len() + value.len();
        match found {
            Found::Object(_) => panic!("{lookup:?} is answered with an object"),
            Found::TooLarge(bytes) => {
                let first = members_in(&objects, &asked, direction).next();
                assert!(
                    first.map(size) == Some(*bytes) && *bytes > lookup.most_bytes,
                    "{lookup:?}"
                );
            }
            Found::Members(members @ Members { range, .. }) => {
                let starts_as_asked = match direction {
                    Direction::Forward => range.start == asked.start,
                    Direction::Backward => range.end == asked.end,
                };
                let makes_progress = *range == asked || range.contains(&range.start);
                assert!(starts_as_asked && makes_progress, "{lookup:?} covers {range:?}");
                assert!(members.iter().eq(members_in(&objects, range, direction)), "{lookup:?}");
                assert!(members.iter().count() <= limit, "{lookup:?}");
                assert!(members.iter().map(size).sum::<usize>() <= lookup.most_bytes, "{lookup:?}");
            }
        }
    }
}

fn members_in<'a>(
    objects: &'a Objects,
    range: &FieldRange,
    direction: Direction,
) -> Box<dyn Iterator<Item = (&'a [u8], &'a [u8])> + 'a> {
    let end = range.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
    let within = objects.range::<[u8], _>((Bound::Included(&*range.start), end));
    let members = within.map(|(field, value)| (&**field, &**value)).filter(|it| !it.0.is_empty());
    if direction == Direction::Forward { Box::new(members) } else { Box::new(members.rev()) }
}
