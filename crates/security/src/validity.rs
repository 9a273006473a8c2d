//! When a certificate is valid, and when to warn of its end.

use std::path::{Path, PathBuf};

use crate::Error;

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
const MAX_NOTICE: i64 = 30 * DAY;

/// A certificate's dates, in seconds since 1970.
#[derive(Clone, Debug)]
pub(crate) struct Validity {
    file: PathBuf,
    start: i64,
    pub(crate) end: i64,
}

impl Validity {
    pub(crate) fn of(file: &Path, der: &[u8]) -> Result<Self, Error> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der)
            .map_err(|_| Error::file(file, "a certificate in it is malformed"))?;
        let dates = certificate.validity();
        let (start, end) = (dates.not_before.timestamp(), dates.not_after.timestamp());
        Ok(Self { file: file.to_owned(), start, end })
    }

    pub(crate) fn check(&self, now: i64) -> Result<(), Error> {
        if now < self.start {
            Err(Error::file(&self.file, "its certificate is not valid yet"))
        } else if now > self.end {
            Err(Error::file(&self.file, "its certificate has expired"))
        } else {
            Ok(())
        }
    }

    /// Warns in the last fifth of a short life. Automatic renewal is usually due with a third left.
    pub(crate) fn warning(&self, now: i64) -> Option<String> {
        let when = match self.end - now {
            ..0 => "has expired".to_owned(),
            left if left > MAX_NOTICE.min((self.end - self.start) / 5) => return None,
            0..HOUR => "expires within an hour".to_owned(),
            HOUR..DAY => "expires within a day".to_owned(),
            left => format!("expires within {} days", left / DAY + 1),
        };
        let file = self.file.display();
        Some(format!("the certificate from {file} {when}: renew it, since new connections need it"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_warning_comes_a_month_ahead_or_in_the_last_fifth_of_a_short_life() {
        let warning =
            |days, now| Validity { file: "a.pem".into(), start: 0, end: days * DAY }.warning(now);
        assert_eq!(warning(365, 334 * DAY), None);
        assert!(warning(365, 335 * DAY + 1).unwrap().contains("a.pem expires within 30 days"));
        assert!(warning(365, 366 * DAY).unwrap().contains("a.pem has expired"));
        assert_eq!(warning(1, 19 * HOUR), None);
        assert!(warning(1, 20 * HOUR).unwrap().contains("within a day"));
    }
}
