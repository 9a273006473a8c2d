# What the fixes since 0.3.0 cost on the main path

`scripts/bench-local.sh --ceiling --seconds 20`, with release builds without PGO, in turn, on an otherwise idle virtual machine with 32 AMD EPYC cores. The host was shared.

| build | records in the log, millions | the primary's µs of CPU a record | seconds that the cores waited for the host |
| --- | --- | --- | --- |
| defb7234 | 9.36, 8.61, 7.78 | 20.7, 19.5, 19.8 | 71, 180, 213 |
| cbd84bee | 10.72, 6.14, 8.28 | 19.0, 21.7, 19.7 | 41, 277, 194 |

The median rate is 4% lower, which is within the old build's range. Each run's rate follows its wait for the host, so no cost is shown, and one of several percent is not ruled out.
No answer was wrong, no read was refused, and `abreast verify` passed in all six. The workload has no scripts and no `ONCE`, whose costs were not measured.

## With the witness

The same machine and method, for 65479fe8, which has [the third record](../decisions/witness.md). Four nodes ran, so the witness was the second backup. The cores waited for the host for 2 to 24 s in each pair of loads.

| load | figure | defb7234 | 65479fe8 |
| --- | --- | --- | --- |
| `--ceiling --seconds 15` | writes a second, thousands | 493, 537, 550 | 546, 504, 513 |
| | p99 of acknowledgements, ms | 114, 96, 94 | 128, 98, 103 |
| `--rate 100000 --seconds 60` | p99 of acknowledgements, ms | 5.0, 5.3, 5.3 | 5.1, 5.3, 5.4 |
| | p99.9 | 6.6, 6.8, 7.2 | 6.5, 7.5, 8.8 |
| | the slowest | 14, 15, 14 | 15, 41, 34 |

The median ceiling is 4.5% lower, again within the old build's range. At the fixed rate p99 is 1% higher, and the slowest write was over twice as slow in two runs of three.
In all twelve, no answer was wrong, no request was refused, and `abreast verify` passed. A cluster whose witness is etcd was not measured under load.

## By the size of the cluster

`BACKUPS=N scripts/bench-local.sh --ceiling --seconds 12`, on eeb26f07. With two nodes the witness was the coordinator's folder, on the same disk. etcd would cost more.

| nodes | defb7234, thousands of writes a second | eeb26f07 | median | p99 before, ms | after |
| --- | --- | --- | --- | --- | --- |
| 2 | 731, 779, 808 | 733, 746, 733 | 6% lower | 55, 55, 48 | 47, 54, 50 |
| 3 | 667, 697, 666 | 612, 656, 608 | 8% lower | 82, 80, 96 | 79, 88, 84 |
| 4 | 588, 595, 582 | 552, 559, 559 | 5% lower | 99, 97, 105 | 98, 107, 130 |

With three and four nodes the ranges do not overlap, so this is likely a real cost, of all the fixes together. The new build's cores waited longer for the host, 6 to 26 s a run against 3. No answer was wrong, and none was refused.

## After the fixes up to B657

The same command with four nodes, on 8a95432f, which also looks at its segment's size for each group of the log: 537, 550 and 555 thousand writes a second, against 513, 574 and 587. The median is 4% lower, within the old build's range.
The p99 was 119, 114 and 106 ms, against 106, 116 and 100. No answer was wrong, none was refused, and the nodes were identical.

## After the fixes up to B709

The same command with four nodes, on fa00fd58: 464, 507 and 501 thousand writes a second, against 447, 500 and 514. The medians are equal, but the cores waited for the host for 32 to 66 s a run, so the earlier cost is not ruled out.
The p99 was 95, 89 and 97 ms, against 113, 101 and 96. No answer was wrong, none was refused, and the nodes were identical.
