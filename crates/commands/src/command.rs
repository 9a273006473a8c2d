//! A row of the table, and how it is run.

use abreast_resp::Reply;
use abreast_view::{HashSecret, Interrupted, View};

use crate::args::{Args, Words};
use crate::failure::{Failure, Outcome, arity_text};
use crate::flags::{Flags, Permission};
use crate::handlers::streamed;
use crate::key_spec::KeySpec;
use crate::layout::{Hint, stored_key};
use crate::limits::{KEY_TOO_LONG, MAX_KEY_BYTES};
use crate::server_command::ServerCommand;

pub(crate) type Handler = fn(&mut dyn View, Args, &mut Reply) -> Outcome;

/// What a command needs in order to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Any view.
    Read,
    /// A view that can write.
    Write,
    /// The connection or the node, so the server answers it.
    Server,
}

/// Who carries a command out.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    Data(Handler),
    Server(ServerCommand),
}

/// One command or subcommand.
#[derive(Debug)]
pub struct Command {
    /// Its name, in lower case. A subcommand's is like `client|id`.
    pub name: &'static str,
    /// What it needs.
    pub access: Access,
    pub(crate) flags: Flags,
    /// Its number of arguments, the name included; or, negated, the least number.
    pub(crate) arity: i8,
    pub(crate) keys: KeySpec,
    pub(crate) action: Action,
    pub(crate) subcommands: &'static [Command],
    pub(crate) hint: Option<Hint>,
    /// With at least this many arguments, it probably gives its key a deadline.
    pub(crate) deadline_argc: Option<u8>,
    pub(crate) summary: &'static str,
    /// Its cost, where that is not Redis's.
    pub(crate) cost: Option<&'static str>,
}

impl Command {
    /// Whether it has any of these flags.
    #[inline]
    pub fn has(&self, flags: Flags) -> bool {
        self.flags.intersects(flags)
    }

    /// What the server is to do, if its access is [`Access::Server`].
    #[inline]
    pub fn server(&self) -> Option<ServerCommand> {
        match self.action {
            Action::Data(_) => None,
            Action::Server(id) => Some(id),
        }
    }

    /// The least that a user must be permitted in order to run it.
    #[inline]
    pub fn permission(&self) -> Permission {
        match self.access {
            _ if self.has(Flags::ADMIN) => Permission::Admin,
            _ if self.has(Flags::NO_AUTH) => Permission::SignIn,
            Access::Write => Permission::Write,
            Access::Read | Access::Server => Permission::Read,
        }
    }

    /// Whether a request of `argc` words that was [resolved](Self::of) to this row names a
    /// subcommand that does not exist.
    #[inline]
    pub fn lacks_subcommand(&self, argc: usize) -> bool {
        // `ABREAST` reads its other subcommands itself.
        argc > 1 && !self.subcommands.is_empty() && self.server() != Some(ServerCommand::Abreast)
    }

    /// Whether it takes this many arguments, the name included.
    #[inline]
    pub fn accepts(&self, argc: usize) -> bool {
        let needed = usize::from(self.arity.unsigned_abs());
        argc == needed || (self.arity < 0 && argc > needed)
    }

    /// Whether it may touch keys that it does not name, or the totals.
    #[inline]
    pub fn needs_whole_keyspace(&self) -> bool {
        matches!(self.keys, KeySpec::Whole)
    }

    /// Passes on each key that `args` name, perhaps more than once.
    #[inline]
    pub fn keys<'a>(&self, args: &[&'a [u8]], each: impl FnMut(&'a [u8])) {
        self.keys_among(args.iter().copied(), each);
    }

    #[inline]
    fn keys_among<'a>(&self, mut args: impl Words<'a>, mut each: impl FnMut(&'a [u8])) {
        let mut listed = smallvec::SmallVec::<[_; 8]>::new();
        if let KeySpec::Found { .. } = self.keys {
            listed.extend(args.clone());
        }
        let mut next = 0;
        self.keys.places(&listed, args.len(), |place| {
            each(args.nth(place - next).expect("places are in order, and exist"));
            next = place + 1;
        });
    }

    /// The same keys as the store knows them, which is how to lock or prefetch them.
    #[inline]
    pub fn stored_keys(&self, args: &[&[u8]], mut each: impl FnMut(&[u8])) {
        self.keys(args, |name| each(&stored_key(name)));
    }

    /// As [`stored_keys`](Self::stored_keys), for any command, with no list of its arguments.
    #[inline]
    pub fn stored_keys_streamed<'a>(&self, args: impl Words<'a>, mut each: impl FnMut(&[u8])) {
        self.keys_among(args, |name| each(&stored_key(name)));
    }

    /// Passes on a stored key and a field for the first members that it will probably touch, if its
    /// collection is a large one, or for where it will start to scan. It must accept `args`.
    #[inline]
    pub fn likely_members(
        &self,
        secret: &HashSecret,
        args: &[&[u8]],
        mut each: impl FnMut(&[u8], &[u8]),
    ) {
        if let Some(hint) = self.hint {
            hint.fields(secret, args, |field| each(&stored_key(args[1]), field));
        }
    }

    /// The same for every member that `args` name. It may take an option for a member.
    pub fn named_members(
        &self,
        secret: &HashSecret,
        args: &[&[u8]],
        mut each: impl FnMut(&[u8], &[u8]),
    ) {
        if let Some(hint) = self.hint {
            let key = stored_key(args[1]);
            hint.members(secret, args, |field| each(&key, field));
        }
    }

    /// Whether it probably gives its key a deadline, when it has `argc` arguments.
    #[inline]
    pub fn likely_sets_deadline(&self, argc: usize) -> bool {
        self.deadline_argc.is_some_and(|least| argc >= least.into())
    }

    /// Runs the command and writes one reply. `args[0]` is its name. If the reply is an error, it
    /// has written nothing but deletions of expired keys. If interrupted, it writes no reply.
    ///
    /// # Panics
    /// If its access is [`Access::Server`].
    pub fn run(
        &self,
        view: &mut dyn View,
        args: &[&[u8]],
        reply: &mut Reply,
    ) -> Result<(), Interrupted> {
        let Action::Data(handler) = self.action else {
            panic!("the server answers its own commands")
        };
        self.run_by(args.iter().copied(), reply, |reply| handler(view, args, reply))
    }

    /// As [`run`](Self::run), for a request that has too many arguments to list.
    ///
    /// # Panics
    /// Unless it is [`Flags::STREAMED`].
    pub fn run_streamed<'a>(
        &self,
        view: &mut dyn View,
        args: impl Words<'a>,
        reply: &mut Reply,
    ) -> Result<(), Interrupted> {
        self.run_by(args.clone(), reply, |reply| {
            streamed::run(self.name, view, args.skip(1), reply)
        })
    }

    #[inline]
    fn run_by<'a>(
        &self,
        args: impl Words<'a>,
        reply: &mut Reply,
        handler: impl FnOnce(&mut Reply) -> Outcome,
    ) -> Result<(), Interrupted> {
        if !self.accepts(args.len()) {
            wrong_arity(self.name, reply);
            return Ok(());
        }
        let mut longest_key = 0;
        self.keys_among(args, |key| longest_key = longest_key.max(key.len()));
        if longest_key > MAX_KEY_BYTES {
            reply.error(KEY_TOO_LONG);
            return Ok(());
        }
        let start = reply.mark();
        let outcome = handler(reply);
        // Replies and writes do not fail when they go over the memory budget: they are left out.
        let Err(failure) = abreast_budget::step().map_err(Failure::from).and(outcome) else {
            return Ok(());
        };
        reply.rewind(start);
        match failure {
            Failure::Interrupted(why) => return Err(why),
            Failure::Error(text) => reply.error(&*text),
        }
        Ok(())
    }
}

/// How much of a client's input an error quotes.
pub(crate) const QUOTED_BYTES: usize = 128;

pub(crate) fn clipped(arg: &[u8], max_bytes: usize) -> &[u8] {
    &arg[..arg.len().min(max_bytes)]
}

/// Writes the error for a request whose name, `args[0]`, is no command's.
pub fn unknown_command(args: &[&[u8]], reply: &mut Reply) {
    let mut quoted = Vec::new();
    for arg in &args[1..] {
        let Some(room @ 1..) = QUOTED_BYTES.checked_sub(quoted.len()) else { break };
        quoted.extend([b"'", clipped(arg, room), b"' "].concat());
    }
    let (before, after) = (b"ERR unknown command '", b"', with args beginning with: ");
    reply.error([before, clipped(args[0], QUOTED_BYTES), after, &quoted].concat());
}

/// Writes the error for a request whose `args[1]` is none of its command's subcommands.
pub fn unknown_subcommand(args: &[&[u8]], reply: &mut Reply) {
    let (name, unknown) = (args[0].to_ascii_uppercase(), clipped(args[1], QUOTED_BYTES));
    reply.error([b"ERR unknown subcommand '", unknown, b"'. Try ", &name, b" HELP."].concat());
}

/// Writes the error for a wrong number of arguments. A subcommand is named as `client|id`.
pub fn wrong_arity(name: &str, reply: &mut Reply) {
    reply.error(arity_text(name));
}
