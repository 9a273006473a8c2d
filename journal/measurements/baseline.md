# The baseline

The tag `baseline` is `e6a5c54754e3441d009283dec207c5d83503650d`, the first whole cluster. Later gains are measured against it.

All of this is from one sitting on an otherwise idle 32-core AMD EPYC virtual machine, in three rounds of the baseline, Valkey 9.1.2
and `dc04124`, in turn. The workload is `viral`, with two reads a write and three backups. Valkey was driven by `dc04124`'s generator.

## The fresh write rate

```sh
scripts/bench-local.sh  --search --seconds 4 --seed ROUND --rate 160000 --threads 3   # baseline
scripts/bench-local.sh  --search --seconds 4 --seed ROUND --rate 400000 --threads 5   # dc04124
scripts/bench-valkey.sh --search --seconds 4 --seed ROUND --rate 40000
```

| writes a second | round 1 | 2 | 3 | median |
| --- | --- | --- | --- | --- |
| baseline | 62,500 | 92,500 | 160,000 | **92,500** |
| Valkey | 28,750 | 40,000 | 30,000 | **30,000** |
| `dc04124` | 400,000 | 400,000 | 300,000 | 400,000 |

Steps of four seconds flatter everyone, and `dc04124` [does not hold its figure](figures-of-0.3.md). They are also noisy: one stall
fails a step, and the data carries over. Every result of 40,000, 160,000 or 400,000 is a first step, on an empty store, after which no
higher rate passed. The baseline was erratic: in round 2 it failed 95,000 with acks at 306 ms, and in round 3 passed 160,000 at 7.6 ms.

Valkey's ceiling, at any latency (`scripts/bench-valkey.sh --ceiling --seconds 4`), was 72,322, 69,755 and 70,605. With
`--reads-per-write 0` it was 87,650, 84,788 and 82,675.

## Replay

`abreast bench replay`, with checkpoints, in records a second:

| | baseline | `dc04124` |
| --- | --- | --- |
| `--replay-threads 16` (`sharded`) | 972,032; 961,314; 712,659 | 1,317,799; 1,276,442; 1,109,252 |
| `--replay graph --replay-threads 16 --records 500000` | 700,379 | 633,499 |
| `--replay serial --records 500000` | 472,990 | 521,677 |

The last two have a third of the first one's records, so compare along a row.

## Since then

[The figures of 0.3](figures-of-0.3.md) have a later comparison, with runs of 30 s. In it the baseline was fresh at 60,000 and not at 120,000, three times of three.
