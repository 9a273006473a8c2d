//! `PUBLISH` and `SPUBLISH`. A message is an event in the transaction's record.

use abreast_resp::Reply;
use abreast_view::{Interrupted, View};

use super::answer;
use crate::events::{MAX_CHANNEL_BYTES, Message, is_sentinel_channel};
use crate::failure::{Outcome, error, formatted};
use crate::request::Args;

pub(crate) fn publish(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    send(view, args, false, reply)
}

pub(crate) fn spublish(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    send(view, args, true, reply)
}

fn send(view: &mut dyn View, args: &Args, is_sharded: bool, reply: &mut Reply) -> Outcome {
    let message = Message { is_sharded, channel: args[1], text: args[2] };
    if message.channel.len() > MAX_CHANNEL_BYTES {
        return Err(formatted(format!("ERR a channel can have at most {MAX_CHANNEL_BYTES} bytes")));
    }
    if is_sentinel_channel(message.channel) {
        return Err(error("ERR only the nodes themselves publish on Sentinel's channels"));
    }
    let receivers = args.context().audience.map_or(Ok(0), |audience| audience.receivers(message));
    let receivers = receivers.map_err(Interrupted::from)?;
    message.log(view);
    answer(reply, receivers)
}
