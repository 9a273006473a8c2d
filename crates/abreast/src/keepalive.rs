//! TCP keepalive for the tools' connections. One that waits hours for an answer sends nothing, and so would
//! never learn that a firewall has forgotten it.
//!
//! The client library neither sets that nor gives out its socket, so this finds it among the open files.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::Duration;
use std::{fs, io};

use rustix::net::{getpeername, sockopt};

use crate::access::MAX_SILENCE;

const PROBES: u32 = 5;
const INTERVAL: Duration = Duration::from_secs(MAX_SILENCE.as_secs() / (PROBES as u64 + 1));

/// Has every connection to one of `peers` fail once its machine has been silent on it for [`MAX_SILENCE`].
/// One that has a keepalive already is left as it is.
pub(crate) fn watch_connections_to(peers: &[SocketAddr]) {
    for_each_open_file(|socket| watch(socket, peers));
}

/// Has every watched connection also fail once what it has sent has gone unacknowledged for [`MAX_SILENCE`].
/// Linux sends no probe meanwhile, and would wait for a quarter of an hour.
///
/// It is only for a program that sends little, since a peer that merely stops reading would count as silent.
pub(crate) fn watch_requests_too() {
    for_each_open_file(|socket| {
        if sockopt::socket_keepalive(socket)? {
            sockopt::set_tcp_user_timeout(socket, MAX_SILENCE.as_millis() as u32)?;
        }
        Ok(())
    });
}

#[expect(unsafe_code, reason = "the socket is known only by its number")]
fn for_each_open_file(set_options: impl Fn(BorrowedFd<'_>) -> io::Result<()>) {
    let files = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    for number in files.filter_map(|file| file.file_name().to_str()?.parse().ok()) {
        // SAFETY: another thread may close the number or reuse it meanwhile. The calls then fail, or
        // set another socket's options. They neither read, write nor close it.
        _ = set_options(unsafe { BorrowedFd::borrow_raw(number) });
    }
}

fn watch(socket: BorrowedFd<'_>, peers: &[SocketAddr]) -> io::Result<()> {
    let peer = getpeername(socket)?.and_then(|peer| SocketAddr::try_from(peer).ok());
    if peer.is_some_and(|peer| peers.contains(&peer)) && !sockopt::socket_keepalive(socket)? {
        sockopt::set_tcp_keepidle(socket, INTERVAL)?;
        sockopt::set_tcp_keepintvl(socket, INTERVAL)?;
        sockopt::set_tcp_keepcnt(socket, PROBES)?;
        sockopt::set_socket_keepalive(socket, true)?;
    }
    Ok(())
}
