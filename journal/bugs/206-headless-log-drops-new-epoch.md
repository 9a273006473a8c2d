# B206: a log without its segment's header gave up the first write of a new epoch

**Found by** a tester's random damage, once.

**How it showed.** One write followed a switchover. In both logs its group had lost its header, and so had its segment. The cluster stopped, and `accept-loss` gave that write up, though its batch was sound. The position that it named was true.

**Cause.** Without the salt, a leader's first record counts only once a second of its epoch is read, since it may have been cut in an earlier use of the file.
So each outline ended in the epoch before, and no search wanted a record of the last.

**Fix.** That record also counts if it is the coordinator's floor, and no loss has been accepted since. It is committed then, so no log has cut it (`Outline::read_knowing`).

To want the last primary's epoch whatever the outline shows was thought through and dropped. A log that ends in a failed leader's first record could then go on with records that do not follow it.
So a log must still show one record of an epoch, before a search takes the rest of it.

**Test.** `headless_log_drops_new_epoch.py`, and `without_its_header_a_segment_still_shows_…` in `log/tests/log/remains.rs`.

**Cost.** None. `accept-loss` is still needed, since neither node can tell where its log ended.

**Attack.** A tester lost nothing in 13 rounds of random damage to headers and records, after 220 MB of writes and switchovers.
