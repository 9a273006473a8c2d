# B357: with spaces in the list of etcd's addresses, only the first is used

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

With `etcd://a:2379, b:2379, c:2379/albums` all looked well, until the loss of machine a left no failover.

## Cause

Any text passed for a host, and an endpoint that could not be resolved was skipped without a word.

## Fix

- One parser reads every address that other machines are to call: etcd's endpoints, members and `advertise`. It drops white space around one, and refuses what is no host name or IP address, and port 0.
- An endpoint that is listed twice is refused, and so is a new member with another's address.
- A typo can be a well-formed address. So each node reads the metadata from each of several endpoints every 2 s, and `status` names those that fail.
- By reading, an endpoint that belongs to another etcd answered "no such key" and was then kept for good. Such an answer is now taken only once the others have had 0.7 s.

## Test

`spaced_etcd_list_has_no_failover.py`, the tests of `address.rs` and of the coordinator's crate, and `an_address_that_cannot_be_meant_is_refused`.

## Cost

One more connection to each endpoint, and a read on it every 2 s. Not measured. Short forms such as `127.1` are refused.
