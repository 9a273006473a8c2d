# Bug scripts that see a crash, and cannot miss their fault

## The problem

Three ways to pass meant nothing.

- About 466 scripts turn any exception into "no scene", which gets a second attempt. A trial case whose primary was aborted in its first attempt passed three runs of three.
- `Cluster.ready` did not look at the sync set, and returned normally when it timed out.
- About 120 scripts know the names of a node's files, and 55 files preload C code that finds its disk by a path and a call of libc. Storage is about to change.

## How to see a node die

Nodes are started by four rigs and by about fifty scripts' own code, some through `unshare`, `nsenter` or `sh`.

| option | why not, or why |
| --- | --- |
| A wrapper in place of the program | It would have another process id than the node. Scripts stop nodes, read their memory and count their threads by that id. |
| Searching the nodes' logs for a panic | Scripts delete their logs, and a fault or a kill leaves no line. |
| A note that the node writes as it ends | The same, and the released program does not write it. |
| The kernel's process events | They give an exit's status but no command line, which must be read while the process lives. A node that refuses to start would be seen in some runs only. Not built. |
| `ptrace` | Some scripts trace their nodes. |
| **A `sitecustomize` module on each script's path** | Chosen. The script is the node's parent, and it also knows which signals it has sent. |

The watch starts no thread and reaps nothing. It looks at a node before each signal that would stop it, when the script learns its status, and when the script ends.
It does not see the nodes that `abreast up` starts, which five scripts use.

Calling `wait` does not count as expecting an exit, since code that cleans up calls it too. `subprocess.run` does count, since it can only return that way.

### What it found

All but three of the 908 cases ran once against 0.3.0 with its fixes (9608effa), 18 at a time on five cores. **No process panicked, aborted or had a fault.**

| why a node exited | what was done |
| --- | --- |
| The scene: an older coordinator, a removed member, a bad option, a moved folder | The script says `# nodes may exit`. So do those with the same scene in which no node happened to exit, since that can be a race. |
| The script unmounted its disks before it killed its nodes, in 11 cases | Exits no longer count once the script has begun to clean up. |

The second kind was not foreseen. It is a race, so marking the scripts that showed it would have left others to fail now and then.

A death is reported before any other verdict. So the first sweep hid that one of those scripts also relied on the silent `ready`, and they all had to be run again.

## `ready`

It now asks the primary for its sync set. A timeout ends the case with a status that is not retried. Raising "no scene" was the first plan, but many scripts call `ready` after their fault, where a cluster that does not come back is the bug.

Two scripts relied on the silent return: B9's restarts a node that cannot rejoin yet, and B3's restarts nodes that halt. Clusters on slow links skip the sync set, which may rightly drop a node there.

The sleep of 0.3 s at its end stays. About 380 scripts have only ever run with it, and no run could show in time which of them need it.

## Files and shims

`lib/layout.py` has the names of the files, and one case checks it against a real node. That case also guards the scripts that still spell the names out, which are mostly those about deleted and truncated files.
A test such as "the first segment is gone" was true of any log whose files had other names, so `is_trimmed` also needs a segment to exist.

A shim calls `struck()` at its fault, and the runner takes a pass without that for "no scene". Having each script assert it was rejected: they end in too many ways, and a new one could forget.
The proof is for the whole source, so a shim with two faults proves one of them. A few shims still use `assert_struck`, or have no proof.

**Not done:** 44 scripts size their disks for today's bytes and margins. Nothing checks that they still reach their fault if those change. [An audit](../measurements/audit-of-the-groundwork.md#scripts-with-small-disks) has since added most of those checks.
