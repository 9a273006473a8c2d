//! Versions of headers, laid end to end in the order in which they came.
//!
//! A write appends, so it allocates nothing and touches no cold memory. A checkpoint reads the
//! newest chunks from end to end, and the evictor gives up the oldest whole.
//!
//! A version is its position, the position that replaced it, the addresses of the versions before
//! and after it, and a [`pair`] of key and value. The first four have fixed sizes, and are changed in place.

use abreast_log::Position;
use abreast_view::prefetch::{Intent, prefetch, prefetch_for_writing};

use crate::mvcc::index::VALUE_BITS;
use crate::mvcc::pair;

const OFFSET_BITS: u32 = 16;
/// The bounds on the size of a chunk that versions share. One that would take much of such a chunk
/// has its own.
const MIN_CHUNK: usize = 256;
const MAX_CHUNK: usize = 32 << 10;

const POSITION: usize = 0;
const REPLACED: usize = 8;
const OLDER: usize = 16;
const NEWER: usize = OLDER + LINK;
const LENGTHS: usize = NEWER + LINK;
const LINK: usize = 5;
const NO_LINK: u64 = (1 << (8 * LINK)) - 1;
/// About how much of a version has to be read to find its key.
const FRONT: usize = 64;

/// A chunk's number, and an offset in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Address(pub(crate) u64);

impl Address {
    fn new(chunk: usize, offset: usize) -> Self {
        Self((chunk as u64) << OFFSET_BITS | offset as u64)
    }

    fn chunk(self) -> usize {
        (self.0 >> OFFSET_BITS) as usize
    }

    fn offset(self) -> usize {
        self.0 as usize % (1 << OFFSET_BITS)
    }
}

/// One version of one key's header.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Version<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) value: Option<&'a [u8]>,
    pub(crate) links: Links,
}

/// A version's place among its key's others.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Links {
    pub(crate) position: Position,
    /// The position of the next version, or [`Position::MAX`].
    pub(crate) replaced: Position,
    pub(crate) older: Option<Address>,
    pub(crate) newer: Option<Address>,
}

impl Links {
    /// Of a version that holds at no position, and that nothing links to.
    pub(crate) const VOID: Self =
        Self { position: Position::ZERO, replaced: Position::ZERO, older: None, newer: None };

    fn is_replaced(self) -> bool {
        self.replaced != Position::MAX
    }

    /// Writes them where they belong. Bytes that were put together elsewhere and then copied would
    /// wait for all earlier stores, since a load cannot be forwarded from several.
    #[inline]
    fn encode(self, bytes: &mut [u8]) {
        let link = |to: Option<Address>| to.map_or(NO_LINK, |address| address.0).to_le_bytes();
        let bytes = &mut bytes[..LENGTHS];
        bytes[POSITION..REPLACED].copy_from_slice(&self.position.0.to_le_bytes());
        bytes[REPLACED..OLDER].copy_from_slice(&self.replaced.0.to_le_bytes());
        bytes[OLDER..NEWER].copy_from_slice(&link(self.older)[..LINK]);
        bytes[NEWER..].copy_from_slice(&link(self.newer)[..LINK]);
    }

    #[inline]
    fn decode(bytes: &[u8; LENGTHS]) -> Self {
        let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it fits"));
        let link = |at| Some(word(at + LINK - 8) >> (64 - 8 * LINK)).filter(|to| *to != NO_LINK);
        Self {
            position: Position(word(POSITION)),
            replaced: Position(word(REPLACED)),
            older: link(OLDER).map(Address),
            newer: link(NEWER).map(Address),
        }
    }
}

impl<'a> Version<'a> {
    /// The version at the start of `bytes`, which is moved past it.
    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (links, mut rest) = bytes.split_first_chunk()?;
        let (key, value) = pair::take(&mut rest)?;
        *bytes = rest;
        Some(Self { key, value, links: Links::decode(links) })
    }

    /// No less than its encoded size, and hardly more.
    #[inline]
    pub(crate) fn size(&self) -> usize {
        LENGTHS + pair::size((self.key, self.value))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Chunk {
    /// It never grows past its first capacity. Empty if the chunk's number is free.
    bytes: Vec<u8>,
    /// No version here is from a later batch than this position is.
    newest: Position,
    /// The size of the versions that have been replaced.
    replaced_bytes: u32,
    /// Rises from one chunk to the next, and may wrap around. It is odd if the chunk is of
    /// [`Kind::Kept`], since a field for that would not fit in the shard's first cache line.
    serial: u32,
}

impl Chunk {
    pub(crate) fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// Whether it has no more room than any chunk may be left with.
    pub(crate) fn is_full(&self) -> bool {
        self.bytes.len() * 4 >= self.capacity() * 3
    }

    pub(crate) fn is_kept(&self) -> bool {
        self.serial % 2 == 1
    }

    /// Asks for all of it. Each version says where the next begins, so they would come one by one.
    pub(crate) fn prefetch(&self) {
        self.bytes.chunks(FRONT).take(MAX_CHUNK / FRONT).for_each(|line| prefetch(&line[0]));
    }

    /// Its versions, given its `number`.
    pub(crate) fn versions(&self, number: usize) -> impl Iterator<Item = (Address, Version<'_>)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let address = Address::new(number, self.bytes.len() - rest.len());
            Some((address, Version::take(&mut rest)?))
        })
    }
}

/// The kinds of version, which never share a chunk. One write keeps its whole chunk until the
/// next checkpoint, so a trickle of them would otherwise keep everything that is read meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// After the checkpoint.
    Written,
    /// The engine has it: it was read ahead from there, or is being moved.
    Saved,
    /// The engine has it, and it has been wanted more than once.
    Kept,
}

/// What a write uses comes first.
#[derive(Debug)]
#[repr(C)]
pub(crate) struct Chunks {
    /// The chunk that was last opened for writes. Here it costs them no cache miss of its own.
    front: Chunk,
    /// Its number, whose place in `rest` is empty meanwhile.
    front_number: usize,
    /// By number.
    rest: Vec<Chunk>,
    /// For each [`Kind`], the number of the one that is appended to.
    open: [Option<u32>; 3],
    bytes: usize,
    last_serial: u32,
    /// The size of those that are shared. With one size, each that is freed can be used again at once.
    usual: u32,
    free: Vec<u32>,
}

impl Chunks {
    /// With chunks of up to about `size` bytes.
    pub(crate) fn new(size: usize) -> Self {
        let usual = 1 << size.clamp(MIN_CHUNK, MAX_CHUNK).ilog2();
        let (front, front_number, rest, open, bytes, last_serial, free) = Default::default();
        Self { front, front_number, rest, open, bytes, last_serial, usual, free }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline(always)]
    pub(crate) fn get(&self, number: usize) -> &Chunk {
        if number == self.front_number { &self.front } else { &self.rest[number] }
    }

    #[inline(always)]
    fn get_mut(&mut self, number: usize) -> &mut Chunk {
        if number == self.front_number { &mut self.front } else { &mut self.rest[number] }
    }

    /// Some of them may be free.
    pub(crate) fn numbers(&self) -> std::ops::Range<usize> {
        0..self.rest.len()
    }

    fn all(&self) -> impl Iterator<Item = (usize, &Chunk)> {
        self.numbers().map(|number| (number, self.get(number)))
    }

    #[inline(always)]
    pub(crate) fn read(&self, at: Address) -> Version<'_> {
        Version::take(&mut &self.get(at.chunk()).bytes[at.offset()..]).expect("a link is sound")
    }

    #[inline]
    pub(crate) fn append(&mut self, version: Version<'_>, kind: Kind) -> Address {
        let size = version.size();
        let fits = |chunk: &Chunk| chunk.capacity() - chunk.bytes.len() >= size;
        let open =
            self.open[kind as usize].map(|number| number as usize).filter(|at| fits(self.get(*at)));
        let number = open.unwrap_or_else(|| self.begin_chunk(size, kind));
        let Chunk { bytes, newest, replaced_bytes, .. } = self.get_mut(number);
        let address = Address::new(number, bytes.len());
        bytes.extend_from_slice(&[0; LENGTHS]);
        version.links.encode(&mut bytes[address.offset()..]);
        pair::put(bytes, (version.key, version.value));
        *newest = version.links.position.max(*newest);
        *replaced_bytes += if version.links.is_replaced() { size as u32 } else { 0 };
        address
    }

    /// Makes a chunk with room for a version of `size`.
    #[cold]
    fn begin_chunk(&mut self, size: usize, kind: Kind) -> usize {
        let usual = self.usual as usize;
        let is_shared = size <= usual / 4;
        let bytes = Vec::with_capacity(if is_shared { usual } else { size });
        let number = self.free.pop().map_or(self.rest.len(), |number| number as usize);
        // That many would be far more than the budget, or 64 GB, all in one shard of 4,096.
        assert!(number >> (VALUE_BITS - OFFSET_BITS) == 0, "a shard has run out of addresses");
        self.rest.resize_with(self.rest.len().max(number + 1), Chunk::default);
        self.bytes += bytes.capacity() + size_of::<Chunk>();
        self.put_back(number, Chunk { bytes, ..Chunk::default() }, kind);
        if is_shared {
            self.open[kind as usize] = Some(number as u32);
        }
        if is_shared && kind == Kind::Written {
            std::mem::swap(&mut self.front, &mut self.rest[self.front_number]);
            std::mem::swap(&mut self.front, &mut self.rest[number]);
            self.front_number = number;
        }
        number
    }

    /// Changes the links of the version `at`.
    #[inline]
    pub(crate) fn relink(&mut self, at: Address, change: impl FnOnce(&mut Links)) {
        let version = self.read(at);
        let (size, mut links) = (version.size() as u32, version.links);
        let was_replaced = links.is_replaced();
        change(&mut links);
        let chunk = self.get_mut(at.chunk());
        links.encode(&mut chunk.bytes[at.offset()..]);
        match (was_replaced, links.is_replaced()) {
            (false, true) => chunk.replaced_bytes += size,
            (true, false) => chunk.replaced_bytes -= size,
            _ => {}
        }
    }

    /// Gives the version `at` a later position in its batch, and another value of the same length.
    #[inline]
    pub(crate) fn overwrite(&mut self, at: Address, position: Position, value: &[u8]) {
        let chunk = self.get_mut(at.chunk());
        let mut rest = &chunk.bytes[at.offset()..];
        Version::take(&mut rest);
        let end = chunk.bytes.len() - rest.len();
        chunk.bytes[end - value.len()..end].copy_from_slice(value);
        chunk.bytes[at.offset()..][POSITION..REPLACED].copy_from_slice(&position.0.to_le_bytes());
    }

    /// The chunks that may have versions after `position`.
    pub(crate) fn newer_than(&self, position: Position) -> impl Iterator<Item = usize> {
        self.all().filter_map(move |(number, chunk)| (chunk.newest > position).then_some(number))
    }

    fn settled_at(&self, position: Position) -> impl Iterator<Item = (usize, &Chunk)> {
        self.all().filter(move |(_, chunk)| chunk.newest <= position && !chunk.bytes.is_empty())
    }

    /// The chunks with no version after `position`, each with its number, oldest first.
    pub(crate) fn oldest_first(&self, position: Position) -> Vec<(usize, &Chunk)> {
        let mut chunks = Vec::with_capacity(self.rest.len());
        chunks.extend(self.settled_at(position));
        chunks.sort_unstable_by_key(|(_, chunk)| !self.last_serial.wrapping_sub(chunk.serial));
        chunks
    }

    /// The chunks with no version after `position`, of which a third or more has been replaced.
    pub(crate) fn wasteful(&self, position: Position) -> impl Iterator<Item = usize> {
        let is_wasteful = |chunk: &Chunk| chunk.replaced_bytes as usize * 3 >= chunk.bytes.len();
        self.settled_at(position).filter_map(move |(at, chunk)| is_wasteful(chunk).then_some(at))
    }

    /// Takes a chunk out, unless it has a version after `position` or is gone. Its number stays taken until
    /// it is [put back](Self::put_back) or [released](Self::release).
    pub(crate) fn take(&mut self, number: usize, position: Position) -> Option<Chunk> {
        if self.get(number).newest > position || self.get(number).bytes.is_empty() {
            return None;
        }
        self.open = self.open.map(|open| open.filter(|open| *open as usize != number));
        Some(std::mem::take(self.get_mut(number)))
    }

    /// Puts a chunk in, as the youngest.
    pub(crate) fn put_back(&mut self, number: usize, chunk: Chunk, kind: Kind) {
        self.last_serial = self.last_serial.wrapping_add(2);
        let serial = self.last_serial.wrapping_sub((kind == Kind::Kept).into());
        *self.get_mut(number) = Chunk { serial, ..chunk };
    }

    pub(crate) fn release(&mut self, number: usize, chunk: &Chunk) {
        self.bytes -= chunk.capacity() + size_of::<Chunk>();
        self.free.push(number as u32);
    }

    /// Prefetches what [`prefetch_version`](Self::prefetch_version) reads.
    #[inline]
    pub(crate) fn prefetch_chunk(&self, at: Address, intent: Intent) {
        intent.prefetch(self.get(at.chunk()));
    }

    #[inline]
    pub(crate) fn prefetch_version(&self, at: Address, intent: Intent) {
        let bytes = &self.get(at.chunk()).bytes[at.offset()..];
        intent.prefetch(&bytes[..bytes.len().min(FRONT)]);
    }

    /// Prefetches where a version with `payload` bytes of key and value will go.
    #[inline]
    pub(crate) fn prefetch_end(&self, payload: usize) {
        prefetch_for_writing(self.front.bytes.as_ptr_range().end, LENGTHS + 2 + payload);
    }
}
