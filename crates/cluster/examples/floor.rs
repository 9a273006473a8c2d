//! The least that a saved write can take on this machine: two round trips and a sync.
//!
//! Each is timed with a rest before it, as under a light load, when cores have gone to sleep. A longer
//! rest can double it, so give the mean gap between the writes that it is compared with.
//! `cargo run --release -p abreast-cluster --example floor -- FOLDER REST_MS`

use std::error::Error;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use abreast_log::{Batch, Mark, Point, Record, Writer};

const SAMPLES: usize = 1000;

type Outcome<T> = Result<T, Box<dyn Error>>;

fn main() -> Outcome<()> {
    let folder = tempfile::tempdir_in(std::env::args().nth(1).ok_or("name a folder")?)?;
    let rest = Duration::from_millis(std::env::args().nth(2).ok_or("give a rest in ms")?.parse()?);
    let (round_trip, sync) =
        (round_trip(rest)?, sync(Writer::open(folder.path(), 64 << 20)?, rest)?);
    let [round_trip, sync] = [round_trip, sync].map(|time| time.as_micros());
    println!("round trip {round_trip} µs, sync {sync} µs, floor {} µs", 2 * round_trip + sync);
    Ok(())
}

fn round_trip(rest: Duration) -> Outcome<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, _) = listener.accept()?;
    let mut message = [0; 200];
    thread::spawn(move || {
        while far.read_exact(&mut message).and_then(|()| far.write_all(&message)).is_ok() {}
    });
    median(rest, || Ok(near.write_all(&message).and_then(|()| near.read_exact(&mut message))?))
}

fn sync(mut writer: Writer, rest: Duration) -> Outcome<Duration> {
    median(rest, || {
        let end = Mark { position: writer.end().position.next(), ..writer.end() };
        Ok(writer.append(&[Batch::new([Record::default()], end, Point::Plain)])?)
    })
}

fn median(rest: Duration, mut step: impl FnMut() -> Outcome<()>) -> Outcome<Duration> {
    let mut times = Vec::new();
    for _ in 0..SAMPLES {
        thread::sleep(rest);
        let began = Instant::now();
        step()?;
        times.push(began.elapsed());
    }
    times.sort();
    Ok(times[SAMPLES / 2])
}
