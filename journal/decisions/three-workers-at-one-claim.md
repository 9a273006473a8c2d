# Three workers at one claim

948a0de cut the exhaustive test of the claims from three workers to two, and did not say why. Put back as it was, it had not ended after 25 minutes:
shuttle switches threads at every lock, unlock and join, and nearly all those orders are the same to the claims.

`replay/tests/claims.rs` has three workers again, with the same assertions, and takes under a second. The claims have no state outside one lock, and nobody waits while holding it,
which the test checks. So it switches threads only just before that lock is taken, and still tries every order of those. It also asserts that it met all 24 possible outcomes.

It failed for each of two planted bugs: giving up a claim under a second taking of the lock, and leaving work under a later taking than the one that found the claim taken.
The tests with two workers, and with five in random orders, stay as they were.
