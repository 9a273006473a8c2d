# B715: an import dropped a deadline if a note came between it and its key

Found by a tester of other servers' files.

## How it showed

KeyDB writes the field `mvcc-tstamp` between each deadline and its key. Of such a file, 100 live sessions lost their deadlines, 100 ended ones came back, and the import exited with 0.

## Cause

The reader kept the deadline in a local variable, and returned to its caller at each note, library or module's data. Redis keeps it until the next key.

## Fix

The deadline is the reader's state, and only a key takes it. Idle times and frequencies are hints for eviction, which the reader skips, so they have nothing to lose.

Three more of the kind were mended with it:

- A deadline of -1 means none to Redis. The reader took it for 1970, and so dropped the key.
- Redis reads a deadline in seconds as a signed number.
- KeyDB stores its members' deadlines as notes after the key. Redis ignores those. The import now names the key and exits with 1, as it does for Redis's own deadlines on fields.

## Test

The unit tests of `crates/rdb/src/file.rs` put each opcode before and after each form of deadline. `notes_around_a_key_cost_no_deadline_unnamed` imports a file that is laid out as KeyDB's source lays it out. No real KeyDB was run.
