# B146: halfway through a change of TLS, `status` advised a loss, and that lost writes

Found by an attack on the mend of [B132](132-upgrade-advises-loss.md).

## How it showed

Four nodes were restarted one at a time with certificates of a new authority. After the second, the old primary still served with one backup. The restarted nodes offered `accept-loss`, which gave up the writes since.
Turning TLS between peers on or off in that way did the same. The documents allowed a restart of each node in turn for new certificates, and did not mention the authority.

## Cause

Only a refusal in the peer protocol showed that a member runs, and these calls failed before that.

## Fix

An error of TLS itself counts as such a refusal, and so does TLS's alert in answer to a plain call. A node without TLS now answers a TLS greeting with a refusal, which is an error of TLS to the caller.
A connection that is only closed still counts for nothing, since a proxy does that for a node that is gone. `docs/operate/security.md` says how to change the authority.

## Test

`tests/bugs/data_loss/rolling_tls_change_advises_loss.py`. Each of its three cases fails without the fix.

## Cost

No loss can be accepted while a member runs whose certificate is not accepted, or while something else answers TLS at a dead member's address. Stop that first.

## Attack

The change of authority in `docs/operate/security.md` lost nothing, and gave no advice of a loss. With TLS on, `accept-loss` worked when two nodes were killed, and after the two with the old authority were stopped.
While those ran it did nothing, though its reason, "the cluster can go on without a loss", says less than the status above it. `docs/operations.md` still said that they count as gone, and was corrected.

## An upgrade that turns TLS on

A node of an earlier build without TLS hangs up on a TLS greeting in silence, and so still counted as gone. Now a caller that is hung up on calls once more, without TLS, and says only that its protocol is 0.
Every build refuses that in words, and a proxy does not. Nothing else is sent on that connection, so it is no way round TLS.
`an_earlier_build_without_tls_is_told_from_a_node_that_is_gone` in `link/tests/hostile.rs` shows it. The cost is a second connection for each such call.

**Attack on the question to earlier builds.** It held against a real `a240445`, with TLS turned on, turned off, and a new authority.
