# One guard of files

In force.

## The problem

Three mechanisms put back files that other programs delete or rename, each written for one bug.

| for | it had |
| --- | --- |
| the log's segments | a file that is on disk or in memory, and its own swap of each segment's handle |
| the pool and the runs | a swappable set of handles, a lock against changes, and a check that the copy is still there |
| the small files | a file system that remembered what was renamed into place |

Each lacked something that another had. The log did not check that its copy was still there when it opened it, and would have gone on in a new empty file. A run's handle stayed on the deleted file, which kept its room. Only the pool checked that the folder had not been moved just before it copied.
A new file format would have needed a fourth.

## Options

| option | verdict |
| --- | --- |
| One guard for the whole node, with its own thread | Rejected. The engine and the log are also used without a node, and the guard would have to know that old segments are not worth their room, and that a pool which does not fit must not be begun. |
| A type of file that an owner asks for | Rejected. It shares the copy, but a new format must remember to use it. |
| A file system in front of each owner's | Chosen. Whatever is opened through it, or renamed into place, is covered. |

## What was built

`vfs::Guard` follows its owner's calls. It finds what is lost, copies it while changes wait, and moves every handle to the copy. The log, the pool and the data folder each have one.
They keep only what is theirs to know: which segments a start needs, whether the pool has room, and when to look.

## What it does not do

- Bytes that are cut off an open file are gone, and only the format can tell that a write has since hidden the cut. So the log still finds its own holes, and passes them with a checkpoint.
- The manifest is written from the tree's state, as before, since it must follow the pool.
- The lock and the reserve are made afresh. A copy would not be locked, and would be hollow.
- The pool keeps its lock against changes. Its writes are timed to judge the disk, and a wait inside the guard would count as a hung write.

## Cost

It is more code than what it replaced, since a handle has to pass on every call. A read of the pool makes one more indirect call, and a write to the log takes one more lock, which nothing else holds. Neither was measured.
