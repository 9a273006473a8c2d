//! What is timed, and the keys that it is timed on.
//!
//! A request is a line of words, with `;` between commands. Commands that grow a collection are paired
//! with others that shrink it, so it keeps its size while it is timed.
//!
//! | word | stands for |
//! | --- | --- |
//! | `KEY` | the key |
//! | `OLD`, `RANK` | a random member and a random index, which are the same throughout the request |
//! | `OTHER` | a random member that is drawn each time |
//! | `NEW` | a number above all before it |
//! | `TEXT`, `BLOB`, `HUGE` | 100 bytes, 64 KiB and 1 MiB |
//! | `«…»` | what it encloses, a thousand times |
//! | `SHA` | the digest of the case's script |
//! | a vertical bar | a wait for the replies so far |
//! | `&` | What comes before it is sent by other connections, and is not counted. |

mod applications;
mod types;

use serde::Serialize;

/// How large a key is, and what it has been through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(super) enum Shape {
    /// A hundred members, or bytes
    Small,
    /// --size members, or bytes
    Large,
    /// A hundred members, after --size were added and deleted; or --size bytes written in parts
    Churned,
}

/// Cases that share their keys.
pub(super) struct Family {
    pub(super) name: &'static str,
    pub(super) shapes: &'static [Shape],
    /// Comes before the first member.
    pub(super) create: &'static str,
    /// Adds the member `NEW`, and takes the member `NEW` away again.
    pub(super) add: &'static str,
    pub(super) remove: &'static str,
    /// Comes after the last case.
    pub(super) delete: &'static str,
    /// Its members are keys of their own.
    pub(super) has_many_keys: bool,
    /// It changes more than its own keys.
    pub(super) is_destructive: bool,
    pub(super) cases: &'static [Case],
}

/// What most families have.
const ONE_KEY: Family = Family {
    name: "",
    shapes: &[Shape::Small, Shape::Large, Shape::Churned],
    create: "",
    add: "",
    remove: "",
    delete: "DEL KEY KEY:2 KEY:3",
    has_many_keys: false,
    is_destructive: false,
    cases: &[],
};
const UNCHURNED: &[Shape] = &[Shape::Small, Shape::Large];

pub(super) struct Case {
    pub(super) request: &'static str,
    /// Is shown in place of the request, unless it is empty.
    name: &'static str,
    pub(super) writes: bool,
    /// Redis takes time for each member, so on a large key it is not pipelined, and has few connections.
    pub(super) is_linear: bool,
    /// It is so large that it is sent in that way on any key.
    pub(super) is_bulky: bool,
    /// It does not count if it is answered with a nil, and is never pipelined.
    pub(super) may_fail: bool,
    pub(super) script: &'static str,
    /// What one more connection sends, which then only reads. `NEW` is that connection's id.
    pub(super) listener: &'static str,
}

impl Case {
    pub(super) fn label(&self) -> &'static str {
        if self.name.is_empty() { self.request } else { self.name }
    }
}

const fn read(request: &'static str) -> Case {
    let (name, script, listener) = ("", "", "");
    let [writes, is_linear, is_bulky, may_fail] = [false; 4];
    Case { request, name, writes, is_linear, is_bulky, may_fail, script, listener }
}

const fn write(request: &'static str) -> Case {
    Case { writes: true, ..read(request) }
}

const fn linear(case: Case) -> Case {
    Case { is_linear: true, ..case }
}

/// Its keys are not made a member at a time.
pub(super) const STRING: &str = "string";

pub(super) fn families() -> impl Iterator<Item = &'static Family> {
    types::FAMILIES.iter().chain(applications::FAMILIES)
}
