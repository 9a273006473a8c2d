# B239: a log of 19,000 epochs stopped all elections

**Found by** a tester. The scene is staged: the script writes 19,020 epochs into the stopped nodes' logs and the coordinator's value, and then asks for real switchovers.

**How it showed.** A member was away, so the log was kept. At about epoch 19,042 a switchover never ended, and no node served, even after a restart. No write was lost. That broke P36 and P41.

**Cause.** `Message::Follow` carries the follower's whole `History`, at 14 to 18 bytes an epoch. A receiver hung up at a message of over 256 KiB, so no backup could follow.

**Fix.** A control connection takes messages of 4 MiB (`MAX_NOTE_SIZE` in `cluster/src/link/mod.rs`). That also covers the `Descent` in a report. The handshake and all other connections keep their limits, and no rule of replication has changed.

**Test.** `many_epochs_stop_elections.py`, which fails without the fix. By hand it also passed with 200,000 epochs, on loopback.

**Cost.** A caller that has shaken hands can make a node hold a frame of 4 MiB, and what that decodes to, for its control connection. It could already send 65 MiB of data on a log connection. No message is larger than before.

**What remains.** The limit is 16 times as far off, and is not gone: see B241.

**Attack.** A search had the same limit: [B248](248-many-epochs-stop-search.md). By reading, 256 callers that know the cluster's id and secrets can now make a node hold 1 GiB in such frames, where it was 64 MiB.
