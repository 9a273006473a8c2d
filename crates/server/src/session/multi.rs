//! Blocks: `MULTI`, the commands that are queued, `EXEC` and `WATCH`.

use abreast_commands::Command;
use abreast_commands::limits::{KEY_TOO_LONG, MAX_KEY_BYTES};

use super::dispatch::load_of;
use super::{Handled, QUICK_BLOCK_BYTES, Session};
use crate::client::request::Request;
use crate::errors;
use crate::exec::jobs::{Block, Seen, Watch, Watched};
use crate::exec::runner::{Load, Pause, RequestFlags, Runner, wait_or_refuse};

/// Whether the connection is inside `MULTI`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Multi {
    #[default]
    No,
    Open,
    /// A command could not be queued, so `EXEC` will refuse.
    Spoiled,
}

impl Session {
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

    pub(super) fn exec(&mut self, flags: RequestFlags) -> Handled {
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
        let bytes = self.block_size();
        let load = Load { bytes, large: bytes > QUICK_BLOCK_BYTES };
        let (service, protocol) = (self.service.as_deref(), self.client.protocol);
        let max_cpu = self.client.server.max_cpu;
        let (client, node_state) = (&self.client, self.node_state());
        let context = &client.context();
        let job = Block { queue: &self.queue, watched: &self.watched, client, context, node_state };
        let (account, held_back) = (&mut self.account, &mut self.held_back);
        let runner =
            Runner { service, output: &mut self.output, protocol, account, held_back, max_cpu };
        let (position, settings) = runner.run(&job, load, flags)?.unzip();
        if let Some(settings) = settings.flatten() {
            self.client.adopt(settings);
        }
        self.note_data_command(position, self.queue.writes());
        self.end_block();
        Ok(())
    }

    pub(super) fn watch(
        &mut self,
        request: &Request<'_>,
        keys: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        let succeeded = self.try_watch(request, keys, flags)?;
        self.watched.note_answer(keys, succeeded);
        Ok(())
    }

    /// Answers a `WATCH`, and says whether it has succeeded.
    fn try_watch(
        &mut self,
        request: &Request<'_>,
        keys: &[&[u8]],
        flags: RequestFlags,
    ) -> Result<bool, Pause> {
        if let Err(why) = self.grow_block(keys.iter().copied().map(Watched::size_of).sum()) {
            return self.error(wait_or_refuse(&self.account, why)?).and(Ok(false));
        }
        if keys.iter().any(|key| key.len() > MAX_KEY_BYTES) {
            return self.error(KEY_TOO_LONG).and(Ok(false));
        }
        let context = &self.client.context();
        let ran = self.runner().run(&Watch { keys, context }, load_of(request), flags)?;
        self.note_data_command(None, false);
        let Some((position, lives)) = ran else { return Ok(false) };
        for (key, life) in keys.iter().zip(lives) {
            self.watched.add(key, Seen { position, life });
        }
        Ok(true)
    }
}
