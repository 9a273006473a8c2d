# What the fixes since 0.3.0 cost on the main path

`scripts/bench-local.sh --ceiling --seconds 20`, with release builds without PGO, in turn, on an otherwise idle virtual machine with 32 AMD EPYC cores. The host was shared.

| build | records in the log, millions | the primary's µs of CPU a record | seconds that the cores waited for the host |
| --- | --- | --- | --- |
| defb7234 | 9.36, 8.61, 7.78 | 20.7, 19.5, 19.8 | 71, 180, 213 |
| cbd84bee | 10.72, 6.14, 8.28 | 19.0, 21.7, 19.7 | 41, 277, 194 |

The median rate is 4% lower, which is within the old build's range. Each run's rate follows its wait for the host, so no cost is shown, and one of several percent is not ruled out.
No answer was wrong, no read was refused, and `abreast verify` passed in all six. The workload has no scripts and no `ONCE`, whose costs were not measured.
