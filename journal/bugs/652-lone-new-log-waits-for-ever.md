# B652: on a lone node with a new log, accept-loss says to wait for a search that cannot end

Found by a tester of the second fix of [B584](584-new-log-is-given-up.md), which caused it. No release had that fix. It is open.

## How it showed

A backup began its log anew, both other nodes were lost, and it restarted. `accept-loss` offered to lose everything, though the node's old store was sound up to position 1002.
With `--yes` it said that the nodes were still looking for sound copies of damaged log. Nothing was damaged, and waiting cannot help.

Once an empty second node ran, the first went back to its store, restarted, and forgot the command. A second `accept-loss` kept position 1002.

## Cause

The driver's `should_await_others` holds up the way back, and the machine does not know. Its `is_stranded_in_vain` stays true, and so does `is_search_awaited`.

## Ideas

None of these has been built.

- Report no search while the node is alone. That would pass the script, but the offer would still be wrong, and the command still be forgotten.
- Go back only when a loss is accepted, which should mend [B653](653-new-log-given-up-in-company.md) too. The machine must then know why the log was begun, the offer must count the old store, and the acceptance must outlast the restart. That needs a story in the simulator.

B584's second fix stays, since without it a plain power cut can need `accept-loss`.

## Test

`tests/bugs/disk_space/lone_new_log_waits_for_ever.py`, which is expected to fail.
