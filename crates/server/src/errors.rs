//! The errors that clients act on. Each starts with the code that says whether
//! anything was written.

use abreast_budget::OverBudget;
use abreast_cluster::Unavailable;
use abreast_view::Abort;

pub(crate) const READ_ONLY: &str = "READONLY You can't write against a read only replica.";
pub(crate) const LOADING: &str = "LOADING this node is catching up";
pub(crate) const STALE: &str = "MASTERDOWN this node cannot show that it is less than 2 s behind";
pub(crate) const NOT_REACHED: &str = "TRYAGAIN this node has not reached that position";
pub(crate) const INTERRUPTED: &str = "TRYAGAIN the command could not finish on one prefix";
pub(crate) const ROLE_CHANGED: &str = "TRYAGAIN this node's role has changed";
pub(crate) const OVERLOADED: &str = "TRYAGAIN the primary is overloaded";
pub(crate) const QUEUE_HELD_UP: &str = "TRYAGAIN an earlier waiter for this key is held up";
pub(crate) const LATE: &str = "TRYAGAIN this node has fallen behind with this connection";
pub(crate) const UNCERTAIN: &str =
    "UNCERTAIN this node lost its role or its backups before the write was confirmed";
pub(crate) const TOO_LARGE: &str = "ERR a command or transaction may write at most 64 MiB";
pub(crate) const NO_ROOM_TO_DELETE: &str =
    "TRYAGAIN a disk is nearly full: delete less at a time, or whole keys";
pub(crate) const NO_REPLICAS: &str =
    "NOREPLICAS there is no backup to save a write on, or no place for its third record";
pub(crate) const CLOCKS_DISAGREE: &str = "TRYAGAIN the nodes' clocks disagree, so this expiry cannot be kept or judged: see `abreast status`";
pub(crate) const TIME_STOPPED: &str =
    "TRYAGAIN no key can expire until a script that waits for TIME has ended";
pub(crate) const EVICTED: &str =
    "TRYAGAIN this connection is closed, since it kept memory that other clients were waiting for";
pub(crate) const ORPHANED: &str =
    "ERR the connection that redirected its invalidations here has been closed";
pub(crate) const MALFORMED_EXEC: &str =
    "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command";
pub(crate) const WATCH_REFUSED: &str =
    "EXECABORT Transaction discarded because of: a WATCH before it was refused";
pub(crate) const SENTINEL_ONLY: &str = "ERR this port is for Sentinel's commands only";
pub(crate) const SYNTAX: &str = "ERR syntax error";
pub(crate) const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";

pub(crate) fn over_budget(why: OverBudget) -> &'static str {
    match why {
        OverBudget::Request => "ERR too much data for one request: work on a part at a time",
        OverBudget::Cpu => "ERR too much work for one request: do a part at a time",
        OverBudget::Crowded => "TRYAGAIN this read is slow, and other clients are waiting for it",
        OverBudget::Node => "TRYAGAIN this node has no memory for so large a request now",
    }
}

pub(crate) fn aborted(why: Abort) -> &'static str {
    match why {
        Abort::ClientGone => "UNBLOCKED the client has closed its side, so nothing was popped",
        Abort::Killed => "ERR Script killed by user with SCRIPT KILL or FUNCTION KILL",
        Abort::OutOfTurn => "TRYAGAIN this is not the import's next block",
        Abort::NotSoleWriter => "ERR the cluster has keys of its own, or others have written to it",
        Abort::HoldBroken => "EXPIRED the import was paused for too long, so keys have expired",
        Abort::TimeUnknown => CLOCKS_DISAGREE,
        Abort::KeyExists => "BUSYKEY one of the keys is not the import's",
        Abort::NoClaim => "ERR others may have changed the copy while the cluster kept no track",
        Abort::LoadTimeout => "ERR Error registering functions: ERR FUNCTION LOAD timeout",
    }
}

pub(crate) fn unavailable(why: Unavailable, writes: bool) -> &'static str {
    match why {
        Unavailable::ReadOnly => READ_ONLY,
        Unavailable::Ended if writes => READ_ONLY,
        Unavailable::Ended => ROLE_CHANGED,
        Unavailable::Stale | Unavailable::Waking => STALE,
        Unavailable::Outvoted => {
            "TRYAGAIN this node's data differs from the others', and is being checked against the log"
        }
        Unavailable::NoReplicas => NO_REPLICAS,
        Unavailable::Overloaded => OVERLOADED,
        Unavailable::Full => {
            "TRYAGAIN a disk is nearly full, so writes are refused until there is room"
        }
    }
}
