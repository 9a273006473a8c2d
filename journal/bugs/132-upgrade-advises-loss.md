# B132: halfway through an upgrade, `status` advised a loss, and that lost writes

Found by a tester of the operator's tools.

## How it showed

Four nodes of `a240445` or `37dc8b3` were upgraded one at a time, under load. After the second, the old primary still served with the last old backup. The upgraded nodes said that there was no primary,
and offered `accept-loss`. That gave up about 4,800 acknowledged writes: all since the second node had stopped. A rolling change of the peer secret did the same.
The documents said that a rolling upgrade does not cross a change of protocol, but gave no other procedure, and the command does ask that the missing nodes be stopped first.

## Cause

A member that refused the handshake counted as unreachable, and after 5 s as gone.

## Fix

One that refuses for its protocol or its secret is running. It counts as one that is [opening its data](011-forced-election-too-soon.md#attack), so no election is forced. `status` names it, in the place of the advice to accept a loss.
`docs/operate/upgrading.md` has [the procedure](../../docs/operate/upgrading.md#from-02).

## Test

`tests/bugs/data_loss/rolling_change_advises_loss.py`, which fails without the fix. It changes the secret. Given an earlier build it upgrades from that, and passed by hand from both.

The procedure was tried from both builds on etcd, under load, with a few MiB of data. No write was lost, and writes stopped for 2.4 s, or for 3 s if all nodes were stopped at the same moment.
Upgrading one node after another, and ignoring `status`, lost none either. Writes then stop from the third node until the last has been upgraded.

## Cost

If another cluster's node has taken the address of a member that is gone, and has another secret, it must be stopped before a loss can be accepted.

## What remains

The earlier builds cannot be changed, so a node that has not been upgraded may still give that advice.

## Attack

A change of TLS that was made one node at a time still lost writes: [B146](146-tls-change-advises-loss.md).
