//! A few commands, run one at a time.

use std::collections::{BTreeMap, HashMap};

use crate::common::Value;

#[derive(Default)]
pub(super) struct Model {
    /// A string is the field "", and a set's members are fields too.
    keys: HashMap<String, BTreeMap<String, i64>>,
    /// For each key that expires, what its last reply showed. Only replies tell whether it has expired since.
    expiring: HashMap<String, (i64, i64)>,
}

impl Model {
    /// What `GET` would give.
    pub(super) fn get(&self, key: &str) -> Value {
        self.keys.get(key).map_or(Value::Nil, |fields| text(fields[""]))
    }

    /// Runs `commands`, and says what is wrong with their `replies`, if those are known.
    pub(super) fn run(
        &mut self,
        commands: &[String],
        replies: Option<&[Value]>,
    ) -> Result<(), String> {
        if replies.is_some_and(|replies| replies.len() != commands.len()) {
            return Err(format!("{} commands got {replies:?}", commands.len()));
        }
        let mut of_expiring = HashMap::<&str, Vec<i64>>::new();
        for (nth, command) in commands.iter().enumerate() {
            let (words, reply) = (Vec::from_iter(command.split(' ')), replies.map(|it| &it[nth]));
            if words[1].starts_with("ttl") {
                of_expiring.entry(words[1]).or_default().extend(reply.map(Value::int));
                continue;
            }
            let expected = self.command(&words);
            if let Some(reply) = reply.filter(|reply| **reply != expected) {
                return Err(format!("{command} gave {reply}, and not {expected}"));
            }
        }
        of_expiring
            .into_iter()
            .try_for_each(|(key, replies)| self.count_until_deadline(key, &replies))
    }

    /// `INCR`, `PEXPIRE NX` and `PEXPIRETIME`: the key goes on counting to its old deadline, or begins again with a new one.
    fn count_until_deadline(&mut self, key: &str, replies: &[i64]) -> Result<(), String> {
        let (before, &[count, is_new, deadline]) = (self.expiring.remove(key), replies) else {
            self.expiring.remove(key);
            return Ok(());
        };
        self.expiring.insert(key.to_owned(), (count, deadline));
        let is_right = match before {
            Some((old_count, old_deadline)) if count > 1 => {
                replies == [old_count + 1, 0, old_deadline]
            }
            _ => is_new == i64::from(count == 1),
        };
        if is_right { Ok(()) } else { Err(format!("{key} gave {replies:?} after {before:?}")) }
    }

    fn command(&mut self, words: &[&str]) -> Value {
        if let ["GET", key] = words {
            return self.get(key);
        }
        let fields = self.keys.entry(words[1].to_owned()).or_default();
        let mut add = |field: &str, step: &str| {
            let value = fields.entry(field.to_owned()).or_default();
            *value += step.parse::<i64>().unwrap();
            *value
        };
        let reply = match *words {
            ["INCR", _] => Value::Int(add("", "1")),
            ["HINCRBY", _, field, step] => Value::Int(add(field, step)),
            ["ZINCRBY", _, step, member] => text(add(member, step)),
            ["RPUSH", ..] => Value::Int(add("", "1")),
            ["LLEN", _] => Value::Int(fields.get("").copied().unwrap_or(0)),
            ["SADD", _, member] => Value::Int(fields.insert(member.to_owned(), 0).is_none().into()),
            ["SREM", _, member] => Value::Int(fields.remove(member).is_some().into()),
            ["SCARD" | "ZCARD", _] => Value::Int(fields.len() as i64),
            ["SISMEMBER", _, member] => Value::Int(fields.contains_key(member).into()),
            ["ZSCORE" | "HGET", _, field] => fields.get(field).map_or(Value::Nil, |it| text(*it)),
            ["DEL", _] => Value::Int((!std::mem::take(fields).is_empty()).into()),
            _ => panic!("the model lacks {words:?}"),
        };
        if fields.is_empty() {
            self.keys.remove(words[1]);
        }
        reply
    }
}

fn text(number: i64) -> Value {
    Value::Text(number.to_string().into_bytes())
}
