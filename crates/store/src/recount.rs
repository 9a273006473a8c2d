//! The store's counts at a position inside a batch, for which the log has none.

use std::collections::HashMap;

use abreast_log::{Record, Totals, Write};
use abreast_view::{HashedKey, Interrupted, Objects};

use crate::databases::counts;
use crate::{IndexShard, IoMode, Store};

impl Store {
    /// What the counts would be if `records` followed the readable position. It may wait for the disk.
    ///
    /// Each key has one header, and each deadline has one entry in the expiry index. So it is enough
    /// to see which of those the records create and delete.
    pub fn totals_after<'a>(
        &self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> Result<Totals, Interrupted> {
        let (mut exists_after, mut is_wiped) = (HashMap::new(), false);
        let is_deadline = |key, field| {
            IndexShard::of_reserved_key(key).is_some()
                && !counts::is_count(self.hash_secret(), field)
        };
        for record in records {
            if record.writes().any(|write| write == Write::ClearAll) {
                (exists_after, is_wiped) = (HashMap::new(), true);
            }
            for write in record.writes() {
                if let Write::Object { key, field, value } = write
                    && (field.is_empty() || is_deadline(key, field))
                {
                    exists_after.insert((key, field), value.is_some());
                }
            }
        }
        let mut totals = if is_wiped { Totals::default() } else { self.readable().totals };
        for ((key, field), exists) in exists_after {
            let key = HashedKey::new(self.hash_secret(), key);
            let existed =
                !is_wiped && self.snapshot(IoMode::Blocking).read(key, field, &mut |_| {})?;
            let count = if field.is_empty() { &mut totals.keys } else { &mut totals.expiring };
            *count += i64::from(exists) - i64::from(existed);
        }
        Ok(totals)
    }
}
