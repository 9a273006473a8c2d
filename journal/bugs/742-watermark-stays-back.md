# B742: an idle primary does not renew a watermark that went back with etcd's folder

A tester of real processes found it.

## How it showed

Two nodes saved 20 writes. etcd's folder was put back, with the same value and an older watermark. The cluster was idle, and `status` showed no trouble. Much later both disks were put back, and the writes were gone without a word.

That is three memories, but nothing told an operator that the first was still unsound.

## Cause

Running nodes never read the watermark. The primary renewed it only after a restore that etcd's stamp shows.

## Fix

A primary raises it anew whenever etcd answers after 5 s of silence, or after a pause that its clock may have missed. Its touch does not tell, since a lease keeps that.

Reading the watermark with every poll would also do, at the price of a second request a second. This costs one write after each long outage.

## Test

The story that `BelieveWatermarkKept` breaks, in `sim/tests/sim/losses/witnesses.rs`.
