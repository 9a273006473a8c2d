//! Random requests, small and large, on a few hot keys and many cold ones.

use rand::Rng;
use rand::seq::SliceRandom;

use crate::common::Connection;

/// Runs its arguments as commands, none of whose keys is declared, and dawdles in the middle.
const SCRIPT: &str = "local replies = {}
    for nth = 2, #ARGV do
        local words = {}
        for word in string.gmatch(ARGV[nth], '%S+') do words[#words + 1] = word end
        replies[nth - 1] = redis.call(unpack(words))
        if nth == 2 then for _ = 1, ARGV[1] do end end
    end
    return replies";
/// Enough to get a script a thread of its own.
const DAWDLING: u32 = 3_000_000;
/// Large blocks have a twentieth of them, so they often meet each other and small ones.
const COLD_KEYS: u32 = 20_000;

pub(super) enum Form {
    Single,
    Block,
    /// With its client and its number.
    Once(String),
    /// With how long it dawdles.
    Script(u32),
}

pub(super) struct Request {
    pub(super) commands: Vec<String>,
    pub(super) form: Form,
}

fn cold_key(rng: &mut impl Rng) -> String {
    format!("cold{}", rng.random_range(0..COLD_KEYS))
}

fn hot_write(rng: &mut impl Rng) -> String {
    let (member, which) = (rng.random_range(0..400), rng.random_range(0..3));
    match rng.random_range(0..8) {
        0 | 1 => format!("SADD set {member}"),
        2 => format!("SREM set {member}"),
        3 => format!("HINCRBY hash{which} n {member}"),
        4 => format!("ZINCRBY chart 1 {member}"),
        5 => format!("{} blink 1", ["SADD", "SREM"][member % 2]),
        6 => format!("INCR watched{which}"),
        _ => format!("DEL {}", cold_key(rng)),
    }
}

fn read(rng: &mut impl Rng) -> String {
    let member = rng.random_range(0..400);
    match rng.random_range(0..8) {
        0 => "SCARD set".to_owned(),
        1 => format!("SISMEMBER set {member}"),
        2 => format!("ZSCORE chart {member}"),
        3 => format!("HGET hash{} n", member % 3),
        _ => format!("GET {}", cold_key(rng)),
    }
}

fn some<R: Rng>(rng: &mut R, most: usize, make: fn(&mut R) -> String) -> Vec<String> {
    (0..rng.random_range(most / 4..=most)).map(|_| make(rng)).collect()
}

impl Request {
    /// It always changes something, and it has the commands of `marks`. `once` is a ticket that it may use.
    pub(super) fn write(rng: &mut impl Rng, marks: &[String], once: String) -> Self {
        let bump = |rng: &mut _| format!("INCR {}", cold_key(rng));
        let (mut commands, mut form) = (some(rng, 4, hot_write), Form::Block);
        match rng.random_range(0..1000) {
            0..4 => commands = some(rng, 3000, bump),
            4..10 => commands.extend(some(rng, 3000, bump)),
            10..13 => commands.extend([some(rng, 3000, bump), some(rng, 900, hot_write)].concat()),
            13..16 => commands.extend([some(rng, 3000, read), some(rng, 200, bump)].concat()),
            16..18 => form = Form::Script(DAWDLING),
            18..60 => form = Form::Script(0),
            60..160 => commands.extend(some(rng, 6, read)),
            160..260 if marks.is_empty() => {
                let key = [cold_key(rng), "watched0".to_owned()];
                let commands = vec![format!("INCR {}", key[rng.random_range(0..2)])];
                return Self { commands, form: Form::Single };
            }
            _ => {}
        }
        commands.extend(marks.iter().cloned().chain([bump(rng)]));
        commands.shuffle(rng);
        if rng.random_bool(0.1) {
            let (key, life_ms) =
                (format!("ttl{}", rng.random_range(0..6)), rng.random_range(5..200));
            let steps = [("INCR", String::new()), ("PEXPIRE", format!(" {life_ms} NX"))];
            commands.extend(steps.iter().map(|(name, rest)| format!("{name} {key}{rest}")));
            commands.push(format!("PEXPIRETIME {key}"));
        }
        if matches!(form, Form::Block) && rng.random_bool(0.1) {
            form = Form::Once(once);
        }
        Self { commands, form }
    }

    /// It has the commands of `marks`.
    pub(super) fn read(rng: &mut impl Rng, marks: &[String]) -> Self {
        Self { commands: [some(rng, 40, read), marks.to_vec()].concat(), form: Form::Block }
    }

    /// Queues it with `prefix` before its last request, and says how many replies come before its own.
    pub(super) fn queue(&self, node: &mut Connection, prefix: &str) -> usize {
        let last = match &self.form {
            Form::Single => {
                node.queue(&format!("{prefix}{}", self.commands[0]));
                return 0;
            }
            Form::Script(steps) => {
                let (steps, commands) =
                    (steps.to_string(), self.commands.iter().map(String::as_str));
                let words = prefix.split_whitespace().chain(["EVAL", SCRIPT, "0", &steps]);
                node.queue_words(&Vec::from_iter(words.chain(commands)));
                return 0;
            }
            Form::Block => format!("{prefix}EXEC"),
            Form::Once(ticket) => format!("{prefix}ONCE {ticket} EXEC"),
        };
        node.queue("MULTI");
        self.commands.iter().for_each(|command| _ = node.queue(command));
        node.queue(&last);
        1 + self.commands.len()
    }
}
