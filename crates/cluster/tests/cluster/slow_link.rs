//! A proxy that passes bytes on slowly.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::{sleep, spawn};
use std::time::Duration;

/// An address that leads to `target`, at `rate` bytes a second for each connection and direction.
pub(crate) fn to(target: &str, rate: u32) -> String {
    let (host, _) = target.rsplit_once(':').unwrap();
    let listener = TcpListener::bind((host, 0)).unwrap();
    let (address, target) = (listener.local_addr().unwrap().to_string(), target.to_owned());
    spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(called) = TcpStream::connect(&target) else { continue };
            for (from, to) in [(&caller, &called), (&called, &caller)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                spawn(move || pass_on(&from, &to, rate).or_else(|_| to.shutdown(Shutdown::Both)));
            }
        }
    });
    address
}

fn pass_on(mut from: &TcpStream, mut to: &TcpStream, rate: u32) -> io::Result<()> {
    to.set_nodelay(true)?;
    let mut buffer = [0; 16 << 10];
    while let size @ 1.. = from.read(&mut buffer)? {
        to.write_all(&buffer[..size])?;
        sleep(Duration::from_secs(size as u64) / rate);
    }
    to.shutdown(Shutdown::Both)
}
