//! Keyspace notifications on a cluster. The commands' own tests compare the events with Redis's.

use crate::common::{Cluster, Connection};
use crate::write;

/// The channel and the text of the next message.
fn next(listener: &mut Connection) -> String {
    let message = listener.receive();
    format!("{} {}", message.list()[2], message.list()[3])
}

#[test]
fn a_backup_hears_of_writes_and_expiries_and_the_setting_outlasts_a_flush_and_a_failover() {
    let mut cluster = Cluster::start(3);
    let (mut writer, mut listener) = (cluster.connect_primary(), cluster.connect_backup());
    listener.ask("PSUBSCRIBE __key*");
    writer.pipeline(&[
        "SET unheard v",
        "CONFIG SET notify-keyspace-events Elx",
        "FLUSHALL",
        "SELECT 3",
    ]);
    writer.pipeline(&["WATCH k", "SET k v", "MULTI", "RPUSH aborted v", "EXEC"]);
    writer.pipeline(&["EVAL redis.call('rpush','q','a') 0", "BLPOP q 0"]);
    assert_eq!(
        [next(&mut listener), next(&mut listener)],
        ["__keyevent@3__:rpush q", "__keyevent@3__:lpop q"]
    );

    cluster.kill(cluster.primary());
    let (mut writer, long) = (cluster.connect_primary(), "k".repeat(2000));
    assert_eq!(writer.ask("CONFIG GET notify*"), "[notify-keyspace-events lxE]");
    for key in ["brief", &long] {
        write(&mut writer, &["SET", key, "v", "PX", "1"]);
        assert_eq!(next(&mut listener), format!("__keyevent@0__:expired {key}"));
    }
    writer.pipeline(&["CONFIG SET notify-keyspace-events Kh", "RPUSH q a", "HSET h f v"]);
    assert_eq!(next(&mut listener), "__keyspace@0__:h hset");
    for refused in
        ["notify-keyspace-events KEm", "notify-keyspace-events ?", "maxmemory 1", "a b c"]
    {
        assert_eq!(writer.ask(&format!("CONFIG SET {refused}")).code(), "ERR");
    }
    assert_eq!(
        cluster.connect_backup().ask("CONFIG SET notify-keyspace-events K").code(),
        "READONLY"
    );
}
