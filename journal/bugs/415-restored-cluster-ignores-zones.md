# B415: a restored cluster acknowledges writes that are in only one zone

Found by a tester of the operator's tools, on 0.3.0, after its review.

## How it showed

A cluster in three zones was restored from an archive, and the first node's zone was cut off. It acknowledged 100 of 100 writes, which the loss of that zone took.

## Cause

A cluster that has served without zones may go on so for a while. That was told by a floor in the metadata, and `restore` sets one.

## Fix

It also takes a sync set of more than one, which only taking office makes.

## Test

`restored_cluster_ignores_zones.py`, and the test in `placement.rs`.

## Cost

A restored cluster with zones takes writes only once a copy has reached another zone.
