//! The system table [`FUNCTIONS`], which holds every library.
//!
//! | field | value |
//! | --- | --- |
//! | `l`, a library's name | its digest and its size; then each function's name, flags and any description |
//! | `s`, a digest | the library's source |
//! | `f`, a function's name in lower case | its flags, and its library's digest |
//! | `n` | the table's size, as a varint |

use std::collections::HashSet;
use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_log::varint;
use abreast_script::{Failure, Flags, Function, Script, Sha, quoted};
use abreast_store::Versioned;
use abreast_view::{ByName, Direction, FUNCTIONS, Interrupted, View};

use super::Outcome;
use super::table::Table;

const TABLE: Table = Table(FUNCTIONS);
const SIZE: &[u8] = b"n";
const MAX_TABLE_BYTES: usize = 8 << 20;
/// What a library or a function counts as, besides its text.
const ENTRY_BYTES: usize = 256;
const WHOLE: &str = "a library's entry is whole";

/// What the table says of a library, besides its source.
pub(super) struct Library {
    pub(super) name: Vec<u8>,
    pub(super) sha: Sha,
    /// What it counts as towards the table's limit.
    bytes: usize,
    pub(super) functions: Vec<Function>,
}

fn library_field(name: &[u8]) -> Vec<u8> {
    [b"l", name].concat()
}

fn function_field(name: &[u8]) -> Vec<u8> {
    let mut field = [b"f", name].concat();
    field.make_ascii_lowercase();
    field
}

fn source_field(sha: Sha) -> Vec<u8> {
    [&b"s"[..], &sha.0].concat()
}

/// A function's flags, and its library's digest. Calls do not lock the table, so they run in parallel.
pub(super) fn find_function(view: &mut dyn Versioned, name: &[u8]) -> Outcome<(Flags, Sha)> {
    let is_possible = name.len() <= abreast_script::MAX_NAME_BYTES;
    let found = if is_possible { TABLE.peek(view, &function_field(name))? } else { None };
    let value = found.ok_or("ERR Function not found")?;
    Ok((Flags(value[0]), Sha(value[1..].try_into().expect(WHOLE))))
}

/// The source of a library that has just been found. If it has been replaced since, the job is run again.
pub(super) fn peek_source(view: &mut dyn Versioned, sha: Sha) -> Result<Vec<u8>, Interrupted> {
    TABLE.peek(view, &source_field(sha))?.ok_or(Interrupted::Retry)
}

/// Every library, in the order of their names. A transaction has the table locked from now on.
pub(super) fn all(view: &mut dyn View, charge: &mut Charge) -> Result<Vec<Library>, Interrupted> {
    let (mut libraries, range) = (Vec::new(), (Included(&b"l"[..]), Excluded(&b"m"[..])));
    view.declare_name(FUNCTIONS)?;
    view.scan(FUNCTIONS, range, Direction::Forward, &mut |field, value| {
        let library = Library::decode(&field[1..], value).expect(WHOLE);
        let charged = charge.add(value.len() + ENTRY_BYTES * (1 + library.functions.len()));
        libraries.push(library);
        if charged.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    abreast_budget::check()?;
    Ok(libraries)
}

/// The library of this name. A transaction has the table locked from now on.
pub(super) fn named(view: &mut dyn Versioned, name: &[u8]) -> Result<Option<Library>, Interrupted> {
    view.declare_name(FUNCTIONS)?;
    if name.len() > abreast_script::MAX_NAME_BYTES {
        return Ok(None);
    }
    Ok(TABLE.get(view, &library_field(name))?.map(|it| Library::decode(name, &it).expect(WHOLE)))
}

pub(super) fn flush(view: &mut dyn Versioned) -> Result<(), Interrupted> {
    view.declare_name(FUNCTIONS)?;
    TABLE.clear(view);
    Ok(())
}

/// Deletes the libraries `old` and adds those of `new` with their `sources`, or fails and does neither.
/// `quote` goes around the name of one that is in the table already.
pub(super) fn replace(
    view: &mut dyn Versioned,
    old: &[Library],
    (new, sources): (&[Library], &[&[u8]]),
    quote: &str,
) -> Outcome {
    view.declare_name(FUNCTIONS)?;
    let mut taken = HashSet::new();
    for name in new.iter().flat_map(Library::names) {
        if !taken.insert(name.field()) {
            return Err(name.clash("'"));
        }
    }
    let freed = HashSet::<_>::from_iter(old.iter().flat_map(Library::names).map(Name::field));
    for name in new.iter().flat_map(Library::names) {
        if !freed.contains(&name.field()) && TABLE.get(view, &name.field())?.is_some() {
            return Err(name.clash(quote));
        }
    }
    let bytes = size_after(view, total_bytes(old), total_bytes(new))?;
    if bytes > MAX_TABLE_BYTES && !new.is_empty() {
        return Err("ERR all libraries together may have 8 MiB at most".into());
    }
    old.iter().for_each(|library| library.delete(view));
    new.iter().zip(sources).for_each(|(library, source)| library.put(view, source));
    TABLE.put_numbers(view, SIZE, &[bytes as u64]);
    Ok(())
}

fn total_bytes(libraries: &[Library]) -> usize {
    libraries.iter().map(Library::bytes).sum()
}

/// The table's size after a change. A primary of 0.3.0 does not keep [`SIZE`] up to date, so the
/// libraries are counted before any is refused.
fn size_after(view: &mut dyn Versioned, freed: usize, added: usize) -> Result<usize, Interrupted> {
    let noted = TABLE.get_numbers(view, SIZE)?;
    match noted.and_then(|[bytes]| (bytes as usize).checked_sub(freed)) {
        Some(kept) if kept + added <= MAX_TABLE_BYTES => Ok(kept + added),
        _ => Ok(total_bytes(&all(view, &mut Charge::default())?) - freed + added),
    }
}

/// A name that only one library may have.
#[derive(Clone, Copy)]
enum Name<'a> {
    Library(&'a [u8]),
    Function(&'a [u8]),
}

impl Name<'_> {
    fn field(self) -> Vec<u8> {
        match self {
            Self::Library(name) => library_field(name),
            Self::Function(name) => function_field(name),
        }
    }

    fn clash(self, quote: &str) -> Failure {
        match self {
            Self::Library(name) => {
                format!("ERR Library {quote}{}{quote} already exists", quoted(name))
            }
            Self::Function(name) => format!("ERR Function {} already exists", quoted(name)),
        }
        .into()
    }
}

impl Library {
    pub(super) fn new(name: &[u8], code: &Script, functions: Vec<Function>) -> Self {
        let size = |it: &Function| {
            ENTRY_BYTES + 2 * it.name.len() + it.description.as_ref().map_or(0, Vec::len)
        };
        let bytes = ENTRY_BYTES + code.source().len() + functions.iter().map(size).sum::<usize>();
        Self { name: name.to_vec(), sha: code.sha(), bytes, functions }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    fn names(&self) -> impl Iterator<Item = Name<'_>> {
        let functions = self.functions.iter().map(|it| Name::Function(&it.name));
        [Name::Library(&self.name)].into_iter().chain(functions)
    }

    fn decode(name: &[u8], value: &[u8]) -> Option<Self> {
        let (sha, mut rest) = value.split_first_chunk()?;
        let (bytes, mut functions) = (varint::take(&mut rest)? as usize, Vec::new());
        while let Some(name) = varint::take_bytes(&mut rest) {
            let [flags, is_described] = rest.split_off(..2)?.try_into().ok()?;
            let description =
                Some(varint::take_bytes(&mut rest)?.to_vec()).filter(|_| is_described == 1);
            functions.push(Function { name: name.to_vec(), description, flags: Flags(flags) });
        }
        Some(Self { name: name.to_vec(), sha: Sha(*sha), bytes, functions })
    }

    pub(super) fn source(&self, view: &mut dyn View) -> Result<Vec<u8>, Interrupted> {
        let mut source = Vec::new();
        assert!(view.get(FUNCTIONS, &source_field(self.sha), &mut source)?, "{WHOLE}");
        Ok(source)
    }

    fn put(&self, view: &mut dyn Versioned, source: &[u8]) {
        let mut value = self.sha.0.to_vec();
        varint::put(&mut value, self.bytes as u64);
        for Function { name, description, flags } in &self.functions {
            varint::put_bytes(&mut value, name);
            value.extend([flags.0, description.is_some().into()]);
            varint::put_bytes(&mut value, description.as_deref().unwrap_or_default());
            TABLE.put(view, &function_field(name), &[&[flags.0][..], &self.sha.0].concat());
        }
        TABLE.put(view, &library_field(&self.name), &value);
        TABLE.put(view, &source_field(self.sha), source);
    }

    fn delete(&self, view: &mut dyn Versioned) {
        self.functions.iter().for_each(|it| TABLE.delete(view, &function_field(&it.name)));
        TABLE.delete(view, &library_field(&self.name));
        TABLE.delete(view, &source_field(self.sha));
    }
}
