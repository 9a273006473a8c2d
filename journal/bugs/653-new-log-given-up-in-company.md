# B653: a restarted backup gives up its new log if it hears a node that is of no help

Found by a tester of the second fix of [B584](584-new-log-is-given-up.md). It is a way round that fix.

## How it showed

Of four nodes, two had been left behind and one was down. One of the two began its log anew, and confirmed writes with the primary. Power was cut during its copy.
The two started 10 s before the primary. The backup set its new log aside after 5 s, and counted as having lost data.
So three nodes, among them the whole sync set, elected nobody, though no disk was harmed. `accept-loss` went on, and lost nothing.

## Cause

`should_await_others` keeps the log only while no member at all is heard. Going back gains nothing here either, since no election follows without an operator.

## Fix

A log that may have confirmed writes is given up only once an operator has accepted a loss, on any node. So whom the node hears no longer matters, nor whether it has restarted.
The rule is now the state machine's (`should_go_back`), and `should_await_others` is gone. [B652](652-lone-new-log-waits-for-ever.md) has the rest, and the cost.

## Test

`tests/bugs/disk_space/new_log_given_up_in_company.py`, which fails on the build before. The simulator's `a_new_log_that_has_confirmed_writes_waits_for_the_primary_to_return` catches the old rule, `GoBackUnasked`.
