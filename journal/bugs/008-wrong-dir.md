# B8: a wrong `--dir` deleted somebody else's files

Found by the review of a240445.

## How it showed

`tests/bugs/data_loss/wrong_dir_deletes_scratch.py` starts a node on a folder like a home folder. The node deleted `scratch/`, and moved `log/` and `store/`.

## Cause

A folder with no sound `node.json` was taken for a new one, or for a node's own whose label had been damaged.

## Fix

`Folder::lock` looks at such a folder before it makes even the lock. It goes on in two cases, and otherwise refuses and names the entry that is in the way.

- A node has run there: it has `lock` or `node.json`, and a segment of the log or `store/lineage.json`. So a damaged label still starts, whatever an operator has put beside it.
- It holds only `lost+found`, hidden files, and the names that a node makes, inside `log/`, `store/`, `scratch/` and `kept/` too. That covers a new folder, and a first start that was cut short.

## Test

`crash_tests::folder::a_folder_that_was_never_a_nodes_is_refused_untouched` tries nine folders, and fails without the fix.
`a_new_folder_starts_and_so_does_a_nodes_own_without_its_label` and the crash tests of the folder hold the other side.

## Cost

A node's first start now needs a folder with no other visible file in it, such as its configuration. Later starts do not mind. No format changes.

## Attack
Its script passes. The rule was read, and no way round it was found. No other folders were staged.
