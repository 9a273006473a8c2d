//! `LCS`: the longest common subsequence of two strings.

use abreast_budget::Charge;
use abreast_resp::{Aggregate, Reply};
use abreast_view::View;

use super::answer;
use crate::args::{Rest, integer, keyword, value};
use crate::failure::{Outcome, SYNTAX, error};
use crate::layout::{Entry, Kind};
use crate::request::Args;

/// Redis's limit on the product of the lengths, each plus one. So the shorter fits in 16 bits.
const MOST_CELLS: usize = 1 << 27;
/// How many cells of the table count as a step of work.
const CELLS_A_STEP: usize = 1024;

#[derive(Default)]
struct Options {
    only_len: bool,
    indexes: bool,
    with_match_len: bool,
    min_match_len: usize,
}

impl Options {
    fn parse(mut rest: Rest) -> Outcome<Self> {
        let mut options = Self::default();
        while let Some(option) = rest.split_off_first() {
            match &keyword(option)[..] {
                b"len" => options.only_len = true,
                b"idx" => options.indexes = true,
                b"withmatchlen" => options.with_match_len = true,
                b"minmatchlen" => {
                    options.min_match_len = integer(value(&mut rest)?)?.try_into().unwrap_or(0);
                }
                _ => return Err(SYNTAX),
            }
        }
        if options.only_len && options.indexes {
            return Err(error("ERR If you want both the length and indexes, please just use IDX."));
        }
        Ok(options)
    }
}

pub(crate) fn lcs(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let entries = [Entry::load(view, args.key(1))?, Entry::load(view, args.key(2))?];
    if entries.iter().any(|entry| entry.exists() && entry.kind != Kind::String) {
        return Err(error("ERR The specified keys must contain string values"));
    }
    let options = Options::parse(&args[3..])?;
    let lens = entries.each_ref().map(|entry| if entry.exists() { entry.string_len() } else { 0 });
    if (lens[0] + 1).saturating_mul(lens[1] + 1) > MOST_CELLS {
        return Err(error(
            "ERR Insufficient memory, transient memory for LCS exceeds proto-max-bulk-len",
        ));
    }
    let (mut strings, mut charge) = ([Vec::new(), Vec::new()], Charge::default());
    // Nothing is in common with an empty string, so the other need not be read.
    if !lens.contains(&0) {
        for ((entry, len), string) in entries.iter().zip(lens).zip(&mut strings) {
            charge.add(len)?;
            *string = entry.read_string(view, 0..len, <[u8]>::to_vec)?;
        }
    }
    let [first, second] = &strings;
    let runs = common_runs(first, second, &mut charge)?;
    let len: usize = runs.iter().map(|run| run.len).sum();
    if options.only_len {
        return answer(reply, len);
    }
    if options.indexes {
        reply.map(2);
        reply.bulk("matches");
        show_runs(reply, &runs, &options);
        reply.bulk("len");
        return answer(reply, len);
    }
    let parts = runs.iter().rev().flat_map(|run| &first[run.starts[0]..][..run.len]);
    reply.bulk(Vec::from_iter(parts.copied()));
    Ok(())
}

/// A part of the subsequence that is unbroken in both strings.
struct Run {
    starts: [usize; 2],
    len: usize,
}

fn show_runs(reply: &mut Reply, runs: &[Run], options: &Options) {
    let (array, mut shown) = (reply.begin(Aggregate::Array), 0);
    for run in runs.iter().filter(|run| run.len >= options.min_match_len) {
        reply.array(2 + usize::from(options.with_match_len));
        for start in run.starts {
            reply.array(2);
            reply.integer(start as i64);
            reply.integer((start + run.len - 1) as i64);
        }
        if options.with_match_len {
            reply.integer(run.len as i64);
        }
        shown += 1;
    }
    reply.end(array, shown);
}

/// The runs of the subsequence that Redis would choose, from the last to the first.
fn common_runs(first: &[u8], second: &[u8], charge: &mut Charge) -> Outcome<Vec<Run>> {
    let shortens_first = choices(first, second, charge)?;
    let (mut runs, mut ends) = (Vec::<Run>::new(), [first.len(), second.len()]);
    while let [Some(i), Some(j)] = ends.map(|end| end.checked_sub(1)) {
        if (i + j).is_multiple_of(CELLS_A_STEP) {
            abreast_budget::step()?;
        }
        if first[i] != second[j] {
            let cell = i * second.len() + j;
            ends[usize::from(shortens_first[cell / 64] >> (cell % 64) & 1 == 0)] -= 1;
            continue;
        }
        match runs.last_mut().filter(|run| run.starts == ends) {
            Some(run) => *run = Run { starts: [i, j], len: run.len + 1 },
            None => {
                charge.reserve(&mut runs, 1)?;
                runs.push(Run { starts: [i, j], len: 1 });
            }
        }
        ends = [i, j];
    }
    Ok(runs)
}

/// A bit for each pair of prefixes: whether dropping the first's last byte leaves more in common
/// than dropping the second's. Of the usual table of lengths, only one row is kept.
fn choices(first: &[u8], second: &[u8], charge: &mut Charge) -> Outcome<Vec<u64>> {
    let words = (first.len() * second.len()).div_ceil(64);
    charge.add(words * size_of::<u64>() + second.len() * size_of::<u16>())?;
    let (mut bits, mut row, mut cell) = (vec![0; words], vec![0_u16; second.len()], 0_usize);
    for byte in first {
        let (mut left, mut diagonal) = (0, 0);
        for (other, len) in second.iter().zip(&mut row) {
            if cell.is_multiple_of(CELLS_A_STEP) {
                abreast_budget::step()?;
            }
            let above = *len;
            bits[cell / 64] |= u64::from(above > left) << (cell % 64);
            *len = if byte == other { diagonal + 1 } else { above.max(left) };
            (left, diagonal, cell) = (*len, above, cell + 1);
        }
    }
    Ok(bits)
}
