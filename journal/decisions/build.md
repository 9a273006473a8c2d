# One profile, for the program and its tests

**Problem.** The program should be built with thin LTO and one codegen unit. But RocksDB takes most of a cold build,
and each of the 40 test binaries pays for LTO again: 14 s or more, even one with no tests in it.

| option | why not, or why |
| --- | --- |
| tests with `--config profile.release.lto=false`, or a profile of their own | Cargo gives RocksDB a new build folder, and a profile cannot set `lto` for one package. Whoever runs `make up` and `make test` would compile it twice. |
| the same, linking the first RocksDB through `ROCKSDB_LIB_DIR` | It reaches into Cargo's folders, and compiles every Rust dependency twice. Not tried. |
| **one profile** | Chosen. The tests also run the code as it is shipped. |

Measured once each, on a machine that was busy with other work:

| | time | CPU |
| --- | --- | --- |
| a cold `cargo build --release`, 12 jobs | 5 min 23 s | 50 min |
| the test binaries after that, 12 jobs | 2 min 12 s | 26 min |
| `.ci/run` in a fresh clone, 16 jobs | 9 min 43 s | 97 min |
| running the tests on 2 cores, built without LTO | 6 min 35 s | |

So on 2 cores, expect a first `make test` to compile for about 40 minutes. For quick work, test one crate with `-p`.

**`protoc`** is needed by `etcd-client`'s build script, which finds it only on the path or by `PROTOC`. A crate that
carries `protoc` cannot hand it to another crate's build script, so `make` installs it. Without it the build says what to install.
