# B605: a cut-over from a replica that lags, or is cut off unawares, exits with 0

**Found by:** A tester of the operator's tools. 0.3.0 has it too.

## How it showed

The source was a Redis replica whose link to its master had stalled. The cut-over said that it had caught up, and lacked the master's last 100 writes.

## Cause

The fix of B402 believed `master_link_status:up`, which Redis says for a minute of silence, and however far it lags.

## Fix

The cut-over's goal is the offset of the master at the head of the chain. It is asked with the source's credentials, and believed only if it has the source's history.
If it cannot be asked, the source must hear from it after the signal, and then be idle for a second. That proves less: a link with seconds of delay and sparse writes could pass. To refuse every such source was rejected, since hosted replicas often hide their masters.

**Cost.** Nothing if the source is a master. From a replica whose master cannot be asked, a cut-over waits for the next ping, up to 11 s by Redis's default, and fails while writes go on.

## Test

`tests/bugs/migration/cut_over_from_silent_replica.py`, plain and with `hidden`. Both were seen to fail without the fix.
