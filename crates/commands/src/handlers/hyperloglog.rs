//! HyperLogLogs, which are strings in [Redis's format](crate::hyperloglog).

use std::cell::RefCell;
use std::collections::VecDeque;

use abreast_budget::Charge;
use abreast_resp::Reply;
use abreast_view::View;

use super::answer;
use super::strings::open;
use crate::failure::Outcome;
use crate::hyperloglog::{
    HEADER_BYTES, Header, MAX_BYTES, REGISTERS, Raised, Registers, Sample, estimate_sparse,
};
use crate::layout::{Entry, Head, Key};
use crate::limits::sizes;
use crate::request::Args;

/// A `PFADD` of up to this many elements reads and writes only their registers of a dense value.
const FEW_ELEMENTS: usize = 16;
/// How many dense values, of 12 KiB, each thread remembers the counts of.
const COUNTED_VALUES: usize = 8;

thread_local!(static COUNTED: RefCell<VecDeque<(Vec<u8>, i64)>> = RefCell::default());

/// A key that is absent, or whose string has a HyperLogLog's header.
struct Stored<'k> {
    entry: Entry<'k>,
    header: Header,
    /// Empty if the key is absent.
    bytes: Vec<u8>,
    _charge: Charge,
}

impl<'k> Stored<'k> {
    fn load(view: &mut dyn View, key: Key<'k>) -> Outcome<Self> {
        abreast_budget::step()?;
        let entry = open(view, key)?;
        Self::read(view, entry)
    }

    fn read(view: &mut dyn View, entry: Entry<'k>) -> Outcome<Self> {
        // One byte too many is enough to show that a long string is corrupt.
        let len = entry.string_len().min(MAX_BYTES + 1);
        let mut charge = Charge::default();
        charge.add(len)?;
        let bytes = entry.read_string(view, 0..len, <[u8]>::to_vec)?;
        let header = if entry.exists() { Header::parse(&bytes, len)? } else { Header::EMPTY };
        Ok(Self { entry, header, bytes, _charge: charge })
    }

    fn merge_into(&self, registers: &mut Registers) -> Outcome {
        if self.entry.exists() { registers.merge(self.header, &self.bytes) } else { Ok(()) }
    }

    fn count(self) -> Outcome<i64> {
        match self.header.cached_count() {
            Some(count) => Ok(count),
            None if !self.header.is_dense() => estimate_sparse(&self.bytes),
            None => COUNTED.with_borrow_mut(|counted| {
                if let Some((_, count)) = counted.iter().find(|(bytes, _)| *bytes == self.bytes) {
                    return Ok(*count);
                }
                let mut registers = Registers::new()?;
                self.merge_into(&mut registers)?;
                counted.truncate(COUNTED_VALUES - 1);
                counted.push_front((self.bytes, registers.estimate()));
                Ok(counted[0].1)
            }),
        }
    }

    fn replace(self, view: &mut dyn View, value: &[u8]) {
        let deadline = self.entry.deadline;
        Head::from(self.entry).save_string(view, value, deadline);
    }

    /// Stores `registers`, and keeps the key's deadline. It becomes dense if it must, or is told to.
    fn save(mut self, view: &mut dyn View, registers: &Registers, is_dense: bool) -> Outcome {
        abreast_budget::admit(REGISTERS)?;
        let new = registers.encode(self.header, is_dense);
        if !self.header.is_dense() {
            self.replace(view, &new);
            return Ok(());
        }
        let block = sizes().block;
        for (number, (old, new)) in self.bytes.chunks(block).zip(new.chunks(block)).enumerate() {
            if old != new {
                self.entry.write_string(view, number * block, new)?;
            }
        }
        self.entry.save(view);
        Ok(())
    }
}

/// Adds the elements of `PFADD` to a dense value, and says whether that changed it.
fn add_in_place(
    view: &mut dyn View,
    mut entry: Entry,
    header: Header,
    args: &Args,
) -> Outcome<bool> {
    let mut is_changed = false;
    for sample in args.words_from(2).map(Sample::of) {
        let place = sample.dense_place();
        if let Some(raised) = entry.read_string(view, place.clone(), |it| sample.raise_dense(it))? {
            entry.write_string(view, place.start, &raised)?;
            is_changed = true;
        }
    }
    if is_changed {
        if header.cached_count().is_some() {
            entry.write_string(view, 0, &header.after_change())?;
        }
        entry.save(view);
    }
    Ok(is_changed)
}

pub(crate) fn pfadd(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let entry = open(view, args.key(1))?;
    let len = entry.string_len();
    if entry.exists() && args.len() - 2 <= FEW_ELEMENTS {
        let header =
            entry.read_string(view, 0..len.min(HEADER_BYTES), |it| Header::parse(it, len))??;
        if header.is_dense() {
            return answer(reply, add_in_place(view, entry, header, args)?);
        }
    }
    let stored = Stored::read(view, entry)?;
    if stored.entry.exists() && args.len() == 3 {
        match Sample::of(args[2]).raise_sparse(stored.header, &stored.bytes)? {
            Raised::Not => return answer(reply, false),
            Raised::To(value) => {
                stored.replace(view, &value);
                return answer(reply, true);
            }
            Raised::NoLongerSparse => {}
        }
    }
    let (mut registers, mut is_changed) = (Registers::new()?, !stored.entry.exists());
    stored.merge_into(&mut registers)?;
    for element in args.words_from(2) {
        abreast_budget::step()?;
        is_changed |= registers.add(element);
    }
    if is_changed {
        stored.save(view, &registers, false)?;
    }
    answer(reply, is_changed)
}

/// Unlike Redis's, it never stores the count, so it is a read that any node and any user can make.
pub(crate) fn pfcount(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    if args.len() == 2 {
        reply.integer(Stored::load(view, args.key(1))?.count()?);
        return Ok(());
    }
    let mut registers = Registers::new()?;
    for key in args.keys(1..args.len()) {
        Stored::load(view, key)?.merge_into(&mut registers)?;
    }
    reply.integer(registers.estimate());
    Ok(())
}

pub(crate) fn pfmerge(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let target = Stored::load(view, args.key(1))?;
    let (mut registers, mut is_dense) = (Registers::new()?, false);
    target.merge_into(&mut registers)?;
    for key in args.keys(2..args.len()) {
        let source = Stored::load(view, key)?;
        source.merge_into(&mut registers)?;
        is_dense |= source.header.is_dense();
    }
    target.save(view, &registers, is_dense)?;
    reply.ok();
    Ok(())
}
