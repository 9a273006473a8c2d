# B698: a recovery forgets a member that was added just before the rollback

A tester of elections saw it once, and left it as a lead.

## How it showed

A member was added, and etcd was rolled back to just before that under running nodes. After `recover --force` the cluster ran without that member. Time played no part: it took only a rollback by fewer versions than there were nodes to restart.

## Cause

The first node to restart refuses the old value, and writes so into it. That raises the version to the one that the others had seen, so they start on it, raise it further, and save it as their copy.
A recovery takes its members from the highest edition, which was now the old value's.

## Fix

The first refusal notes the edition that it found, as `outdated_at`. Members cannot change while there is a refusal, so a recovery compares the value and its copies by that edition.

Working it out from the refusers' editions would need no field. It was rejected by reasoning: a refuser from another history can have any edition, and would let a stale copy win.

Nodes that never saw the later value could still raise the old one's version before anybody had refused it. That was [B731](731-recovery-ranks-by-version.md).

A crash could also leave a folder that had seen a later value than its copy, since `seen.json` was written first. The copy now goes first, and a crash test in `cluster/src/crash_tests/folder.rs` holds it to that.

## Test

`tests/bugs/failover/recovery_forgets_new_member.py`, which failed before the fix.

## Cost

One more field in the metadata, and only while a member refuses it. The real 0.3.0 starts on a value and on a copy that have it. It then drops the field, so the fix holds only once every member is upgraded.
