# B224: a primary that is elected while two nodes are very late refuses all deadlines

**Outcome.** Mended by [the steady clocks](../decisions/steady-clocks.md). A backup no longer copies the primary's clock, and one peer on a quick link is enough to know the time. The rest of this page describes the clock that they replaced.

Seed 1428 of the clock's schedules showed it, and a tester of [B213](213-slow-backup-lets-fast-clock-lead.md)'s fix traced and staged it. It is older than that fix.

## How it shows

All four clocks are right. What the primary and one backup send takes 2.5 s, and an outage of the coordinator holds up the election. The successor takes plain writes, but refused every deadline for the 18 s that it was watched, 2 times in 2.
That breaks P114. With a delay of 1.5 s, or a prompt election, none is refused.

## Cause

The successor has copied a clock that is 2.5 s late. A step of over 2 s takes a majority, which is three of four, and two of the readings are as late (`discount_late_readings` in `clock/agreement.rs`). Nor does it slew over so much.

## A fix that was undone

In the attempt, a step of over 2 s could do without a majority if all of this held:

- The node did not serve yet.
- Every other reading fell short by no more than its round trip.
- The node and one peer had reached that time by their holdover clocks as well as their wall clocks.

This bug's script passed, and so did a schedule that was written for it. Deadlines were still refused if a late node heard nobody, or had a clock that was behind.
A first form also let a serving primary step, and let one reading dissent. With two wrong clocks of five, that ended a key 2.6 s early in one seeded schedule of 400 that had been right.

It was left out for two reasons:

- A tester merged it with the attempt at [B223](223-lost-backup-refuses-deadlines.md) and the fix of [B205](205-unseen-pause-ends-keys-early.md). The script of [B189](189-successor-refuses-deadlines.md) failed in 4 runs of 5, where it held in 5 of 5 with B205's fix alone.
  The two attempts were not tried against that script singly, or without B205's fix, so it is not known which was at fault, or why.
- By reasoning, it can end keys early. Say that two nodes start with clocks over 2 s ahead, and all the others' round trips are as long. One of the two that is elected sees just what it sees in this bug's scene, and would step.
  That was not staged, and nothing is promised with two wrong clocks. But it would trade a refusal for a wrong answer.

## Test

`tests/bugs/clock/two_distant_nodes_refuse_deadlines.py` is expected to fail.
