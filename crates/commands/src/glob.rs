//! Redis's glob patterns: `*`, `?`, `[a-c]`, `[^a-c]` and `\`.

/// A match may take this many steps for each byte of text, which any pattern of that length does.
const STEPS_PER_BYTE: usize = 256;

/// Whether `pattern` matches all of `text`, or `None` if that is too costly to find out.
pub fn glob_matches(mut pattern: &[u8], mut text: &[u8]) -> Option<bool> {
    let mut budget = STEPS_PER_BYTE * (text.len() + STEPS_PER_BYTE);
    // Only the latest star need ever take more text: it can take whatever an earlier one could.
    let mut after_star: Option<(&[u8], &[u8])> = None;
    loop {
        let (len, matched) = match (pattern, text) {
            ([], []) | ([b'*'], _) => return Some(true),
            ([b'*', rest @ ..], _) => {
                budget = budget.checked_sub(1)?;
                (pattern, after_star) = (rest, Some((rest, text)));
                continue;
            }
            (_, []) => return Some(false),
            // A class that is too long to pay for is not read to its end.
            (_, [byte, ..]) => match_one(&pattern[..pattern.len().min(budget + 3)], *byte),
        };
        budget = budget.checked_sub(len)?;
        (pattern, text) = match &mut after_star {
            _ if matched => (&pattern[len..], &text[1..]),
            Some((rest, from)) => {
                *from = &from[1..];
                (*rest, *from)
            }
            None => return Some(false),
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
        let (low, high, len) = match *class {
            [] => return (pattern.len(), found != negated),
            [b'\\', literal, ..] => (literal, literal, 2),
            [b']', ..] => return (pattern.len() - class.len() + 1, found != negated),
            [from, b'-', to, ..] => (from.min(to), from.max(to), 3),
            [literal, ..] => (literal, literal, 1),
        };
        found |= (low..=high).contains(&byte);
        class = &class[len..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As `COMMAND LIST` does for every name. Reading the whole class each time would take minutes.
    #[test]
    fn a_match_reads_no_more_of_a_class_than_it_can_pay_for() {
        let mut pattern = vec![0; 256 << 20];
        pattern[0] = b'[';
        assert!((0..1000).all(|_| glob_matches(&pattern, b"get").is_none()));
        assert_eq!(glob_matches(&pattern[..60_000], b"\0"), Some(true));
    }
}
