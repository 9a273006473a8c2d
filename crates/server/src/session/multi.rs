//! Blocks: `MULTI`, the commands that are queued, `EXEC` and `WATCH`.

use abreast_budget::FREE_BYTES;
use abreast_commands::limits::{KEY_TOO_LONG, MAX_KEY_BYTES};
use abreast_commands::{Access, Command, Flags, ServerCommand};

use super::dispatch::load_of;
use super::{Handled, QUICK_BLOCK_BYTES, ReplyMode, Session};
use crate::client::plan::Plan;
use crate::client::request::Request;
use crate::commands::sentinel::Port;
use crate::errors;
use crate::exec::jobs::{Block, Seen, Watch, Watched};
use crate::exec::runner::{Done, Load, RequestFlags, Runner, wait_or_refuse};
use crate::once::Ticket;
use crate::stats::error_codes::error_in;

/// Whether the connection is inside `MULTI`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Multi {
    #[default]
    No,
    Open,
    /// A command could not be queued, so `EXEC` will refuse.
    Spoiled,
}

/// A block that lies in the input from its `MULTI` to its `EXEC`, and so runs from there.
pub(super) struct WholeBlock<'a> {
    /// What is between those two.
    pub(super) commands: Plan<'a>,
    /// Its length with them.
    pub(super) len: usize,
    exec: &'static Command,
    writes: bool,
    /// If it ends with `ONCE client number EXEC`.
    ticket: Option<Ticket>,
}

impl Session {
    /// The block that `first` opens, if the `rest` of the plan has all of it, and it is nothing but
    /// data commands that would be queued without an error or a wait.
    #[inline]
    pub(super) fn whole_block<'a>(
        &self,
        first: &Request<'_>,
        rest: Plan<'a>,
    ) -> Option<WholeBlock<'a>> {
        let is = |request: &Request<'_>, id| {
            let is_it =
                |command: &Command| command.server() == Some(id) && self.client.may(command);
            request.count() == 1 && request.command.is_some_and(is_it)
        };
        // On the cluster port any request may have to be redirected.
        if !is(first, ServerCommand::Multi)
            || self.multi != Multi::No
            || self.reply_mode != ReplyMode::On
            || self.client.port == Port::Cluster
        {
            return None;
        }
        let (mut len, mut size, mut writes) = (first.bytes.len(), self.block_size(), false);
        for (count, request) in rest.clone().enumerate() {
            let command = request.command?;
            len += request.bytes.len();
            if !self.client.may_touch_data(&request)
                || command.has(Flags::UNQUEUED.union(Flags::NO_MULTI))
            {
                let (last, ticket) = match request.inside(ServerCommand::Once) {
                    Some(inner) => (inner, self.ticket_of(&request).ok()?),
                    None => (request, None),
                };
                let (commands, exec) = (rest.first(count), last.command?);
                let block = WholeBlock { commands, len, exec, writes, ticket };
                return (is(&last, ServerCommand::Exec) && size <= FREE_BYTES).then_some(block);
            }
            size += request.size();
            writes |= command.access == Access::Write;
        }
        None
    }

    /// Answers all of a block's requests. If its `EXEC` has to wait, the others have been answered,
    /// and the commands are queued after all.
    #[inline]
    pub(super) fn run_whole_block(
        &mut self,
        block: WholeBlock<'_>,
        flags: RequestFlags,
    ) -> Handled {
        self.begin_block()?;
        block.commands.steps.iter().for_each(|_| self.reply().queued());
        self.output.make_room();
        self.last_command = Some(block.exec);
        if block.writes {
            self.queue.start_writing();
        }
        self.prefixes.ticket = block.ticket;
        let handled = self.exec(Some(block.commands.clone()), flags);
        self.prefixes.ticket = None;
        if self.multi == Multi::Open {
            for request in block.commands {
                self.queue.push(request.command.expect("it is a data command"), &request);
            }
        }
        handled
    }

    pub(super) fn begin_block(&mut self) -> Handled {
        self.multi = Multi::Open;
        self.output.no_hurry();
        self.ok()
    }

    /// Has `EXEC` refuse the block, if one is open.
    pub(super) fn spoil_block(&mut self) {
        if self.multi == Multi::Open {
            self.multi = Multi::Spoiled;
        }
    }

    pub(super) fn enqueue(&mut self, command: &'static Command, request: &Request<'_>) -> Handled {
        if self.multi == Multi::Open {
            if let Err(why) = self.grow_block(self.queue.growth(request)) {
                let error = wait_or_refuse(&self.account, why)?;
                self.multi = Multi::Spoiled;
                self.queue.clear();
                return self.error(error);
            }
            self.queue.push(command, request);
        }
        self.reply().queued();
        Ok(())
    }

    pub(super) fn end_block(&mut self) {
        self.multi = Multi::No;
        self.queue.clear();
        self.output.hurry();
        self.watched.clear();
    }

    /// Runs the queued commands, or else those of a [`WholeBlock`].
    pub(super) fn exec(&mut self, whole: Option<Plan<'_>>, flags: RequestFlags) -> Handled {
        if self.multi == Multi::Spoiled {
            self.end_block();
            return self.error("EXECABORT Transaction discarded because of previous errors.");
        }
        // The client may have sent the block before it read the refusal. Nil would not do: on a
        // pooled connection the block may be that of a caller who watches nothing, and expects none.
        if self.watched.is_incomplete() {
            self.end_block();
            return self.error(errors::WATCH_REFUSED);
        }
        let (bytes, node_state) = (self.block_size(), self.prepare_scripts());
        let load = Load { bytes, large: bytes > QUICK_BLOCK_BYTES };
        let (service, protocol) = (self.service.as_deref(), self.client.protocol);
        let (max_cpu, prefixes) = (self.client.server.max_cpu, &self.prefixes);
        let (client, context) = (&self.client, &self.context());
        let (queue, watched) = (&self.queue, &self.watched);
        let plan = whole.unwrap_or_else(|| queue.plan());
        let job = Block { plan, queue, watched, client, context, node_state };
        let (account, held_back) = (&mut self.account, &mut self.held_back);
        let (output, admission) = (&mut self.output, &mut self.admission);
        let runner = Runner {
            service,
            output,
            protocol,
            account,
            held_back,
            admission,
            max_cpu,
            prefixes,
            waiting_seats: &self.client.server.waiting_seats,
        };
        let (done, effect) = runner.run_unless_repeat(&job, load, flags)?.unzip();
        let effect = effect.unwrap_or_default();
        effect.scripts.apply(&self.client.server.scripting);
        if let Some(settings) = effect.settings {
            self.client.adopt(*settings);
        }
        self.note_data_command(done);
        self.end_block();
        Ok(())
    }

    pub(super) fn watch(
        &mut self,
        request: &Request<'_>,
        keys: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        if let Err(why) = self.grow_block(keys.iter().copied().map(Watched::size_of).sum()) {
            return self.error(wait_or_refuse(&self.account, why)?);
        }
        if keys.iter().any(|key| key.len() > MAX_KEY_BYTES) {
            return self.error(KEY_TOO_LONG);
        }
        let context = &self.client.context();
        let ran = self.runner().run(&Watch { keys, context }, load_of(request), flags)?;
        self.note_data_command(None);
        let Some((Done { position, .. }, (location, time_ms, lives))) = ran else { return Ok(()) };
        for (key, life) in keys.iter().zip(lives) {
            self.watched.add(context.database, key, Seen { position, time_ms, life, location });
        }
        Ok(())
    }

    /// Notes whether `request` was refused, if it is a `WATCH`. That goes by its reply, which is at
    /// `offset`, so it does not matter what refused it.
    #[inline]
    pub(super) fn note_if_watch(&mut self, request: &Request<'_>, offset: usize) {
        let request = request.innermost();
        if request.command.and_then(Command::server) == Some(ServerCommand::Watch)
            && request.count() > 1
            && self.multi == Multi::No
        {
            let succeeded = error_in(self.output.since(offset)).is_none();
            let database = self.client.settings().database;
            self.watched.note_answer(database, request.words().skip(1), succeeded);
        }
    }
}
