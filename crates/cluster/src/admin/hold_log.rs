//! Tells the log when this node holds back writes or replay, and why.
//!
//! Under load both come and go many times a second. So the log gets a line once they have added up to
//! a second, a summary every half minute while they go on, and a line when they have ended.

use std::fmt::Display;
use std::time::Duration;

use abreast_replication::Time;
use abreast_store::Backpressure;

use crate::primary::admission::{Throttle, advice};

/// Less than this in all is not worth a line.
const NOTABLE: Duration = Duration::from_secs(1);
/// The time between summaries. An episode ends after this long with nothing held back.
const PERIOD: Duration = Duration::from_secs(30);
/// One look stands for at most this long, in case the process was paused.
const LONGEST_LOOK: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct HoldLog {
    writes: Episode,
    replay: Episode,
}

impl HoldLog {
    /// Call it several times a second.
    pub(crate) fn observe(&mut self, now: Time, throttle: Option<Throttle>, store: Backpressure) {
        let slowed = store.slows_replay.then(|| advice(store.bottleneck.unwrap_or_default()));
        log("writes", self.writes.observe(now, throttle));
        log("replay", self.replay.observe(now, slowed));
    }
}

fn log(what: &str, news: Option<News<impl Display>>) {
    match news {
        Some(News::Held { time, within, why }) => {
            tracing::warn!("holding {what} back, for {time:.1?} of the last {within:.1?}: {why}");
        }
        Some(News::Ended) => tracing::info!("no longer holding {what} back"),
        None => {}
    }
}

#[derive(Debug, PartialEq, Eq)]
enum News<Why> {
    Held { time: Duration, within: Duration, why: Why },
    Ended,
}

/// A stretch of time in which something is held back now and then.
#[derive(Debug, Default)]
struct Episode {
    last_look: Time,
    last_held: Time,
    /// How long it has been held back that the log does not know of, and since when.
    untold: Duration,
    untold_since: Time,
    is_logged: bool,
}

impl Episode {
    fn observe<Why>(&mut self, now: Time, why: Option<Why>) -> Option<News<Why>> {
        let look =
            now.saturating_sub(std::mem::replace(&mut self.last_look, now)).min(LONGEST_LOOK);
        let Some(why) = why else {
            if now < self.last_held + PERIOD {
                return None;
            }
            self.untold = Duration::ZERO;
            return std::mem::take(&mut self.is_logged).then_some(News::Ended);
        };
        if !self.is_logged && self.untold.is_zero() {
            self.untold_since = now - look;
        }
        self.last_held = now;
        self.untold += look;
        let within = now - self.untold_since;
        if self.untold < NOTABLE || self.is_logged && within < PERIOD {
            return None;
        }
        (self.is_logged, self.untold_since) = (true, now);
        Some(News::Held { time: std::mem::take(&mut self.untold), within, why })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOK: Duration = Duration::from_millis(100);

    /// What is logged in ten minutes, and at which look.
    fn lines(is_held: impl Fn(u32) -> bool) -> Vec<(u32, News<()>)> {
        let mut episode = Episode::default();
        let observe = |n| Some((n, episode.observe(LOOK * n, is_held(n).then_some(()))?));
        (1..6000).filter_map(observe).collect()
    }

    fn held(looks: u32, within: u32) -> News<()> {
        News::Held { time: LOOK * looks, within: LOOK * within, why: () }
    }

    #[test]
    fn a_hold_is_logged_after_a_second_then_every_half_minute_and_when_it_has_ended() {
        assert_eq!(
            lines(|look| (101..=800).contains(&look)),
            [
                (110, held(10, 10)),
                (410, held(300, 300)),
                (710, held(300, 300)),
                (1100, News::Ended)
            ]
        );
    }

    #[test]
    fn a_hold_that_flickers_does_not_flood_the_log() {
        let lines = lines(|look| look % 2 == 0);
        assert_eq!((lines.len(), &lines[1].1), (20, &held(150, 300)));
    }

    #[test]
    fn rare_moments_are_not_logged() {
        assert_eq!(lines(|look| look % 400 < 5), []);
    }
}
