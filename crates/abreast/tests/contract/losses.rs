//! Lost disks, and a coordinator that has lost its value or gone back to an old one.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::common::{Cluster, Finished, cli, run, wait_until};

/// Waits until `status` on `node` has `words`.
pub(crate) fn wait_for_status(cluster: &Cluster, node: usize, words: &str) {
    wait_until(words, || cli(&["status", &cluster.address(node)]).stdout.contains(words));
}

/// The operator's word.
pub(crate) const CONFIRMED: &str = "--nothing-was-put-back";
/// What `status` says while members are away after a restart.
pub(crate) const UNHEARD: &str = "only they would know if the coordinator has been rolled back";
/// And while a recovered value waits for that word.
pub(crate) const RECOVERED: &str = "has lost its record of the newest writes";

/// Waits until the cluster has stopped for `reason`, and confirms that nothing was put back.
pub(crate) fn confirm(cluster: &Cluster, node: usize, reason: &str) {
    wait_for_status(cluster, node, reason);
    assert!(cli(&["resume", &cluster.address(node), CONFIRMED]).success().contains("Resumed"));
}

/// Runs `abreast recover` on the folder of `node`.
pub(crate) fn recover(cluster: &Cluster, node: usize, more: &[&str]) -> Finished {
    let (url, dir) = (cluster.coordinator(), cluster.node_dir(node));
    cli(&[&["recover", "--coordinator", &url, "--dir", dir.to_str().unwrap()], more].concat())
}

pub(crate) fn lose_value(cluster: &Cluster) {
    // In one step, since running nodes write there.
    fs::rename(cluster.dir().join("coordinator"), cluster.dir().join("lost")).unwrap();
}

#[test]
fn after_the_recovery_of_a_lost_value_two_empty_disks_still_stop_the_cluster() {
    let mut cluster = Cluster::start(3);
    cluster.kill(2);
    assert_eq!(cluster.connect_primary().ask("SET a saved"), "OK");
    (0..2).for_each(|node| cluster.kill(node));
    lose_value(&cluster);
    recover(&cluster, 0, &[CONFIRMED]).success();
    // So only the floor can show it.
    drop(fs::remove_file(cluster.node_dir(2).join("seen.json")));

    let disks = [0, 1].map(|node| cluster.dir().join(format!("unmounted{node}")));
    (0..2).for_each(|node| fs::rename(cluster.node_dir(node), &disks[node]).unwrap());
    (0..3).for_each(|node| cluster.start_node(node));
    wait_for_status(&cluster, 2, "lost data");
    for (node, disk) in disks.iter().enumerate() {
        cluster.kill(node);
        fs::remove_dir_all(cluster.node_dir(node)).unwrap();
        fs::rename(disk, cluster.node_dir(node)).unwrap();
    }
    (0..2).for_each(|node| cluster.start_node(node));
    assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
}

#[test]
fn no_loss_is_accepted_while_a_member_is_opening_its_data() {
    let mut cluster = Cluster::start(4);
    let primary = cluster.primary();
    let backups = cluster.backups();
    save(&cluster, "saved");
    (0..4).for_each(|node| cluster.pause(node));
    (0..4).for_each(|node| cluster.kill(node));
    // Reading a pipe hangs as a slow disk would.
    let pipe = cluster.node_dir(primary).join("seen.json");
    drop(fs::remove_file(&pipe));
    run(Command::new("mkfifo").arg(&pipe)).success();
    cluster.start_node(primary);
    wait_until("it listens", || {
        TcpStream::connect(cluster.member(primary).split_once('=').unwrap().1).is_ok()
    });
    backups[..2].iter().for_each(|node| cluster.start_node(*node));
    wait_for_status(&cluster, backups[0], "accept the loss");
    cli(&["accept-loss", &cluster.address(backups[0]), "--yes"]).failure();
    wait_for_status(&cluster, backups[0], "accept the loss");
}

/// A file-level copy, which is noticed.
pub(crate) fn copy_files(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    run(Command::new("cp").arg("-a").args([from, to])).success();
}

/// Stands for a block-level snapshot: hard links keep the identity of the files that show a copy.
pub(crate) fn copy(from: &Path, to: &Path) {
    copy_files(from, to);
    for name in ["seen.json", "1"].into_iter().filter(|name| to.join(name).exists()) {
        fs::remove_file(to.join(name)).unwrap();
        fs::hard_link(from.join(name), to.join(name)).unwrap();
    }
}

/// The position of the coordinator's watermark.
fn watermark(cluster: &Cluster) -> i64 {
    let entries = |dir| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    let files = entries(cluster.dir().join("coordinator")).flat_map(entries);
    let position = |file: PathBuf| file.to_str()?.rsplit_once('-')?.1.parse().ok();
    files.filter_map(position).max().unwrap_or(0)
}

/// Sets `a`, and gives the position.
pub(crate) fn save(cluster: &Cluster, value: &str) -> i64 {
    let mut client = cluster.connect_primary();
    assert_eq!(client.ask(&format!("SET a {value}")), "OK");
    client.ask("POSITION").int()
}

#[test]
fn two_old_disks_stop_the_cluster_after_a_power_cut_or_a_clean_stop() {
    for is_clean in [false, true] {
        // In memory, since a node that stops does not wait long for a coordinator on a busy disk.
        let mut cluster = Cluster::create_in(Path::new("/dev/shm"), 2);
        cluster.start_all();
        save(&cluster, "old");
        let copies = [0, 1].map(|node| cluster.dir().join(format!("copy{node}")));
        // Copies of the present epoch, so that the floor does not show them to be old.
        (0..2).for_each(|node| cluster.pause(node));
        (0..2).for_each(|node| copy(&cluster.node_dir(node), &copies[node]));
        (0..2).for_each(|node| cluster.resume(node));
        save(&cluster, "newer");
        let saved = save(&cluster, "newest");
        if is_clean {
            let primary = cluster.primary();
            cluster.kill(1 - primary);
            cluster.terminate(primary);
        }
        wait_until("the watermark rises", || watermark(&cluster) >= saved);
        cluster.running().into_iter().for_each(|node| cluster.kill(node));

        (0..2).for_each(|node| copy(&copies[node], &cluster.node_dir(node)));
        (0..2).for_each(|node| cluster.start_node(node));
        wait_for_status(&cluster, 0, "lost data");
        wait_until("the loss is accepted", || {
            !cli(&["accept-loss", &cluster.address(0), "--yes"]).stdout.contains("lost data")
        });
        assert_eq!(cluster.connect_primary().ask("GET a"), "old");
    }
}

#[test]
fn a_node_halts_on_an_older_value_of_the_same_epoch_and_recover_mends_it() {
    let mut cluster = Cluster::start(3);
    let (folder, snapshot) = (cluster.dir().join("coordinator"), cluster.dir().join("snapshot"));
    let backups = cluster.backups();
    let (ignorant, witness) = (backups[0], backups[1]);
    cluster.kill(ignorant);
    cluster.kill(witness);
    let primary = cluster.running()[0];
    cluster.pause(primary);
    copy(&folder, &snapshot);
    cluster.resume(primary);
    cluster.start_node(witness);
    cluster.wait_ready();
    save(&cluster, "saved");
    cluster.terminate(witness);
    cluster.kill(primary);
    copy(&snapshot, &folder);

    assert!(run(&mut cluster.node_command(witness)).failure().contains("an older state"));
    cluster.start_node(ignorant);
    wait_for_status(&cluster, ignorant, "the coordinator holds an older state");
    cluster.kill(ignorant);
    recover(&cluster, witness, &[CONFIRMED]).success();
    cluster.start_all();
    assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
}

#[test]
fn a_node_of_later_epochs_stops_a_cluster_on_an_old_value_until_the_loss_is_accepted() {
    let mut cluster = Cluster::start(3);
    let old = |name: &str| cluster.dir().join(format!("old-{name}"));
    let folders = [cluster.dir().join("coordinator"), cluster.node_dir(0), cluster.node_dir(1)];
    let copies = ["coordinator", "0", "1"].map(old);
    save(&cluster, "old");
    (0..3).for_each(|node| cluster.kill(node));
    folders.iter().zip(&copies).for_each(|(folder, old)| copy(folder, old));
    let third = cluster.dir().join("old-2");
    copy(&cluster.node_dir(2), &third);
    cluster.start_all();
    for _ in 0..20 {
        cluster.admin("switchover", &[]);
    }
    save(&cluster, "new");
    cluster.wait_ready();
    (0..3).for_each(|node| cluster.kill(node));

    let witness = cluster.dir().join("witness");
    copy(&cluster.node_dir(2), &witness);
    folders.iter().zip(&copies).for_each(|(folder, old)| copy(old, folder));
    copy(&third, &cluster.node_dir(2));
    cluster.start_all();
    save(&cluster, "fork");
    cluster.kill(2);
    copy(&witness, &cluster.node_dir(2));
    assert!(run(&mut cluster.node_command(2)).failure().contains("an older state"));
    wait_for_status(&cluster, 0, "accept the loss");
    wait_until("the loss is accepted", || {
        !cli(&["accept-loss", &cluster.address(0), "--yes"]).stdout.contains("an older state")
    });
    cluster.start_node(2);
    cluster.wait_ready();
    assert_eq!(cluster.connect_primary().ask("GET a"), "fork");
    // The log that it set aside moves there a moment after the node has caught up.
    wait_until("its data is kept", || cluster.node_dir(2).join("kept").exists());
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_node_whose_epoch_an_old_value_has_used_again_keeps_its_data_and_stops_the_cluster() {
    let mut cluster = Cluster::start(3);
    let folders = [cluster.dir().join("coordinator"), cluster.node_dir(0), cluster.node_dir(1)];
    let copies = ["coordinator", "0", "1"].map(|name| cluster.dir().join(format!("old-{name}")));
    let epoch = |cluster: &Cluster| {
        let info = cluster.connect_primary().ask("INFO replication").to_string();
        let digits = info.split_once("epoch:").unwrap().1.split(|c: char| !c.is_ascii_digit());
        digits.take(1).collect::<String>().parse::<u64>().unwrap()
    };
    save(&cluster, "old");
    cluster.terminate(2);
    wait_until("two are the sync set", || {
        cli(&["status", &cluster.address(0), "--json"])
            .stdout
            .replace([' ', '\n'], "")
            .contains(r#""in_sync_set":false"#)
    });
    (0..2).for_each(|node| cluster.kill(node));
    folders.iter().zip(&copies).for_each(|(folder, old)| copy(folder, old));
    cluster.start_all();
    save(&cluster, "new");
    let true_epoch = epoch(&cluster);
    cluster.terminate(2);
    (0..2).for_each(|node| cluster.kill(node));

    folders.iter().zip(&copies).for_each(|(folder, old)| copy(old, folder));
    (0..2).for_each(|node| cluster.start_node(node));
    confirm(&cluster, 0, UNHEARD);
    while epoch(&cluster) < true_epoch {
        cluster.admin("switchover", &[]);
    }
    cluster.start_node(2);
    wait_for_status(&cluster, 0, "the coordinator holds an older state");
    assert!(!cluster.node_dir(2).join("kept").exists());
    cluster.kill(2);
    wait_for_status(&cluster, 0, "accept the loss");
    wait_until("the loss is accepted", || {
        !cli(&["accept-loss", &cluster.address(0), "--yes"]).stdout.contains("an older state")
    });
    cluster.start_node(2);
    cluster.wait_ready();
    // The log that it set aside moves there a moment after the node has caught up.
    wait_until("its data is kept", || cluster.node_dir(2).join("kept").exists());
    cluster.admin("verify", &[]).success();
}
