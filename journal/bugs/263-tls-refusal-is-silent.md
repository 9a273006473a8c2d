# B263: TLS clients beyond `--max-clients` were refused without a trace

## How it showed

`tests/bugs/clients/tls_refusal_is_silent.py`: a caller that found no room saw only a failed handshake. Neither `INFO` nor the log showed a refusal, so it looked like a fault of the certificate or the network.

## Fix

`rejected_connections` in `INFO` counts every caller that is turned away for want of room: with TLS or without, refused on arrival or displaced from the lobby. The log warns of them once a minute, and names the limit.

## What remains

The caller itself is still told nothing. Telling it would take a handshake, and so the place and the memory that are short.
