use std::net::TcpListener;

use super::*;
use crate::workload::Shape;

/// Is told only when each answer came.
struct Times<F>(F);

impl<F: FnMut(Nanos)> Recipient for Times<F> {
    fn take_if_right(&mut self, _: &Pending, _: Answer<'_>, _: Nanos) -> Option<usize> {
        None
    }

    fn take(&mut self, _: Pending, _: Answer<'_>, now: Nanos) {
        self.0(now);
    }
}

/// A connection that has sent a read for each of `owed`, and the server's end of it.
fn asking(owed: impl IntoIterator<Item = Owed>) -> (Connection, std::net::TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // It blocks, so that nothing here depends on how soon bytes arrive.
    let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut connection = Connection::new(TcpStream::from_std(socket), &[], None, 0);
    let data = Dataset::new(Shape { albums: 10, ..Shape::default() });
    for owed in owed {
        let request = Request::ReadBack { id: 1, owed };
        connection.push(
            Pending { request, due: 0, next_receipt: 0, with_position: true },
            &data,
            0,
        );
    }
    connection.flush().unwrap();
    (connection, listener.accept().unwrap().0)
}

#[test]
fn a_doubtful_read_goes_between_two_questions_about_the_role() {
    let doubtful = Owed::Perhaps { position: None, ask_role: true, earlier: None };
    let (connection, server) = asking([doubtful, Owed::Surely]);
    drop(connection);
    let sent = io::read_to_string(server).unwrap();
    let commands: Vec<_> = sent.split('*').filter_map(|command| command.lines().nth(2)).collect();
    assert_eq!(commands, ["INFO", "MGET", "POSITION", "INFO", "MGET", "POSITION"]);
}

#[test]
fn no_answer_is_timed_before_it_came() {
    const ANSWER: &[u8] = b"*1\r\n$-1\r\n:1\r\n";
    let (mut connection, mut server) = asking([Owed::Surely, Owed::Surely]);
    let (clock, mut came, mut times) = (Clock::start(), None, Vec::new());
    server.write_all(ANSWER).unwrap();
    // The second comes while the first is being judged.
    let ended = connection.receive(
        &mut [0; ANSWER.len()],
        &clock,
        &mut Times(|now| {
            times.push(now);
            if came.is_none() {
                came = Some(clock.now());
                server.write_all(ANSWER).unwrap();
                server.shutdown(std::net::Shutdown::Write).unwrap();
            }
        }),
    );
    assert_eq!(ended, Err(Broken::Closed));
    assert!(times[1] >= came.unwrap());
}
