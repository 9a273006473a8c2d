//! The workload's writes and reads, and the Redis commands that they are made of.

use super::Dataset;

/// How many comments a page holds.
pub const PAGE: usize = 20;
/// How many pictures an album's page lists.
pub const ALBUM_PAGE_PICTURES: usize = 12;
/// How many pictures an import adds.
pub const IMPORT: u64 = 500;

/// Takes a request's commands, one by one. Any `FnMut(&[&[u8]])` will do.
pub trait Commands {
    /// Takes one command: its name, then its arguments.
    fn push(&mut self, command: &[&[u8]]);
}

impl<F: FnMut(&[&[u8]])> Commands for F {
    fn push(&mut self, command: &[&[u8]]) {
        self(command);
    }
}

/// Numbers a workload's confirmed writes, from 0. A read by id names the write that it looks for.
pub type Receipt = u64;

/// A user's like of an album.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Like {
    /// What is liked.
    pub album: u32,
    /// Who likes it.
    pub user: u64,
}

/// One version of a picture.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Picture {
    /// Names the picture, and determines its owner and captions.
    pub id: u64,
    /// The album that it is in.
    pub album: u32,
    /// Starts at 1, and grows with each edit.
    pub version: u32,
}

impl Picture {
    pub(super) fn edited(self) -> Self {
        Self { version: self.version + 1, ..self }
    }
}

/// A write transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    /// 50% of writes, on 3 keys.
    Like(Like),
    /// 6%, on 3 keys.
    Unlike(Like),
    /// 22%, on 3 keys. Comments are never changed or deleted.
    Comment {
        /// What is commented on.
        album: u32,
        /// Names the comment, and determines its text.
        id: u64,
    },
    /// 10%, on 5 keys.
    Upload(Picture),
    /// 8%, on 3 keys. Holds the new version, and the receipt of the one that it replaces.
    Edit(Picture, Receipt),
    /// 4%, on 5 keys.
    Delete(Picture),
    /// The huge write: [`IMPORT`] uploads in one transaction. Holds the first.
    Import(Picture),
}

impl Write {
    /// The earlier write that a read may find in place of this one.
    pub fn replaces(&self) -> Option<Receipt> {
        if let Self::Edit(_, earlier) = *self { Some(earlier) } else { None }
    }

    /// Gives the commands that go between `MULTI` and `EXEC`.
    pub fn commands(&self, data: &Dataset, now_ms: u64, out: &mut impl Commands) {
        let now = Word::number(now_ms);
        let key = |kind, id: u64, part| Word::key(data, kind, id, part);
        match *self {
            Self::Like(Like { album, user }) => {
                let album = album.into();
                out.push(&[b"SADD", &key("album:", album, ":likes"), &Word::number(user)]);
                out.push(&[b"HINCRBY", &key("album:", album, ""), b"likes", b"1"]);
                out.push(&[b"ZADD", &key("user:", user, ":likes"), &now, &Word::number(album)]);
            }
            Self::Unlike(Like { album, user }) => {
                let album = album.into();
                out.push(&[b"SREM", &key("album:", album, ":likes"), &Word::number(user)]);
                out.push(&[b"HINCRBY", &key("album:", album, ""), b"likes", b"-1"]);
                out.push(&[b"ZREM", &key("user:", user, ":likes"), &Word::number(album)]);
            }
            Self::Comment { album, id } => {
                let album = album.into();
                out.push(&[b"SET", &key("comment:", id, ""), &data.comment(id)]);
                out.push(&[b"ZADD", &key("album:", album, ":comments"), &now, &Word::number(id)]);
                out.push(&[b"HINCRBY", &key("album:", album, ""), b"comments", b"1"]);
            }
            Self::Upload(picture) => upload(data, picture, &now, out),
            Self::Edit(Picture { id, album, version }, _) => {
                let (row, caption) = (key("picture:", id, ""), data.caption(id, version));
                let version = Word::number(version.into());
                out.push(&[b"HSET", &row, b"version", &version, b"caption", &caption]);
                out.push(&[b"HSET", &key("album:", album.into(), ""), b"edited", &now]);
                out.push(&[b"HINCRBY", &key("user:", data.owner(id), ""), b"edits", b"1"]);
            }
            Self::Delete(Picture { id, album, .. }) => {
                out.push(&[b"DEL", &key("picture:", id, "")]);
                for (kind, holder) in [("album:", album.into()), ("user:", data.owner(id))] {
                    out.push(&[b"ZREM", &key(kind, holder, ":pictures"), &Word::number(id)]);
                    out.push(&[b"HINCRBY", &key(kind, holder, ""), b"pictures", b"-1"]);
                }
            }
            Self::Import(first) => (0..IMPORT)
                .map(|nth| Picture { id: first.id + nth * Dataset::ID_STEP, ..first })
                .for_each(|picture| upload(data, picture, &now, out)),
        }
    }

    /// How many strings, fields and members it sets or removes. A deleted key counts as one.
    pub fn objects(&self) -> u64 {
        match self {
            Self::Like(_) | Self::Unlike(_) | Self::Comment { .. } => 3,
            Self::Edit(..) => 4,
            Self::Delete(_) => 5,
            Self::Upload(_) => 8,
            Self::Import(_) => 7 * IMPORT + 1,
        }
    }
}

fn upload(data: &Dataset, picture: Picture, now: &[u8], out: &mut impl Commands) {
    let Picture { id, album, version } = picture;
    let (album, owner) = (album.into(), data.owner(id));
    out.push(&[
        b"HSET",
        &Word::key(data, "picture:", id, ""),
        b"album",
        &Word::number(album),
        b"owner",
        &Word::number(owner),
        b"version",
        &Word::number(version.into()),
        b"caption",
        &data.caption(id, version),
    ]);
    for (kind, holder) in [("album:", album), ("user:", owner)] {
        out.push(&[b"ZADD", &Word::key(data, kind, holder, ":pictures"), now, &Word::number(id)]);
        out.push(&[b"HINCRBY", &Word::key(data, kind, holder, ""), b"pictures", b"1"]);
    }
}

/// A read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    /// A picture's row. Holds the last version that was confirmed.
    Picture(Picture, Receipt),
    /// "Did I like this?", of a like that was confirmed and is never taken back.
    Liked(Like, Receipt),
    /// "Did I like this?", of a user who never likes anything.
    NotLiked(Like),
    /// The ids of an album's newest comments: the first half of reading a page of them.
    Comments {
        /// Whose comments.
        album: u32,
        /// How many: a [`PAGE`], or far more in the huge read.
        count: usize,
    },
    /// The texts of the comments with these ids: the second half.
    Texts(Vec<u64>),
    /// An album's counters, the sizes of its collections, and its newest pictures and comments.
    AlbumPage {
        /// Whose page.
        album: u32,
    },
}

impl Read {
    /// Whether its commands go between `MULTI` and `EXEC`.
    pub fn is_block(&self) -> bool {
        matches!(self, Self::AlbumPage { .. })
    }

    /// Gives its commands.
    pub fn commands(&self, data: &Dataset, out: &mut impl Commands) {
        let album_key = |album: u32, part| Word::key(data, "album:", album.into(), part);
        let last = |count: usize| Word::number(count as u64 - 1);
        match *self {
            Self::Picture(Picture { id, .. }, _) => {
                out.push(&[b"HGETALL", &Word::key(data, "picture:", id, "")]);
            }
            Self::Liked(Like { album, user }, _) | Self::NotLiked(Like { album, user }) => {
                out.push(&[b"SISMEMBER", &album_key(album, ":likes"), &Word::number(user)]);
            }
            Self::Comments { album, count } => {
                let comments = album_key(album, ":comments");
                out.push(&[b"ZREVRANGE", &comments, b"0", &last(count), b"WITHSCORES"]);
            }
            Self::Texts(ref ids) => {
                let keys: Vec<_> =
                    ids.iter().map(|&id| Word::key(data, "comment:", id, "")).collect();
                let command: Vec<_> =
                    [&b"MGET"[..]].into_iter().chain(keys.iter().map(|key| &key[..])).collect();
                out.push(&command);
            }
            Self::AlbumPage { album } => {
                let comments = album_key(album, ":comments");
                let pictures = album_key(album, ":pictures");
                out.push(&[b"HMGET", &album_key(album, ""), b"likes", b"comments", b"pictures"]);
                out.push(&[b"SCARD", &album_key(album, ":likes")]);
                out.push(&[b"ZCARD", &comments]);
                out.push(&[b"ZCARD", &pictures]);
                out.push(&[b"ZREVRANGE", &comments, b"0", &last(PAGE)]);
                out.push(&[b"ZREVRANGE", &pictures, b"0", &last(ALBUM_PAGE_PICTURES)]);
            }
        }
    }
}

/// A key or a number, spelled out on the stack.
struct Word {
    /// Has room for the longest prefix, kind, number and part.
    bytes: [u8; 56],
    length: usize,
}

impl Word {
    const EMPTY: Self = Self { bytes: [0; 56], length: 0 };

    #[inline]
    fn number(number: u64) -> Self {
        let mut word = Self::EMPTY;
        word.append(itoa::Buffer::new().format(number));
        word
    }

    #[inline]
    fn key(data: &Dataset, kind: &str, id: u64, part: &str) -> Self {
        let mut word = Self::EMPTY;
        word.append(&data.shape().prefix);
        word.append(kind);
        word.append(itoa::Buffer::new().format(id));
        word.append(part);
        word
    }

    #[inline]
    fn append(&mut self, text: &str) {
        self.bytes[self.length..][..text.len()].copy_from_slice(text.as_bytes());
        self.length += text.len();
    }
}

impl std::ops::Deref for Word {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}
