# Studies

<!-- Written by scripts/index-journal.py. -->

- [Hot keys and large writes on the primary](hot-keys.md)
- [Cliffs under load, at 9608effa](load.md)
- [What a request costs in minute nine, and how much of it can go](request-path.md)
- [Closing the open bugs that lose data, and whether the design is the limit](safety.md)
- [The storage path's time, memory and disk reads, by cause](storage-path.md)
- [A review of the design, at 9608effa](structure.md)
- [The prototypes together, at full size](together.md)
