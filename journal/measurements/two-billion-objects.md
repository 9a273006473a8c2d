# Two billion objects on the LSM engine

**The question, written before the first run:** this engine has never held two billion objects. What breaks at that size on two nodes of one 32-core machine:
the load's rate, compaction's debt, the bound on runs, the index's memory (at most 5 bytes an object), the time to start (30 s), or the rate of writes afterwards (400,000 a second)?
