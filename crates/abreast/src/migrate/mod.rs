//! `abreast import` and `abreast export`. `docs/use/migrating.md` is the user's guide.
//!
//! An import first gets the source's data as an RDB file, whatever the [`source`]. It reads that once to
//! [`survey`] it, so that a damaged file or a clash of keys is found before anything is written. Then it
//! [`load`]s it, and may go on to [`follow`] the source's commands. Both write to the [`cluster`] in blocks
//! that record how far they have come, so that nothing is applied twice.

mod cluster;
pub(crate) mod export;
mod follow;
pub(crate) mod import;
mod load;
mod pipeline;
pub(crate) mod report;
mod source;
mod survey;
