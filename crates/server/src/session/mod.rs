//! What a connection's requests mean, in order. There is no I/O here: when a request has to wait
//! for something, the session says what, and is asked again afterwards.

use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_budget::{Account, FREE_BYTES, OverBudget};
use abreast_cluster::{Moment, Service};
use abreast_commands::limits::{KEY_TOO_LONG, MAX_KEY_BYTES};
use abreast_commands::{Access, Command, unknown_command, wrong_arity};
use abreast_log::Position;
use abreast_resp::{Reply, parse_integer};
use abreast_store::{IoMode, Misses};

use crate::client::Client;
use crate::client::input::{Input, Request};
use crate::client::memory;
use crate::client::output::Output;
use crate::client::registry::Activity;
use crate::commands::admin::{self, HeldBackup};
use crate::commands::auth;
use crate::commands::client;
use crate::commands::sentinel;
use crate::commands::subcommands;
use crate::commands::wait::Question;
use crate::errors;
use crate::exec::backoff::{SHORTEST_PAUSE, poll_interval};
use crate::exec::jobs::{Block, Queue, Seen, Single, Streamed, Watch, Watched};
use crate::exec::misses::{DryRuns, MAX_PARKS};
use crate::exec::prefetch;
use crate::exec::runner::{
    HeldBack, Load, Pause, QUICK_CPU, RequestFlags, Runner, limit_work, wait_or_refuse,
};

/// A request with more arguments or more bytes is too much work for a thread that
/// has other clients.
const QUICK_ARGS: usize = 512;
const QUICK_BYTES: usize = 256 << 10;
/// So is a block that takes more memory than this, with its watched keys.
const QUICK_BLOCK_BYTES: usize = QUICK_BYTES / 4;
/// How long a connection with a deep pipeline may keep the thread that it shares with others.
const QUICK_TURN: Duration = Duration::from_micros(400);
/// How long a connection may keep the thread that it was given for one slow request.
const PATIENT_TURN: Duration = Duration::from_millis(1);
/// A connection's turn also ends once it has this much more to send.
const TURN_BYTES: usize = 256 << 10;
/// `AT` and `WAIT` wait no longer than this, whatever they are told.
const MAX_WAIT: Duration = Duration::from_secs(24 * 60 * 60);

/// A block may be run more than once, has one user, and gives one reply for each command. Its
/// position is not known until all of it has run.
const NOT_IN_BLOCKS: [&str; 9] = [
    "abreast",
    "auth",
    "client|kill",
    "hello",
    "position",
    "psubscribe",
    "punsubscribe",
    "subscribe",
    "unsubscribe",
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Multi {
    #[default]
    No,
    Open,
    /// A command could not be queued, so `EXEC` will refuse.
    Spoiled,
}

pub(crate) struct Session {
    pub(crate) client: Client,
    pub(crate) output: Output,
    /// What data commands run on. It stays the same while any reply is held.
    pub(crate) service: Option<Arc<Service>>,
    /// The node has been the primary at some time during this connection, or was to be at its start.
    pub(crate) met_primary: bool,
    /// A data command has run on it as the primary, or been refused since.
    pub(crate) used_primary: bool,
    /// The client has sent what will never be answered, since the connection is closing.
    pub(crate) overruns: bool,
    multi: Multi,
    queue: Queue,
    watched: Watched,
    backup: HeldBackup,
    /// When the current request, an `AT` or a `WAIT`, gives up.
    deadline: Option<Instant>,
    /// When it began, if it is a `WAIT`.
    waiting_since: Option<Instant>,
    /// How often the current request has been parked for the disk.
    parks: u8,
    max_wait: Duration,
    held_back: HeldBack,
    /// The next so many bytes of input had come by that moment. So one check of the clock serves
    /// a whole pipeline, and more input does not put it off.
    arrived: (usize, Moment),
    /// The socket carries requests as they are, with no TLS.
    is_plain: bool,
    /// When the session paused, if that was for a check of the clock.
    check_began: Option<Instant>,
    /// For all that the connection [holds](Self::held), and for the request that is running.
    pub(crate) account: Account,
    /// What the connection's input counts as.
    input_bytes: usize,
    /// It is in the budget's queue for room to read ahead, and runs no requests meanwhile.
    waits_to_read: bool,
    last_active: Option<Instant>,
    last_command: Option<&'static str>,
}

type Handled = Result<(), Pause>;

impl Session {
    pub(crate) fn new(client: Client, is_plain: bool) -> Self {
        let (output, multi, queue, watched) = Default::default();
        Self {
            account: Account::new(client.server.budget),
            input_bytes: 0,
            waits_to_read: false,
            client,
            output,
            service: None,
            met_primary: false,
            used_primary: false,
            overruns: false,
            multi,
            queue,
            watched,
            backup: HeldBackup::default(),
            deadline: None,
            waiting_since: None,
            parks: 0,
            max_wait: MAX_WAIT,
            held_back: HeldBack::default(),
            arrived: Default::default(),
            is_plain,
            check_began: None,
            last_active: None,
            last_command: None,
        }
    }

    /// Answers requests from `input` until something is in the way.
    pub(crate) fn work(&mut self, input: &mut Input, patience: IoMode) -> Pause {
        let backlog = input.backlog();
        if backlog == 0 {
            return Pause::Input;
        }
        let now = Instant::now();
        self.last_active = Some(now);
        self.held_back.resume(now);
        // The node was waiting for a peer, not short of CPU.
        if let Some(began) = self.check_began.take() {
            input.excuse(now - began);
        }
        let late =
            self.client.settings().max_delay.is_some_and(|limit| input.behind_for(now) > limit);
        // A thread is given only for a request that needs one.
        let (slow, may_park) = (patience == IoMode::Blocking, self.parks < MAX_PARKS);
        let (misplaced, wrapped, outlasts_service) = (self.is_misplaced(), false, false);
        let arrival = self.arrived.1;
        let flags = RequestFlags {
            patience,
            arrival,
            slow,
            may_park,
            late,
            misplaced,
            wrapped,
            outlasts_service,
        };
        let turn = if patience == IoMode::NonBlocking { QUICK_TURN } else { PATIENT_TURN };
        let pause = self.take_turn(input, flags, now + turn);
        self.held_back.pause(&pause, Instant::now);
        self.check_began = matches!(pause, Pause::Check(_)).then(Instant::now);
        match pause {
            // Refusing outruns the network. Only after a pause does an empty socket mean anything.
            Pause::Input if late && input.backlog() < backlog => Pause::Turn,
            pause => pause,
        }
    }

    fn take_turn(
        &mut self,
        input: &mut Input,
        mut flags: RequestFlags,
        turn_ends: Instant,
    ) -> Pause {
        let enough_output = self.output.end() + TURN_BYTES;
        loop {
            // Otherwise it can wait for the end of the turn, which adds only `TURN_BYTES`.
            if self.account.drawn() > 0 || self.account.is_queued() {
                self.settle();
                self.pass_turn(input);
                if self.waits_to_read || self.must_repay_reserve() {
                    return Pause::Output;
                }
            }
            let backlog = self.output.backlog() + self.output.write_bytes();
            if !memory::may_queue_replies(&self.account, backlog) {
                return Pause::Output;
            }
            if input.needs_parsing() {
                self.parse_group(input, flags.late);
            }
            let Some(request) = input.peek() else {
                let Some(error) = input.error() else { return Pause::Input };
                self.reply().error(format!("ERR {error}"));
                return Pause::Close;
            };
            self.output.make_room();
            flags.outlasts_service = !self.used_primary;
            let len = request.bytes.len();
            if self.arrived.0 < len {
                // Counted before the moment is taken, so that all of them had come by then.
                let bytes = input.backlog() + self.known_in_socket(input, flags.patience);
                flags.arrival = Moment::now();
                self.arrived = (bytes, flags.arrival);
            }
            let handled = request.with_args(|args| self.handle(&request, args, flags));
            flags.slow = false;
            if !handled.as_ref().is_err_and(Pause::repeats_request) {
                input.pop();
                self.arrived.0 -= len;
                self.held_back.end_request();
                (self.deadline, self.parks, flags.may_park) = (None, 0, true);
                self.waiting_since = None;
                self.account.end_wait();
            }
            match handled {
                Ok(()) => {}
                Err(Pause::Disk(misses)) => return self.park(input, misses),
                Err(pause) => return pause,
            }
            if input.backlog() == 0 {
                return Pause::Input;
            }
            // Quick requests are timed by the group, which should run while its keys are warm.
            let timed = flags.patience == IoMode::Blocking || input.needs_parsing();
            if self.output.end() > enough_output || timed && Instant::now() > turn_ends {
                return Pause::Turn;
            }
        }
    }

    /// How many bytes of requests have surely come, and wait in the socket. Beneath TLS that is not
    /// known. It takes a system call, so only a long pipeline that needs checks of the clock asks.
    #[inline]
    fn known_in_socket(&self, input: &Input, patience: IoMode) -> usize {
        // A patient thread does not own the socket, which may be closed meanwhile.
        let may_ask = self.is_plain && patience == IoMode::NonBlocking;
        if may_ask && self.held_back.has_awaited_check() && input.read_much() {
            crate::client::hangups::unread_bytes(&self.client.entry)
        } else {
            0
        }
    }

    /// Gives up the turn at the reserve, if all that the connection has there will come back
    /// without its drawing more. Input and a block will not, since their requests have yet to run.
    /// Nor will replies, if the client may have to send more before it reads.
    #[inline]
    pub(crate) fn pass_turn(&mut self, input: &mut Input) {
        if self.account.is_queued() {
            input.shrink();
            self.set_input(input.footprint());
            let replies = usize::from(input.is_mid_pipeline()) * self.reply_bytes();
            self.account.pass_turn(self.input_bytes + self.block_size() + replies);
        }
    }

    /// Whether the next request waits for replies and writes to leave the reserve, so that the
    /// connection can queue like any other if it needs more.
    fn must_repay_reserve(&self) -> bool {
        self.account.holds_reserve()
            && self.output.backlog() > 0
            && !self.account.needs_reserve_for(self.input_bytes + self.block_size())
    }

    /// Leaves the queue for memory, unless its requests need the reserve. For a connection with little
    /// input that waits for its replies to go: it would hold up others there, and be evicted for it.
    #[inline]
    pub(crate) fn give_way(&mut self) {
        if !self.account.needs_reserve_for(self.input_bytes + self.block_size()) {
            self.account.leave_queue();
        }
    }

    /// Notes whether the connection is in the queue for room to read ahead.
    #[inline]
    pub(crate) fn wait_to_read(&mut self, waits: bool) {
        if std::mem::replace(&mut self.waits_to_read, waits) && !waits {
            self.account.end_wait();
        }
    }

    /// Whether the request that has paused may write.
    pub(crate) fn may_write(&self, input: &Input) -> bool {
        let request = input.peek().map(|request| request.inside_at().unwrap_or(request));
        let command = request.and_then(|request| request.command);
        self.queue.writes() || command.is_some_and(|command| command.access == Access::Write)
    }

    /// All the dry runs together may use as much as one quick request.
    #[cold]
    fn park(&mut self, input: &Input, misses: Misses) -> Pause {
        self.parks += 1;
        Pause::Disk(Account::new(self.account.budget()).track(memory::QUICK_LIMIT, || {
            abreast_budget::limit_cpu(Some(QUICK_CPU));
            self.gather_misses(input, misses)
        }))
    }

    /// Has the current request take a thread if it misses again.
    pub(crate) fn park_no_more(&mut self) {
        self.parks = MAX_PARKS;
    }

    /// Adds to the current request's `misses` those of its block, and of the rest of its group.
    fn gather_misses(&self, input: &Input, misses: Misses) -> Misses {
        let service = self.service.as_ref().expect("the request has just run on it");
        let mut dry_runs = DryRuns {
            store: &service.store,
            sequencer: service.sequencer.as_deref(),
            now_ms: service.now_ms(),
            misses,
        };
        let requests = (self.queue.requests().chain(input.group()))
            .map(|request| request.inside_at().unwrap_or(request))
            .filter(|request| request.count() <= QUICK_ARGS && request.size() <= QUICK_BYTES);
        for request in requests {
            match request.command {
                _ if dry_runs.misses.is_full() || abreast_budget::check().is_err() => break,
                Some(command) if self.client.may_touch_data(&request) => {
                    request.with_args(|args| dry_runs.add_command(command, args));
                }
                Some(watch) if watch.name == "watch" && self.client.may(watch, &[]) => {
                    request.with_args(|args| dry_runs.add_keys(args[1..].iter().copied()));
                }
                _ => {}
            }
        }
        // With more, `EXEC` gets a thread and is never parked.
        if self.watched.size() <= QUICK_BLOCK_BYTES {
            dry_runs.add_keys(self.watched.keys());
        }
        dry_runs.misses
    }

    fn parse_group(&self, input: &mut Input, late: bool) {
        let open_block = (self.multi != Multi::No).then_some(&self.queue);
        match &self.service {
            Some(service) if !late => {
                prefetch::parse_group(input, &self.client, service, open_block);
            }
            _ => prefetch::parse_group_to_refuse(input),
        }
    }

    /// Whether the node serves as a backup, and the client may have come for the primary.
    fn is_misplaced(&mut self) -> bool {
        let Some(service) = self.service.as_ref().filter(|it| it.sequencer.is_none()) else {
            return false;
        };
        let node = &self.client.server.node;
        let would_read = self.client.may_seek_primary && service.may_read().is_ok();
        // A node that is about to be promoted keeps those clients, and has them try again until then.
        self.met_primary =
            self.met_primary || would_read && !sentinel::names_itself(&node.status());
        self.met_primary
            || would_read
            || self.client.may_seek_primary && node.is_balancers_primary()
    }

    /// Whether the client took this node for the primary, and has found that it no longer is, or
    /// may never find out.
    pub(crate) fn has_lost_primary(&self) -> bool {
        self.used_primary
            && (!self.is_on_primary() || self.client.server.primary_watch.is_stranded())
    }

    pub(crate) fn is_on_primary(&self) -> bool {
        self.service.as_ref().is_some_and(|service| service.sequencer.is_some())
    }

    /// Cuts short the wait of every `AT` or `WAIT` from now on, and of one that is waiting.
    pub(crate) fn wait_at_most(&mut self, limit: Duration) {
        self.max_wait = limit;
        self.deadline = self.deadline.map(|deadline| deadline.min(Instant::now() + limit));
    }

    /// Brings the account up to date, which gives back what the last request used while it ran.
    #[inline]
    pub(crate) fn settle(&mut self) {
        self.output.trim(memory::KEEP_BYTES);
        self.account.set(self.held());
    }

    /// All the memory that the connection holds between requests.
    #[inline]
    fn held(&self) -> usize {
        self.input_bytes + self.output.footprint() + self.block_size()
    }

    fn reply_bytes(&self) -> usize {
        self.output.footprint() - self.output.write_bytes()
    }

    /// The part of what it holds that only the client can free, while it has paused for `pause`.
    #[inline]
    pub(crate) fn kept(&self, pause: &Pause, input: &Input) -> usize {
        if self.account.drawn() == 0 || self.waits_to_read && self.account.waits_in_order() {
            return 0;
        }
        if self.account.waits_out_of_turn() {
            return self.held();
        }
        let has_unread = !self.output.ready().is_empty();
        let waits_for_client = match pause {
            Pause::Output => has_unread,
            pause => matches!(pause, Pause::Input) || pause.may_be_long(),
        };
        // A client that sends a whole pipeline first cannot read while it is the node that does not.
        let can_read = waits_for_client || input.backlog() < FREE_BYTES;
        let is_block_waiting = matches!(pause, Pause::Memory)
            || pause.repeats_request() && !pause.may_be_long() && self.last_command == Some("exec");
        usize::from(waits_for_client) * (self.input_bytes + FREE_BYTES)
            + usize::from(has_unread && can_read) * self.reply_bytes()
            + usize::from(!is_block_waiting) * self.block_size()
    }

    /// Records the input's footprint. Like the output, it has its first bytes free.
    #[inline]
    pub(crate) fn set_input(&mut self, footprint: usize) {
        self.input_bytes = footprint.saturating_sub(FREE_BYTES);
        self.settle();
    }

    /// Asks for the input to have this footprint.
    #[inline]
    pub(crate) fn try_set_input(&mut self, footprint: usize) -> Result<(), OverBudget> {
        let more = footprint.saturating_sub(FREE_BYTES + self.input_bytes);
        self.set_input(footprint - more);
        if more > 0 {
            self.account.try_set(self.held() + more)?;
            self.input_bytes += more;
        }
        self.account.end_wait();
        Ok(())
    }

    /// Makes `error` the last reply, and frees the block and the turn at the reserve.
    pub(crate) fn abandon(&mut self, error: &str) {
        self.end_block();
        self.reply().error(error);
        self.set_input(0);
        self.account.leave_queue();
        self.waits_to_read = false;
    }

    /// Frees the room that its buffers are not using.
    pub(crate) fn trim(&mut self, keep_bytes: usize) {
        self.output.trim(keep_bytes);
        self.queue.trim(keep_bytes);
    }

    /// The memory that is kept for the next `EXEC`.
    fn block_size(&self) -> usize {
        self.queue.size() + self.watched.size()
    }

    /// Asks to keep `bytes` more for the next `EXEC`. A small block never waits, as a small request
    /// does not, whatever else the connection holds.
    #[inline]
    fn grow_block(&mut self, bytes: usize) -> Result<(), OverBudget> {
        if self.block_size() + bytes <= FREE_BYTES {
            return Ok(());
        }
        self.account.try_set(self.held() + bytes)
    }

    /// Brings this connection's line of `CLIENT LIST` up to date.
    pub(crate) fn publish_activity(&self, input_bytes: usize, blocked: bool) {
        self.client.entry.details.lock().activity = Activity {
            last_active: self.last_active,
            last_command: self.last_command,
            protocol: self.client.protocol,
            channels: self.client.subscriptions.channels.len(),
            patterns: self.client.subscriptions.patterns.len(),
            queued: (self.multi != Multi::No).then(|| self.queue.count()),
            blocked,
            input_bytes,
            queued_bytes: self.queue.size(),
            output_bytes: self.output.backlog(),
            overruns: self.overruns,
        };
    }

    pub(crate) fn reply(&mut self) -> Reply<'_> {
        self.output.reply(self.client.protocol)
    }

    fn error(&mut self, text: impl AsRef<[u8]>) -> Handled {
        self.reply().error(text);
        Ok(())
    }

    fn ok(&mut self) -> Handled {
        self.reply().ok();
        Ok(())
    }

    fn handle(&mut self, request: &Request<'_>, args: &[&[u8]], flags: RequestFlags) -> Handled {
        let Some(command) = self.admit(request.command, args) else {
            return if auth::is_http(args) { Err(Pause::Close) } else { Ok(()) };
        };
        self.last_command = Some(command.name);
        if command.access != Access::Server {
            return match self.multi {
                Multi::No => self.run_single(command, request, args, flags),
                Multi::Open | Multi::Spoiled => self.enqueue(command, request),
            };
        }
        let name = client::name_of(command, args);
        self.last_command = Some(name);
        match (name, self.multi != Multi::No) {
            ("multi", false) => {
                self.multi = Multi::Open;
                self.output.no_hurry();
                self.ok()
            }
            ("exec", true) => self.exec(flags),
            ("at", _) => self.at(request, args, flags),
            ("discard", true) => {
                self.end_block();
                self.ok()
            }
            ("reset", _) => {
                self.end_block();
                self.client.reset();
                self.reply().simple("RESET");
                Ok(())
            }
            ("quit", _) => self.ok().and(Err(Pause::Close)),
            ("multi", true) => self.error("ERR MULTI calls can not be nested"),
            ("exec", false) => self.error("ERR EXEC without MULTI"),
            ("discard", false) => self.error("ERR DISCARD without MULTI"),
            ("watch", true) => self.error("ERR WATCH inside MULTI is not allowed"),
            (_, true) if !subcommands::admit(command.name, args, &mut self.reply()) => {
                self.multi = Multi::Spoiled;
                Ok(())
            }
            (_, true) if NOT_IN_BLOCKS.contains(&name) => {
                self.multi = Multi::Spoiled;
                self.error("ERR Command not allowed inside a transaction")
            }
            (_, true) => self.enqueue(command, request),
            ("watch", false) => {
                let succeeded = self.watch(request, &args[1..], flags)?;
                self.watched.note_answer(&args[1..], succeeded);
                Ok(())
            }
            ("unwatch", false) => {
                self.watched.clear();
                self.ok()
            }
            ("wait" | "waitaof", false) => self.wait(&args[1..]),
            ("abreast", false) => {
                Err(Pause::AdminTask(admin::task(&self.client.server, &self.backup, &args[1..])))
            }
            ("sentinel", false) if sentinel::should_wait(&self.client.server, args) => {
                Err(Pause::Election)
            }
            ("client|info" | "client|list" | "client|kill", false) => {
                self.publish_activity(0, false);
                self.answer_locally(command, request, args, flags)?;
                if self.client.killed_itself { Err(Pause::Close) } else { Ok(()) }
            }
            (_, false) => self.answer_locally(command, request, args, flags),
        }
    }

    /// Checks the command's arity and the client's role, or else replies with why not.
    fn admit(
        &mut self,
        found: Option<&'static Command>,
        args: &[&[u8]],
    ) -> Option<&'static Command> {
        args.first()?;
        let mut reply = self.output.reply(self.client.protocol);
        match found {
            None => unknown_command(args, &mut reply),
            Some(command) if !command.accepts(args.len()) => match command.name {
                "exec" => {
                    reply.error(errors::MALFORMED_EXEC);
                    self.end_block();
                }
                name => wrong_arity(name, &mut reply),
            },
            Some(command) => match self.client.permit(command, args) {
                Ok(()) => return found,
                Err(error) => reply.error(error),
            },
        }
        if self.multi == Multi::Open {
            self.multi = Multi::Spoiled;
        }
        None
    }

    fn answer_locally(
        &mut self,
        command: &'static Command,
        request: &Request<'_>,
        args: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        let load = load_of(request);
        if self.account.must_wait() {
            return Err(Pause::Memory);
        }
        if load.large && memory::must_drain_first(&self.account, &self.output) {
            return Err(Pause::Output);
        }
        if load.large && flags.patience == IoMode::NonBlocking {
            return Err(Pause::Thread);
        }
        let offset = self.output.end();
        let limit = self.account.budget().request_limit().saturating_sub(load.bytes);
        let mut reply = self.output.reply(self.client.protocol);
        let start = reply.mark();
        let is_quick = flags.patience == IoMode::NonBlocking;
        let max_cpu = if is_quick { Some(QUICK_CPU) } else { self.client.server.max_cpu };
        let answered = self.account.track(limit, || {
            limit_work(max_cpu, flags.patience, false);
            self.client.answer(command, args, &mut reply);
            abreast_budget::check()
        });
        if let Err(why) = answered {
            reply.rewind(start);
            // Only commands that change nothing look at the time.
            if why == OverBudget::Cpu && is_quick {
                return Err(Pause::Thread);
            }
            // It has changed the subscriptions, so a second attempt would count them wrongly.
            if command.name.ends_with("subscribe") {
                return self.error(errors::over_budget(why));
            }
            return self.error(wait_or_refuse(&self.account, why)?);
        }
        if command.name == "position" {
            self.share_last_fate(offset);
        }
        Ok(())
    }

    /// Holds the reply at `offset` with that of the last data command, of which it speaks.
    fn share_last_fate(&mut self, offset: usize) {
        if let Some(position) = self.output.last_held() {
            self.output.hold(offset, position, errors::UNCERTAIN);
        }
    }

    /// `WAIT` or `WAITAOF`.
    fn wait(&mut self, words: &[&[u8]]) -> Handled {
        let question = match Question::parse(words) {
            Err(error) => return self.error(error),
            Ok(_) if self.client.position.is_none() => return self.error(errors::UNCERTAIN),
            Ok(question) => question,
        };
        // A reply that is held leaves only once a backup has the writes.
        let mut count = usize::from(self.output.last_held().is_some());
        if count == 0 || question.backups > count {
            let (now, server) = (Instant::now(), &self.client.server);
            let began = *self.waiting_since.get_or_insert(now);
            let since = began.max(now - SHORTEST_PAUSE);
            let holders =
                server.holdings.count(&server.node, since, &question, self.client.written);
            count = count.max(holders);
            let deadline = *self.deadline.get_or_insert(now + question.timeout.min(self.max_wait));
            let leads =
                self.is_on_primary() && !self.service.as_ref().is_some_and(|it| it.has_ended());
            if count < question.backups && now < deadline && leads {
                return Err(Pause::Backups(deadline.min(now + poll_interval(now - began))));
            }
        }
        let offset = self.output.end();
        question.answer(count, &mut self.reply());
        self.share_last_fate(offset);
        Ok(())
    }

    fn enqueue(&mut self, command: &'static Command, request: &Request<'_>) -> Handled {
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

    fn end_block(&mut self) {
        self.multi = Multi::No;
        self.queue.clear();
        self.output.hurry();
        self.watched.clear();
    }

    /// `AT min timeout-ms command [arg…]`.
    fn at(&mut self, outer: &Request<'_>, args: &[&[u8]], flags: RequestFlags) -> Handled {
        let (inner, request) = (&args[3..], outer.inside_at().expect("its arity was checked"));
        let ends_block = self.multi != Multi::No && inner[0].eq_ignore_ascii_case(b"exec");
        let writes = match request.command.map(|command| (command.name, command.access)) {
            _ if ends_block => self.queue.writes(),
            _ if self.multi != Multi::No => {
                self.multi = Multi::Spoiled;
                return self.error("ERR inside MULTI, AT is only for EXEC");
            }
            Some(("exec", _)) | None => return self.handle(&request, inner, flags),
            Some((_, Access::Server)) => return self.error("ERR AT is only for data commands"),
            // It is refused at once, rather than after the wait.
            _ if !self.client.may_touch_data(&request) => {
                return self.handle(&request, inner, flags);
            }
            Some((_, access)) => access == Access::Write,
        };
        let number = |arg| parse_integer(arg).and_then(|number| u64::try_from(number).ok());
        let error = match (number(args[1]).map(Position), number(args[2])) {
            (Some(min), Some(timeout_ms)) if self.is_short_of(min, writes) => {
                let timeout = Duration::from_millis(timeout_ms).min(self.max_wait);
                let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + timeout);
                if Instant::now() < deadline {
                    return Err(Pause::Position(min, Some(deadline)));
                }
                errors::NOT_REACHED
            }
            (Some(_), Some(_)) => {
                return self.handle(&request, inner, RequestFlags { wrapped: true, ..flags });
            }
            _ => errors::NOT_AN_INTEGER,
        };
        if ends_block {
            self.end_block();
        }
        self.error(error)
    }

    /// Whether a command has to wait for `min`. One that will be refused anyway does not.
    fn is_short_of(&self, min: Position, writes: bool) -> bool {
        self.service.as_ref().is_some_and(|service| {
            let refused = service.has_ended() || writes && service.sequencer.is_none();
            !refused && service.store.readable().position < min
        })
    }

    fn run_single(
        &mut self,
        command: &'static Command,
        request: &Request<'_>,
        args: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        let (runner, load) = (self.runner(), load_of(request));
        let ran = match request.is_streamed() {
            true => runner.run(&Streamed { command, request: *request }, load, flags)?,
            false => runner.run(&Single { command, args }, load, flags)?,
        };
        self.note_data_command(ran.map(|(position, ())| position), command.access == Access::Write);
        Ok(())
    }

    fn exec(&mut self, flags: RequestFlags) -> Handled {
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
        let (client, on_primary) = (&self.client, self.is_on_primary());
        let job = Block { queue: &self.queue, watched: &self.watched, client, on_primary };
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

    /// Answers a `WATCH`, and says whether it has succeeded.
    fn watch(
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
        let ran = self.runner().run(&Watch { keys }, load_of(request), flags)?;
        self.note_data_command(None, false);
        let Some((position, lives)) = ran else { return Ok(false) };
        for (key, life) in keys.iter().zip(lives) {
            self.watched.add(key, Seen { position, life });
        }
        Ok(true)
    }

    fn note_data_command(&mut self, position: Option<Position>, writes: bool) {
        self.client.written = position.filter(|_| writes).unwrap_or(self.client.written);
        self.client.position = position.or(self.client.position);
        self.used_primary |= self.met_primary && (self.is_on_primary() || position.is_none());
    }

    fn runner(&mut self) -> Runner<'_> {
        let (service, protocol) = (self.service.as_deref(), self.client.protocol);
        let max_cpu = self.client.server.max_cpu;
        let (account, held_back) = (&mut self.account, &mut self.held_back);
        Runner { service, output: &mut self.output, protocol, account, held_back, max_cpu }
    }
}

#[inline]
fn load_of(request: &Request<'_>) -> Load {
    let large = request.count() > QUICK_ARGS || request.bytes.len() > QUICK_BYTES;
    Load { bytes: request.size(), large }
}
