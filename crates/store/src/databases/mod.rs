//! What the store does for numbered databases: it keeps the [catalog](abreast_view::Catalog) in
//! memory, and counts the keys of each space.

pub(crate) mod catalog;
pub(crate) mod count_cache;
pub(crate) mod counts;
