# B720: any local user could read a node's data and its hash secret

Found by a review of the manual's notes, one of which said to run nodes with a umask of 077.

## How it showed

Under the usual umask of 022, a node with a password made a folder with mode 755. Its log and `node.json` were readable by all.

## Cause

Only `backup` and `export` set a mode. Everything else took the process's umask.

## Fix

The program sets its own umask to 077 before it does anything else. That covers every command, and any file that a later change adds.
A mode at each call was rejected: files are made in five places outside `vfs`, and the next would forget.

For folders that exist, a starting node takes other users' rights from its own entries. Closing `log/` and `store/` covers what is in them.
The folder coordinator does the same for its versions, each of which has the hash secret.

The folder itself keeps its mode. It may be a mount point, a home, or a volume that belongs to another user, and `abreast up --dir /tmp` as root must not close `/tmp`.
Refusing an open folder, as PostgreSQL does, would have stopped every rolling upgrade.

## Test

`crates/abreast/tests/security/files.rs`.

## Cost

A job that reads a node's folder, or the output of `bench`, must run as the same user. Under a default ACL the kernel ignores the umask, so only the start's closing applies there.
