# B192: one clock that is ahead and a one-way cut refuse all deadlines

Open. **Found by** a tester who attacked the fix for [B186](bug-186-deaf-backup-counts-as-prompt.md), which caused it.

**How it shows.** One node's wall clock is ahead, and another node does not hear the primary. Commands that set a deadline are refused from 2 s into the cut until it clears, 4 times in 4. That breaks P33 and P114.

**Cause.** Since B186, the reading of a backup that sends no echo may be any amount late, so it no longer outvotes the clock that is ahead.

**Fix.** None has been tried yet. B186's fix stays, since a lock with two holders is worse than a refusal.

**Test.** `tests/bugs/deaf_backup_refuses_deadlines.py`, which is expected to fail.
