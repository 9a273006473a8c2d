# B373: jobs that are popped under `ONCE` stay on disk

Found by a tester of the operator's tools, in the review of 0.3.0.

## How it shows

200 MiB of jobs leave the disks nearly full. A worker pops them all with `ONCE … BLPOP`, and goes on polling. The database is empty and no pop can be repeated, but the store keeps 200 MiB and refuses writes for good.

## Cause

A long reply lies in a ring of 1,024 slots, and was overwritten only by another *long* reply. Each poll renewed the client, so no sweep freed them.

## Fix

A long reply is deleted by the write that moves the window past its number. A step of one deletes that slot unread. A longer step reads the groups that it passes, to see which replies were long.

Bounding the replies by bytes was rejected: the contract says that 1,024 numbers are remembered. So popped data keeps its room until then, or until its client has been idle for ten minutes.

## Test

`popped_jobs_keep_disk_full.py`, in which writes are taken again after 2 s, and `a_long_reply_is_deleted_as_soon_as_it_leaves_the_window`, for steps of 1 to 5,000.

## Cost

A client that has ever had a long reply logs one more deletion with each write. If it skips numbers, it reads one small object for every four, and 257 at most. Not measured.
Replies that 0.3 left behind go as a client that counts in ones passes their slots, or when it is forgotten.
