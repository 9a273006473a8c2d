//! How far a group is behind its stream. As in Redis, this comes from counters, and is unknown
//! while a deleted entry may lie in the way.

use crate::layout::stream::{Group, Id, Stream};

/// How many entries the group has yet to be given.
pub(super) fn lag(stream: &Stream, group: &Group) -> Option<u64> {
    let is_counted = stream.entries_added > 0 && !has_gap_from(stream, group.last_id());
    let read = group.entries_read().filter(|_| is_counted);
    let read = read.or_else(|| added_through(stream, group.last_id()))?;
    Some(stream.entries_added.wrapping_sub(read))
}

/// Moves a group on to the next entry, which is `id`.
pub(super) fn advance(stream: &Stream, group: &mut Group, id: Id) {
    let read = match group.entries_read() {
        Some(read) if !has_gap_from(stream, id) => Some(read.wrapping_add(1)),
        _ => added_through(stream, id),
    };
    group.move_to(id, read);
}

/// Whether an entry at or after `id` may have been deleted from among the others.
fn has_gap_from(stream: &Stream, id: Id) -> bool {
    stream.len() > 0 && stream.max_deleted_id >= stream.first_id().max(id)
}

/// How many entries were ever added up to `id`, where the stream's ends show that.
fn added_through(stream: &Stream, id: Id) -> Option<u64> {
    let (added, len) = (stream.entries_added, stream.len() as u64);
    if added == 0 || id == stream.last_id || (len == 0 && id < stream.last_id) {
        return Some(added);
    }
    let is_known = id <= stream.first_id() && !has_gap_from(stream, Id::MIN);
    is_known.then(|| added.wrapping_sub(len).wrapping_add((id == stream.first_id()).into()))
}
