//! A connection between two nodes: checksummed frames of bounded size, after a handshake.
//!
//! This is the only module that knows what the bytes travel on.

mod handshake;
mod transport;

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64;

pub use self::handshake::Secret;
pub(crate) use self::handshake::{Identity, Purpose};
pub use self::transport::PeerTls;
use self::transport::{Reading, Socket, Transport, Writing};

/// The payload's length as sent, its length before compression or 0, and its checksum.
const HEADER_SIZE: usize = 12;
/// The largest frame that holds a message.
const MAX_MESSAGE_SIZE: usize = 256 << 10;
/// The largest frame of data: a few mebibytes of batches, and then the largest batch.
const MAX_DATA_SIZE: usize = abreast_log::Batch::MAX_SIZE + (8 << 20);
/// Data is read into buffers of this size, which the batches then share.
const DATA_BUFFER_SIZE: usize = 2 << 20;
/// Smaller data is not worth compressing.
const MIN_COMPRESSED_SIZE: usize = 512;

pub(crate) struct Link {
    pub(crate) receiver: Receiver,
    pub(crate) sender: Sender,
}

impl Link {
    fn new(socket: &Socket, Transport { reading, writing, .. }: Transport) -> Self {
        Self {
            receiver: Receiver { stream: reading, buffer: BytesMut::new() },
            sender: Sender { stream: writing, buffer: Vec::new(), compress: !socket.is_loopback },
        }
    }
}

/// The sending half. A cancelled call leaves it unusable.
pub(crate) struct Sender {
    stream: Writing,
    buffer: Vec<u8>,
    /// Between machines the primary's outgoing bytes run out before its cores do.
    compress: bool,
}

impl Sender {
    pub(crate) async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.buffer.resize(HEADER_SIZE, 0);
        postcard::to_io(message, &mut self.buffer).map_err(io::Error::other)?;
        self.flush(0).await
    }

    /// Sends `parts` as one frame.
    pub(crate) async fn send_data(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        self.buffer.resize(HEADER_SIZE, 0);
        parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
        let size = self.buffer.len() - HEADER_SIZE;
        if self.compress && size >= MIN_COMPRESSED_SIZE {
            let packed = lz4_flex::compress(&self.buffer[HEADER_SIZE..]);
            if packed.len() < size {
                self.buffer.splice(HEADER_SIZE.., packed);
                return self.flush(size).await;
            }
        }
        self.flush(0).await
    }

    async fn flush(&mut self, unpacked_size: usize) -> io::Result<()> {
        let (mut header, payload) = self.buffer.split_at_mut(HEADER_SIZE);
        header.put_u32_le(payload.len() as u32);
        header.put_u32_le(unpacked_size as u32);
        header.put_u32_le(xxh3_64(payload) as u32);
        self.stream.write_all(&self.buffer).await?;
        self.stream.flush().await?;
        self.buffer.clear();
        self.buffer.shrink_to(2 * DATA_BUFFER_SIZE);
        Ok(())
    }
}

/// The receiving half. A cancelled call loses nothing.
pub(crate) struct Receiver {
    stream: Reading,
    buffer: BytesMut,
}

impl Receiver {
    pub(crate) async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let frame = self.next_frame(MAX_MESSAGE_SIZE, 16 << 10).await?;
        postcard::from_bytes(&frame).map_err(io::Error::other)
    }

    pub(crate) async fn receive_data(&mut self) -> io::Result<Bytes> {
        self.next_frame(MAX_DATA_SIZE, DATA_BUFFER_SIZE).await
    }

    /// Another frame of data, if it has been read along with the last.
    pub(crate) fn buffered_data(&mut self) -> io::Result<Option<Bytes>> {
        self.take_frame(MAX_DATA_SIZE)
    }

    /// How much has come of frames that have not been taken yet.
    pub(crate) fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    async fn next_frame(&mut self, max_size: usize, buffer_size: usize) -> io::Result<Bytes> {
        loop {
            if let Some(frame) = self.take_frame(max_size)? {
                return Ok(frame);
            }
            // With a whole header in the buffer, there is room for its frame already.
            let room = self.buffer.capacity() - self.buffer.len();
            if self.buffer.len() < HEADER_SIZE && room < buffer_size / 8 {
                self.buffer.reserve(buffer_size);
            }
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up"));
            }
        }
    }

    fn take_frame(&mut self, max_size: usize) -> io::Result<Option<Bytes>> {
        let Some(mut header) = self.buffer.get(..HEADER_SIZE) else { return Ok(None) };
        let (size, unpacked_size) = (header.get_u32_le() as usize, header.get_u32_le() as usize);
        let checksum = header.get_u32_le();
        if size.max(unpacked_size) > max_size {
            return Err(io::Error::other("a frame is too large"));
        }
        if self.buffer.len() < HEADER_SIZE + size {
            // A large frame gets its room at once, and is not copied again each time that doubles.
            self.buffer.reserve(HEADER_SIZE + size - self.buffer.len());
            return Ok(None);
        }
        self.buffer.advance(HEADER_SIZE);
        let payload = self.buffer.split_to(size).freeze();
        if xxh3_64(&payload) as u32 != checksum {
            return Err(io::Error::other("a frame fails its checksum"));
        }
        if unpacked_size == 0 {
            return Ok(Some(payload));
        }
        Ok(Some(lz4_flex::decompress(&payload, unpacked_size).map_err(io::Error::other)?.into()))
    }
}

#[cfg(test)]
mod tests;
