# B371: a paused export held up its node's rebuild for a minute

Found by a tester of storage, in the review of 0.3.0.

## How it showed

`abreast export` was paused, and its node was rebuilt. The node served nothing for 60 s, where a rebuild took 3.

## Cause

A store closes only once nobody holds its engine, and the export's thread held it while it waited for its client.

## Fix

That wait also ends when the store closes. The export then fails, as one that is reading does.

## Test

`stalled_export_blocks_rebuild.py`.

## Cost

None.
