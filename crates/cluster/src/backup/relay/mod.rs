//! Backups pass the log on, so that the primary sends only a few copies however many there are.
//!
//! Every backup still has its own stream from the primary, and confirms on it. But to most of them
//! the primary sends a [`notice`] in place of the batches: their fingerprints, and the name of a
//! *hub*, a backup that gets them whole. The backup fetches them there, and takes each only if it
//! has the fingerprint that is next. So the primary alone decides what a stream carries, and the
//! state machine cannot tell the difference. A hub needs no trust and makes no promise: if it is
//! behind, dead, or has another epoch's log, the stream merely stands still.
//!
//! The primary notices that, in [`routes`], and sends the batches itself.
//!
//! ```text
//! primary ═══ batches ═══► hub ═══ batches ═══╗
//!    ▲ └───────────── notices ───────────► backup
//!    └───────────── confirmations ────────────┘
//! ```

pub(crate) mod circles;
pub(crate) mod hub;
pub(crate) mod inlet;
pub(crate) mod notice;
pub(crate) mod routes;
