//! A view's methods for callers that have not hashed their keys, such as tests and tools.

use crate::{Direction, Expiry, FieldRange, HashedKey, Interrupted, View, Visitor};

/// Each of these hashes its key, and calls the [`View`]. Commands do not use them.
pub trait ByName: View {
    /// As [`read`](crate::Objects::read), but it replaces the contents of `out` with a copy.
    fn get(&mut self, key: &[u8], field: &[u8], out: &mut Vec<u8>) -> Result<bool, Interrupted> {
        let mut admitted = Ok(());
        let exists = self.read(HashedKey::new(self.hash_secret(), key), field, &mut |value| {
            admitted = abreast_budget::admit(value.len()).map(|()| value.clone_into(out));
        })?;
        Ok(admitted.map(|()| exists)?)
    }

    /// As [`declare`](crate::Objects::declare).
    fn declare_name(&mut self, key: &[u8]) -> Result<(), Interrupted> {
        self.declare(HashedKey::new(self.hash_secret(), key))
    }

    /// As [`read_members`](crate::Objects::read_members).
    fn scan(
        &mut self,
        key: &[u8],
        range: FieldRange<'_>,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Interrupted> {
        self.read_members(HashedKey::new(self.hash_secret(), key), range, direction, visit)
    }

    /// As [`write`](crate::Writes::write).
    fn put(&mut self, key: &[u8], field: &[u8], value: &[u8]) {
        self.write(HashedKey::new(self.hash_secret(), key), field, &[value]);
    }

    /// As [`erase`](crate::Writes::erase).
    fn delete(&mut self, key: &[u8], field: &[u8]) {
        self.erase(HashedKey::new(self.hash_secret(), key), field);
    }

    /// As [`erase_members`](crate::Writes::erase_members).
    fn clear_members(&mut self, key: &[u8]) {
        self.erase_members(HashedKey::new(self.hash_secret(), key));
    }

    /// As [`record_expiry`](crate::Writes::record_expiry).
    fn update_expiry(&mut self, key: &[u8], old: Option<Expiry>, new: Option<Expiry>) {
        self.record_expiry(HashedKey::new(self.hash_secret(), key), old, new);
    }
}

impl<T: View + ?Sized> ByName for T {}
