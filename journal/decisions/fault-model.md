# One fault model, and five rules that meet it

> A *memory* is one node's disk, or etcd. Any nodes may be away, and any two memories may be lost or put back.
> The cluster then keeps every saved write, or stops and says why. The loss of one node or one zone does not stop it.

B84, B86, B460 and B582 stayed open because each fix broke a promise of availability. Those promises now give way to this one.
Where the cluster cannot rule out a rollback it waits, and `abreast resume --nothing-was-put-back` ends the wait without a loss.
