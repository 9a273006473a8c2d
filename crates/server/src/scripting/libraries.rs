//! The system table [`FUNCTIONS`], which holds every library.
//!
//! | field | value |
//! | --- | --- |
//! | `l`, a library's name | its digest and its size; then each function's name, flags and any description |
//! | `s`, a digest | the library's source |
//! | `f`, a function's name in lower case | its flags, and its library's digest |

use std::collections::HashSet;
use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_log::varint;
use abreast_script::{Flags, Function, Script, Sha, quoted};
use abreast_store::Versioned;
use abreast_view::{ByName, Direction, FUNCTIONS, Interrupted, View};

use super::{Outcome, peek};

const MAX_TABLE_BYTES: usize = 8 << 20;
/// What a library or a function counts as, besides its text.
const ENTRY_BYTES: usize = 256;
const WHOLE: &str = "a library's entry is whole";

/// What the table says of a library, besides its source.
pub(super) struct Library {
    pub(super) name: Vec<u8>,
    sha: Sha,
    /// What it counts as towards the table's limit.
    bytes: usize,
    pub(super) functions: Vec<Function>,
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
    let mut value = Vec::new();
    if name.len() > abreast_script::MAX_NAME_BYTES
        || !peek(view, FUNCTIONS, &function_field(name), &mut value)?
    {
        return Err("ERR Function not found".into());
    }
    Ok((Flags(value[0]), Sha(value[1..].try_into().expect(WHOLE))))
}

/// The source of a library that has just been found. If it has been replaced since, the job is run again.
pub(super) fn peek_source(view: &mut dyn Versioned, sha: Sha) -> Result<Vec<u8>, Interrupted> {
    let mut source = Vec::new();
    peek(view, FUNCTIONS, &source_field(sha), &mut source)?
        .then_some(source)
        .ok_or(Interrupted::Retry)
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

/// Fails unless these libraries can all be in the table together. `quote` goes around a library's name.
pub(super) fn check_together<'a>(
    libraries: impl Iterator<Item = &'a Library> + Clone,
    quote: &str,
) -> Outcome {
    if libraries.clone().map(|library| library.bytes).sum::<usize>() > MAX_TABLE_BYTES {
        return Err("ERR all libraries together may have 8 MiB at most".into());
    }
    let (mut library_names, mut function_names) = (HashSet::new(), HashSet::new());
    for library in libraries {
        if !library_names.insert(&library.name) {
            return Err(format!(
                "ERR Library {quote}{}{quote} already exists",
                quoted(&library.name)
            )
            .into());
        }
        for Function { name, .. } in &library.functions {
            if !function_names.insert(function_field(name)) {
                return Err(format!("ERR Function {} already exists", quoted(name)).into());
            }
        }
    }
    Ok(())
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

    fn field(&self) -> Vec<u8> {
        [b"l", &self.name[..]].concat()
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

    pub(super) fn put(&self, view: &mut dyn Versioned, source: &[u8]) {
        let mut value = self.sha.0.to_vec();
        varint::put(&mut value, self.bytes as u64);
        for Function { name, description, flags } in &self.functions {
            varint::put_bytes(&mut value, name);
            value.extend([flags.0, description.is_some().into()]);
            varint::put_bytes(&mut value, description.as_deref().unwrap_or_default());
            view.put(FUNCTIONS, &function_field(name), &[&[flags.0][..], &self.sha.0].concat());
        }
        view.put(FUNCTIONS, &self.field(), &value);
        view.put(FUNCTIONS, &source_field(self.sha), source);
    }

    pub(super) fn delete(&self, view: &mut dyn Versioned) {
        self.functions.iter().for_each(|it| view.delete(FUNCTIONS, &function_field(&it.name)));
        view.delete(FUNCTIONS, &self.field());
        view.delete(FUNCTIONS, &source_field(self.sha));
    }
}
