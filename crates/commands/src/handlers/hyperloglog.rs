//! HyperLogLogs, which are strings in [Redis's format](crate::hyperloglog).

use abreast_budget::Charge;
use abreast_resp::Reply;
use abreast_view::View;

use super::answer;
use super::strings::open;
use crate::failure::Outcome;
use crate::hyperloglog::{Header, MAX_BYTES, REGISTERS, Registers};
use crate::layout::{Entry, Head, Key};
use crate::limits::sizes;
use crate::request::Args;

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
        // One byte too many is enough to show that a long string is corrupt.
        let len = entry.string_len().min(MAX_BYTES + 1);
        let mut charge = Charge::default();
        charge.add(len)?;
        let bytes = entry.read_string(view, 0..len, <[u8]>::to_vec)?;
        let header = if entry.exists() { Header::parse(&bytes)? } else { Header::EMPTY };
        Ok(Self { entry, header, bytes, _charge: charge })
    }

    fn merge_into(&self, registers: &mut Registers) -> Outcome {
        if self.entry.exists() { registers.merge(self.header, &self.bytes) } else { Ok(()) }
    }

    /// Stores `registers`, and keeps the key's deadline. It becomes dense if it must, or is told to.
    fn save(mut self, view: &mut dyn View, registers: &Registers, is_dense: bool) -> Outcome {
        abreast_budget::admit(REGISTERS)?;
        let new = registers.encode(self.header, is_dense);
        if !self.header.is_dense() {
            let deadline = self.entry.deadline;
            Head::from(self.entry).save_string(view, &new, deadline);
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

pub(crate) fn pfadd(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let stored = Stored::load(view, args.key(1))?;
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
    let mut registers = Registers::new()?;
    for key in args.keys(1..args.len()) {
        let stored = Stored::load(view, key)?;
        if let Some(count) = stored.header.cached_count().filter(|_| args.len() == 2) {
            reply.integer(count);
            return Ok(());
        }
        stored.merge_into(&mut registers)?;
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
