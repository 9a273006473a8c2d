# B342: after the authority was rotated, a follower ran on and archived nothing

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

The authority was rotated as the manual says, in the follower's file too. At its node's next restart it got `UnknownIssuer` from every node, and waited for ever.

## Cause

It read the authority once, and took every error of TLS for an outage.

## Fix

It watches `--tls-ca` and `--password-file` as a node watches its files, so a pipe is still read only once. A rejected certificate counts as a refusal, so a follower that nobody lets in exits, and its unit fails.

## Test

`follower_stalls_after_authority_rotation.py`.

## Cost

It reads the two files for each request.
