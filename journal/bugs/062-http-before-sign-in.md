# B62: HTTP was not refused before signing in

Found by the review of a240445.

## How it showed

With passwords on, a browser's POST could try passwords and then run the rest of its body (`tests/bugs/requests/browser_post_runs_commands.py`).

## Cause

Only the code for clients that have signed in looked for `POST` and `Host:`.

## Fix

The code for strangers does too, and closes the connection.

## Test

`a_stranger_that_speaks_http_is_closed_before_its_body_is_read`, in `crates/abreast/tests/security/users.rs`. It fails without the fix.

## Cost

None.

## Attack

Only read, and its script run again. Nothing was found.
