//! `abreast recover`.

use std::fs;

use crate::common::{Cluster, abreast, cli, eventually, run, wait_until};
use crate::losses::{CONFIRMED, RECOVERED, confirm, lose_value, recover, save, wait_for_status};

fn members(cluster: &Cluster, size: usize) -> String {
    (0..size).map(|node| cluster.member(node)).collect::<Vec<_>>().join(",")
}

fn stop_all(cluster: &mut Cluster) {
    cluster.running().into_iter().for_each(|node| _ = cluster.terminate(node));
}

#[test]
fn running_nodes_restart_in_place_on_a_recovered_value() {
    let mut cluster = Cluster::start(4);
    save(&cluster, "saved");
    assert!(recover(&cluster, 1, &[]).success().contains("Nothing was changed"));
    cluster.kill(3);
    lose_value(&cluster);
    wait_for_status(&cluster, 0, "run `abreast recover`");
    assert!(run(&mut cluster.node_command(3)).failure().contains("run `abreast recover`"));
    save(&cluster, "later");

    assert!(recover(&cluster, 1, &[]).success().contains("n0, n1, n2, n3"));
    for node in 0..3 {
        wait_for_status(&cluster, node, "start every member");
        assert!(cluster.log(node).contains("start every member"));
    }
    assert!(recover(&cluster, 0, &[]).success().contains("already been recovered"));
    cluster.start_node(3);
    wait_for_status(&cluster, 0, RECOVERED);
    assert!(cli(&["resume", &cluster.address(0)]).failure().contains("nothing was done"));
    confirm(&cluster, 0, RECOVERED);
    cluster.wait_ready();
    assert_eq!(cluster.connect_primary().ask("GET a"), "later");
    cluster.admin("verify", &[]).success();

    assert!(recover(&cluster, 0, &["--force", CONFIRMED]).success().contains("Recovered"));
    let has_restarted = |node| cluster.log(node).contains("has been recovered: starting again");
    wait_until("the fourth node has restarted", || has_restarted(3));
    cluster.wait_ready();
    assert_eq!(cluster.connect_primary().ask("GET a"), "later");
}

#[test]
fn a_stale_folder_will_do_though_a_member_was_added_since() {
    let mut cluster = Cluster::start(3);
    cluster.terminate(2);
    cli(&["member", "add", &cluster.address(0), &cluster.member(3)]).success();
    cluster.start_node(3);
    cluster.wait_ready();
    cluster.terminate(1);
    save(&cluster, "later");
    cluster.terminate(3);
    cluster.kill(0);
    fs::remove_dir_all(cluster.node_dir(0)).unwrap();
    lose_value(&cluster);

    assert!(!recover(&cluster, 2, &[CONFIRMED]).success().contains("n3"));
    // It is no member of that value, but its folder knows better.
    cluster.start_node(3);
    wait_for_status(&cluster, 3, "start every member");
    cluster.start_all();
    assert_eq!(cluster.connect_primary().ask("GET a"), "later");
}

#[test]
fn a_folder_without_a_sound_copy_of_the_value_needs_the_list_of_members() {
    let mut cluster = Cluster::start(2);
    save(&cluster, "saved");
    stop_all(&mut cluster);
    lose_value(&cluster);
    // Release 0.2 kept none.
    fs::remove_file(cluster.node_dir(0).join("coordinator.json")).unwrap();
    let copy = cluster.node_dir(1).join("coordinator.json");
    fs::write(&copy, fs::read_to_string(&copy).unwrap().replace("127.0.0.1", "127.0.0.2")).unwrap();
    for node in 0..2 {
        assert!(recover(&cluster, node, &[]).failure().contains("--members"));
    }
    let mut configured = abreast();
    configured.env("ABREAST_MEMBERS", members(&cluster, 2)).env("ABREAST_DIR", cluster.node_dir(0));
    let said = run(configured.args(["recover", "--coordinator", &cluster.coordinator()])).failure();
    assert!(said.contains("--members"), "the founding members need not be the current ones");
    assert!(recover(&cluster, 0, &["--members", "x=a:1,y=a:2"]).failure().contains("including n0"));
    recover(&cluster, 0, &["--members", &members(&cluster, 2), CONFIRMED]).success();
    cluster.start_all();
    assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
}

#[test]
fn another_clusters_value_is_replaced_only_if_no_node_has_used_it() {
    let (mut cluster, other) = (Cluster::start(2), Cluster::start(2));
    save(&cluster, "saved");
    stop_all(&mut cluster);
    let dir = cluster.node_dir(0);
    let words = ["recover", "--force", "--coordinator", &other.coordinator(), "--dir"];
    assert!(
        cli(&[&words[..], &[dir.to_str().unwrap()]].concat()).failure().contains("another cluster")
    );
    assert!(recover(&cluster, 7, &[]).failure().contains("is no data folder"));
    assert!(!cluster.node_dir(7).exists());

    lose_value(&cluster);
    cli(&["init", "--coordinator", &cluster.coordinator(), "--members", &members(&cluster, 2)])
        .success();
    recover(&cluster, 0, &[CONFIRMED]).success();
    cluster.start_all();
    assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
}

#[test]
fn another_name_than_the_clusters_takes_force() {
    let mut cluster = Cluster::start(2);
    stop_all(&mut cluster);
    let (elsewhere, dir) = (tempfile::tempdir().unwrap(), cluster.node_dir(0));
    let value = elsewhere.path().join("mistyped");
    let url = format!("file://{}", value.display());
    let words = ["recover", "--coordinator", &url, "--dir", dir.to_str().unwrap(), "--force"];
    assert!(cli(&words[..5]).failure().contains("belongs to the cluster"));
    assert!(!value.exists());
    assert!(cli(&words).success().contains("Recovered"));
}

#[test]
fn a_primary_writes_its_value_over_an_older_one_that_has_no_stamp() {
    let cluster = Cluster::start(3);
    let folder = cluster.dir().join("coordinator");
    let newest = || {
        eventually("the value can be read", || {
            let names = fs::read_dir(&folder).unwrap().flatten().map(|it| it.file_name());
            let number = names.filter_map(|name| name.to_str()?.parse::<u64>().ok()).max()?;
            let json = fs::read(folder.join(number.to_string())).ok()?;
            Some((number, serde_json::from_slice::<serde_json::Value>(&json).ok()?))
        })
    };
    let mut old = newest().1;
    // Release 0.2 wrote none.
    old.as_object_mut().unwrap().remove("stamp").unwrap();
    cluster.admin("switchover", &[]).success();
    save(&cluster, "saved");

    let draft = cluster.dir().join("old-value");
    fs::write(&draft, old.to_string()).unwrap();
    let restored = eventually("the old value is in place", || {
        let number = newest().0 + 1;
        fs::hard_link(&draft, folder.join(number.to_string())).ok().and(Some(number))
    });
    wait_until("it has been replaced", || newest().0 > restored);
    cluster.wait_ready();
    assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
}
