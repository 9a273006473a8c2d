//! What the server needs to know of a command, so that it never has to look at a name.

bitflags::bitflags! {
    /// Properties of a command, besides its [`Access`](crate::Access).
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Flags: u32 {
        /// A client may send it before signing in.
        const NO_AUTH = 1 << 0;
        /// Only an administrator may run it.
        const ADMIN = 1 << 1;
        /// A script may not call it.
        const NO_SCRIPT = 1 << 2;
        /// It is refused inside `MULTI`. A block may run more than once, has one user, gives one
        /// reply for each command, and has no position until all of it has run.
        const NO_MULTI = 1 << 3;
        /// Inside `MULTI` it runs at once, and is not queued.
        const UNQUEUED = 1 << 4;
        /// It may wait for another client's write.
        const BLOCKING = 1 << 5;
        /// It may change the connection's user or database, so no work is done ahead for the
        /// requests behind it.
        const CHANGES_CONTEXT = 1 << 6;
        /// It writes only to remove keys or members, so it is worth running on a full disk.
        const ONLY_DELETES = 1 << 7;
        /// It may write what stays of a collection again, as far as
        /// [there is room](abreast_view::Writes::written_bytes) in the record.
        const MAY_REWRITE = 1 << 8;
        /// It can have millions of arguments, and goes through them without a list of them all.
        const STREAMED = 1 << 9;
        /// Its reply is the number of keys, which a slow block fills in as it commits.
        const COUNTS_KEYS = 1 << 10;
        /// The server answers it, but only for a user who may write.
        const WRITERS_ONLY = 1 << 11;
        /// It writes only with `STORE` or `STOREDIST`. Without, it [runs as](crate::Command::of) its `_RO` form.
        const MAY_STORE = 1 << 12;
        /// Its first argument is a shard channel, which cluster clients route by as if it were a key.
        const SHARD_CHANNEL = 1 << 13;
        /// It may store its arguments as a string or in a hash, so those that are text are coded ahead of it.
        const STORES_VALUES = 1 << 14;
        /// It may [declare](abreast_view::Objects::declare) keys that its words do not name.
        const FINDS_KEYS = 1 << 15;
        /// It leaves a line in the node's log, unless it fails.
        const LOGGED = 1 << 16;
        /// It is a write only if it names a setting of the whole cluster. Otherwise the server answers it.
        const CONFIGURES = 1 << 17;
    }
}

/// What a user may do. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Permission {
    /// Sign in or leave.
    SignIn,
    /// Read any key, and the cluster's status.
    Read,
    /// Write.
    Write,
    /// Empty the store, change the cluster, and reach other users' connections.
    Admin,
}
