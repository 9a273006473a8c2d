//! What 0.1 wrote is refused and left as it is, with a message that says how to bring it over.

use std::fs;
use std::path::Path;

use crate::common::{Cluster, Finished, cli, run};

/// Makes a folder with one file, which `attempt` must refuse without changing anything.
fn assert_refused(dir: &Path, (name, json): (&str, &str), attempt: impl Fn() -> Finished) {
    let _ = fs::remove_dir_all(dir);
    fs::create_dir(dir).unwrap();
    fs::write(dir.join(name), json).unwrap();
    let complaint = attempt().failure();
    assert!(complaint.contains("`abreast import`"), "{complaint}");
    assert_eq!(fs::read_dir(dir).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(dir.join(name)).unwrap(), json);
}

#[test]
fn a_data_folder() {
    let cluster = Cluster::create(2);
    let json =
        r#"{"format":3,"cluster":8704941766007353202,"name":"n0","checksum":1197024205501457382}"#;
    assert_refused(&cluster.node_dir(0), ("node.json", json), || run(&mut cluster.node_command(0)));
}

#[test]
fn a_coordinators_value() {
    let cluster = Cluster::create(2);
    let (dir, value) = (cluster.dir().join("coordinator"), ("1", r#"{"format":1,"config":{}}"#));
    assert_refused(&dir, value, || run(&mut cluster.node_command(0)));
    let up = ["up", "--dir", cluster.dir().to_str().unwrap()];
    assert_refused(&dir, value, || cli(&up));
}

#[test]
fn an_archive() {
    let cluster = Cluster::create(2);
    let (dir, data) = (cluster.dir().join("archive"), cluster.node_dir(0));
    let (manifest, archive) =
        (("backup.json", r#"{"format":2,"files":[]}"#), dir.to_str().unwrap());
    assert_refused(&dir, manifest, || cli(&["check-backup", archive]));
    let members = [0, 1].map(|node| cluster.member(node)).join(",");
    let (url, data) = (format!("{}-2", cluster.coordinator()), data.to_str().unwrap());
    let restore = ["restore", archive, "--dir", data, "--coordinator", &url, "--members", &members];
    assert_refused(&dir, manifest, || cli(&restore));
}
