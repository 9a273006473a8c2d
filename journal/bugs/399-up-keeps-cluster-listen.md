# B399: `abreast up` failed if the file had `cluster-listen`

Found by a tester of deployment, in the review of 0.3.0.

## How it showed

All nodes tried to listen on that one address.

## Cause

`up` replaced every other address, but this one only with `--cluster-port`.

## Fix

The file's port counts as `--cluster-port`.

## Test

`tests/bugs/operations/up_keeps_cluster_listen.py`, which fails on 0.3.0.

## Cost

None.
