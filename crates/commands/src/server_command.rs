//! The commands that need the connection or the node. The table names them by these values, and the
//! server matches on them.

/// What the server is to do for a command whose access is [`Access::Server`](crate::Access::Server).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "most are named after their command, whose row has a summary")]
pub enum ServerCommand {
    Abreast,
    At,
    Auth,
    Changes,
    Client(ClientCommand),
    Cluster(ClusterCommand),
    ConfigGet,
    /// A command that only has subcommands, and was given none of them.
    Container,
    /// `COMMAND`.
    Describe,
    Discard,
    Echo,
    Exec,
    Hello,
    /// Lists a command's subcommands.
    Help,
    Info,
    /// `CLIENT KILL`.
    KillClients,
    KillScript(ScriptKind),
    Monitor,
    Multi,
    Once,
    Ping,
    Position,
    Quit,
    /// `READONLY` if true, or else `READWRITE`.
    ReadBackups(bool),
    ReplConf,
    /// `CLIENT REPLY`.
    ReplyMode,
    Report(ReportCommand),
    Reset,
    Role,
    Script(ScriptCommand),
    Select,
    Sentinel,
    ListChannels(Subscription),
    CountSubscribers(Subscription),
    CountPatterns,
    Subscribe(Subscription),
    Sync,
    Time,
    Tracking(TrackingCommand),
    /// `CLIENT UNBLOCK`.
    UnblockClient,
    Unsubscribe(Subscription),
    Unwatch,
    /// `WAIT` or `WAITAOF`.
    Wait,
    Watch,
}

/// The subcommands of `CLIENT` that a block may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "most are named after their subcommand")]
pub enum ClientCommand {
    GetName,
    Id,
    /// It takes `ON` or `OFF`, and has no effect here.
    IgnoredSwitch,
    Info,
    List,
    MaxDelay,
    Reads,
    SetInfo,
    SetName,
}

/// The commands that report on the node, or reset a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each has a row with a summary")]
pub enum ReportCommand {
    AclCategories,
    AclDryRun,
    AclList,
    AclNames,
    AclNewPassword,
    AclUser,
    AclWhoAmI,
    LastSave,
    LatencyDoctor,
    LatencyHistogram,
    LatencyHistory,
    LatencyLatest,
    LatencyReset,
    MemoryDoctor,
    MemoryStats,
    Modules,
    ResetStatistics,
    SlowLogGet,
    SlowLogLen,
    SlowLogReset,
}

/// The subcommands of `CLUSTER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are named after their subcommands")]
pub enum ClusterCommand {
    Info,
    KeySlot,
    MyId,
    Nodes,
    Replicas,
    Shards,
    Slots,
}

/// The subcommands of `CLIENT` for client tracking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackingCommand {
    /// `CACHING`.
    Caching,
    /// `TRACKINGINFO`.
    Info,
    /// `GETREDIR`.
    Redirection,
    /// `TRACKING`.
    Switch,
}

/// What a client subscribes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subscription {
    /// Channels, by name.
    Channels,
    /// All the channels that match a pattern.
    Patterns,
    /// Shard channels, by name.
    Shards,
}

/// The commands for scripts and functions that run on the data, as a data command does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "most are named after their command")]
pub enum ScriptCommand {
    /// `FCALL` or `FCALL_RO`.
    Call {
        read_only: bool,
    },
    Eval {
        read_only: bool,
    },
    EvalSha {
        read_only: bool,
    },
    FunctionDelete,
    FunctionDump,
    FunctionFlush,
    FunctionList,
    FunctionLoad,
    FunctionRestore,
    FunctionStats,
    ScriptExists,
    ScriptFlush,
    ScriptLoad,
}

/// How Lua code was started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptKind {
    /// By `EVAL` or its kin.
    Script,
    /// By `FCALL` or `FCALL_RO`.
    Function,
}
