//! What identifies one write: its user, its client and its number.

use std::num::NonZeroU64;

use abreast_resp::parse_integer;
use abreast_view::{HashSecret, HashedKey, OnceTable};

use crate::client::Client;
use crate::client::request::Request;

const MAX_NAME_BYTES: usize = 64;
const NAME_TOO_LONG: &str = "ERR the client of ONCE has at most 64 bytes";
const BAD_NUMBER: &str = "ERR the number of ONCE is an integer from 1";

/// A hash of a client's name and its user's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ClientId(pub(super) [u8; 10]);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    pub(super) client: ClientId,
    pub(super) number: NonZeroU64,
    pub(super) table: OnceTable,
    table_hash: u64,
}

impl Ticket {
    /// That of a `ONCE` with enough arguments, or else the error to answer with.
    pub(crate) fn of(request: &Request<'_>, client: &Client) -> Result<Self, &'static str> {
        let [name, number] = [1, 2].map(|at| &request.bytes[request.places[at].clone()]);
        if name.len() > MAX_NAME_BYTES {
            return Err(NAME_TOO_LONG);
        }
        let number = parse_integer(number).and_then(|it| NonZeroU64::new(it.try_into().ok()?));
        let (secret, details) = (client.server.node.hash_secret(), client.entry.details.lock());
        Ok(Self::new(secret, &details.user, name, number.ok_or(BAD_NUMBER)?))
    }

    /// Each user has its own names, so none can read another's replies or use up its numbers.
    /// The hash is keyed, and 90 bits of it are used, so two clients never collide in practice.
    pub(super) fn new(secret: &HashSecret, user: &str, name: &[u8], number: NonZeroU64) -> Self {
        let hash = secret.hash_for_digest([b"once", &[name.len() as u8], name, user.as_bytes()]);
        let [id @ .., _, _, _, _, low, high] = hash.to_le_bytes();
        let table = OnceTable::of(u16::from_le_bytes([low, high]));
        Self { client: ClientId(id), number, table, table_hash: secret.hash_key(table.key()) }
    }

    /// The key that has its client's objects.
    pub(super) fn table(&self) -> HashedKey<'_> {
        HashedKey::with_known_hash(self.table.key(), self.table_hash)
    }
}
