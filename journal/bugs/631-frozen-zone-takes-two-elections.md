# B631: a zone whose disks all hang takes two elections

A tester's lead, reproduced by a fixer in the simulator. The tester saw it on 0.3.0.

## How it showed

The primary gave way to its neighbour, whose disk hung too. There were no writes for 7 s.

## Cause

A write that hangs is not shipped. So the neighbour had nothing to sync, and looked as fit as any.

## Fix

A leader that gets nowhere prefers a successor outside its zone, among those with the same faults.

## Test

`a_zone_whose_disks_all_hang_costs_one_election` in the simulator fails in every seed under `GiveWayInOwnZone`, the old rule. The fix has not been tried on real frozen disks.
