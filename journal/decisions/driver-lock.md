# Only the driver takes the driver's lock

**Problem.** In `cluster`, 28 modules imported each other in a circle, and 23 files locked the driver on some 90 lines. Any of them could hold the guard across a wait, which stops heartbeats, or change the state machine without carrying out its outputs.

| option | outcome |
| --- | --- |
| Publish a snapshot of the status, and give the store and the peers locks of their own | Readers would never wait. But about twenty callers read the machine together with the store or the gossip, and rely on one moment: an archive checks that the store is the same and is not being rebuilt. Each would need its own argument, and no profile shows readers waiting. Not built. |
| **One lock, private to `driver/lock.rs`, reached by closures** | Chosen. Behaviour is the same by construction. A closure cannot `await`, and only `drive`, which carries out the outputs, gets a mutable machine. |

The circle had few causes. Most were a plain type that lived in the file of the thread that used it most: `Flow`, `Gossip`, the table of peers, `Sealing`, `Evidence`, `Loss`, and `DiskSpace` beside its measuring.
The real one was that the driver starts the threads that report back to it. It is now handed three functions that start them.

What remains is `driver`, its lock and `Shared`, which hold each other; a folder's files with their parent module; `DataDir` with `Loss`; and `requests` with `handover`.
