# B89: a wrong primary served while the log was audited

Found by a review of the fix for B21.

## How it showed

`tests/bugs/digests/wrong_primary_serves_during_audit.py` spoils a new value in the primary's memory, and makes the audit slow. Both backups agreed against the primary, and it went on serving the value.

## Cause

Until an audit ends, a primary with bad memory looks the same as backups that share a bug in replay (B21). To stop it would have elected one of those.

## Fix

A node is *outvoted* while its digest is contradicted and no other node has it (`cluster/digests/disputes.rs`). It then answers every data command with `TRYAGAIN`, and deletes no expired keys.
But it keeps its role, its lease and the log's time, so nobody is elected, and the backups go on serving. That ends with the first audit on any node: it serves again, or is rebuilt.

It takes two nodes against it, or one if no other that is up has yet to give its digest. So a wrong backup does not stop the primary by being the first to speak. The rule is the same for backups,
so of two nodes that differ, neither serves. It is applied as each digest arrives.

A digest does not say which keys differ, so all are refused. There is no time limit, since that would only bring the wrong value back.

## Test

In `digests/tests.rs`: `during_an_audit_a_node_that_nobody_bears_out_serves_no_data` and `an_outvoted_primary_goes_on_once_any_audit_upholds_it_or_its_own_is_impossible`. Both fail without the rule.
The script covers the real driver, and fails on 37dc8b3. Its mode `write` also requires that an `INCR` is refused, and that the backups go on serving.

## Cost

Availability: no writes, and no reads on the primary, for one audit. That took 1.9 s for 750,000 objects, and by estimate takes about a minute for the largest checkpoints.
A right primary pays that too if all its backups are wrong, or the only one that is up. While digests agree, nothing is refused, and a request reads one more flag: not measured.

## What remains

- The value is served until its checkpoint has been compared, since nothing shows it before.
- A node whose own log cannot be audited goes on, as in B21, until another's audit ends. So does a primary that only one backup contradicts, until a second that is up has got there.
- Backups that all share one bug in replay serve reads until the audit ends.

## Attack

A tester held the audit back on three real nodes. Meanwhile the primary, both backups or all were restarted, a backup was killed, emptied or rebuilt, or `switchover`, `backup` or `trust` was run.
Emptying or rebuilding a backup brought the wrong value back, and a `trust` of the primary was overturned. Both are [B111](111-outvoted-primary-serves-again.md).
In the other cases no node served the value. After a restart of both backups, neither serves until the audit ends.
