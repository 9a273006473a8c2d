//! The Redis wire format, from the server's side: a [`Parser`] of requests, and a [`Reply`] writer
//! for RESP2 and RESP3. Neither copies or allocates for a request of ordinary size.

mod inline;
mod number;
mod parser;
mod reply;
mod translate;

pub use inline::split as split_inline;
pub use number::{Double, parse_integer};
pub use parser::{Limits, MOST_LISTED_ARGS, Parser, ProtocolError, take_unlisted};
pub use reply::{Aggregate, Pending, Protocol, Reply};
pub use translate::items_of_array;
