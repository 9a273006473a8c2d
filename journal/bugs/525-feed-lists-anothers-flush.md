# B525: a database's feed listed another database's `FLUSHDB`

Found by the scene `feed_of_databases`, before 0.3.0. The scene and the manual were then changed to allow it, which the review of 0.3.0 objected to.

## How it showed

After `MULTI; SET k 1; FLUSHDB; EXEC` in the only database that had keys, `CHANGES` gave nil in all sixteen. Their consumers scanned them again for nothing. A database whose last key the same block had deleted got nil in place of that key.

## Cause

Such a flush is logged as a deletion of everything, with a note of the database that it was for. The note was dropped after any earlier write, since that might have been what had emptied another database.

## Fix

Every flush and swap notes its databases, and a record that deletes everything lists just those. `FLUSHDB` does not delete everything if its transaction has written in another database. It gives its own a new prefix, as it does beside others' keys.

## Test

The scene, without its exception, and more cases in `each_database_is_told_of_its_own_keys_and_flushes`. One case of that had required the nil, and now requires the key, so it fails without the fix. The scene shows the bug only in most runs.

## On the way

With the first form of the fix the scene failed: since B491's fix such a record also deletes the keys that its block had written, and after a swap those were listed in the wrong database. The nil had hidden that. They are skipped. A node of 0.3.0 still lists such a key, where it gave nil.

## Cost

Such a block's flushed keys are deleted in the background. Not measured. No format has changed, and records that 0.3.0 wrote still give nil.
