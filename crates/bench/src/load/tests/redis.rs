//! The whole generator against real `redis-server` processes.

use std::net::{SocketAddr, TcpListener};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use abreast_security::Credentials;
use abreast_test_redis::RedisServer;
use clap::Parser;

use crate::load::control::{Control, Value};
use crate::load::phase::Generator;
use crate::load::plan::{Pace, Plan};
use crate::load::report::Report;
use crate::load::{Args, run};

const PASSWORD: &str = "sesame";
const PAUSE: Duration = Duration::from_millis(20);

fn signed(password: &str) -> Option<Credentials> {
    Some(Credentials { user: None, password: password.into() })
}

struct Redis {
    address: SocketAddr,
    _server: RedisServer,
}

impl Redis {
    /// Another test may take the port first.
    fn start(primary: Option<&Redis>) -> Self {
        (0..10).find_map(|_| Self::spawn(primary)).expect("redis-server starts")
    }

    fn spawn(primary: Option<&Redis>) -> Option<Self> {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut options = format!(
            "--port {} --requirepass {PASSWORD} --masterauth {PASSWORD} \
             --repl-diskless-sync-delay 0",
            address.port()
        );
        if let Some(primary) = primary {
            options += &format!(" --replicaof 127.0.0.1 {}", primary.address.port());
        }
        Some(Self { address, _server: RedisServer::start(options.split(' '), None)? })
    }

    fn call(&self, command: &str) -> anyhow::Result<Value> {
        let command: Vec<_> = command.split(' ').map(str::as_bytes).collect();
        Control::open(self.address, signed(PASSWORD).as_ref(), Duration::from_secs(30))?
            .call(&command)
    }

    /// Waits until the load has begun.
    fn wait_for_data(&self) {
        let keys = || self.call("DBSIZE").map_or(0, |size| size.text().parse().unwrap());
        assert!((0..3000).any(|_| {
            thread::sleep(PAUSE);
            keys() > 50
        }));
    }

    fn args(&self, options: &str) -> Args {
        #[derive(Parser)]
        struct Line {
            #[command(flatten)]
            args: Args,
        }
        let line = format!("load {} --warmup 0 {options}", self.address);
        Args { credentials: signed(PASSWORD), ..Line::parse_from(line.split(' ')).args }
    }
}

fn measure(args: &Args, pace: Pace) -> Report {
    Generator::new(args).unwrap().run(&Plan::measure(args, pace)).unwrap()
}

#[test]
fn untidy_traffic_gets_every_answer_right() {
    let primary = Redis::start(None);
    let replica = Redis::start(Some(&primary));
    let untidy = "--burst 3 --huge-share 0.002 --heat-moves-ms 300 --albums 50 --users 100";
    for (pace, options) in [
        (Pace::Open(1000), "--wait replica --pipeline 1"),
        (Pace::Closed, "--wait none --in-flight 600"),
    ] {
        let options = format!("{untidy} {options} --backups 1 --seconds 2 --threads 2 --seed 1");
        let report = measure(&replica.args(&options), pace);
        assert_eq!(report.wrong_answers, 0, "{report}");
        for times in [report.ack_ms, report.read_ms, report.lag_ms] {
            assert!(times.count > 0 && times.missed == 0, "{report}");
        }
    }
}

#[test]
fn writes_on_crossing_hot_keys_get_every_answer_right() {
    let redis = Redis::start(None);
    let shares = "--crossing-share 0.3 --chart-share 0.3 --wide-share 0.05 --viral-share 0.6";
    let args = redis.args(&format!("{shares} --wait none --seconds 1 --in-flight 100"));
    let report = measure(&args, Pace::Closed);
    assert_eq!(report.wrong_answers, 0, "{report}");
    for (pattern, count) in [("*fund:*", 16), ("*chart:*", 4), ("*payers:*", 1)] {
        let keys = redis.call(&format!("KEYS {pattern}")).unwrap();
        assert!(matches!(keys, Value::List(keys) if keys.len() == count), "{pattern}");
    }
}

/// Albums live for a few thousand writes, so many are closed with requests about them in flight.
#[test]
fn churn_gets_every_answer_right_and_leaves_few_keys() {
    let primary = Redis::start(None);
    let _replica = Redis::start(Some(&primary));
    let options = "--churn 16 --albums 100 --wait none --backups 1 --threads 2 --in-flight 600";
    let args = primary.args(&format!("{options} --seconds 2"));
    let mut generator = Generator::new(&args).unwrap();
    generator.run(&Plan::preload(50_000)).unwrap();
    let report = generator.run(&Plan::measure(&args, Pace::Closed)).unwrap();
    assert_eq!(report.wrong_answers, 0, "{report}");
    assert_eq!(report.ack_ms.missed + report.read_ms.missed, 0, "{report}");
    assert!(primary.call("DBSIZE").unwrap().text().parse::<u32>().unwrap() < 20_000);
}

#[test]
fn an_old_store_gets_every_answer_right_and_its_loss_is_noticed() {
    let primary = Redis::start(None);
    let _replica = Redis::start(Some(&primary));
    let options = "--wait none --backups 1 --threads 2 --in-flight 600 --seconds 2";
    let args = primary.args(&format!("{options} --old-store 50000 --viral-members 9000"));
    let mut generator = Generator::new(&args).unwrap();
    assert!((58_000..60_000).contains(&generator.load_old_store().unwrap()));
    let report = generator.run(&Plan::measure(&args, Pace::Closed)).unwrap();
    assert_eq!(report.wrong_answers, 0, "{report}");
    assert_eq!(report.ack_ms.missed + report.read_ms.missed, 0, "{report}");

    let mut never_loaded = Generator::new(&args).unwrap();
    assert!(never_loaded.run(&Plan::preload(1000)).unwrap().wrong_answers > 0);
}

#[test]
fn writes_that_are_not_acknowledged_are_shed_while_reads_go_on() {
    let redis = Redis::start(None);
    let args = redis.args("--wait none --seconds 3 --shed-writes-at 50");
    let report = thread::scope(|scope| {
        let load = scope.spawn(|| measure(&args, Pace::Open(1000)));
        redis.wait_for_data();
        redis.call("CLIENT PAUSE 1000 WRITE").unwrap();
        load.join().unwrap()
    });
    assert!(report.to_string().contains("missed, shed: "), "{report}");
    assert_eq!((report.wrong_answers, report.read_ms.missed), (0, 0), "{report}");
}

#[test]
fn half_the_writes_of_sessions_make_keys_that_expire() {
    let redis = Redis::start(None);
    let args = redis.args("--churn 16 --albums 100 --session-share 0.2 --wait none");
    Generator::new(&args).unwrap().run(&Plan::preload(20_000)).unwrap();
    let info = redis.call("INFO keyspace").unwrap().text().to_owned();
    let expiring = info.split(',').find_map(|part| part.strip_prefix("expires=")).unwrap();
    assert!((1600..2400).contains(&expiring.parse().unwrap()), "{info}");
}

#[test]
fn a_preload_runs_as_many_writes_as_asked() {
    let redis = Redis::start(None);
    let args = redis.args("--wait none --threads 2");
    let report = Generator::new(&args).unwrap().run(&Plan::preload(5000)).unwrap();
    assert_eq!((report.ack_ms.count, report.read_ms.count), (5000, 0));
}

#[test]
fn a_server_that_loses_data_fails_the_run() {
    let redis = Redis::start(None);
    let done = AtomicBool::new(false);
    let code = thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                let _ = redis.call("FLUSHALL");
                thread::sleep(PAUSE);
            }
        });
        let code = run(redis.args("--wait none --rate 1000 --seconds 2"));
        done.store(true, Ordering::Relaxed);
        code
    });
    assert_eq!(code.unwrap(), ExitCode::FAILURE);
}

#[test]
fn the_load_follows_a_failover() {
    let old = Redis::start(None);
    let new = Redis::start(Some(&old));
    let args = old.args("--wait none --backups 1 --seconds 6");
    let report = thread::scope(|scope| {
        let load = scope.spawn(|| measure(&args, Pace::Open(500)));
        new.wait_for_data();
        old.call("FAILOVER").unwrap();
        load.join().unwrap()
    });
    assert!(report.wrong_answers == 0 && report.topology_changes > 0, "{report}");
    assert!(report.series.last().unwrap().writes > 0, "{report}");
}

#[test]
fn a_wrong_password_is_reported_at_once() {
    let redis = Redis::start(None);
    let args = Args { credentials: signed("wrong"), ..redis.args("--wait none") };
    assert!(format!("{:#}", run(args).unwrap_err()).contains("WRONGPASS"));
}
