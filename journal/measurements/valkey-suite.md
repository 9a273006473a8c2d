# Why tests of Valkey's own suite fail here

Of the 1,403 tests of Valkey 8.0.1's data commands, 1,271 passed, and 99 needed a command that Abreast lacks.

The counts are of a build before 0.3.0, which lacked most of the newer commands.
The tests are unchanged, but they run under our harness, `scripts/valkey-suite.tcl`.
That answers the requests that tune or inspect Valkey's encodings, and ends a test at the first command that Abreast lacks.

| unit | passed | needs a command that is not here | other |
| --- | --- | --- | --- |
| string | 79 | 3 | |
| incr | 31 | 1 | 1 |
| hash | 72 | 3 | |
| set | 114 | 5 | |
| zset | 316 | 6 | |
| list | 267 | 13 | 5 |
| stream | 48 | | 9 |
| stream-cgroups | 39 | | 12 |
| sort | 53 | 1 | |
| expire | 58 | 9 | |
| scan | 21 | 3 | |
| keyspace | 57 | 1 | 1 |
| multi | 27 | 32 | 1 |
| protocol | 19 | 6 | |
| pubsub | 29 | 1 | 2 |
| tracking | 41 | 15 | 2 |
| **all** | **1,271** | **99** | **33** |

Nearly all of the 99 need `DEBUG`, or `CONFIG SET` of something other than notifications. The other 33:

| test | why it fails |
| --- | --- |
| INCR uses shared objects in the 0-9999 range | It inspects Valkey's reference counts. |
| Regression for pattern matching very long nested loops | Valkey gives up on a pattern of 50,000 stars and reports no match. The key does match, and we return it. |
| five of `list` | Two want an error for `LPOS … RANK` of -2^63, one has a hexadecimal timeout, which the build of that run refused, and two want other counts in `INFO`. |
| 21 of the two units for streams | Most want what came after Redis 7.0, such as `XREAD +` and other errors for a deleted stream, or follow such a test that has left a client blocked. Two count what `LIMIT` trims. `stream` does not finish. |
| four of `pubsub` and `tracking` | One unsubscribes inside `MULTI`, one wants Valkey's `NOSUB`, one wants a field of `INFO`, and one follows a failed test. |
| Nested MULTI are not allowed | Valkey 8 then refuses the `EXEC`. Redis 7 runs it, and so do we. |

Of the tests that need `DEBUG`, those that only use it to pause the sweep were also run once without it. Five fail: two look for an expiry within 2 ms, two count keys that have
expired and are not yet deleted, and one wants Valkey 8's error for `SCAN … TYPE` with an unknown type, where Redis 7 finds nothing.

Of its units `scripting` and `functions`, 404 tests pass and 195 need a command that is not here, most often `DEBUG`. Run them alone with `scripts/valkey-suite.sh /path/to/valkey 7000 scripting functions`.
The other 62 fail: 17 want Valkey's wording of an error; 23 want what came after Redis 7.0 (`os.clock`, `WAIT` in a script, `SCRIPT SHOW`); 5 want `ACL` or a field of `INFO`;
and 17 follow a test that needed a missing command, and depend on what that would have left.

Redis 7.0.15's units for streams, publishing, functions, bits and geo were also run once, through the same harness. 321 tests passed and 7 failed, on `CONFIG SET`, `INFO` or the order of an unsorted search.

The 350 cases of tair-opensource/resp-compatibility were those of its `cts.json` at `ed92742`.
