//! The part of the [catalog](crate::Catalog) that says whose the keys are while imports are under way.
//!
//! Every transaction is checked against the newest catalog as it commits. So no write can miss a claim.

use abreast_log::varint;

use crate::Database;

/// Who last wrote a key: one claim of an import, or else the clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner(pub u64);

impl Owner {
    /// All writers that have no claim.
    pub const CLIENTS: Self = Self(0);

    /// For the claim with this serial, which may take the place of an `earlier` one that was not finished.
    pub fn new(serial: u32, earlier: Option<Self>) -> Self {
        Self(earlier.map_or(serial.into(), Self::first_serial) << 32 | u64::from(serial))
    }

    /// What a claim has in common with those whose place it has taken.
    pub fn first_serial(self) -> u64 {
        self.0 >> 32
    }
}

/// What is known of one import's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The hash of the import's name.
    pub import: u64,
    /// What its keys are listed under. No other claim has had it.
    pub owner: Owner,
    /// The [bit](Database::bit) of each database that may have keys that it has written.
    pub databases: u16,
    /// Those of them that somebody else has since flushed or swapped.
    pub flushed: u16,
    /// Those into which somebody else has swapped keys of this claim, or of one whose place it has taken.
    pub swapped: u16,
    /// Whether that was one swap, and it has not written since, so that the same swap puts every key back.
    pub can_swap_back: bool,
    /// Whether there were no keys at the claim, and nobody else has written one since.
    pub is_sole: bool,
    /// Whether somebody else may have written or deleted one of its keys.
    pub has_losses: bool,
}

/// The imports' claims, and what they share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claims {
    /// One for each import.
    pub all: Vec<Claim>,
    /// That of the latest claim.
    pub last_serial: u32,
    /// For each database, the owner of the keys that are not listed as exceptions. None if it has no keys.
    pub usual_owners: [Option<Owner>; Database::COUNT],
    /// Whether any exception has been listed.
    pub has_exceptions: bool,
}

impl Default for Claims {
    fn default() -> Self {
        let usual_owners = [Some(Owner::CLIENTS); Database::COUNT];
        Self { all: Vec::new(), last_serial: 0, usual_owners, has_exceptions: false }
    }
}

impl Claims {
    /// The claim of the import whose name has this hash.
    pub fn of(&self, import: u64) -> Option<Claim> {
        self.all.iter().copied().find(|claim| claim.import == import)
    }

    /// The entry of [`Self::usual_owners`] for a database.
    pub fn usual_owner(&self, database: Database) -> Option<Owner> {
        self.usual_owners[usize::from(database.number())]
    }

    /// Release 0.3 reads only the first varint, as the claim of an import that it does not know. So a primary
    /// of that release, which does not keep the owners up to date, drops all of this at its first write.
    pub(crate) fn encode(&self, bytes: &mut Vec<u8>) {
        let head = [0, self.last_serial.into(), self.has_exceptions.into()];
        let owners = self.usual_owners.map(|owner| owner.map_or(0, |it| it.0 + 1));
        let claims = self.all.iter().flat_map(|it| {
            let flags = u64::from(it.is_sole)
                | u64::from(it.has_losses) << 1
                | u64::from(it.can_swap_back) << 2
                | u64::from(it.swapped) << 3;
            let (databases, flushed) = (it.databases.into(), it.flushed.into());
            [it.import, it.owner.0, databases, flushed, flags]
        });
        head.into_iter().chain(owners).chain(claims).for_each(|number| varint::put(bytes, number));
    }

    /// None if there are no bytes. What release 0.3 wrote has no claims, and is dropped at the first write.
    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut next = || varint::take(&mut bytes);
        next()?;
        let Some(last_serial) = next() else { return Some(Self::default()) };
        let has_exceptions = next()? != 0;
        let usual_owners = std::array::from_fn(|_| Some(Owner(next()?.checked_sub(1)?)));
        let claims = std::iter::from_fn(|| {
            let (import, owner) = (next()?, Owner(next()?));
            let (databases, flushed, flags) = (next()? as u16, next()? as u16, next()?);
            let (is_sole, has_losses) = (flags & 1 != 0, flags & 2 != 0);
            let (can_swap_back, swapped) = (flags & 4 != 0, (flags >> 3) as u16);
            Some(Claim {
                import,
                owner,
                databases,
                flushed,
                swapped,
                can_swap_back,
                is_sole,
                has_losses,
            })
        });
        let (all, last_serial) = (claims.collect(), last_serial as u32);
        Some(Self { all, last_serial, usual_owners, has_exceptions })
    }
}

/// Whose block a view is running, and what its commands may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ImportBlock {
    /// The hash of the import's name.
    pub import: u64,
    /// Whether they are a source's own commands, and not those that load a snapshot.
    pub follows: bool,
    /// Whether they may overwrite what is not the import's.
    pub replaces: bool,
    /// In how many of its lane's earlier blocks a command has failed. A flush deletes the stored count.
    pub faulty_blocks: u32,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Catalog;

    #[test]
    fn claims_are_read_as_they_were_stored_and_one_of_release_0_3_proves_nothing() {
        let claim = |serial| Claim {
            import: u64::MAX - u64::from(serial),
            owner: Owner::new(serial, None),
            databases: 0x8001,
            flushed: 1,
            swapped: 0x8000,
            can_swap_back: serial == 3,
            is_sole: serial == 2,
            has_losses: serial == 3,
        };
        let all = vec![claim(2), claim(3)];
        let mut claims = Claims { all, last_serial: 3, has_exceptions: true, ..Claims::default() };
        claims.usual_owners[..2].copy_from_slice(&[None, Some(Owner(2))]);
        let mut catalog = Catalog::INITIAL;
        catalog.claims = Some(claims.into());
        assert_eq!(Catalog::decode(&catalog.encode()), catalog);

        let old = [Catalog::INITIAL.encode(), vec![77]].concat();
        assert_eq!(Catalog::decode(&old).claims, Some(Claims::default().into()));
    }
}
