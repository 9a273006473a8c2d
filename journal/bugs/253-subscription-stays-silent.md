# B253: a subscription is accepted that can never get a message

Found by trying the store as a new user would.

## How it shows

`PSUBSCRIBE __keyspace@0__:*` was confirmed, and no event ever came. The same held for every channel but Sentinel's two, since `PUBLISH` did not exist. An application that waits for a message hangs with no error.

## The fix

Refusing every other channel would have been honest, but Sentinel clients subscribe to many that we never use, such as `+sdown`. So [publishing now exists](../decisions/pubsub.md), and any ordinary channel can get a message.
The channels on which only Redis itself would publish are refused: `__keyspace@`, `__keyevent@` and `__redis__:`.

## Test

`tests/bugs/clients/subscription_stays_silent.py`, and the contract's tests of publishing.
