//! `--once`: gives each write a client's name and a number, so that it can be sent again when its
//! outcome is unknown.
//!
//! The usual checks then show that it has counted once. A like, comment or upload that ran twice would
//! reply that its member was already there, and would leave a counter above its collection's size.

use std::collections::VecDeque;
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

struct Client {
    /// Each of its tickets shares this.
    name: Arc<String>,
    last: u64,
    /// No write up to this number will be sent again.
    settled: u64,
}

impl Client {
    fn new() -> Self {
        Self { name: format!("{:016x}", rand::random::<u64>()).into(), last: 0, settled: 0 }
    }

    /// Whether one more number would leave all its unanswered writes in the window.
    fn has_room(&mut self) -> bool {
        if Arc::strong_count(&self.name) == 1 {
            self.settled = self.last;
        }
        self.last - self.settled < WINDOW
    }
}

/// One thread's clients, which take turns. Another is added whenever one has no room.
pub(super) struct Clients(VecDeque<Client>);

impl Clients {
    pub(super) fn new(count: usize) -> Self {
        Self(std::iter::repeat_with(Client::new).take(count).collect())
    }

    pub(super) fn next_ticket(&mut self) -> Ticket {
        self.0.rotate_left(1);
        if !self.0[0].has_room() {
            self.0.rotate_left(1);
            self.0.push_front(Client::new());
        }
        let client = &mut self.0[0];
        client.last += 1;
        Ticket { client: Arc::clone(&client.name), number: client.last }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn tickets_differ_and_an_unanswered_one_stays_in_its_window() {
        let (mut clients, mut seen) = (Clients::new(2), HashSet::new());
        let unanswered = clients.next_ticket();
        for _ in 0..5 * WINDOW {
            let Ticket { client, number } = clients.next_ticket();
            assert!(client != unanswered.client || number < unanswered.number + WINDOW);
            assert!(seen.insert((client.to_string(), number)));
        }
    }
}
