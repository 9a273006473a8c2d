//! Nodes that share one small disk, which another program fills to the last byte.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, thread};

use tempfile::TempDir;

use crate::common::{Cluster, abreast, run, wait_until};
use crate::{EXTENT, after, noise, write};

const DISK: &str = "ABREAST_TEST_SMALL_DISK";

/// Runs the calling test again in a mount namespace of its own, and there returns a small tmpfs.
fn small_disk() -> Option<PathBuf> {
    if let Some(disk) = env::var_os(DISK) {
        return Some(disk.into());
    }
    let mount_point = TempDir::new().unwrap();
    let with_disk = || {
        let script = format!(r#"mount -t tmpfs -o size=1100M tmpfs "${DISK}" && exec "$@""#);
        let mut command = Command::new("unshare");
        command.args(["-Urm", "sh", "-c", &script, "sh"]).env(DISK, mount_point.path());
        command
    };
    if !with_disk().arg("true").status().is_ok_and(|status| status.success()) {
        // Past the harness, which would hide it.
        _ = writeln!(std::io::stderr(), "NOT TESTED: a full disk needs `unshare -Urm`");
        return None;
    }
    let test = thread::current().name().unwrap().to_owned();
    let output = with_disk().arg(env::current_exe().unwrap()).args(["--exact", &test]).output();
    let report = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(report.contains("ok. 1 passed"), "{report}");
    None
}

fn fill(disk: &Path) {
    let mut file = File::options().create(true).append(true).open(disk.join("filler")).unwrap();
    let zeros = vec![0; 1 << 20];
    while file.write_all(&zeros).is_ok() {}
}

/// Its last writes are in no checkpoint yet.
fn cluster_with_data(disk: &Path) -> Cluster {
    let mut cluster = Cluster::create_in(disk, 3);
    cluster.start_all();
    let mut primary = cluster.connect_primary();
    // In the first half of the list, each large element is followed by the same small ones.
    let markers: Vec<_> = (0..50).map(|marker| marker.to_string()).collect();
    for key in 0..250 {
        write(&mut primary, &[b"SET".to_vec(), key.to_string().into(), noise(key, 100_000)]);
        write(&mut primary, &[b"RPUSH".to_vec(), b"list".to_vec(), noise(key + 250, 100_000)]);
        if key < 125 {
            write(&mut primary, &[&["RPUSH".into(), "list".into()], &markers[..]].concat());
        }
    }
    write(&mut primary, &["SET", "last", "saved"]);
    cluster
}

fn assert_all_serve(cluster: &Cluster) {
    let mut primary = cluster.connect_primary();
    primary.ask("GET last");
    for node in 0..3 {
        assert_eq!(after(&mut primary, &mut cluster.connect(node), "GET last"), "saved");
    }
}

#[test]
fn nodes_serve_reads_restart_and_free_their_room_by_deleting() {
    let Some(disk) = small_disk() else { return };
    let mut cluster = cluster_with_data(&disk);
    fill(&disk);
    let mut primary = cluster.connect_primary();
    wait_until("writes stop", || primary.ask("SET more 1").to_string().contains("nearly full"));
    // It takes a checkpoint, out of the reserve.
    cluster.admin("verify", &[]).success();
    assert_all_serve(&cluster);
    // Each of these moves half of the list. They must not use up the room for the deletions that follow.
    let mut markers = 0..50;
    wait_until("a large deletion is refused", || {
        fill(&disk);
        let marker = markers.next().expect("too many were let in");
        primary.ask(&format!("LREM list 0 {marker}")).to_string().contains("delete less at a time")
    });
    write(&mut primary, &["DEL", "0"]);

    (0..3).for_each(|node| cluster.kill(node));
    fill(&disk);
    cluster.start_all();
    assert_all_serve(&cluster);
    write(&mut cluster.connect_primary(), &["FLUSHALL"]);
    wait_until("the data's room comes back", || {
        (0..3).map(|node| cluster.store_bytes(node)).sum::<u64>() < 10 << 20
    });
    fs::remove_file(disk.join("filler")).unwrap();
    wait_until("writes go on", || cluster.connect_primary().ask("SET more 2") == "OK");
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_script_that_has_written_before_may_still_read() {
    let Some(disk) = small_disk() else { return };
    let mut cluster = Cluster::create_in(&disk, 2);
    cluster.start_all();
    let mut primary = cluster.connect_primary();
    let script = "return redis.call(ARGV[1], 'count')";
    let library =
        format!("#!lua name=lib\nredis.register_function('run', function(_, ARGV) {script} end)");
    let sha = write(&mut primary, &["SCRIPT", "LOAD", script]).to_string();
    write(&mut primary, &["FUNCTION", "LOAD", &library]);
    let calls = [format!("EVALSHA {sha} 0"), "FCALL run 0".to_owned()];
    for call in &calls {
        write(&mut primary, &Vec::from_iter(call.split(' ').chain(["incr"]))).int();
    }
    wait_until("writes stop", || {
        fill(&disk);
        primary.ask("SET more 1").to_string().contains("nearly full")
    });
    for call in &calls {
        let read = format!("{call} get");
        assert_eq!(primary.ask(&read), "2");
        assert_eq!(primary.pipeline(&["MULTI", &read, "EXEC"]), "[OK QUEUED [2]]");
        assert!(primary.ask(&format!("{call} incr")).to_string().contains("nearly full"));
    }
}

#[test]
fn nodes_with_no_reserve_left_wait_for_room_and_lose_nothing() {
    let Some(disk) = small_disk() else { return };
    let mut cluster = cluster_with_data(&disk);
    let (primary, stopped) = (cluster.primary(), cluster.backups()[0]);
    cluster.kill(stopped);
    // A reserve grows back only while much is free.
    fill(&disk);
    (0..3).for_each(|node| fs::remove_file(cluster.node_dir(node).join("reserve")).unwrap());
    // What a crash can leave: a copied run that has been compacted, and part of a compaction's output.
    let store = cluster.node_dir(stopped).join("store");
    let (compacted, partial) = (store.join("999999.run"), [7; 4096]);
    fs::write(&compacted, partial).unwrap();
    let pool = File::options().read(true).write(true).open(store.join("pool")).unwrap();
    let free_extent = pool.metadata().unwrap().len().next_multiple_of(EXTENT as u64);
    pool.write_all_at(&partial, free_extent).unwrap();
    fill(&disk);

    cluster.start_node(stopped);
    wait_until("it clears what a compaction left", || {
        let mut found = [0; 4096];
        pool.read_at(&mut found, free_extent).unwrap();
        !compacted.exists() && found != partial
    });
    thread::scope(|scope| {
        // It asks for a checkpoint. Whether it waits for that to the end does not matter.
        scope.spawn(|| run(abreast().args(["verify", &cluster.address(primary)])));
        thread::sleep(std::time::Duration::from_secs(2));
        assert_eq!(cluster.connect(primary).ask("GET last"), "saved");
        fs::remove_file(disk.join("filler")).unwrap();
    });
    cluster.wait_ready();
    assert_all_serve(&cluster);
    cluster.admin("verify", &[]).success();
    assert!((0..3).all(|node| !cluster.node_dir(node).join("kept").exists()));
}
