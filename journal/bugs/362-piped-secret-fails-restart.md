# B362: with a secret from a pipe, nodes exit where they should restart

Found by a tester of the operator's tools, in the review of 0.3.0.

## How it showed

With `--peer-secret-file <(…)`, `recover --force` made every node exit with "it is empty".

## Cause

A node restarts by running its command line again, and the pipe had been drained.

## Fix

Secrets, certificates and the configuration file are all read by one function, which keeps what came from anything but a regular file. A restart hands that on in files that exist only in memory, and names their descriptors in the environment.

## Rejected

Putting the secrets themselves in the environment, where more tools would show them.

## Test

`piped_secret_fails_self_restart.py`.

## Cost

One open descriptor for each pipe, after a restart.
