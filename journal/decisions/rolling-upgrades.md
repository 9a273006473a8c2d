# One format level, raised by the operator

**Problem.** Peers demanded the same protocol version, which had gone from 3 to 10 in two releases. Each change stopped the whole cluster.
Most of those changes only added a field to a heartbeat: messages are positional postcard, so one more field makes a message unreadable.
A folder or an archive of any other format was refused too, so there was no place for a migration.

## How nodes agree on formats

| option | outcome |
| --- | --- |
| The handshake negotiates a version for each connection, and a separate level governs stored formats | This was the first plan. Every message type needs an encoder for each version, and every `send` needs the link's version. Relayed batches and copied checkpoints pass through unchanged, so they need the cluster-wide level anyway. Dropped on paper: it is a second mechanism whose only gain is that a new message can be used a little earlier. |
| Raise the level automatically when the last member restarts | No command to forget. But the way back would close at the very moment when the new release first leads, which is when its bugs show. |
| **One level in the config, raised by `abreast finish-upgrade`** | Chosen. |

With the level in the config, the handshake needs no range at all. A start is already a compare-and-swap of the config, so it checks the level and records its own newest in that swap.
The raise is another swap, so the two cannot cross. Any two running members therefore support the cluster's level. The handshake's version rose one last time, to 11, to keep out 0.2.

The simulator races a node that goes back against a raise whose swap times out and lands 1.5 s later. Over 30 seeds each side wins some, and never both.
Two mutations must fail: `StartAtAnyLevel` runs an old build at the new level, and `UpgradeWithoutAbsent` locks out a member that was down.

## How messages grow

| option | outcome |
| --- | --- |
| A self-describing encoding for every message | A log's list of epochs takes about 18 bytes an epoch in postcard, and an estimated 50 with field names. The 4 MiB limit of a note would cover a third as many epochs (B241). Confirmations are on the path of every write. |
| JSON for the structs that grow | It writes a NaN as `null` and then fails to parse it. `Gossip` has a float, so one bad gauge would drop a control connection. |
| **MessagePack with names for `Config`, `Report` and `Gossip`, nested in postcard** | Chosen. These are the structs that caused the version's rises, and none is sent for each write. |

The test that counted those structs' fields, to remind us to raise the version, is replaced by a test of two builds. The second build adds a field to each.

## What an archive's format is

It is the cluster's level, so that the nightly archive of a half-finished upgrade can be restored by the old program.
A backup may replay a record of the new level before it hears of the raise. So a node whose build is ahead of its config makes a trial swap first,
and stamps its newest level if that fails. The first idea was always to stamp the build's newest. That is safe, but it closes the way back for archives.

A folder's format is the level at its node's last start. The coordinator is what keeps an old build out; the folder's label is the second line, should the coordinator go back.
A damaged label is recognised by a checksum that covers the format, so that check now tries each readable format. Otherwise an upgrade would have set aside a folder with a damaged label that 0.2 would have kept.

## The formats of the next release, planned together

The upgrade from 0.2 stops the cluster anyway, so all of these belong to level 8 and need no gate. Gating them would make a user who has just restarted every node run one more command before `PUBLISH` works.

| format | how it fits | what 0.2's data needs |
| --- | --- | --- |
| the log's checks | a new version of segments | old segments are read as they are |
| the log's codec | a field of the batch header | its value there means Zstandard |
| events | a length-prefixed entry that replay skips, and a flag in the batch header | nothing |
| system tables | reserved keys from number 4,096 | nothing: clients' keys of that shape were always stored under an alias |
| databases | a prefix for all but database 0 | nothing |
| streams | a new kind in a key's header | nothing |
| zones | a field of `Member`, with a default | no zone means a failure domain of its own |

So the migration rewrites only the folder's label. A recording of folders and an archive that 0.2 wrote is in the repository, with 0.2's answers to reads of every key.
It includes keys that look like reserved keys or like a prefix, a node that was left behind, and logs that end in a crash.

**Not guarded.** The coordinator's value keeps format 2, so that a node of 0.2 can go on serving during a careless, partial upgrade. A node of 0.2 with an empty folder can therefore still swap the value,
and drops the fields that it does not know, the level among them. At level 8 that loses nothing. The first release with a higher level must raise the value's format with it.

Both builds of the test come from one source, so it shows that the mechanism works, and not that a change has used it. A changed positional message would pass.
That matters only once level 8 is released. The next release must then run the same test against the released program.

**Measured.** Three nodes in memory, eight writers and a reader, five restarts and four switchovers, on a machine with a load of 60: no write was lost, and the longest gap between two answers was 78 ms for a writer and 65 ms for the reader.

## Development builds from before 0.2

A development build from before 0.2 may advise a loss meanwhile: do not accept it. Such builds also did not record accepted losses, so a node that still holds the writes of one stops the cluster when it first returns.
Empty its folder beforehand, or accept the loss again, which costs nothing more.
