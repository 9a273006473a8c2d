//! `FCALL` and `FUNCTION`.

use abreast_budget::Charge;
use abreast_commands::{Glob, Permission, ScriptCommand, ScriptKind, keyword};
use abreast_rdb::payload::{Builder, Payload};
use abreast_rdb::{Error, Output};
use abreast_resp::Reply;
use abreast_script::{Script, Sha, library_name, list_functions, quoted};
use abreast_store::Versioned;
use abreast_view::{Interrupted, View};

use super::host::Calls;
use super::libraries::{self, Library};
use super::{Outcome, ScriptRequest, imported};
use crate::stats::inner::Inner;

/// Which of the libraries in the table make way for new ones.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Policy {
    Append,
    /// Those with the same names.
    Replace,
    /// All.
    Flush,
}

impl ScriptRequest<'_> {
    pub(super) fn call_function(
        &self,
        read_only: bool,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
        inner: &mut Inner,
    ) -> Outcome {
        let (name, cache) = (self.args[1], &self.node().libraries);
        let (flags, sha) = libraries::find_function(view, name)?;
        let arguments = self.arguments("ERR Bad number of keys provided")?;
        let library = match cache.get(sha, 0) {
            Some(library) => library,
            None => {
                cache.insert(Script::library(sha, &libraries::peek_source(view, sha)?)?.into(), 0)
            }
        };
        let calls = Calls::new(self, view, &library, ScriptKind::Function).noted_in(inner);
        let calls = calls.with_flags(Some(flags), read_only)?;
        Ok(calls
            .host(|calls| abreast_script::call_function(&library, name, arguments, calls, reply))?)
    }

    pub(super) fn load_library(&self, view: &mut dyn Versioned, reply: &mut Reply<'_>) -> Outcome {
        let (source, options) = self.args[2..].split_last().expect("its arity was checked");
        if let Some(option) = options.iter().find(|it| !it.eq_ignore_ascii_case(b"replace")) {
            return Err(format!("ERR Unknown option given: {}", quoted(option)).into());
        }
        self.add(
            &[source],
            if options.is_empty() { Policy::Append } else { Policy::Replace },
            view,
        )?;
        reply.bulk(library_name(source)?);
        Ok(())
    }

    pub(super) fn restore_libraries(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        let policy = match &self.args[3..] {
            [] => Policy::Append,
            [word] => match &keyword(word)[..] {
                b"append" => Policy::Append,
                b"replace" => Policy::Replace,
                b"flush" => Policy::Flush,
                _ => {
                    let error = "ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.";
                    return Err(error.into());
                }
            },
            _ => return Err(self.wrong_arguments()),
        };
        if policy == Policy::Flush && self.client.permission() < Permission::Admin {
            return Err(
                "NOPERM this user has no permissions to run the 'function|flush' command".into()
            );
        }
        let mut charge = Charge::default();
        let sources = sources_in(self.args[2], &mut charge)?;
        self.add(&Vec::from_iter(sources.iter().map(Vec::as_slice)), policy, view)?;
        reply.ok();
        Ok(())
    }

    fn wrong_arguments(&self) -> abreast_script::Failure {
        let name = quoted(self.args[1]);
        format!(
            "ERR unknown subcommand or wrong number of arguments for '{name}'. Try FUNCTION HELP."
        )
        .into()
    }

    /// Adds all of these libraries, or none.
    fn add(&self, sources: &[&[u8]], policy: Policy, view: &mut dyn Versioned) -> Outcome {
        self.require_write()?;
        let (mut new, mut charge) = (Vec::new(), Charge::default());
        for source in sources {
            let (name, code) = (library_name(source)?, Script::library(Sha::of(source), source)?);
            let calls = Calls::new(self, view, &code, ScriptKind::Function);
            let library =
                Library::new(&name, &code, calls.host(|calls| list_functions(&code, calls))?);
            charge.add(library.bytes()).map_err(Interrupted::from)?;
            new.push(library);
        }
        if imported::is_followed(view) {
            let libraries = new.into_iter().zip(sources.iter().copied());
            return imported::add(view, libraries, policy == Policy::Flush);
        }
        let mut old = Vec::new();
        match policy {
            Policy::Append => {}
            Policy::Replace => {
                for library in &new {
                    old.extend(libraries::named(view, &library.name)?);
                }
            }
            Policy::Flush => old = libraries::all(view, &mut charge)?,
        }
        let quote = if self.id == ScriptCommand::FunctionLoad { "'" } else { "" };
        libraries::replace(view, &old, (&new, sources), quote)?;
        imported::note_loaded(view, &new)
    }

    pub(super) fn delete_library(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        self.require_write()?;
        if imported::is_followed(view) {
            imported::delete(view, self.args[2])?;
        } else {
            let library = libraries::named(view, self.args[2])?.ok_or("ERR Library not found")?;
            libraries::replace(view, &[library], (&[], &[]), "")?;
        }
        reply.ok();
        Ok(())
    }

    pub(super) fn flush_libraries(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        if self.args.len() > 3 {
            return Err(self.wrong_arguments());
        }
        if !self.has_only_flush_mode() {
            return Err("ERR FUNCTION FLUSH only supports SYNC|ASYNC option".into());
        }
        self.require_write()?;
        match imported::is_followed(view) {
            true => imported::add(view, [], true)?,
            false => libraries::flush(view)?,
        }
        reply.ok();
        Ok(())
    }

    pub(super) fn list_libraries(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        let (mut options, mut with_code, mut pattern) = (self.args[2..].iter(), false, None);
        while let Some(option) = options.next() {
            match &keyword(option)[..] {
                b"withcode" if !with_code => with_code = true,
                b"libraryname" if pattern.is_none() => {
                    pattern =
                        Some(*options.next().ok_or("ERR library name argument was not given")?);
                }
                _ => return Err(format!("ERR Unknown argument {}", quoted(option)).into()),
            }
        }
        let (pattern, mut charge) = (pattern.unwrap_or(b"*"), Charge::default());
        charge.add(pattern.len()).map_err(Interrupted::from)?;
        let glob = Glob::new(&pattern.to_ascii_lowercase()).map_err(Interrupted::from)?;
        let mut all = libraries::all(view, &mut charge)?;
        all.retain(|library| glob.matches(&library.name.to_ascii_lowercase()) == Ok(true));
        reply.array(all.len());
        for library in all {
            reply.map(3 + usize::from(with_code));
            let start: [&[u8]; 5] =
                [b"library_name", &library.name, b"engine", b"LUA", b"functions"];
            start.iter().for_each(|text| reply.bulk(text));
            reply.array(library.functions.len());
            for function in &library.functions {
                reply.map(3);
                [b"name", &function.name[..], b"description"].iter().for_each(|it| reply.bulk(it));
                reply.bulk_or_null(function.description.as_ref());
                reply.bulk("flags");
                reply.set(function.flags.names().count());
                function.flags.names().for_each(|name| reply.simple(name));
            }
            if with_code {
                reply.bulk("library_code");
                reply.bulk(library.source(view)?);
            }
        }
        Ok(())
    }

    pub(super) fn function_stats(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Outcome {
        let all = libraries::all(view, &mut Charge::default())?;
        reply.map(2);
        reply.bulk("running_script");
        match self.node().running.busiest(ScriptKind::Function) {
            None => reply.null(),
            Some(entry) => {
                reply.map(3);
                [b"name", &entry.words[1][..], b"command"].iter().for_each(|it| reply.bulk(it));
                // The arguments are another user's.
                let is_admin = self.client.permission() == Permission::Admin;
                let words = if is_admin { &entry.words[..] } else { &entry.words[..2] };
                reply.array(words.len());
                words.iter().for_each(|word| reply.bulk(word));
                reply.bulk("duration_ms");
                reply.integer(entry.since.elapsed().as_millis() as i64);
            }
        }
        reply.bulk("engines");
        reply.map(1);
        reply.bulk("LUA");
        reply.map(2);
        reply.bulk("libraries_count");
        reply.integer(all.len() as i64);
        reply.bulk("functions_count");
        reply.integer(all.iter().map(|library| library.functions.len() as i64).sum());
        Ok(())
    }
}

/// The source of each library in a payload. Their memory is added to `charge`.
fn sources_in(payload: &[u8], charge: &mut Charge) -> Outcome<Vec<Vec<u8>>> {
    let payload = Payload::new(payload).ok_or("ERR DUMP payload version or checksum are wrong")?;
    let mut sources = Vec::new();
    let read = payload.read_libraries(|source| {
        charge.add(2 * size_of::<Vec<u8>>() + source.len())?;
        sources.push(source.to_vec());
        Ok(())
    });
    match read {
        Ok(()) => Ok(sources),
        Err(Error::OverBudget) => Err(Interrupted::OverBudget.into()),
        Err(Error::UnknownType(_)) => Err("ERR given type is not a function".into()),
        Err(_) => Err("ERR Failed loading library payload".into()),
    }
}

/// Shows `write` the source of every library.
pub(crate) fn write_libraries(
    view: &mut dyn View,
    mut write: impl FnMut(&[u8]),
) -> Result<(), Interrupted> {
    for library in libraries::all(view, &mut Charge::default())? {
        write(&library.source(view)?);
    }
    Ok(())
}

pub(super) fn dump(view: &mut dyn Versioned, reply: &mut Reply<'_>) -> Outcome {
    let mut payload = Builder::default();
    write_libraries(view, |source| payload.put_library(source))?;
    reply.bulk(payload.finish().map_err(Interrupted::from)?);
    Ok(())
}
