//! One node of a cluster: `abreast-replication`'s state machine on real sockets, threads and disks.
//!
//! The state machine sits behind one lock, in `driver`. Whichever thread has news takes the lock,
//! tells the machine, and carries out what it answers. Nothing waits for a disk or a socket under
//! that lock. So a write changes threads only where it changes machines, or goes two ways at once:
//!
//! ```text
//! primary                                              backup
//! client ─► sealer ─► sync
//!              ╚════════════════ batches ════════════► receiver: sync, and confirm
//! client ◄─────── shipper: commit ◄── confirmation ───────┘
//!                    ╚══════════ commit ═════════════► receiver ─► replayer ─► readable
//! ```
//!
//! Large batches go by way of the shipper, and under load a commit goes with the next batch.
//!
//! | thread | module | does |
//! | --- | --- | --- |
//! | sealer | `writing`, `leadership` | closes batches on the primary, packs them with the help of the packers, and writes them |
//! | deputy-sealer | `sealing` | the seals that cannot wait for a sealer that is held by the disk |
//! | one for each call made | `peers`, `shipping`, `transfer::send`, `callback` | sends messages, the log, checkpoints; fetches those from a node that cannot call |
//! | one for each call taken | `callers`, then `peers`, `intake`, `relay`, `transfer::receive` or `requests` | takes those, and an operator's requests |
//! | replayer | `replayer` | feeds committed batches to replay |
//! | ticker | `driver`, `admission`, `coordination` | time, backpressure and the coordinator; it never waits for a disk |
//! | chores | `chores` | measures the room on the disk, trims the log, and compares digests |
//! | restorer | `restoring` | looks for what damage has cost the log, while no primary can be elected |
//! | auditor | `auditing` | works out from the log whose digest is right, where they differ |
//! | herald | `chores`, `slow_disk` | tells the others its digests, and compares disks, whatever its own is doing |
//!
//! The driver starts the threads that make calls, and they report to it through `shared`. Those
//! five modules know each other. Every other is either used by them or uses them, and not both.
//!
//! Locks are taken in this order: `Shared::swapping`, the log's writer or the turn to seal, the driver, any other.
//! The server sees none of this. It asks the [`Node`] for the present [`Service`].

mod admission;
mod auditing;
mod backup;
mod balancer;
mod callback;
mod callers;
mod chores;
mod clock;
mod coordination;
#[cfg(test)]
mod crash_tests;
mod digests;
mod disk;
mod driver;
mod error;
mod evidence;
mod failovers;
mod folder;
mod format;
mod intake;
mod leadership;
mod link;
mod node;
mod options;
mod outflow;
mod outlets;
mod peers;
mod recovery;
mod relay;
mod replayer;
mod requests;
mod reserve;
mod restoring;
mod room;
mod sealing;
mod second_look;
mod service;
mod shared;
mod shipping;
mod slow_disk;
mod status;
mod sync_times;
mod tail;
mod transfer;
mod worker;
mod writing;

pub use abreast_coordinator::{EtcdTls, Url};
pub use abreast_replication::{CommandError, Role, StoreHealth, Timing};
pub use backup::{Backup, BackupError, Manifest, restore};
pub use balancer::wait_for_balancers;
pub use clock::{ClockTrust, ClusterClock, Moment, wall_ms};
pub use coordination::{init, members};
pub use digests::{DigestCheck, Pass, ScrubProgress};
pub use error::{Error, RequestError};
pub use failovers::Failover;
pub use link::{PeerTls, Secret};
pub use node::Node;
pub use options::{Options, Storage, Tuning};
pub use requests::{MemberDigest, Verification};
pub use service::{Progress, Service, Unavailable};
pub use status::{Holding, MemberStatus, Status};
