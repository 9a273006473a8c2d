//! `--once`: gives each write a client's name and a number, so that it can be sent again when its
//! outcome is unknown.
//!
//! The usual checks then show that it has counted once. A like, comment or upload that ran twice would
//! reply that its member was already there, and would leave a counter above its collection's size.

use std::sync::Arc;

/// How many of a client's latest numbers the server remembers.
const WINDOW: u64 = 1024;

/// The client and number of one write. Dropping it says that the write will not be sent again.
#[derive(Debug)]
pub(super) struct Ticket {
    client: Arc<String>,
    number: u64,
}

impl Ticket {
    /// Gives `out` the `EXEC` of the write's block.
    pub(super) fn exec(&self, mut out: impl FnMut(&[&[u8]])) {
        let number = &mut itoa::Buffer::new();
        out(&[b"ONCE", self.client.as_bytes(), number.format(self.number).as_bytes(), b"EXEC"]);
    }
}

/// Numbers one connection's writes.
pub(super) struct Client {
    /// The tickets of each half of a window share one copy of the name, which thereby counts them.
    name: Arc<String>,
    name_of_last_half: Arc<String>,
    last: u64,
}

impl Client {
    pub(super) fn new() -> Self {
        let name = format!("{:016x}", rand::random::<u64>()).into();
        Self { name, name_of_last_half: Arc::default(), last: 0 }
    }

    /// It takes a new name rather than let an unanswered write fall out of the window.
    pub(super) fn next_ticket(&mut self) -> Ticket {
        if self.last.is_multiple_of(WINDOW / 2) {
            if Arc::strong_count(&self.name_of_last_half) > 1 {
                *self = Self::new();
            }
            let copy = Arc::new(self.name.to_string());
            self.name_of_last_half = std::mem::replace(&mut self.name, copy);
        }
        self.last += 1;
        Ticket { client: Arc::clone(&self.name), number: self.last }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn tickets_differ_and_an_unanswered_one_stays_in_its_window() {
        let (mut numbering, mut seen) = (Client::new(), HashSet::new());
        let unanswered = numbering.next_ticket();
        for _ in 0..5 * WINDOW {
            let Ticket { client, number } = numbering.next_ticket();
            assert!(client != unanswered.client || number < unanswered.number + WINDOW);
            assert!(seen.insert((client.to_string(), number)));
        }
        assert!(numbering.last > 4 * WINDOW, "it changes its name only when it must");
    }
}
