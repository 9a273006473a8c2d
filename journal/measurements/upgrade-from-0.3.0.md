# Upgrades from the real 0.3.0, and back

`tests/bugs/operations/upgrade_and_roll_back.py` follows [the manual](../../docs/operate/upgrading.md#a-rolling-upgrade) on four nodes with one etcd, and then rolls back the same way. Half way in each direction it hands over to the other release, and kills that primary.
Six clients write blocks, and one for each node reads. After each restart `status` must be clean and `verify` must pass.
No acknowledged block may be missing, doubled or out of order, and no refused one there. No read may be torn, go back on its node, or be over 2 s stale.

Each row is one run of a `quick` build, with data in memory, on four cores of a busy machine. `finish-upgrade` was not run, since the format level is the same.

| build | blocks saved | in doubt | reads | longest gap in writes at the two kills | at all other times | faults found |
| --- | --- | --- | --- | --- | --- | --- |
| `6018b487`, with the fixes of B635 to B637 | 22,126 | 12 | 11,288 | 0.64 s | 0.26 s | none |
| `4b759c38` | 16,056 | 18 | 9,051 | 0.86 s | 0.30 s | none |

The script reports only its four longest gaps. We take the two longest for those of the kills.
