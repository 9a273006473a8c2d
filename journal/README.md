# The journal

Why things are as they are. The README and docs/ say what holds now. An entry here is of its time.

| folder | what it holds |
| --- | --- |
| [decisions](decisions/README.md) | one file for each key decision: the problem, the options that lost, and their numbers |
| [measurements](measurements/README.md) | runs, reviews and checks |
| [bugs](bugs/README.md) | `NNN-name.md` for each numbered bug: how it showed, its cause and its outcome |

B1 to B79 come from a review of a240445. The later ones were found while those were mended and tested. B142 turned out to be B138.

`scripts/index-journal.py` writes each folder's index from the entries' first lines. It takes a bug's state from `tests/bugs/cases.txt`.
