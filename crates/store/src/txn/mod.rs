//! The two views that commands run on: transactions, which lock and write, and snapshots.

mod annotations;
mod compact;
mod events;
pub(crate) mod hot_keys;
mod indexed_record;
pub(crate) mod leftovers;
mod live_keys;
pub(crate) mod lock_set;
mod overlay;
pub(crate) mod pins;
pub(crate) mod reservations;
pub(crate) mod snapshot;
mod table;
pub(crate) mod told_time;
pub(crate) mod transaction;
pub(crate) mod undeclared;
pub(crate) mod writes;
