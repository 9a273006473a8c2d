//! `PUBSUB`, which tells of this node's subscribers alone, as in a Redis Cluster.

use abreast_budget::OverBudget;
use abreast_commands::{Glob, Subscription};
use abreast_resp::Reply;

use crate::pubsub::Broker;

/// `CHANNELS` and `SHARDCHANNELS`. If it is over the request's budget, the caller finds that out.
pub(crate) fn channels(
    broker: &Broker,
    kind: Subscription,
    pattern: Option<&[u8]>,
    reply: &mut Reply<'_>,
) {
    let matching = || {
        let (glob, mut names) = (pattern.map(Glob::new).transpose()?, Vec::new());
        for name in broker.names(kind) {
            if glob.as_ref().map_or(Ok(true), |glob| glob.matches(&name))? {
                names.push(name);
            }
        }
        Ok::<_, OverBudget>(names)
    };
    let names = matching().unwrap_or_default();
    reply.array(names.len());
    names.iter().for_each(|name| reply.bulk(name));
}

/// `NUMSUB` and `SHARDNUMSUB`.
pub(crate) fn counts(broker: &Broker, kind: Subscription, names: &[&[u8]], reply: &mut Reply<'_>) {
    reply.array(2 * names.len());
    for name in names {
        reply.bulk(name);
        reply.integer(broker.listeners(kind, name) as i64);
    }
}
