//! A row of the table, and how it is run.

use abreast_resp::{Reply, parse_integer};
use abreast_view::{HashSecret, Interrupted, View};

use crate::args::{Args, Words};
use crate::failure::{Failure, Outcome, arity_text};
use crate::handlers::streamed;
use crate::layout::{Hint, stored_key};
use crate::limits::{KEY_TOO_LONG, MAX_KEY_BYTES};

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

/// Which arguments are keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Keys {
    None,
    /// This many, from the first.
    Leading(usize),
    /// The first, and every one this far on.
    Every(usize),
    /// The argument here is a number, and so many after it are keys, as is any before it.
    CountedAt(usize),
    /// None are, and the command may touch any key.
    Whole,
}

/// One command.
#[derive(Debug)]
pub struct Command {
    /// Its name, in lower case.
    pub name: &'static str,
    /// What it needs.
    pub access: Access,
    /// Whether it writes only to remove keys or members, and so is worth running on a full disk.
    pub only_deletes: bool,
    /// Its number of arguments, the name included; or, negated, the least number.
    pub(crate) arity: i8,
    pub(crate) keys: Keys,
    pub(crate) hint: Option<Hint>,
    /// With at least this many arguments, it probably gives its key a deadline.
    pub(crate) deadline_argc: Option<u8>,
    pub(crate) summary: &'static str,
    /// Its cost, where that is not Redis's.
    pub(crate) cost: Option<&'static str>,
    /// Present unless the access is [`Access::Server`].
    pub(crate) handler: Option<Handler>,
}

impl Command {
    /// Whether it takes this many arguments, the name included.
    #[inline]
    pub fn accepts(&self, argc: usize) -> bool {
        let needed = usize::from(self.arity.unsigned_abs());
        argc == needed || (self.arity < 0 && argc > needed)
    }

    /// Whether it may touch keys that it does not name, or the totals.
    #[inline]
    pub fn needs_whole_keyspace(&self) -> bool {
        self.keys == Keys::Whole
    }

    /// Passes on each key that `args` name, perhaps more than once.
    #[inline]
    pub fn keys<'a>(&self, args: &[&'a [u8]], each: impl FnMut(&'a [u8])) {
        self.keys_among(args.iter().copied(), each);
    }

    #[inline]
    fn keys_among<'a>(&self, mut args: impl Words<'a>, each: impl FnMut(&'a [u8])) {
        let after_name = args.clone().skip(1);
        match self.keys {
            Keys::None | Keys::Whole => {}
            Keys::Leading(count) => after_name.take(count).for_each(each),
            Keys::Every(step) => after_name.step_by(step).for_each(each),
            Keys::CountedAt(at) => {
                // Given a bad count, the handler fails before it touches a key.
                let count = args.nth(at).and_then(parse_integer).unwrap_or(0);
                let counted = after_name.clone().skip(at).take(count.try_into().unwrap_or(0));
                after_name.take(at - 1).chain(counted).for_each(each);
            }
        }
    }

    /// The same keys as the store knows them, which is how to lock or prefetch them.
    #[inline]
    pub fn stored_keys(&self, args: &[&[u8]], mut each: impl FnMut(&[u8])) {
        self.keys(args, |name| each(&stored_key(name)));
    }

    /// Whether it may write what stays of a collection again, as [far as there is room](View::written_bytes).
    pub fn may_rewrite(&self) -> bool {
        matches!(self.name, "linsert" | "lmpop" | "lpop" | "lrem" | "ltrim" | "rpop")
            || self.name.starts_with("zremrangeby")
    }

    /// Whether it can be [run](Self::run_streamed) with no list of its arguments.
    pub fn is_streamed(&self) -> bool {
        streamed::NAMES.contains(&self.name)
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
        // These name several members and nothing else. The rest give each a value, or name one.
        const ONLY_MEMBERS: [&str; 7] =
            ["hdel", "hmget", "sadd", "smismember", "srem", "zmscore", "zrem"];
        let step = if ONLY_MEMBERS.contains(&self.name) { 1 } else { 2 };
        if let Some(hint) = self.hint {
            let key = stored_key(args[1]);
            hint.members(secret, args, step, |field| each(&key, field));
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
        let handler = self.handler.expect("the server answers its own commands");
        self.run_by(args.iter().copied(), reply, |reply| handler(view, args, reply))
    }

    /// As [`run`](Self::run), for a request that has too many arguments to list.
    ///
    /// # Panics
    /// Unless it [is streamed](Self::is_streamed).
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
