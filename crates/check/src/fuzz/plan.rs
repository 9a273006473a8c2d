//! Draws a round: the data that it builds, and the requests that it then makes of that.
//!
//! Single requests that are huge are easy to refuse. The costly ones are small requests that
//! multiply: a long key by many members, a large value by many mentions, a block by many commands.
//! So the sizes of these factors are drawn independently, over all their orders of magnitude.

use std::iter::repeat_n;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::bounds::ARGUMENT;
use super::burst::{Burst, Manner, Request};
use super::ordinary::echoes;
use super::scripts::{LIBRARY, RELAY};
use super::syntax::Command;
use super::words::{self, Family, Word, extent, magnitude, one_of, word};

/// The size at which a request or a burst stops growing.
const MAX_SIZE: usize = 96 << 20;
/// The size of the data that a round builds first.
const MAX_BUILT: usize = 96 << 20;
/// The most requests in a pipeline.
const MAX_PIPELINE: usize = 1 << 12;
/// The most that a pipeline may rightly go over, as its length times the size of the data.
const MAX_PIPELINE_WORK: usize = 256 << 20;

/// The size of a request with a huge argument. A node reads none of over 256 MiB.
const HUGE: usize = 240 << 20;

/// The type of each of a round's keys, as an access category, and the command that fills it.
const TYPES: [(&str, &str); 6] = [
    ("@string", "set"),
    ("@hash", "hset"),
    ("@set", "sadd"),
    ("@sortedset", "zadd"),
    ("@list", "rpush"),
    ("@stream", "xadd"),
];

/// Draws one round's bursts.
pub(super) struct Planner<'a> {
    rng: StdRng,
    commands: &'a [Command],
    /// Key `n` is of type `TYPES[n]`. The round has two types, so that its commands meet.
    keys: Family,
    types: [usize; 2],
    members: Family,
    /// How many members the largest collection was given.
    population: usize,
    /// Whether a pipeline of `SETRANGE`s is shortened by the padding that it asks for.
    short_pipelines: bool,
    /// The size of the data, if every write so far has succeeded.
    pub(super) data: u64,
}

/// How the arguments of one request are being drawn.
struct Draft<'a> {
    command: &'a Command,
    words: Vec<Word>,
    /// How often a repeated group is repeated, unless the request would be too large.
    repeats: usize,
    /// Within a repeated group, which repetition this is.
    nth: Option<usize>,
    /// Whether it has every optional group.
    is_full: bool,
}

impl<'a> Planner<'a> {
    pub(super) fn new(mut rng: StdRng, commands: &'a [Command], short_pipelines: bool) -> Self {
        let longest_member = (32 << 20) / magnitude(&mut rng, 32);
        let keys = Family::draw(&mut rng, 1 << 17);
        let members = Family::draw(&mut rng, longest_member);
        let types = [(); 2].map(|()| rng.random_range(0..TYPES.len()));
        Self { rng, commands, keys, types, members, population: 1, short_pipelines, data: 0 }
    }

    /// The keys that most requests name: one of each type, and two to copy to.
    pub(super) fn keys(&self) -> impl Iterator<Item = Word> {
        (0..TYPES.len() + 2).map(|number| self.keys.name(number))
    }

    /// Now and then, a long pipeline of tiny writes to the end of a large string. Left to chance, no
    /// such pipeline was drawn in thousands of rounds.
    pub(super) fn long_pipeline(&mut self) -> Option<Burst> {
        if self.short_pipelines || !self.rng.random_ratio(1, 32) {
            return None;
        }
        let offset = (60 << 20) / magnitude(&mut self.rng, 64);
        let request = write([word("setrange"), self.keys.name(0), word(offset), word("x")]);
        Some(self.counted(Burst::plain(repeat_n(request, MAX_PIPELINE).collect())))
    }

    /// Writes that fill the round's keys, and sometimes make many more.
    pub(super) fn build(&mut self) -> Burst {
        let mut requests = Vec::new();
        for kind in self.types {
            requests.extend(self.fill(kind));
        }
        if self.rng.random_ratio(1, 3) {
            let count = extent(&mut self.rng, MAX_BUILT / 4 / cost(2, self.keys.name_len()));
            let pairs = (0..count).flat_map(|n| [self.keys.name(10 + n), word(n)]);
            requests.push(write([word("mset")].into_iter().chain(pairs)));
        }
        self.counted(Burst::plain(requests))
    }

    fn fill(&mut self, kind: usize) -> Vec<Request> {
        let (command, key, rng) = (TYPES[kind].1, self.keys.name(kind), &mut self.rng);
        if command == "set" && rng.random() {
            return vec![write([word("setrange"), key, word(extent(rng, 60 << 20)), word("x")])];
        } else if command == "set" {
            return vec![write([word(command), key, words::value(rng)])];
        } else if command == "xadd" {
            return self.fill_stream(&key);
        }
        let (value, tied) = (words::value(rng), rng.random_bool(0.3));
        let row = |n: usize| match command {
            "hset" => vec![self.members.name(n), value.clone()],
            "zadd" => vec![word(if tied { 0 } else { n }), self.members.name(n)],
            _ => vec![self.members.name(n)],
        };
        let most = MAX_BUILT / 2 / write(row(0)).size() as usize;
        let count = if rng.random_ratio(1, 4) { most.max(1) } else { extent(rng, most) };
        self.population = self.population.max(count);
        let rows: Vec<_> = (0..count).map(row).collect();
        let head = [word(command), key];
        let parts = rows.chunks(count.div_ceil(magnitude(rng, 64)));
        parts.map(|rows| write(head.iter().chain(rows.iter().flatten()).cloned())).collect()
    }

    /// Entries whose IDs count from 1, and a group in which some of them are pending.
    fn fill_stream(&mut self, key: &Word) -> Vec<Request> {
        let (field, value) = (self.members.name(0), words::value(&mut self.rng));
        let add = |id| write([word("xadd"), key.clone(), word(id), field.clone(), value.clone()]);
        let count = extent(&mut self.rng, MAX_BUILT / 2 / add(0).size() as usize);
        self.population = self.population.max(count);
        let pending = extent(&mut self.rng, count);
        let read = format!("xreadgroup group workers ann count {pending} streams k >");
        let with_key = |line: &str| {
            write(line.split(' ').map(|it| if it == "k" { key.clone() } else { word(it) }))
        };
        (1..=count).map(add).chain(["xgroup create k workers 0", &read].map(with_key)).collect()
    }

    /// A burst of hostile requests.
    pub(super) fn attack(&mut self) -> Burst {
        let is_block = self.rng.random_ratio(1, 3);
        let connections = if self.rng.random_ratio(1, 6) { extent(&mut self.rng, 16) } else { 1 };
        let data = (self.data as usize).max(1 << 10) * connections;
        let first = self.request();
        // A pipeline of `SETRANGE`s makes its own data. It may be longer, or they would never add up.
        let padding = first.padding().filter(|_| self.short_pipelines);
        let padding = padding.map_or(0, |(_, len)| len as usize) * connections;
        let pipeline = MAX_PIPELINE_WORK / data.max(padding / 8);
        let most = if is_block { 1 << 17 } else { pipeline.min(MAX_PIPELINE) };
        let mut requests = self.requests(first, most, MAX_SIZE / connections);
        if is_block {
            requests.insert(0, Request::of("multi"));
            let end = *["exec", "exec", "at 0 0 exec"].choose(&mut self.rng).expect("it has some");
            requests.push(Request::of(end));
        }
        if self.rng.random_ratio(1, 10) {
            requests.insert(0, self.request_of(self.command_named("watch")));
        }
        let (rng, writes) = (&mut self.rng, requests.iter().any(|request| request.writes));
        // Most writes should come from someone who may write, and go to a node that takes them.
        let misdirected = if writes { 0.05 } else { 0.5 };
        let manner = match rng.random_range(0..12) {
            0 | 1 => Manner::NeverReads,
            2 => Manner::NeverFinishes,
            3 => Manner::HangsUp,
            _ => Manner::Reads,
        };
        let burst = Burst {
            requests,
            is_block,
            node: if rng.random_bool(misdirected) { rng.random_range(1..super::NODES) } else { 0 },
            user: if rng.random_bool(misdirected) { "reader" } else { "default" },
            resp3: rng.random(),
            manner,
            connections: connections as u32,
        };
        self.counted(burst)
    }

    /// Clients whose request waits for a day or for ever, with a large one before it and more behind.
    /// A close travels behind the input, so one that is not a reset has no more than a socket holds.
    pub(super) fn waiters(&mut self, manner: Manner) -> Burst {
        const WAITS: [&str; 4] = [
            "wait 9 0",
            "waitaof 0 9 0",
            "at 9223372036854775807 86400000 get nothing",
            "at 9223372036854775807 86400000 del nothing",
        ];
        let rng = &mut self.rng;
        let wait = *WAITS.choose(rng).expect("it is not empty");
        let node = if wait.contains("get") { rng.random_range(0..super::NODES) } else { 0 };
        let connections = extent(rng, 32);
        let most_behind = if manner == Manner::HalfCloses { 48 } else { 1 << 14 };
        let mut requests = echoes(1, extent(rng, MAX_SIZE / 2 / connections));
        requests.push(Request::of(wait));
        requests.extend(echoes(extent(rng, most_behind), 1000));
        Burst { node, manner, connections: connections as u32, ..Burst::plain(requests) }
    }

    /// Each form of the `nth` command, with a huge word in each place in turn, and in one more; and
    /// then in each two neighbouring places, as for the ends of a range. The word begins as the one
    /// that it replaces, so a bound is still a bound.
    pub(super) fn huge_arguments(&mut self, nth: u64) -> impl Iterator<Item = Burst> + use<> {
        let command = &self.commands[(nth % self.commands.len() as u64) as usize];
        let draw = |form: &String| {
            let words = vec![word(&command.name)];
            let mut draft = Draft { command, words, repeats: 1, nth: None, is_full: true };
            self.expand(&form.split_whitespace().collect::<Vec<_>>(), &mut draft);
            Request { words: draft.words, writes: command.writes }
        };
        let forms: Vec<_> = command.forms.iter().map(draw).collect();
        // Some copies of text take three bytes for each that is not UTF-8.
        let filler = *b"1\xff".choose(&mut self.rng).expect("it is not empty");
        forms.into_iter().flat_map(move |form| {
            let singles = (1..=form.words.len()).map(|place| place..place + 1);
            let pairs = (2..form.words.len()).map(|place| place - 1..place + 1);
            singles.chain(pairs).map(move |places| {
                let mut request = form.clone();
                request.words.resize(form.words.len().max(places.end), word(""));
                let more = HUGE.saturating_sub(form.size() as usize) / places.len();
                for word in &mut request.words[places] {
                    let mut huge = word.to_vec();
                    huge.resize(huge.len() + more, filler);
                    *word = huge.into();
                }
                Burst::plain(vec![request])
            })
        })
    }

    fn counted(&mut self, burst: Burst) -> Burst {
        self.data += burst.data();
        burst
    }

    /// Up to `most` requests: the `first` over and over, or on key after key, or others after it.
    fn requests(&mut self, first: Request, most: usize, max_size: usize) -> Vec<Request> {
        let count = extent(&mut self.rng, most.min(max_size / first.size() as usize));
        match self.rng.random_range(0..5) {
            0 | 1 => repeat_n(first, count).collect(),
            2 if first.words.len() > 1 => {
                let on_key = |number| {
                    let mut request = first.clone();
                    let last_key = request.words.iter().take(3).rposition(|w| self.is_key(w));
                    request.words[last_key.unwrap_or(1)] = self.keys.name(number);
                    request
                };
                (0..count.min(max_size / self.keys.name_len()).max(1)).map(on_key).collect()
            }
            _ => {
                let (mut size, mut requests) = (first.size(), vec![first]);
                while requests.len() < most.min(16) && size < max_size as u64 / 4 {
                    requests.push(self.request());
                    size += requests[requests.len() - 1].size();
                }
                requests
            }
        }
    }

    fn is_key(&self, word: &Word) -> bool {
        word.len() == self.keys.name_len() && self.keys().any(|key| key == *word)
    }

    fn command_named(&self, name: &str) -> &'a Command {
        self.commands.iter().find(|command| command.name == name).unwrap_or(&self.commands[0])
    }

    fn request(&mut self) -> Request {
        // Commands for the round's own types are the likeliest to find data, and are preferred.
        let command = loop {
            let command = self.commands.choose(&mut self.rng).expect("there are commands");
            let chance = match type_of(command) {
                Some(kind) if self.types.contains(&kind) => 1.0,
                Some(_) => 0.05,
                None => 0.4,
            };
            if self.rng.random_bool(chance) {
                break command;
            }
        };
        let mut request = self.request_of(command);
        match self.rng.random_range(0..20) {
            0 => drop(request.words.splice(..0, ["at", "0", "0"].map(word))),
            1 | 2 => drop(request.words.splice(..0, ["eval", RELAY, "0"].map(word))),
            _ => {}
        }
        request
    }

    fn request_of(&mut self, command: &'a Command) -> Request {
        let form = command.forms.choose(&mut self.rng).expect("a command has a form");
        let repeats = if self.rng.random_ratio(1, 3) { extent(&mut self.rng, 1 << 19) } else { 2 };
        let words = vec![word(&command.name)];
        let mut draft = Draft { command, words, repeats, nth: None, is_full: false };
        self.expand(&form.split_whitespace().collect::<Vec<_>>(), &mut draft);
        // Now and then one argument is wrong, missing or one too many.
        if self.rng.random_ratio(1, 10) {
            let place = self.rng.random_range(1..=draft.words.len());
            let end = (place + self.rng.random_range(0..2)).min(draft.words.len());
            let new = self.rng.random::<bool>().then(|| self.word("x", &draft));
            draft.words.splice(place..end, new);
        }
        // A wait for more backups than there are rightly lasts as long as it is told, or for ever.
        let number = |word: &Word| str::from_utf8(word).ok()?.parse::<i64>().ok();
        if let ("wait" | "waitaof", [.., backups, timeout]) = (&*command.name, &mut *draft.words)
            && number(backups) >= Some(super::NODES as i64)
            && number(timeout) >= Some(0)
        {
            *timeout = word(1);
        }
        shorten_blocking(&mut draft.words);
        // What `AT` wraps may write, and so may a script.
        let may_write = matches!(&*command.name, "at" | "eval" | "function" | "script");
        Request { words: draft.words, writes: command.writes || may_write }
    }

    /// Adds the arguments that `tokens` stand for. See [`syntax`](super::syntax).
    fn expand(&mut self, mut tokens: &[&str], draft: &mut Draft<'a>) {
        while let [token, rest @ ..] = tokens {
            tokens = rest;
            match *token {
                "[" => {
                    let group = take_group(&mut tokens);
                    if draft.is_full || self.rng.random() {
                        self.expand(group, draft);
                    }
                }
                "(" => self.repeat(take_group(&mut tokens), draft),
                "#" => {
                    let place = draft.words.len();
                    tokens = &tokens[1..];
                    self.repeat(take_group(&mut tokens), draft);
                    draft.words.insert(place, word(draft.repeats));
                }
                token => {
                    let word = self.word(token, draft);
                    draft.words.push(word);
                }
            }
        }
    }

    /// Repeats a group: with the same arguments, or with the next key or member each time.
    fn repeat(&mut self, group: &[&str], draft: &mut Draft<'a>) {
        let start = draft.words.len();
        self.expand(group, draft);
        let first = draft.words[start..].to_vec();
        let same = self.rng.random::<bool>();
        // The first member may be the empty one, and say nothing of the length of the next.
        let len = |(token, word): (&&str, &Word)| match *token {
            "m" if !same => self.members.name_len(),
            _ => word.len(),
        };
        let size = cost(first.len(), group.iter().zip(&first).map(len).sum());
        draft.repeats = draft.repeats.min(MAX_SIZE / size).max(1);
        let few = draft.repeats <= 8;
        for nth in 1..draft.repeats {
            draft.nth = (!few).then_some(nth);
            for (token, first) in group.iter().zip(&first) {
                let varies = matches!(*token, "k" | "m" | "e") && (few || !same);
                let word = if varies { self.word(token, draft) } else { first.clone() };
                draft.words.push(word);
            }
        }
        draft.nth = None;
    }

    fn word(&mut self, token: &str, draft: &Draft<'a>) -> Word {
        let rng = &mut self.rng;
        match (token, draft.nth) {
            ("k", Some(nth)) => self.keys.name(10 + nth),
            ("m", Some(nth)) => self.members.name(nth),
            ("k", None) => self.keys.name(match type_of(draft.command) {
                _ if rng.random_ratio(1, 4) => rng.random_range(0..TYPES.len() + 2),
                Some(kind) => kind,
                None => self.types[rng.random_range(0..2)],
            }),
            ("m", None) if rng.random_ratio(1, 20) => word(""),
            ("m", None) => self.members.name(rng.random_range(0..=self.population)),
            ("e", Some(nth)) => word(nth),
            ("e", None) if rng.random() => word(rng.random_range(0..=self.population)),
            ("e", None) => [words::integer(rng), word("-"), words::integer(rng)].concat().into(),
            ("v", _) => words::value(rng),
            ("i", _) => words::integer(rng),
            ("f", _) => words::float(rng),
            ("o", _) if rng.random_ratio(1, 8) => words::float(rng),
            ("o", _) => one_of(rng, "0 13.5 -85.05112878 -85.05 85.05112878 180 -180"),
            ("u", _) => one_of(rng, "m km ft mi"),
            ("p", _) => word(RELAY),
            ("b", _) => word(LIBRARY),
            ("g", _) => words::pattern(rng),
            ("s", _) if rng.random() => one_of(rng, "-inf +inf (-inf (+inf"),
            ("s", _) => [one_of(rng, "|("), words::float(rng)].concat().into(),
            ("l", _) if rng.random() => one_of(rng, "- +"),
            ("l", _) => [one_of(rng, "[ ("), self.word("m", draft)].concat().into(),
            ("c", _) => word(&self.commands.choose(rng).expect("there are commands").name),
            ("x", _) => {
                let token = *["k", "m", "v", "i", "f", "g"].choose(rng).expect("it has some");
                self.word(token, draft)
            }
            (choices, _) => one_of(rng, choices),
        }
    }
}

/// A blocking command rightly waits for as long as it is told, so a valid timeout becomes a short one.
fn shorten_blocking(words: &mut [Word]) {
    let start = if *words[0] == *b"at" { words.len().min(3) } else { 0 };
    let [name, arguments @ ..] = &mut words[start..] else { return };
    let timeout = match &**name {
        b"blmpop" | b"bzmpop" => arguments.first_mut(),
        [b'b', b'l' | b'r' | b'z', ..] => arguments.last_mut(),
        b"changes" | b"xread" | b"xreadgroup" => {
            arguments.iter_mut().skip_while(|it| ***it != *b"BLOCK").nth(1)
        }
        _ => None,
    };
    let seconds = |word: &Word| str::from_utf8(word).ok()?.parse::<f64>().ok();
    if let Some(timeout) = timeout.filter(|it| seconds(it).is_some_and(|it| -1.0 < it && it < 1e20))
    {
        *timeout = word(if name.starts_with(b"b") { "0.001" } else { "1" });
    }
}

/// Splits off the tokens of a group that has just been opened, and drops its closing token.
fn take_group<'t, 's>(tokens: &mut &'t [&'s str]) -> &'t [&'s str] {
    let mut depth = 1;
    let end = tokens.iter().position(|token| {
        depth += i32::from(matches!(*token, "[" | "(")) - i32::from(matches!(*token, "]" | ")"));
        depth == 0
    });
    let (group, rest) = tokens.split_at(end.expect("a group is closed"));
    *tokens = &rest[1..];
    group
}

/// The place in [`TYPES`] of the type that a command is for, if it is for one.
fn type_of(command: &Command) -> Option<usize> {
    let kinds = command.categories.iter().map(|category| match &category[..] {
        "@bitmap" => "@string",
        "@geo" => "@sortedset",
        other => other,
    });
    TYPES.iter().position(|(kind, _)| kinds.clone().any(|it| it == *kind))
}

/// The size of this many arguments with this many bytes in all.
fn cost(arguments: usize, bytes: usize) -> usize {
    arguments * ARGUMENT as usize + bytes
}

fn write(words: impl IntoIterator<Item = Word>) -> Request {
    Request { words: words.into_iter().collect(), writes: true }
}
