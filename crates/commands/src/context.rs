//! On whose behalf a request runs, and where.

use abreast_view::HashSecret;

use crate::events::Audience;
use crate::flags::Permission;

/// One of the numbered keyspaces that `SELECT` chooses from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Database(u8);

impl Database {
    /// How many the format of stored keys allows for.
    pub const COUNT: u8 = 16;
    /// The one that a connection starts in.
    pub const ZERO: Self = Self(0);

    /// The database with this number, if there is one.
    pub fn new(number: i64) -> Option<Self> {
        u8::try_from(number).ok().filter(|number| *number < Self::COUNT).map(Self)
    }

    /// Its number.
    pub fn number(self) -> u8 {
        self.0
    }
}

/// What a request knows besides its words. It reaches jobs and handlers inside
/// [`Args`](crate::Args), so a new field, such as a retry token, changes no signature.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// What its keys are hashed with. It must be the view's.
    pub secret: HashSecret,
    /// Where its keys are.
    pub database: Database,
    /// What its user may do.
    pub permission: Permission,
    /// Whom `PUBLISH` counts. None outside a node.
    pub audience: Option<&'static dyn Audience>,
}

impl Context {
    /// For tests and benchmarks: an administrator in database 0, with no secret.
    pub const PUBLIC: Self = Self {
        secret: HashSecret::PUBLIC,
        database: Database::ZERO,
        permission: Permission::Admin,
        audience: None,
    };
}
