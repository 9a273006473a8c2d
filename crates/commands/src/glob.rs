//! Redis's glob patterns: `*`, `?`, `[a-c]`, `[^a-c]` and `\`.
//!
//! A request reads its pattern once, however many texts it tries. A match then costs no more than
//! the text's length, unless a long run between two stars nearly matches at many places. That costs
//! their product, so matching fails once the request's CPU time is up.

use abreast_budget::{Charge, OverBudget};

/// Reading or comparing this many bytes counts as one [step](abreast_budget::step) of the request.
const BYTES_A_STEP: usize = 1024;

/// A pattern that has been read. Its memory is drawn from the request's budget.
#[derive(Default)]
pub struct Glob<C = Charge> {
    /// No two stars are neighbours.
    elements: Vec<Element>,
    classes: Vec<Class>,
    /// How many of the elements are not stars, and so take one byte.
    least_len: usize,
    /// Where the elements after the last star begin.
    tail: usize,
    matches_empty: bool,
    charge: C,
}

/// A [`Glob`] that outlives its request. Whoever keeps it accounts for its memory.
pub type KeptGlob = Glob<()>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Element {
    Star,
    Any,
    Byte(u8),
    /// The one at this place in `classes`.
    Class(u32),
}

impl Glob {
    /// Reads a pattern. Any bytes make one, so it fails only for want of memory or time.
    pub fn new(mut pattern: &[u8]) -> Result<Self, OverBudget> {
        let (mut glob, mut meter) = (Self::default(), Meter::default());
        // Redis matches it by no other run of stars.
        glob.matches_empty = matches!(pattern, b"" | b"*");
        loop {
            meter.tick()?;
            let element;
            (element, pattern) = match pattern {
                [] => return Ok(glob),
                [b'*', b'*', ..] => {
                    pattern = &pattern[1..];
                    continue;
                }
                [b'*', rest @ ..] => (Element::Star, rest),
                [b'?', rest @ ..] => (Element::Any, rest),
                [b'[', rest @ ..] => {
                    let (class, rest) = Class::read(rest, &mut meter)?;
                    glob.charge.reserve(&mut glob.classes, 1)?;
                    glob.classes.push(class);
                    (Element::Class(glob.classes.len() as u32 - 1), rest)
                }
                [b'\\', literal, rest @ ..] | [literal, rest @ ..] => {
                    (Element::Byte(*literal), rest)
                }
            };
            glob.charge.reserve(&mut glob.elements, 1)?;
            glob.elements.push(element);
            match element {
                Element::Star => glob.tail = glob.elements.len(),
                _ => glob.least_len += 1,
            }
        }
    }

    /// Takes it out of the request's budget.
    pub fn keep(self) -> KeptGlob {
        let Self { elements, classes, least_len, tail, matches_empty, .. } = self;
        Glob { elements, classes, least_len, tail, matches_empty, charge: () }
    }
}

impl<C> Glob<C> {
    /// Whether it matches all of `text`.
    pub fn matches(&self, text: &[u8]) -> Result<bool, OverBudget> {
        self.matches_on(text, &mut Meter::default())
    }

    /// The same, and it adds to `steps` about how many bytes it has compared.
    pub fn matches_counting(&self, text: &[u8], steps: &mut u64) -> Result<bool, OverBudget> {
        let mut meter = Meter(1);
        self.matches_on(text, &mut meter).inspect(|_| *steps += meter.0 as u64)
    }

    #[inline]
    fn matches_on(&self, text: &[u8], meter: &mut Meter) -> Result<bool, OverBudget> {
        abreast_budget::step()?;
        if text.is_empty() {
            return Ok(self.matches_empty);
        }
        // How many more bytes the stars may take.
        let Some(mut slack) = text.len().checked_sub(self.least_len) else { return Ok(false) };
        let (mut elements, tail) = self.elements.split_at(self.tail);
        let (mut text, end) = text.split_at(text.len() - tail.len());
        for (element, byte) in tail.iter().zip(end) {
            meter.tick()?;
            if !self.takes(*element, *byte) {
                return Ok(false);
            }
        }
        // Only the latest star need ever take more text: it can take whatever an earlier one could.
        let mut after_star = None;
        loop {
            meter.tick()?;
            match (elements, text, &mut after_star) {
                ([], [], _) | ([Element::Star], ..) => return Ok(true),
                ([Element::Star, rest @ ..], ..) => {
                    (elements, after_star) = (rest, Some((rest, text)));
                }
                ([element, rest @ ..], [byte, later @ ..], _) if self.takes(*element, *byte) => {
                    (elements, text) = (rest, later);
                }
                (.., Some((rest, from))) if slack > 0 => {
                    (*from, slack) = (&from[1..], slack - 1);
                    (elements, text) = (*rest, *from);
                }
                _ => return Ok(false),
            }
        }
    }

    fn takes(&self, element: Element, byte: u8) -> bool {
        match element {
            Element::Star | Element::Any => true,
            Element::Byte(literal) => literal == byte,
            Element::Class(place) => self.classes[place as usize].contains(byte),
        }
    }
}

/// A set of bytes. Redis on x86 orders them as signed, so the negative ones have the first half.
struct Class([u128; 2]);

impl Class {
    /// Reads what follows a `[`, and returns the rest of the pattern too.
    fn read<'a>(pattern: &'a [u8], meter: &mut Meter) -> Result<(Self, &'a [u8]), OverBudget> {
        let (negated, mut rest) =
            pattern.strip_prefix(b"^").map_or((false, pattern), |r| (true, r));
        let mut halves = [0; 2];
        loop {
            meter.tick()?;
            let (from, to, len) = match *rest {
                [] | [b']', ..] => break,
                [b'\\', literal, ..] => (literal, literal, 2),
                [from, b'-', to, ..] => (from, to, 3),
                [literal, ..] => (literal, literal, 1),
            };
            let [from, to] = [from, to].map(Self::place);
            for (half, first) in halves.iter_mut().zip([0, u128::BITS]) {
                let onwards = |place: u32| u128::MAX.unbounded_shl(place.saturating_sub(first));
                *half |= onwards(from.min(to)) & !onwards(from.max(to) + 1);
            }
            rest = &rest[len..];
        }
        let class = Self(halves.map(|half| if negated { !half } else { half }));
        Ok((class, rest.get(1..).unwrap_or_default()))
    }

    fn place(byte: u8) -> u32 {
        (byte ^ 0x80).into()
    }

    fn contains(&self, byte: u8) -> bool {
        let place = Self::place(byte);
        self.0[(place / u128::BITS) as usize] >> (place % u128::BITS) & 1 == 1
    }
}

#[derive(Default)]
struct Meter(usize);

impl Meter {
    fn tick(&mut self) -> Result<(), OverBudget> {
        self.0 += 1;
        if self.0.is_multiple_of(BYTES_A_STEP) { abreast_budget::step() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use abreast_budget::{Account, Budget};
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    static BUDGET: Budget = Budget::new(1 << 30);

    fn within<T>(cpu: Duration, work: impl FnOnce() -> T) -> T {
        Account::new(&BUDGET).track(16 << 20, || {
            abreast_budget::limit_cpu(Some(cpu));
            work()
        })
    }

    /// Redis's way, which tries everything.
    fn plainly_matches(pattern: &[u8], text: &[u8]) -> bool {
        let (matched, rest) = match (pattern, text) {
            ([b'*', rest @ ..], _) => {
                return (0..=text.len()).any(|taken| plainly_matches(rest, &text[taken..]));
            }
            ([], _) | (_, []) => return pattern.is_empty() && text.is_empty(),
            ([b'?', rest @ ..], _) => (true, rest),
            ([b'[', b'^', class @ ..], [byte, ..]) => in_class(class, *byte, true),
            ([b'[', class @ ..], [byte, ..]) => in_class(class, *byte, false),
            ([b'\\', literal, rest @ ..] | [literal, rest @ ..], [byte, ..]) => {
                (literal == byte, rest)
            }
        };
        matched && plainly_matches(rest, &text[1..])
    }

    fn in_class(class: &[u8], byte: u8, negated: bool) -> (bool, &[u8]) {
        let (from, to, rest) = match class {
            [] => return (negated, class),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [b']', rest @ ..] => return (negated, rest),
            [from, b'-', to, rest @ ..] => (from, to, rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        let [from, to, signed] = [*from, *to, byte].map(u8::cast_signed);
        let (later, rest) = in_class(rest, byte, false);
        ((later || (from.min(to)..=from.max(to)).contains(&signed)) != negated, rest)
    }

    #[test]
    fn it_agrees_with_a_plain_matcher() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw = |bytes: &[u8], least| -> Vec<u8> {
            (0..rng.random_range(least..9)).map(|_| *bytes.choose(&mut rng).unwrap()).collect()
        };
        for bytes in [&b"ab*"[..], b"aab**?[]", b"a*[[]^--\\\0\x7f\x80\xff"] {
            for _ in 0..200_000 {
                let (pattern, text) = (draw(bytes, 0), draw(bytes, 1));
                let found = Glob::new(&pattern).unwrap().matches(&text).unwrap();
                assert_eq!(found, plainly_matches(&pattern, &text), "{pattern:?} on {text:?}");
            }
        }
    }

    /// At the product of the lengths, each of these would take minutes.
    #[test]
    fn long_classes_ends_and_runs_of_stars_cost_only_their_length() {
        let (run, stars) = ("a".repeat(200_000), "*".repeat(200_000));
        let long = format!("{run}{run}c");
        for (pattern, text, times) in [
            (format!("*[^{run}c]*"), &long[..], 1),
            (format!("*{run}b"), &long, 1),
            (format!("*{run}{run}a*"), &long, 1),
            (format!("{stars}b"), "a", 200_000),
        ] {
            within(Duration::from_secs(2), || {
                let glob = Glob::new(pattern.as_bytes()).unwrap();
                assert!((0..times).all(|_| glob.matches(text.as_bytes()) == Ok(false)));
            });
        }
    }

    #[test]
    fn reading_a_pattern_is_held_to_the_limits_on_time_and_memory() {
        let mut pattern = vec![0; 256 << 20];
        let read = |pattern: &[u8], cpu| within(cpu, || Glob::new(pattern).err());
        assert_eq!(read(&pattern, Duration::from_secs(60)), Some(OverBudget::Request));
        pattern[0] = b'[';
        assert_eq!(read(&pattern, Duration::from_millis(20)), Some(OverBudget::Cpu));
        assert_eq!(Glob::new(&pattern[..60_000]).unwrap().matches(b"\0"), Ok(true));
    }
}
