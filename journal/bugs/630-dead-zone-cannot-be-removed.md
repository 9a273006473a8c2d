# B630: a zone's dead last member cannot be removed

A tester's lead, reproduced by a fixer. 0.3.0 has it too.

## How it showed

With zones one, one and two, the member of zone two died, and writes stopped. `member remove` said that there is no primary.

## Cause

The command went only to a primary with a lease, which takes a backup in another zone. The leader itself would have carried it out.

## Fix

With no such primary, it goes to the leader that is in office. If several members of the other zones are dead, none can leave the sync set first, so the manual's other ways apply.

## Test

`tests/bugs/failover/dead_zone_cannot_be_removed.py`, which failed before, and passed with the leader on 0.3.0 too. A story in `sim/tests/sim/zones.rs` checks the promises meanwhile; it needed no fix.
