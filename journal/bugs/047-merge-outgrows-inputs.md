# B47: a merge wrote several times what it read

Found by the review of a240445.

## How it showed

After the writes had changed their kind, the merge of a hash of 120 MiB needed over 700, and failed again and again (`tests/bugs/disk_space/merge_outgrows_its_inputs.py`).

## Cause

A merge encoded every small value again with the newest dictionary, which was trained on the newest writes alone.

## Fix

A merge first tries the newest dictionary on 64 blocks of each input that has another. Data keeps its own if it would grow by over a sixteenth of the merge, or at all on a disk that is short.
Choosing one dictionary for the whole merge would not do, since a partition may hold two kinds of data. So a merge writes a run for each dictionary that it keeps (`engine/src/lsm/outputs.rs`).
A merge that is due only for the number of runs writes fewer than it reads, so merging ends.

## Test

`a_merge_writes_no_more_than_it_reads_whatever_the_newest_dictionary` in `engine/tests/engine/full.rs` has two old kinds, a clear and older members in one partition, and compares with the model. It failed without the fix.

## Cost

Up to 64 more reads for each input with an older dictionary, and a few more runs in a store whose data has changed its kind. Not measured. No format has changed.

## What remains

The trial is a sample. A merge that is due only for the number of its runs, each of another kind, moves the smallest to another dictionary.
So a merge can still write somewhat more than it reads. That breaks no promise: no answer changes, and one that does not fit frees what it has written and holds up no checkpoint ([B46](046-unfit-merge-ends-checkpoints.md)).
A merge that is due for its garbage is not of that kind, and may keep every dictionary.

## Attack

The fix held, and its script passed. The engine's tests were run with three in four dictionaries kept whatever their growth, which split over 500,000 merges. The comparisons with the model and the crash tests passed, and all merging ended.
Five tests of damage failed, only because their specimen then has seven runs and they expect six.

Two costs were found by reading, and not staged. The filters' errors between a merge's outputs count as garbage. So on a disk that is short, such a partition may be merged after every checkpoint.
And a merge of two runs of a few objects each may be due again at once, until the partition gets another run. Both became [B101](101-merged-again-for-nothing.md), which is mended.
