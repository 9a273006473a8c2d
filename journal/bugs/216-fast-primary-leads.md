# B216: a primary whose clocks run fast leads by 0.5 s

**Outcome.** Mended by [the steady clocks](../decisions/steady-clocks.md). The log's time stays within 0.15 s of a peer's reading, and `distant` passes. The rest of this page describes the clock that they replaced.

Mended on quick links. **Found by** reading, during the mend of [B213](213-slow-backup-lets-fast-clock-lead.md).

**How it shows.** The primary's wall clock and monotonic clock both run 4.5% fast. The cluster's clock follows them until it is 0.5 s ahead, and `PXAT` keys end that much early. That breaks P30 and P33.

**Cause.** Peers behind a slow link seem behind, so the primary did not slew back from a lead of under 0.5 s over them. It did not look whether any link was slow.

**Fix.** It keeps no lead past the utmost that the time can be, which on quick links is the majority's time.

**What is left.** If all that a backup receives is late, the utmost is that much later, and a fast primary can drift there.
It sees the same as a right primary does whose way in is slow. To slew back in both would stretch every key on a slow link, and with one late clock beside it would refuse deadlines for good.
A first version of B213's fix did the latter: [B186](186-deaf-backup-counts-as-prompt.md)'s script could then take no lock at all. It was dropped, since a clock that is out is far commoner than one that drifts by several percent.

**Test.** `tests/bugs/clock/fast_primary_leads.py`, which with `distant` is expected to fail, and `a_primary_whose_clocks_drift_together_is_outvoted`, whose limit went from 0.51 s to 0.1 s.
`a_slow_network_does_not_slow_the_primarys_clock` gave late readings a round trip of 0, which no link can. It now sends stamps, and asserts the same.

**Attack.** See [B213](213-slow-backup-lets-fast-clock-lead.md).
