# B538: a blocking command of the Python package that every node refuses never ends

Found by a tester of the clients.

## How it showed

With `catch_up=1.5` and a position that no node reaches, `xread(block=2000)` was still trying after 20 s, for a `timeout` of 3 s. 0.3.0's package gave up, so the fixes for blocking commands caused this.

## Cause

The timeout started again for each second that a node held the request, even if it held it only to refuse it.

## Fix

After `-TRYAGAIN`, renewals count for no more than the command's own wait.

## Test

`tests/bugs/clients/python_blocking_read_ignores_timeout.py`. Its finder saw it fail on the build before the fix.

## On the way

Capping all renewals would end a worker's pop at its second failover.

## Cost

None.
