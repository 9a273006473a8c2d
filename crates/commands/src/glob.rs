//! Redis's glob patterns: `*`, `?`, `[a-c]`, `[^a-c]` and `\`.

use abreast_budget::OverBudget;

/// Reading this many bytes of a pattern counts as one [step](abreast_budget::step) of the request.
const BYTES_A_STEP: usize = 1024;

/// Whether `pattern` matches all of `text`. That may cost the product of their lengths, so it fails
/// once the request's CPU time is up.
pub fn glob_matches(mut pattern: &[u8], mut text: &[u8]) -> Result<bool, OverBudget> {
    abreast_budget::step()?;
    if text.is_empty() {
        // Redis matches it by no other run of stars.
        return Ok(matches!(pattern, b"" | b"*"));
    }
    // Only the latest star need ever take more text: it can take whatever an earlier one could.
    let mut after_star: Option<(&[u8], &[u8])> = None;
    let mut unmetered = 0;
    let mut meter = |bytes: usize| {
        unmetered += bytes;
        while unmetered >= BYTES_A_STEP {
            unmetered -= BYTES_A_STEP;
            abreast_budget::step()?;
        }
        Ok::<_, OverBudget>(())
    };
    loop {
        let (len, matched) = match (pattern, text) {
            ([], []) | ([b'*'], _) => return Ok(true),
            ([b'*', rest @ ..], _) => {
                meter(1)?;
                (pattern, after_star) = (rest, Some((rest, text)));
                continue;
            }
            (_, []) => return Ok(false),
            (_, [byte, ..]) => match_one(pattern, *byte),
        };
        meter(len.max(1))?;
        (pattern, text) = match &mut after_star {
            _ if matched => (&pattern[len..], &text[1..]),
            Some((rest, from)) => {
                *from = &from[1..];
                (*rest, *from)
            }
            None => return Ok(false),
        };
    }
}

/// The length of the pattern's first element, and whether it matches `byte`.
fn match_one(pattern: &[u8], byte: u8) -> (usize, bool) {
    let (negated, mut class) = match pattern {
        [] => return (0, false),
        [b'?', ..] => return (1, true),
        [b'\\', literal, ..] => return (2, *literal == byte),
        [b'[', b'^', class @ ..] => (true, class),
        [b'[', class @ ..] => (false, class),
        [literal, ..] => return (1, *literal == byte),
    };
    let mut found = false;
    loop {
        let (from, to, len) = match *class {
            [] => return (pattern.len(), found != negated),
            [b'\\', literal, ..] => (literal, literal, 2),
            [b']', ..] => return (pattern.len() - class.len() + 1, found != negated),
            [from, b'-', to, ..] => (from, to, 3),
            [literal, ..] => (literal, literal, 1),
        };
        // Redis on x86 compares signed bytes.
        let [from, to, byte] = [from, to, byte].map(u8::cast_signed);
        found |= (from.min(to)..=from.max(to)).contains(&byte);
        class = &class[len..];
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use abreast_budget::{Account, Budget};

    use super::*;

    /// As `COMMAND LIST` does for every name. Reading the whole class each time would take minutes.
    #[test]
    fn a_long_class_is_not_read_again_once_the_time_is_up() {
        static BUDGET: Budget = Budget::new(1 << 30);
        let mut pattern = vec![0; 256 << 20];
        pattern[0] = b'[';
        Account::new(&BUDGET).track(1 << 20, || {
            abreast_budget::limit_cpu(Some(Duration::from_millis(20)));
            assert!((0..1000).all(|_| glob_matches(&pattern, b"get") == Err(OverBudget::Cpu)));
        });
        assert_eq!(glob_matches(&pattern[..60_000], b"\0"), Ok(true));
    }
}
