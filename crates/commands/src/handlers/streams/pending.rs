//! Acknowledging and listing a group's pending entries.

use std::ops::RangeInclusive;

use abreast_resp::{Aggregate, Reply};
use abreast_view::Direction::{Backward, Forward};
use abreast_view::View;

use super::ids::{self, reply_id};
use super::open_group;
use crate::args::integer;
use crate::failure::{Outcome, SYNTAX};
use crate::handlers::answer;
use crate::layout::stream::{ConsumerId, Delivery, Group, Id, Now, Stream};
use crate::request::Args;

pub(crate) fn xack(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let mut acknowledged = 0;
    if let Some(mut group) = Stream::open(view, args.key(1))?.group(view, args[2])? {
        for id in ids::all_exact(&args[3..])? {
            acknowledged += usize::from(group.acknowledge(view, id)?);
        }
        group.save(view);
    }
    answer(reply, acknowledged)
}

/// Which pending entries to list, and how.
pub(super) struct Listing {
    pub(super) ids: RangeInclusive<Id>,
    pub(super) owner: Option<ConsumerId>,
    pub(super) limit: usize,
    pub(super) names_owners: bool,
}

impl Listing {
    /// Replies with an array of them. `time` gives the time to show, or None to leave one out.
    pub(super) fn reply(
        self,
        view: &mut dyn View,
        group: &mut Group,
        time: impl Fn(Delivery) -> Option<u64>,
        reply: &mut Reply,
    ) -> Outcome {
        let (array, mut count) = (reply.begin(Aggregate::Array), 0);
        let mut next = Some(*self.ids.start());
        while count < self.limit
            && let Some(from) = next
            && let Some((id, delivery)) = group.pending_near(view, from, Forward, self.owner)?
            && id <= *self.ids.end()
        {
            next = id.next();
            let Some(time) = time(delivery) else { continue };
            reply.array(3 + usize::from(self.names_owners));
            reply_id(reply, id);
            if self.names_owners {
                reply.bulk(&group.consumer(view, delivery.consumer)?.name);
            }
            reply.integer(time as i64);
            reply.integer(delivery.count as i64);
            count += 1;
        }
        reply.end(array, count);
        Ok(())
    }
}

pub(crate) fn xpending(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (min_idle, rest) = match &args[3..] {
        [] => {
            let (_, mut group) = open_group(view, args)?;
            return summary(view, &mut group, reply);
        }
        rest if !(3..=6).contains(&rest.len()) => return Err(SYNTAX),
        [option, time, rest @ ..] if option.eq_ignore_ascii_case(b"idle") => {
            (integer(time)?.max(0) as u64, rest)
        }
        rest => (0, rest),
    };
    let [start, end, count, rest @ ..] = rest else { return Err(SYNTAX) };
    let limit = integer(count)?.max(0) as usize;
    let ids = ids::start(start)?..=ids::end(end)?;
    let (_, mut group) = open_group(view, args)?;
    let owner = rest.first().map(|name| group.find_consumer(view, name)).transpose()?;
    if owner == Some(None) {
        reply.array(0);
        return Ok(());
    }
    let now = Now::read(view);
    let idle =
        |delivery: Delivery| Some(now.idle_ms(delivery.time_ms)).filter(|idle| *idle >= min_idle);
    let listing = Listing { ids, owner: owner.flatten(), limit, names_owners: true };
    listing.reply(view, &mut group, idle, reply)
}

fn summary(view: &mut dyn View, group: &mut Group, reply: &mut Reply) -> Outcome {
    reply.array(4);
    reply.integer(group.pending_count() as i64);
    for (from, direction) in [(Id::MIN, Forward), (Id::MAX, Backward)] {
        match group.pending_near(view, from, direction, None)? {
            Some((id, _)) => reply_id(reply, id),
            None => reply.null(),
        }
    }
    if group.pending_count() == 0 {
        reply.null_array();
        return Ok(());
    }
    let (array, mut count) = (reply.begin(Aggregate::Array), 0);
    group.each_consumer(view, |view, group, id| {
        let consumer = group.consumer(view, id)?;
        if consumer.pending_count() > 0 {
            reply.array(2);
            reply.bulk(&consumer.name);
            reply.bulk(consumer.pending_count().to_string());
            count += 1;
        }
        Ok(())
    })?;
    reply.end(array, count);
    Ok(())
}
