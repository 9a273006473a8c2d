//! A slow block that has a hot key among its cold ones.

use super::*;

/// Two commands, of which the first may run before the second's key is to be had.
struct Pair<'a>([Staged<'a>; 2]);

impl Job for Pair<'_> {
    type Effect = ();

    fn writes(&self) -> bool {
        true
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.keys(&mut |key| lock_set.add(key));
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.0.iter().for_each(|command| command.keys(visit));
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
    ) -> Result<(), Interrupted> {
        self.0.iter().try_for_each(|command| command.run(view, reply, attempt))
    }

    fn has_stages(&self) -> bool {
        true
    }

    fn run_in_stages(
        &self,
        transaction: &mut Transaction<'_>,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
    ) -> Result<(), Interrupted> {
        self.0[0].run(transaction, reply, attempt)?;
        self.0[1].run_in_stages(transaction, reply, attempt)
    }
}

/// The replies to `INCR cold` and `hot`, after each of which its function is called.
fn run_pair(primary: &Primary, hot: &[&[u8]], meanwhile: [&dyn Fn(usize); 2]) -> String {
    let (commands, mut out) = ([&[&b"INCR"[..], b"cold"][..], hot], Vec::new());
    let job = Pair([0, 1].map(|nth| Staged {
        command: Single::of(commands[nth]),
        runs: 0.into(),
        meanwhile: meanwhile[nth],
    }));
    let (reply, now_ms) = (&mut Reply::new(&mut out, Protocol::Resp2), || primary.now_ms());
    let (store, sequencer) = (&primary.store, &primary.sequencer);
    exec::transact(&job, store, sequencer, now_ms, IoMode::Blocking, Limits::default(), reply)
        .unwrap();
    String::from_utf8(out).unwrap().trim_end().replace("\r\n", " ")
}

#[test]
fn it_runs_once_and_holds_back_the_hot_keys_writers_only_for_that_keys_commands() {
    let primary = Primary::new();
    assert_eq!(primary.quick("INCR hot"), ":1");
    let others = |run, replies: [&str; 2]| {
        assert_eq!(run, 0);
        assert_eq!([primary.quick("INCR cold"), primary.quick("INCR hot")], replies);
    };
    let (early, late) = (|run| others(run, ["Locked", ":2"]), |run| others(run, ["Locked"; 2]));
    assert_eq!(run_pair(&primary, &[b"INCR", b"hot"], [&early, &late]), ":1 :3");
    others(0, [":2", ":4"]);
}

#[test]
fn it_never_tells_much_more_time_to_live_than_an_earlier_write_has_given() {
    let primary = Primary::new();
    assert_eq!(primary.quick("INCR hot"), ":1");
    let renew = |run| {
        if run == 0 {
            std::thread::sleep(2 * STALE_TIME);
            primary.set_expiring([("hot", 100_000)]);
        }
    };
    let replies = run_pair(&primary, &[b"PTTL", b"hot"], [&renew, &|_| {}]);
    assert!(replies.strip_prefix(":1 :").unwrap().parse::<u64>().unwrap() <= 100_000, "{replies}");
}
