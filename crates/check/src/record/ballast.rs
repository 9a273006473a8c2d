//! Bulk writes that nobody checks, except by digest. They force checkpoints and eviction, and
//! push the log past a node that is away, so that it has to be rebuilt.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::StdRng;

use super::Shared;
use crate::wire::Connection;

/// About 64 MiB of them in all.
const KEYS: u32 = 65_536;
const MEAN_VALUE: usize = 1024;
const WRITES_A_ROUND: u32 = 128;

pub(super) fn run(shared: &Shared, mib_a_second: f64, mut rng: StdRng) {
    let round_mib = f64::from(WRITES_A_ROUND) * MEAN_VALUE as f64 / f64::from(1 << 20);
    let period = Duration::from_secs_f64(round_mib / mib_a_second);
    while !shared.stopping.load(Relaxed) {
        if write_to_the_primary(shared, period, &mut rng).is_err() {
            sleep(Duration::from_millis(50));
        }
    }
}

fn write_to_the_primary(shared: &Shared, period: Duration, rng: &mut StdRng) -> io::Result<()> {
    let asked = rng.random_range(0..shared.nodes.len());
    let primary = shared.primary_according_to(asked).ok_or(io::ErrorKind::NotFound)?;
    let mut connection = Connection::open(shared.nodes[primary], Duration::from_secs(2))?;
    while !shared.stopping.load(Relaxed) {
        let start = Instant::now();
        for _ in 0..WRITES_A_ROUND {
            let key = format!("ballast:{}", rng.random_range(0..KEYS));
            let mut value = vec![0; rng.random_range(1..2 * MEAN_VALUE)];
            rng.fill(&mut value[..]);
            connection.queue(&[b"SET", key.as_bytes(), &value]);
        }
        connection.flush()?;
        for _ in 0..WRITES_A_ROUND {
            if connection.receive()?.error_code().is_some() {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
        }
        sleep(period.saturating_sub(start.elapsed()));
    }
    Ok(())
}
