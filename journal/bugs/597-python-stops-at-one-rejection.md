# B597: the Python package raises one node's `AuthenticationError`

A tester read it in the code, and its fixer reproduced it.

## How it showed

One backup's file of users was out of date. 11 of 20 reads raised, though the other backup and the primary would have served them.

## Cause

Only the search for the primary passed over a node that rejects the password.

## Fix

Requests and `Changes` do too. The error is raised once every node that could serve has rejected the request twice, with the roles looked up in between.

## Test

`tests/bugs/clients/python_stops_at_one_rejection.py`, which fails without the fix.

## Cost

If the primary alone rejects the password, a write raises 50 ms later.
