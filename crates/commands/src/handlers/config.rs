//! `CONFIG SET notify-keyspace-events`. That is in the [catalog](abreast_view::Catalog), so it holds on
//! every node. The server has the other settings.

use abreast_resp::Reply;
use abreast_view::View;

use crate::command::{QUOTED_BYTES, clipped};
use crate::failure::{Outcome, SYNTAX, formatted};
use crate::notifications::Classes;
use crate::request::Args;

const NOTIFY: &str = "notify-keyspace-events";
/// No letter needs to come twice.
const MOST_LETTERS: usize = 1024;

pub(crate) fn set(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (pairs, []) = args[2..].as_chunks() else { return Err(SYNTAX) };
    if let Some([name, _]) =
        pairs.iter().find(|[name, _]| !name.eq_ignore_ascii_case(NOTIFY.as_bytes()))
    {
        let name = clipped(name, QUOTED_BYTES).escape_ascii();
        return Err(formatted(format!(
            "ERR CONFIG SET failed (possibly related to argument '{name}') - \
             it cannot be set in a transaction, or together with {NOTIFY}"
        )));
    }
    let classes = match pairs {
        [[_, letters]] if letters.len() <= MOST_LETTERS => Classes::parse(letters),
        [_] => Err("argument is too long"),
        _ => Err("duplicate parameter"),
    };
    let failed = |why| {
        formatted(format!(
            "ERR CONFIG SET failed (possibly related to argument '{NOTIFY}') - {why}"
        ))
    };
    let mut catalog = view.catalog()?.clone();
    catalog.notifications = classes.map_err(failed)?.bits();
    view.set_catalog(catalog)?;
    reply.ok();
    Ok(())
}
