# B513: the Python package moves to another cluster that has a dead member's address

Found by a tester of the clients.

## How it showed

A backup died, and a node of a staging cluster got its address. At the next switchover the package asked that address for the primary, and had its writes acknowledged by staging.

## Cause

It believed any node that knew a primary. Since B348's fix it did not even compare the master's name.

## Fix

`INFO server` has `cluster_id`. A `Cluster` keeps the first id and the first name that it meets, checks the id on every new connection, and passes over a node that differs or answers its questions with an error.

## Test

`tests/bugs/clients/python_writes_to_other_cluster.py`, which fails on the package before the fix.

## On the way

Following a majority of the members to a new id would carry an application through a restore. But positions and the feed do not carry over, and several addresses can be reused at once. A new process still believes the first address that answers.

## Cost

One more round trip for each new connection. After a restore, applications need a new `Cluster`.
