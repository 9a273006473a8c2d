# A workload with an old store

The photo workload starts from an empty store, and never showed the stall of replay. `--old-store` first loads collections of every size, and `--viral-members` one huge album.
