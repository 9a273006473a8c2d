//! `backup`, `check-backup` and `restore`, on real processes.

mod common;

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use common::{Cluster, Connection, Finished, cli, wait_until};
use rand::prelude::*;
use tempfile::TempDir;

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Makes `cluster`, which has never run, go on from `backup`.
fn restore(cluster: &Cluster, backup: &Path) -> Finished {
    let members = [0, 1, 2].map(|node| cluster.member(node)).join(",");
    let (dir, url) = (cluster.node_dir(0), cluster.coordinator());
    cli(&[
        "restore",
        text(backup),
        "--dir",
        text(&dir),
        "--coordinator",
        &url,
        "--members",
        &members,
    ])
}

/// Three nodes for which there is no cluster yet.
fn vacant() -> Cluster {
    let cluster = Cluster::create(3);
    fs::remove_dir_all(cluster.dir().join("coordinator")).unwrap();
    cluster
}

/// Takes a backup while a client adds to `a` and `b` together. Returns the least `a` it must hold.
/// The cluster is then emptied, which frees no run that the node still holds for the backup.
fn back_up_under_load(cluster: &Cluster, backup: &Path) -> i64 {
    let (node, mut writer) = (cluster.backups()[0], cluster.connect_primary());
    let before = writer.pipeline(&["INCR a", "INCR b"]).list()[0].int();
    let done = AtomicBool::new(false);
    let finished = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                writer.pipeline(&["MULTI", "INCR a", "INCR b", "EXEC"]).list()[3].list();
            }
        });
        let finished = cli(&["backup", &cluster.address(node), text(backup)]);
        done.store(true, Ordering::Relaxed);
        finished
    });
    finished.success();
    let store = cluster.node_dir(node).join("store");
    let has_runs = || {
        let files = fs::read_dir(&store).unwrap().flatten();
        let runs =
            files.filter(|it| it.file_name() == "pool" || text(&it.path()).ends_with(".run"));
        runs.flat_map(|file| file.metadata()).any(|file| file.len() > 0)
    };
    assert!(has_runs());
    assert_eq!(writer.ask("FLUSHALL"), "OK");
    // It takes a checkpoint, even where it fails because a member is away.
    cli(&["verify", &cluster.address(node)]);
    wait_until("the node lets go of its runs", || !has_runs());
    before
}

#[test]
fn a_backup_taken_under_load_becomes_a_cluster_that_survives_a_failover() {
    let shelf = TempDir::new().unwrap();
    let backup = shelf.path().join("backup");
    let mut old = Cluster::start(3);
    // Enough for a file of several chunks, of values that do not compress.
    let value =
        |n: u64| (1..200).map(|i| format!("{:x}", (n + i).wrapping_pow(77 + i as u32))).collect();
    let values: Vec<String> = (0..1500).map(|n| value(n * 1000)).collect();
    let fill = values.iter().enumerate().map(|(n, value)| format!("HSET album {n} {value}"));
    old.connect_primary().pipeline(&fill.collect::<Vec<_>>());
    // So the backup is of a later epoch than a new cluster's first, and one member is away.
    old.kill(old.primary());
    let least = back_up_under_load(&old, &backup);
    drop(old);
    cli(&["check-backup", text(&backup)]).success();

    let mut new = vacant();
    restore(&new, &backup).success();
    assert!(restore(&new, &backup).failure().contains("already exists"));
    new.start_all();
    new.admin("verify", &[]).success();
    assert_eq!(new.connect_primary().ask("SET after restore"), "OK");
    let is_in_sync = || !new.admin("status", &[]).success().contains("outside the sync set");
    wait_until("all are in the sync set", is_in_sync);
    new.kill(new.primary());
    let mut client = new.connect_primary();
    assert!(client.ask("GET a").int() >= least);
    assert_eq!(client.ask("GET a").int(), client.ask("GET b").int());
    assert_eq!(client.ask("GET after"), "restore");
    for (n, value) in values.iter().enumerate() {
        assert_eq!(client.ask(&format!("HGET album {n}")), value);
    }
}

#[test]
fn a_restored_cluster_has_the_functions_and_the_loaded_scripts() {
    let shelf = TempDir::new().unwrap();
    let (backup, old) = (shelf.path().join("backup"), Cluster::start(2));
    let mut client = old.connect_primary();
    let library = "#!lua name=lib\nredis.register_function('seven', function() return 7 end)";
    assert_eq!(client.queue_words(&["FUNCTION", "LOAD", library]).receive(), "lib");
    let sha = client.queue_words(&["SCRIPT", "LOAD", "return 8"]).receive();
    old.admin("backup", &[text(&backup)]).success();
    drop(old);

    let mut new = vacant();
    restore(&new, &backup).success();
    new.start_all();
    let calls = ["FCALL seven 0", &format!("EVALSHA {sha} 0"), "DBSIZE"];
    assert_eq!(new.connect_primary().pipeline(&calls), "[7 8 0]");
}

#[test]
fn a_backup_that_is_damaged_or_unfinished_creates_no_cluster() {
    let shelf = TempDir::new().unwrap();
    let backup = shelf.path().join("backup");
    let old = Cluster::start(2);
    back_up_under_load(&old, &backup);
    assert!(old.admin("backup", &[text(&backup)]).failure().contains("cannot create"));
    drop(old);

    let new = vacant();
    let is_refused = |path: &Path, bytes: Option<Vec<u8>>, why: &str| {
        let original = fs::read(path).unwrap();
        bytes.map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap();
        for complaint in [cli(&["check-backup", text(&backup)]), restore(&new, &backup)] {
            let complaint = complaint.failure();
            assert!(complaint.contains(why), "{complaint}");
        }
        fs::write(path, original).unwrap();
    };
    let manifest = backup.join("backup.json");
    is_refused(&manifest, None, "never finished");
    let mut json: serde_json::Value =
        serde_json::from_slice(&fs::read(&manifest).unwrap()).unwrap();
    json["digest"] = "1234".into();
    is_refused(&manifest, Some(json.to_string().into()), "should have");
    json["hash_secret"] = "1-2-3".into();
    is_refused(&manifest, Some(json.to_string().into()), "hash secret");
    let listed: serde_json::Value = serde_json::from_slice(&fs::read(&manifest).unwrap()).unwrap();
    let spoilers: [fn(&mut Vec<serde_json::Value>); 5] = [
        |files| drop(files.remove(0)),
        |files| files.push(files[0].clone()),
        |files| files[0][0] = "other.run".into(),
        |files| files[0][1] = (files[0][1].as_u64().unwrap() + 1).into(),
        |files| files[0][1] = 0.into(),
    ];
    for spoil in spoilers {
        let mut json = listed.clone();
        spoil(json["files"].as_array_mut().unwrap());
        is_refused(&manifest, Some(json.to_string().into()), "damaged");
    }
    let paths = fs::read_dir(&backup).unwrap().map(|entry| entry.unwrap().path());
    let tables: Vec<_> = paths.filter(|path| text(path).ends_with(".run")).collect();
    assert!(!tables.is_empty());
    for table in tables {
        is_refused(&table, None, "damaged");
        let mut bytes = fs::read(&table).unwrap();
        bytes[10] ^= 1;
        is_refused(&table, Some(bytes), "damaged");
    }

    fs::write(new.node_dir(0).join("precious"), "").unwrap();
    assert!(restore(&new, &backup).failure().contains("not empty"));
    fs::remove_file(new.node_dir(0).join("precious")).unwrap();
    restore(&new, &backup).success();
}

#[test]
fn damage_in_a_deleted_collection_is_reported_and_is_not_restored() {
    let shelf = TempDir::new().unwrap();
    let backup = shelf.path().join("backup");
    let old = Cluster::start(2);
    let mut client = old.connect_primary();
    let value = |n: u32| Vec::from_iter(StdRng::seed_from_u64(n.into()).random_iter().take(100));
    let fill = |client: &mut Connection, fields: std::ops::Range<u32>| {
        let pairs = fields.flat_map(|n| [n.to_string().into_bytes(), value(n)]);
        let words: Vec<_> = ["HSET".into(), "album".into()].into_iter().chain(pairs).collect();
        client.queue_words(&words).receive().int()
    };
    fill(&mut client, 0..1000);
    old.admin("verify", &[]).success();
    assert_eq!(client.ask("DEL album").int(), 1);
    // So much that the deleted members are not worth a compaction.
    fill(&mut client, 1000..21_000);
    old.admin("backup", &[text(&backup)]).success();
    drop(old);

    let find = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).position(|it| it == part);
    let files_in = |dir: &Path| {
        let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (fs::read(&path).unwrap(), path))
    };
    let (mut bytes, path) = files_in(&backup).find(|it| find(&it.0, &value(0)).is_some()).unwrap();
    let mut places: Vec<_> = (0..1000).map(|n| (find(&bytes, &value(n)).unwrap(), n)).collect();
    places.sort_unstable();
    let (at, field) = places[500];
    bytes[at] ^= 1;
    fs::write(path, &bytes).unwrap();
    assert!(cli(&["check-backup", text(&backup)]).failure().contains("can still be restored"));

    let mut new = vacant();
    restore(&new, &backup).success();
    let spoilt = &bytes[at..at + 100];
    assert!(files_in(&new.node_dir(0).join("store")).all(|it| find(&it.0, spoilt).is_none()));
    new.start_all();
    let mut client = new.connect_primary();
    assert_eq!(client.ask(&format!("HEXISTS album {field}")).int(), 0);
    assert_eq!(client.ask("HLEN album").int(), 20_000);
}

/// Makes the backup one of the same state at a later `position`.
fn move_to(backup: &Path, position: u64) {
    let mut listing: serde_json::Value =
        serde_json::from_slice(&fs::read(backup.join("backup.json")).unwrap()).unwrap();
    let bytes = fs::read(backup.join("manifest")).unwrap();
    // After the magic and the checksum come a 1, two bytes of length, and the store's metadata.
    let (magic, rest) = (&bytes[..8], &bytes[19..]);
    let (metadata, runs) =
        rest.split_at(usize::from(bytes[17] & 127) | usize::from(bytes[18]) << 7);
    let mut metadata: serde_json::Value = serde_json::from_slice(metadata).unwrap();
    metadata["mark"]["position"] = position.into();
    metadata["recent"] = serde_json::json!([]);
    listing["mark"] = metadata["mark"].clone();

    let metadata = format!("{:128}", metadata.to_string());
    let length = [1, metadata.len() as u8 | 128, (metadata.len() >> 7) as u8];
    let body = [&length, metadata.as_bytes(), runs].concat();
    let bytes = [magic, &xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes(), &body].concat();
    let mut files = listing["files"].as_array_mut().unwrap().iter_mut();
    files.find(|file| file[0] == "manifest").unwrap()[1] = bytes.len().into();
    fs::write(backup.join("manifest"), bytes).unwrap();
    fs::write(backup.join("backup.json"), listing.to_string()).unwrap();
}

/// At 400,000 writes a second, that takes three hours.
#[test]
fn positions_outgrow_32_bits() {
    const ROUNDS: i64 = 200;
    // The low 32 bits wrap here, and no clock takes a restore so far.
    const WRAP: u64 = (1 << 53) - (1 << 32);
    const START: u64 = WRAP - 700;
    let shelf = TempDir::new().unwrap();
    let backup = shelf.path().join("backup");
    let old = Cluster::start(2);
    old.connect_primary().ask("SADD remade stale");
    old.admin("backup", &[text(&backup)]).success();
    drop(old);
    move_to(&backup, START - (1 << 20));

    let mut new = vacant();
    assert!(restore(&new, &backup).success().contains(&format!("counts on from {START},")));
    new.start_all();
    let mut client = new.connect_primary();
    for n in 0..ROUNDS {
        client.pipeline(&[
            "INCR count".to_owned(),
            format!("RPUSH list {n}"),
            format!("ZADD ranks {n} {n}"),
            format!("HSET hash {n} {n}"),
            "DEL remade".to_owned(),
            format!("SADD remade {n}"),
            format!("SET fleeting{n} 1 PX 1"),
        ]);
    }
    let position = client.ask("POSITION").int();
    assert!(position > WRAP as i64);
    let check = |cluster: &Cluster| {
        cluster.admin("verify", &[]).success();
        for node in cluster.running() {
            let mut client = cluster.connect(node);
            let mut read = |what| client.ask(&format!("AT {position} 9000 {what}")).list()[1].int();
            let sizes = ["GET count", "LLEN list", "ZCARD ranks", "HLEN hash"].map(&mut read);
            assert_eq!(sizes, [ROUNDS; 4]);
            assert_eq!(["SCARD remade", "SISMEMBER remade 0"].map(read), [1, 0]);
            wait_until("the fleeting keys are gone", || client.ask("DBSIZE").int() == 5);
        }
    };
    check(&new);
    (0..3).for_each(|node| new.kill(node));
    fs::remove_dir_all(new.node_dir(0)).unwrap();
    new.start_all();
    check(&new);
}

#[test]
fn a_backup_whose_node_dies_says_so_and_leaves_nothing() {
    let mut cluster = Cluster::start(3);
    let mut primary = cluster.connect_primary();
    for key in 0..200 {
        let value = String::from_iter((0..2000).map(|_| rand::random_range('a'..='z')));
        assert_eq!(primary.ask(&format!("SET {key} {value}")), "OK");
    }
    let (node, backup) = (cluster.backups()[0], cluster.dir().join("backup"));
    // The whole copy would take half a minute.
    let args = ["backup", &cluster.address(node), text(&backup), "--rate", "8KiB"];
    let complaint = std::thread::scope(|scope| {
        let copying = scope.spawn(|| cli(&args));
        wait_until("the copy begins", || fs::read_dir(&backup).is_ok_and(|it| it.count() > 0));
        cluster.kill(node);
        copying.join().unwrap().failure()
    });
    assert!(complaint.contains("closed the connection: it may have stopped"), "{complaint}");
    assert!(!backup.exists());
}
