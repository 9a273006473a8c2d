# Packaging

There was nothing to install: operators copied the program and a unit by hand. [docs/operate/deploying.md](../../docs/operate/deploying.md#installing) says what there is now, and what has been run.

## The package

| option | verdict |
| --- | --- |
| `dpkg-deb`, with `dpkg-shlibdeps` and `dpkg-gencontrol` | **Chosen.** They come with `build-essential`, and pack any built program in seconds: 6.9 MB. |
| `cargo-deb` | Not tried. It is one more tool to compile, and the program comes from the PGO script rather than from one `cargo build`. |
| debhelper | Not tried. By default it starts and restarts services, which is wrong here. |

- **An upgrade restarts nothing.** Unattended upgrades would otherwise restart all nodes at about the same time.
- **A purge keeps the data.** It may be one of a write's two copies.
- **The examples are not in `/etc`.** They hold made-up addresses. The backup units had such addresses too, and once packaged they would have sent the password there. They now read `/etc/abreast/backup.env`, and fail without it.

It was tried in a Debian 12 made by `debootstrap` and booted by `systemd-nspawn`. The unit's node was the primary of four, and took 5,000 fresh writes a second.
It came back after `kill -9`, and the four were identical. The nightly backup and the follower both wrote whole backups. A reinstall left the node's process alone.

## cargo install

`cargo install --git` does not read the repository's `.cargo/config.toml`, so mimalloc is compiled without our two settings. A fork of `libmimalloc-sys` would carry them, and was judged too dear to keep.
Without them, four nodes of `--memory 1GiB` took 4.4 million writes and peaked at 1,274 to 1,292 MiB, within their bound of 1,326.

## Containers

- **`init` is a step of its own,** never run at a start. Running it whenever etcd is empty would make a new cluster just when `recover` is needed.
- **One StatefulSet, with the zone from the pod's label.** One for each zone would work before Kubernetes 1.35, but they would roll at the same time, and take three nodes down together.
  On an older version the label is empty, and the node refuses to start. So it never runs without its zone.
- **No Service for the primary.** Readiness must mean "serves reads" for the disruption budget and rolling updates to work, and a pod has only one readiness.

The scheduler was given four machines in one zone and one in each of two others. It put the pods in zones c, b, a and a, under the `restricted` security standard.

## The package of 0.4.0

The program was `e422f049`, with profile-guided optimization. The package was installed with `dpkg` in a throwaway overlay of Debian 12 that had no checkout, with a network of its own.
Four nodes and three members of etcd ran there from the packaged configuration files, with certificates, secrets and users as in the manual. Only their addresses, folders and memory were changed, and each certificate named several addresses, since all shared one machine.

The Python package, in a fresh environment, and redis-py's Sentinel client wrote before and after the primary was killed, and every increment counted once. The nightly script and a follower each made an archive that `check-backup` passed. The killed node rejoined, all four had the same digest, and each stopped with 0. A purge left the configuration.

**Not tried:** systemd itself, and any load. The units' commands were run by hand, as the user `abreast`.
