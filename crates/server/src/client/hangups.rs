//! Asks the kernel about a client's socket.

use std::os::fd::BorrowedFd;

use crate::client::registry::Entry;

/// How many bytes have come and wait in the socket. Only the socket's owner may call it.
#[expect(unsafe_code, reason = "a session does not hold its socket")]
pub(crate) fn unread_bytes(entry: &Entry) -> usize {
    // SAFETY: the caller owns the socket, so the descriptor is open throughout.
    let socket = unsafe { BorrowedFd::borrow_raw(entry.fd) };
    rustix::io::ioctl_fionread(socket).map_or(0, |bytes| bytes as usize)
}
