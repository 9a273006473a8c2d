# B221: a join of three copies depends on which sorts first

**Found by** a tester, in an attack on the fix for [B203](203-join-takes-first-choice.md), which caused it.

## How it showed

Two logs had 64 bytes of garbage and a flipped bit, and the third two flipped bits. No two could be joined. The cluster stopped, unless the third sorted first.

## Cause

The search by parts divides the places where the others differ from one copy, so its choices depend on that copy. Each node used to begin from its own, and one succeeded. Since B203 all began from the same.

## Fix

With more than two copies, `mix` in `log/src/disk/joining.rs` searches by parts from each. Every node still tries the same choices, and takes a join only if no other passes.

## Test

`three_copies_are_joined_whichever_sorts_first` in `joining.rs`, and `tests/bugs/log_repair/join_is_missed.py three`.

## Cost

One more search for each further copy, with its time ([B207](207-large-torn-write-holds-up-restart.md)) and its odds of a wrong join. Those were spread over the nodes before B203. No format or message changes.

## Attack

A tester ran the first case again, and eight random kinds of damage, and found no fault in this fix.

## Outcome

This search has been replaced by [checks for each piece](../decisions/log-checks.md). The script still guards the same damage.
