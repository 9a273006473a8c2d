//! Concurrent requests reply exactly as if they had run one at a time, in the order of the log.
//!
//! Clients pipeline blocks, scripts and single commands, among them large and slow ones, with deadlines, `WATCH`
//! and `ONCE`. Others only read. Afterwards all are run in that order on a [`Model`], and every reply is compared.

mod model;
mod requests;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::scope;

use rand::Rng;

use self::model::Model;
use self::requests::{Form, Request};
use crate::common::{Cluster, Connection, RaiseOnDrop, Value, wait_until};

const WRITERS: usize = 8;
/// So many writes are confirmed between two faults, and so many times that in a run without any.
const WRITES_A_STEP: usize = 2000;
const STEPS: usize = 12;

/// How a request's place in the log is found.
#[derive(Clone, Copy, PartialEq)]
enum Order {
    /// `AT` tells it. So a request need not have any hot key.
    ByPosition,
    /// Each write adds its name to a list, which also shows the fate of those that got no reply.
    ByList,
}

enum Fate {
    /// With its position, or its place in the list.
    Answered(i64, Vec<Value>),
    Refused,
    Unknown,
}

struct Sent {
    /// Only a write has one.
    name: Option<String>,
    request: Request,
    /// The key that it has watched, and what that held then.
    watched: Option<(String, Value)>,
    fate: Fate,
}

struct Run {
    order: Order,
    nodes: Vec<SocketAddr>,
    stop: AtomicBool,
    confirmed: AtomicUsize,
}

impl Run {
    fn new(cluster: &Cluster, order: Order) -> Self {
        let nodes = cluster.running().into_iter().map(|it| cluster.address(it).parse().unwrap());
        Self { order, nodes: nodes.collect(), stop: false.into(), confirmed: 0.into() }
    }

    /// Has the clients work while `step` is called, each time that enough more writes have been confirmed.
    fn record(&self, steps: usize, mut step: impl FnMut(usize)) -> Vec<Sent> {
        scope(|threads| {
            let stopper = RaiseOnDrop(&self.stop);
            let clients = (0..WRITERS + 3).map(|number| threads.spawn(move || self.client(number)));
            let clients = Vec::from_iter(clients);
            for nth in 0..steps {
                let enough = self.confirmed.load(Relaxed) + WRITES_A_STEP;
                wait_until("writes are confirmed", || self.confirmed.load(Relaxed) >= enough);
                step(nth);
            }
            drop(stopper);
            clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
        })
    }

    /// It goes on to the next node whenever one fails it. Those after the writers only read.
    fn client(&self, number: usize) -> Vec<Sent> {
        let mut history = Vec::new();
        for address in self.nodes.iter().cycle().skip(number) {
            let mut work = || -> io::Result<()> {
                let mut node = Connection::open(*address)?;
                if number < WRITERS && node.try_ask("DEL probe")? != "0" {
                    return Err(io::Error::other("it takes no writes"));
                }
                while !self.stop.load(Relaxed) {
                    self.pipeline(&mut node, number, &mut history)?;
                }
                Ok(())
            };
            if work().is_ok() || self.stop.load(Relaxed) {
                break;
            }
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        history
    }

    fn pipeline(
        &self,
        node: &mut Connection,
        client: usize,
        history: &mut Vec<Sent>,
    ) -> io::Result<()> {
        let (rng, first, mut watched) = (&mut rand::rng(), history.len(), None);
        if client < WRITERS && rng.random_bool(0.5) {
            let key = format!("watched{}", rng.random_range(0..3));
            let (watch, value) =
                (node.try_ask(&format!("WATCH {key}"))?, node.try_ask(&format!("GET {key}"))?);
            if watch != "OK" || matches!(value, Value::Error(_)) {
                return Err(io::Error::other("it was refused"));
            }
            watched = Some((key, value));
        }
        let mut skipped = Vec::new();
        for nth in first..first + rng.random_range(1..40) {
            let writes = client < WRITERS && (watched.is_some() || rng.random_bool(0.9));
            let name = writes.then(|| format!("{client}.{nth}"));
            let mark =
                name.as_ref().map_or("LLEN order".to_owned(), |it| format!("RPUSH order {it}"));
            let marks = Vec::from_iter((self.order == Order::ByList).then_some(mark));
            let mut request = match writes {
                true => Request::write(rng, &marks, format!("client{client} {}", nth + 1)),
                false => Request::read(rng, &marks),
            };
            if watched.is_some() {
                request.form = Form::Block;
            }
            let prefix = if self.order == Order::ByPosition { "AT 0 0 " } else { "" };
            skipped.push(request.queue(node, prefix));
            history.push(Sent { name, request, watched: watched.take(), fate: Fate::Unknown });
        }
        let mut outcome = Ok(());
        for (sent, skipped) in history[first..].iter_mut().zip(skipped) {
            (0..skipped).try_for_each(|_| node.try_receive().map(drop))?;
            let reply = node.try_receive()?;
            if let Value::Error(error) = &reply {
                assert!(reply.code() != "ERR", "{error}");
                outcome = Err(io::Error::other("it was refused"));
            }
            sent.fate = self.fate(&sent.request, reply);
            let is_confirmed = sent.name.is_some() && matches!(sent.fate, Fate::Answered(..));
            self.confirmed.fetch_add(is_confirmed.into(), Relaxed);
        }
        outcome
    }

    fn fate(&self, request: &Request, reply: Value) -> Fate {
        let (position, reply) = match (self.order, &reply) {
            (Order::ByPosition, Value::List(pair)) => (Some(pair[0].int()), pair[1].clone()),
            _ => (None, reply),
        };
        let replies = match reply {
            Value::Error(_) if reply.code() == "UNCERTAIN" => return Fate::Unknown,
            Value::Error(_) | Value::Nil => return Fate::Refused,
            _ if matches!(request.form, Form::Single) => vec![reply],
            _ => reply.list().to_vec(),
        };
        let mark = || request.commands.iter().position(|it| it.contains(" order")).unwrap();
        Fate::Answered(position.unwrap_or_else(|| replies[mark()].int()), replies)
    }
}

/// Runs all that has happened on the model. `listed` has the place of each write in the list, if there is one.
fn check(history: &[Sent], listed: &HashMap<String, i64>) {
    let (mut placed, mut last_of_client) = (Vec::new(), HashMap::new());
    for sent in history {
        let in_list = sent.name.as_ref().and_then(|name| listed.get(name).copied());
        let (place, replies) = match (&sent.fate, in_list) {
            (Fate::Answered(place, replies), _) => (*place, Some(&replies[..])),
            (Fate::Unknown, Some(place)) => (place, None),
            (Fate::Refused, Some(_)) => panic!("{:?} was refused, and written", sent.name),
            (_, None) => continue,
        };
        if let (Some(name), Some(_)) = (&sent.name, replies) {
            assert!(listed.is_empty() || in_list == Some(place), "{name} was confirmed, and lost");
            let last = last_of_client.insert(name.split('.').next(), place);
            assert!(last < Some(place), "{name} overtook an earlier write of its client");
        }
        placed.push(((place, sent.name.is_none()), sent, replies));
    }
    placed.sort_by_key(|(place, ..)| *place);
    let (mut model, mut large, mut watching) = (Model::default(), 0, 0);
    for ((place, _), sent, replies) in placed {
        if let Some((key, value)) = &sent.watched {
            assert!(model.get(key) == *value, "at {place}, {key} had changed since it was watched");
            watching += 1;
        }
        large += usize::from(sent.request.commands.len() > 1000);
        if let Err(wrong) = model.run(&sent.request.commands, replies) {
            panic!(
                "at {place}, in {:?} of {} commands: {wrong}",
                sent.name,
                sent.request.commands.len()
            );
        }
    }
    assert!(large > 20 && watching > 0, "only {large} were large, and {watching} had watched");
}

fn start() -> Cluster {
    Cluster::start_with(3, &["--memory", "512MiB"])
}

#[test]
fn every_reply_is_that_of_a_serial_run_in_the_order_of_positions() {
    let cluster = start();
    check(&Run::new(&cluster, Order::ByPosition).record(STEPS, |_| {}), &HashMap::new());
    cluster.admin("verify", &[]).success();
}

#[test]
fn every_reply_is_that_of_one_serial_run_through_failovers() {
    let mut cluster = start();
    let history = Run::new(&cluster, Order::ByList).record(6, |step| {
        match step {
            0 | 2 | 4 => drop(cluster.admin("switchover", &[]).success()),
            1 | 3 => cluster.kill(cluster.primary()),
            _ => {}
        }
        cluster.start_all();
    });
    let list = cluster.connect_primary().ask("LRANGE order 0 -1");
    let listed = HashMap::from_iter(list.list().iter().map(Value::to_string).zip(1..));
    assert_eq!(listed.len(), list.list().len(), "a write was made twice");
    check(&history, &listed);
    cluster.admin("verify", &[]).success();
}
