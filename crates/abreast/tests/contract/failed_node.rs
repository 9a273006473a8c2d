//! A node whose disk fails ends its process, so that whatever supervises it can start it again.

use std::fs::{self, File};

use crate::common::{Cluster, eventually, wait_until};
use crate::{after, build_shim, write};

#[test]
fn a_node_whose_disk_fails_exits_at_once_even_if_it_cannot_say_why() {
    let mut cluster = Cluster::start(3);
    let [shim, fails, log] = ["shim.so", "fails", "failed.log"].map(|it| cluster.dir().join(it));
    build_shim(&["failing_disk.c"], &shim);
    for (round, output) in [&*log, "/dev/full".as_ref()].into_iter().enumerate() {
        let backup = cluster.backups()[0];
        cluster.kill(backup);
        let mut command = cluster.node_command(backup);
        command.env("LD_PRELOAD", &shim).env("DISK_FAILS", &fails);
        let mut node = command.stderr(File::create(output).unwrap()).spawn().unwrap();
        let mut client = cluster.connect(backup);
        wait_until("it serves", || client.ask("EXISTS probe") == "0");

        fs::write(&fails, "").unwrap();
        let (mut primary, key) = (cluster.connect_primary(), format!("key{round}"));
        let status = eventually("the node exits", || {
            assert_eq!(write(&mut primary, &["SET", &key, "saved"]), "OK");
            node.try_wait().unwrap()
        });
        assert_eq!(status.code(), Some(1), "{status}");

        fs::remove_file(&fails).unwrap();
        cluster.start_all();
        let read = format!("GET {key}");
        assert_eq!(after(&mut primary, &mut cluster.connect(backup), &read), "saved");
    }
    let said = fs::read_to_string(log).unwrap();
    let last = said.lines().rfind(|line| line.starts_with("abreast: "));
    assert!(last.is_some_and(|line| line.contains("Input/output error")), "{said}");
}
