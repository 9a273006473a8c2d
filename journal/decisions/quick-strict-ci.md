# A CI that is strict, and runs many tests at once

## The problem

CI took about 40 minutes on 32 cores, and mostly left them idle. It ran one Rust test program at a time, and six bug scripts.
It was also too lenient: `tests/bugs/run` exited with 0 when a mended case crashed, timed out or was skipped. More parallelism would therefore have dropped tests silently.

## Where the time goes

Measured on c0f0f06 and the commits just after it, on 8 cores of a machine that was busy with builds (load 80 to 190 on 32 cores). So wall times are too long, and peaks too low.

| work | wall time, summed | CPU time | cores on average |
| --- | --- | --- | --- |
| building 50 test programs, cold | | 50 min | |
| 796 Rust tests that start no real cluster | | 31 min | |
| 298 Rust tests of real clusters | 25 min | 16 min | 0.64 |
| 373 script cases | 114 min | 77 min | 0.68 |

Five tests take over half of the second row's CPU time. The scripts mostly wait: 233 of them never used more than one core in any second.

## What was done

| change | what it gains by itself |
| --- | --- |
| One test program each for five crates | 35 programs became 7, and each pays for link-time optimization. The time saved was not measured. |
| Tools, lint and the second build run beside the build | In a fresh clone on the busy machine they took 1, 6 and 6 minutes, all within the build's 10. |
| nextest, with cores reserved for each cluster | By the sums above, about 4 minutes on 32 cores, for an estimated 13. |
| Up to 24 scripts at once, longest first | Replaying the busy machine's costs through the scheduler gives 9 minutes, for an estimated 19. |

## Options

**How to keep timed scripts apart.**

| option | why not, or why |
| --- | --- |
| Pin each script to cores of its own | Not built. Three nodes on one core meet fewer races, and size their thread pools differently, so the tests would change. |
| Admit cases until their peak cores fill 7/8 of the machine | Built first. The peaks sum to 14,300 core-seconds, so it needs 8.5 minutes, before the cases that run alone, and leaves the cores over two thirds idle. |
| **Admit up to 4/3 of the cores, less two, by peaks** | Chosen. A case uses a third of its peak on average, so the machine stays under half busy. |

The evidence for that load is a harsher run: six cases at a time on 8 cores, whatever their costs, beside the builds. All 335 mended cases gave the right answer there on c0f0f06.

**Where the costs are kept.** Columns in `cases.txt` were the plan. But a program writes the costs and people write the cases, so each new measurement would conflict with every open branch.
They are in `costs.txt`, and a case with no line there gets ample room.

**What may run twice.** Only a case that says it could not set its scene, since it has judged nothing. A crash may be the bug itself, so it fails at once.
Many old scripts report any exception as "no scene", which is a gap: the first attempt's output is therefore always printed. An open case never fails the run, since many of those are races.

**Tests without link-time optimization** would shorten the build, but they would no longer run the shipped code, and `make up` and `make test` would not share a build. That profile, `quick`, is for daily work only.

**The harnesses' own limits stay.** nextest makes them idle, but `cargo test` still needs them.

## Tests that find a thread by its name

| test | if no thread has the name |
| --- | --- |
| four scripts with a preloaded library | They passed with no fault. Now the library notes that it met its thread, and a pass requires that. |
| `allocator_runs_out_of_arenas.py` | It now looks for the thread first. |
| `slow_holder.rs` | It asserts that there are none, which a new name would satisfy. It now also makes one, and must count it. |
| the others | They already failed: each waits for the thread, or asserts the fault's effect. |

The first version of that check had a race, which gave B89 no verdict in three runs of three: the script has its answer before the audit's first read. The check now waits for the thread.

## What went wrong

- The first measurement of memory missed the disks that scripts mount in their own namespaces, and put B45 at 1 GiB where it takes 10. It now looks through the scripts' own processes.
- nextest has a fourth limiter to disable: the clients' tests installed their libraries once in each process. When the pinned versions changed, several cleared the same Python environment at once. The install script now takes a lock, and does not clear.

## The first whole run

On `a06b983`, from a fresh clone on 32 cores with the system's packages installed, it passed in 15 min 7 s.

| stage | time |
| --- | --- |
| build, with tools (0:33), the second build (1:25) and lint (1:31) beside it | 3:26 |
| 1,221 Rust tests | 4:13 |
| doc tests and the testers' tests | 0:15 |
| 404 bug cases | 7:12 |

One case, `etcd_is_restored.py serving`, could not set its scene at first: it asked for a switchover before any backup was ready. That happened in 5 runs of 24, and in none of 24 once it waited for the sync set.

## From 25 minutes, with 908 cases

The suite had doubled. The times of the scripts come from replaying `costs.txt` through the scheduler, scaled by 0.77, by which the same replay overshot the run above. They are estimates: no idle machine was at hand.

| scheduler | the scripts take |
| --- | --- |
| as it was: peaks fill 40 of 32 cores, and the 25 cases marked `alone` run one by one | 15.3 min |
| those run three at a time (`CORES_WHEN_ALONE`) | 12.0 |
| **and peaks fill 50 cores** (`OVERBOOKING`) | **9.9** |
| and peaks fill 60 cores | 8.5 |

The evidence for that load is again a harsher run: 18 cases at a time on five cores, beside builds, and with no regard for `alone`. That is over twice the new load.
Of 905 cases on 9608effa, five failed a timed verdict there, of which three are marked `alone`, and four found no scene.
With about 25 at a time, four cases that are not marked `alone` gave a wrong answer or crashed (B129, B259, B383, B467), and each passed at three at a time. So 60 cores, the first choice, was taken back: it saves only 1.4 minutes.

The checks of zones and of the feed now run beside each other and the checkers' own tests (`CHECKS_AT_ONCE` in the Makefile), which should save about a minute.

| also considered | why not |
| --- | --- |
| Run the open cases, or the longest, only after a merge | Every case is to run before one. |
| Make the checks of zones and of the feed cases of the runner | They exit with 2 if their judge is at fault, which the runner would try again. And they would meet the full load, for a few more seconds saved. |
| Admit cases by their mean CPU | It needs new measurements on an idle machine. The mean is about a third of the peak, so a larger factor does much the same. |
| Run small cases while the test programs link | About 1.6 minutes, but timed cases would share a machine that is fully busy. |
| Link the Rust tests without link-time optimization | About 1.5 minutes. Those that start nodes would no longer run the shipped program, unless everything is compiled twice. |
| Reserve fewer cores for the Rust tests of real clusters | Up to 2 minutes. They sync on one real disk and have no second try, and no run could show the rate of failures in time. |

The list of cases went into the scripts, since it changed in 149 of 368 commits. Its first form put the arguments straight after the state, and three cases whose argument is the word `alone` changed their meaning. A comparison of the two lists showed that, and arguments now follow `--`.

## Outcome

The estimate was wrong. From a fresh clone on an otherwise almost idle machine, `.ci/run` took 26 minutes: 5.6 to build, 7.3 for 1,858 Rust tests, 1 for the short checks and 12 for 946 cases. That is no quicker than before, though it runs more.
