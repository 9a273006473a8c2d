# B19: a wrong value in the cache passed `verify` and the scrub

Found by the review of a240445.

## How it showed

`tests/bugs/digests/wrong_cached_value_passes_verify.py` changes a value in a backup's memory after its checkpoint. The backup served it, and `verify` passed.

## Cause

Both read only the engine.

## Fix

After digesting a range, both compare what memory claims of it with the engine (`store/checkpoint/cached.rs`): values, deletions, and the absences that complete pages and the filter stand for.
It is a second scan, of the engine as it is then, since the cache moves on during a long `verify`. A difference counts only if a lookup confirms it. The memos of `SCAN` are dropped.

A node that finds one is suspect, and fails `verify`, until it is restarted or rebuilt. The difference is not folded into its digest: that would put to a vote what the node
knows by itself, and a primary wins every vote that has no clear winner. Nor is it rebuilt, since its files are compared as usual.

## Test

`what_is_cached_is_compared_with_the_engine` (store, `tests/scrub.rs`) plants seven kinds of fault. `a_node_whose_cache_is_wrong_fails_verify_and_serves_nothing_until_it_is_restarted` (cluster) plants one in the primary.
Both fail without the comparison. The store's model test fails on any false alarm.

## Cost

`verify` and the scrub scan each range twice. With 150 MiB, all of it cached, on a busy machine, `verify` took 1.5 to 2.1 s, against 1.3 to 1.5 s. Larger stores were not measured.
112 verifies under load, with memory for all of the data and for a part, raised no false alarm.

## What remains

Until the scrub or `verify` comes to the key, the value is served. The engine's indexes and filters in memory are not compared.

## Attack

An independent review looked for false alarms on three processes: hashes, sets, sorted sets, lists, long fields, expiry, keys that are deleted and made again, and `FLUSHALL`,
with 64 and 256 MiB of memory, and with kills, pauses, switchovers and rebuilds. 388 verifies raised none.

`trust` of a node that was suspect only for its cache would, by the code, have condemned every sound node, and left nobody to serve. It is now refused, which the cluster test checks.

`damage_that_is_met_only_after_the_start` (contract) took 60.6 s, and waits for 60 s at most. Nothing in it read the damaged blocks, so it waited for the scrub's first minute, as a240445 would: that too had found nothing after 8 s.
It now reads every key from that node, and also checks each answer. It takes under 2 s. `the_scrub_finds_damage_that_nobody_reads` (cluster) keeps what it covered by chance.

A second review found those two as strict as the old one. The first still requires the repair and the right data. With slices of the least size, the second had found nothing after 20 s, so it is the scrub that it tests.
