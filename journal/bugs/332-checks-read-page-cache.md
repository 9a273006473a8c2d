# B332: `verify` and the scrub read the page cache, and missed rot on the disk

Found by a tester of storage, in the review of 0.3.0.

## How it showed

One bit was flipped under the file system on each of three nodes' disks in turn. `verify` passed after each. After a remount all three nodes set their stores aside at once.

## Cause

The check of a run used the same buffered handle as lookups, and each pass kept the pages cached. `check-backup`, the check of a fresh copy in `backup`, `restore` and a rebuild, and the second look at a store that was set aside did the same.

## Fix

`Open::Uncached` reads with `O_DIRECT`, at any offset. A check opens the run's file by name in that way. An engine that is opened only to be judged reads everything so, as do an archive's log, `backup.json` and `state.json`.
A node's own log already had direct I/O. A live store's manifest needs no check, since `verify` and each slice of the scrub begin with a checkpoint, which replaces it.

A run that is bad only on the disk is merged from the cached pages, which mends it with no rebuild. `verify` then fails once and names the node, which tells the others in a new field of its gossip. An archive and `trust` still use that node's digest, which is of the right bytes.

## Rejected

- Dropping the pages with `POSIX_FADV_DONTNEED`. It would empty the cache that reads depend on, and throw away what may be the last good copy.
- Reading only the checksums from the disk in `check-backup`. The digest of the cached pages would then match, and it would call the archive restorable.

## Test

`damage_that_only_the_disk_has_is_found_and_mended_from_memory` in the engine, and `a_check_finds_rot_under_the_page_cache_in_every_file` for archives, both on the simulated disk, which has gained `rot`. `scrub_never_reads_disk.py` uses real loop devices.

## Cost

`verify` and the scrub read the disk even when all is cached, and twice when nothing is: once to check and once to digest. So does the check of an archive. A tester found `check-backup` of a cached archive of 119 MiB 3 to 6 times slower. The rest was not measured.
A rebuild's check uses four threads, since the kernel does not read ahead for it. A file system without direct I/O is read as before.
