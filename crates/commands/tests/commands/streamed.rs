//! A command that is run with no list of its arguments does what it does with one.

use abreast_commands::{Args, Command, Context, Flags, Unlisted};
use abreast_log::varint;
use abreast_resp::{Protocol, Reply};
use abreast_view::MapView;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn run(view: &mut MapView, words: &[String], is_streamed: bool) -> String {
    let (args, mut out): (Vec<_>, _) = (words.iter().map(String::as_bytes).collect(), Vec::new());
    let (command, reply) =
        (Command::find(args[0]).unwrap(), &mut Reply::new(&mut out, Protocol::Resp2));
    let (listed, unlisted) = args.split_at(if is_streamed { 2 } else { args.len() });
    let mut bytes = Vec::new();
    unlisted.iter().for_each(|word| varint::put_bytes(&mut bytes, word));
    let unlisted = Unlisted { count: unlisted.len(), bytes: &bytes, take: varint::take_bytes };
    command.run(view, &Args::new(listed, &Context::PUBLIC).with_unlisted(unlisted), reply).unwrap();
    String::from_utf8(out).unwrap()
}

#[test]
fn streamed_commands_reply_and_write_as_listed_ones_do() {
    let names =
        "del unlink mset msetnx sadd srem hset hmset hdel zadd zrem lpush rpush lpushx rpushx";
    let (names, rng): (Vec<_>, _) = (names.split(' ').collect(), &mut StdRng::seed_from_u64(75));
    let mut views = [MapView::default(), MapView::default()];
    for _ in 0..3000 {
        let name = *names.choose(rng).unwrap();
        assert!(Command::find(name.as_bytes()).unwrap().has(Flags::STREAMED));
        let own = if name.contains("push") { "l" } else { &name[..1] };
        let key =
            if rng.random_ratio(1, 10) { *["l", "s", "h", "z"].choose(rng).unwrap() } else { own };
        let mut words = vec![name.to_uppercase(), key.to_owned()];
        let options = ["NX", "XX", "GT", "CH", "INCR"];
        while name == "zadd" && rng.random_ratio(1, 3) {
            words.push((*options.choose(rng).unwrap()).to_owned());
        }
        let most = *[4, 40, 2500].choose(rng).unwrap();
        words.extend((0..rng.random_range(0..most)).map(|_| rng.random_range(0..5000).to_string()));
        if rng.random_ratio(1, 10) {
            words.push(if rng.random() { "x".repeat(70_000) } else { "l".into() });
        }
        let [listed, streamed] = &mut views;
        assert_eq!(run(listed, &words, false), run(streamed, &words, true), "{name}");
        // A list's elements may be numbered from another start.
        let lrange = ["lrange", "l", "0", "-1"].map(str::to_owned);
        assert!(run(listed, &lrange, false) == run(streamed, &lrange, false), "{name}");
        let [a, b] =
            [listed, streamed].map(|view| view.objects.iter().filter(|(key, _)| *key != b"l"));
        assert!(a.eq(b) && views[0].totals == views[1].totals, "{name}");
    }
}

#[test]
fn xadd_finds_its_options_among_unlisted_words() {
    let (rng, mut views) = (&mut StdRng::seed_from_u64(8), [(); 2].map(|()| MapView::default()));
    let parts = ["MAXLEN ~ 5", "MINID 0", "LIMIT 9", "NOMKSTREAM", "*", "*", "a b", "limit", "7"];
    for _ in 0..3000 {
        let parts = (0..rng.random_range(3..8)).flat_map(|_| parts.choose(rng).unwrap().split(' '));
        let words = Vec::from_iter(["XADD", "x"].into_iter().chain(parts).map(str::to_owned));
        assert_eq!(
            run(&mut views[0], &words, false),
            run(&mut views[1], &words, true),
            "{words:?}"
        );
    }
    let all = ["XRANGE", "x", "-", "+"].map(str::to_owned);
    let [listed, streamed] = views.map(|mut view| run(&mut view, &all, false));
    assert!(listed == streamed && listed.len() > 100);
}
