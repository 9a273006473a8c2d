//! The rules in simulated time. [`world`] runs the nodes, and [`judge`] watches every step of it.

mod ahead_of_walls;
mod judge;
mod schedules;
mod slow_links;
mod world;
mod wrong_clocks;

use self::world::{DAY, HEARTBEAT, TICK, World};
use super::{ClockDoubt, JITTER, MAX_LEAD, MAX_SKEW, MILLISECOND, Micros, SECOND, TOLERANCE};
