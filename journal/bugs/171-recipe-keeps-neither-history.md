# B171: the recipe for two histories, read plainly, kept neither

**Found by** a tester of the operator's tools.

**How it showed.** Nodes had served on an old state of the coordinator, and those with the other history had halted. The guide said: "Accept the loss to keep theirs. To keep the other, empty their folders first."
An operator who emptied them and then accepted the loss got a cluster with no keys, 5 times in 5. The wanted history was left only in `kept/`.

**Cause.** The row left out that the value must be made anew, without which the halted nodes do not start. `status` said so, and `accept-loss` truly named position 0.

**Fix.** The row gives every step, in order. The program is unchanged: going on without the halted nodes is what `accept-loss` is for.

**Test.** `tests/bugs/data_loss/two_histories_recipe_keeps_neither.py` takes its steps from the row. It failed on the old one.

**Cost.** None.

**Attack.** It held for both choices, in both rows.
