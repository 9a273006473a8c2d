//! Answers the reads that follow a read in a group.
//!
//! Whether a read may run depends on its connection, its node and its arrival. So once the runner has let one in,
//! those that came with it need none of its checks, and [share a snapshot](SharedSnapshot). The first that is in
//! any way unusual is left to the runner, untouched.

use std::sync::Arc;

use abreast_commands::{Context, Flags};
use abreast_log::Position;

use super::dispatch::load_of;
use super::multi::WholeBlock;
use super::{Answer, ReplyMode, Session};
use crate::client::input::Input;
use crate::client::memory::{self, QUICK_LIMIT};
use crate::client::plan::{Shape, Step};
use crate::client::request::Request;
use crate::commands::sentinel::Port;
use crate::exec::SharedSnapshot;
use crate::exec::jobs::{Block, Single};
use crate::exec::runner::{Done, QUICK_CPU};
use crate::scripting::NodeState;

/// Whether a request, or the `block` that it opens, only reads, and never waits for a write.
#[inline]
pub(super) fn is_plain_read(step: &Step, block: Option<&WholeBlock<'_>>) -> bool {
    match block {
        Some(block) => !block.writes && block.ticket.is_none(),
        None => {
            step.shape == Shape::Read && step.command.is_some_and(|it| !it.has(Flags::BLOCKING))
        }
    }
}

impl Session {
    /// The runner must just have answered a [plain read](is_plain_read), on a thread that has other clients.
    /// This stops once the output has reached `enough_output`.
    #[inline(never)]
    pub(super) fn read_on(&mut self, input: &mut Input, enough_output: usize) {
        let is_usual = self.output.last_held().is_none()
            && self.client.tracker.is_none()
            && self.reply_mode == ReplyMode::On
            && self.client.port != Port::Cluster
            && self.watched.is_unused()
            && self.has_room_to_read_on(enough_output);
        let Some(service) = self.service.as_ref().filter(|_| is_usual).map(Arc::clone) else {
            return;
        };
        let Some(mut snapshot) = SharedSnapshot::take(&service, &self.admission) else { return };
        let (context, mut last) = (self.context(), None);
        while let Some(position) = self.read_next(input, &mut snapshot, &context) {
            last = Some(Done { position, writes: false });
            if !self.has_room_to_read_on(enough_output) {
                break;
            }
        }
        drop(snapshot);
        self.output.waits.add_lock_waits();
        if last.is_some() {
            self.note_data_command(last);
        }
    }

    #[inline]
    fn has_room_to_read_on(&self, enough_output: usize) -> bool {
        self.account.drawn() == 0
            && !self.account.is_queued()
            && self.output.end() <= enough_output
            && memory::may_queue_replies(&self.account, self.output.backlog())
    }

    /// Answers the next request or whole block, if it can.
    #[inline(always)]
    fn read_next(
        &mut self,
        input: &mut Input,
        snapshot: &mut SharedSnapshot<'_>,
        context: &Context,
    ) -> Option<Position> {
        let mut plan = input.plan();
        let (step, request) = plan.steps.first().zip(plan.next())?;
        let block = self.whole_block(step, &plan);
        let len = block.as_ref().map_or(request.bytes.len(), |block| block.len);
        if !is_plain_read(step, block.as_ref()) || self.arrived.0 < len || load_of(&request).large {
            return None;
        }
        self.output.make_room();
        let offset = self.output.end();
        let position = self.read_on_snapshot(snapshot, (&request, block.as_ref()), context)?;
        self.last_command = block.as_ref().map(|block| block.exec).or(request.command);
        let before_last = block.map_or(0, |block| 1 + block.commands.steps.len());
        self.note_key_misses();
        self.observe(&request, before_last, offset, &Ok(Answer::Replied));
        self.attempt.end();
        self.arrived.0 -= input.skip(before_last + 1);
        Some(position)
    }

    #[inline(always)]
    fn read_on_snapshot(
        &mut self,
        snapshot: &mut SharedSnapshot<'_>,
        (request, block): (&Request<'_>, Option<&WholeBlock<'_>>),
        context: &Context,
    ) -> Option<Position> {
        let Self { client, queue, watched, attempt, .. } = self;
        let reply = &mut self.output.reply(client.protocol);
        self.account.track(QUICK_LIMIT, || {
            abreast_budget::limit_cpu(Some(QUICK_CPU));
            let Some(block) = block else {
                let command = request.command?;
                return request.in_context(context, |&args| {
                    snapshot.read(&Single { command, args }, reply, attempt)
                });
            };
            let (plan, earlier_runs) = (block.commands.clone(), &self.request.earlier_runs);
            // No data command asks for the node's state.
            let (start, node_state) = (reply.mark(), NodeState::default());
            reply.ok();
            plan.steps.iter().for_each(|_| reply.queued());
            let job = Block { plan, queue, watched, client, earlier_runs, context, node_state };
            let position = snapshot.read(&job, reply, attempt);
            if position.is_none() {
                reply.rewind(start);
            }
            position
        })
    }
}
