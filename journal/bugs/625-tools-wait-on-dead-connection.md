# B625: `abreast backup` never ended if its request's connection was lost

Found by a tester of the operator's tools. 0.3.0 has it too.

## How it showed

A firewall dropped that one connection. The pings on the other went on, so the command waited without end, and a follower silently never had its copy.

## Cause

The tools set no TCP keepalive, and a connection that only waits sends nothing.

## Fix

Every connection of the tools has a keepalive that ends it after 30 s of silence. The client library has no such setting for blocking connections and hides its socket, so `keepalive.rs` finds that by its peer.

## Test

`archive_waits_on_dead_connection.py`, which its finder saw fail.

## Cost

A probe every 5 s on an idle connection. One that is idle through a cut of over 30 s now breaks.
