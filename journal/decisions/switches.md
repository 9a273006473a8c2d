# Which switches are off by default

A comment beside each such switch says what it gains, why it is off and when to turn it on. A switch that trades speed, space or safety
names the entry with its figures. The others are below. None makes a node faster, so none has a measured gain.

| kind | switches | what it gives | why it is off |
| --- | --- | --- | --- |
| output for programs | `--json` of `status` and the benchmarks; `--log-format json` | every line can be parsed | People read the default. |
| more output | `--log debug`; `bench load --timeline` | detail, while looking into a fault | It hides the lines that matter. |
| a longer search | the variables that give the random tests of `engine`, `replay` and `store` more cases | rarer interleavings and shapes | The full test suite has to stay short. |
| a test that needs something else | replies compared on a live cluster; a third party's compatibility cases; the benchmarks' `--etcd` | more of the real system under test | The caller has to supply the cluster, the cases or etcd. |
| a test that changes something | `bench commands --destructive`; writing the commands' page from the table | timings of flushes; a current page | The first empties databases, and with the second the test could never fail. |
