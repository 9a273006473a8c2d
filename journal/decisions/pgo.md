# Profile-guided optimization

**Decision.** `make release` [builds with PGO](../../scripts/build-pgo.sh), after [training](../../scripts/train-pgo.sh) on mixed traffic. `make up` and `make test` do not. Link-time optimization stays thin.

**Problem.** A request runs through over 100 KiB of code, and its profile is flat. That is where the layout of code and the choice of what to inline matter most, and hand tuning least.

## Measured

Four nodes and the load on 32 cores, at `abcc7d85`. Two runs of 6 s each, in turn, at 300,000 writes a second, and one of 8 s flat out. The host took between 2 and 9% of the machine.

| build | the primary's client threads, µs a write | the whole primary | a backup's client threads | the whole backup | ceiling, thousands a second |
| --- | --- | --- | --- | --- | --- |
| thin LTO | 13.2; 13.2 | 17.4; 17.3 | 3.2; 3.4 | 7.7; 7.9 | 484 |
| fat LTO | 13.6; 13.4 | 17.6; 17.4 | 3.5; 3.4 | 7.9; 7.8 | |
| **thin LTO and PGO** | **11.1; 10.1** | 15.2; 13.8 | **2.6; 2.4** | 6.8; 6.1 | 591 |

So PGO saves 13 to 22% of a node's CPU, and fat LTO nothing. The generator is in the same program, and gained 4 to 15%.

The photo workload is part of the training, with other seeds and on far smaller nodes. Traffic that is unlike any of the training will gain less. That is why the training also has every family of commands,
requests that are not pipelined, deadlines, `WATCH` and a script. It has no TLS, whose cost is mostly in assembly. The C libraries, Zstandard among them, are not profiled.

## Where it goes

| option | |
| --- | --- |
| in `make up` and `make test` | Two builds and the training take 7 minutes on 32 cores, and need `llvm-profdata` in rustc's version. That is too much for a first try, and for CI. |
| a profile kept in the repository | It would cost nothing to use. But it names functions by hashes that change with the compiler and the dependencies, so it would go stale without a sign. Not tried. |
| **a target of its own** | Chosen. The price is that the Rust tests run the same source with other inlining. `tests/bugs/run target/pgo/abreast` tests the program itself. |

## With data beyond memory

Three pairs of 400 MiB nodes ran at once on eight cores, at 35,000 writes a second each, with full pages of comments. The cores were overloaded. One run, in µs a write:

| build | the primary | its client threads | the backup | its client threads |
| --- | --- | --- | --- | --- |
| no PGO, a few commits older | 47.0 | 27.5 | 35.1 | 14.3 |
| **PGO** | 40.7 | 23.1 | 30.5 | 10.5 |
| PGO, also trained for 40 s on 30,000 albums | 40.7 | 22.9 | 28.8 | 10.3 |

We had guessed that the training's nearly empty albums would leave the paths of a long run cold. They do not, so the training stays as it is.

`-Ctarget-cpu=x86-64-v3` gained nothing without PGO: a primary took 27.3 and 28.3 µs with it, and 28.1 and 26.2 without.
