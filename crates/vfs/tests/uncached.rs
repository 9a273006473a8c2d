//! Reads past the page cache, on the real file system.

use std::io::ErrorKind;

use abreast_vfs::{BLOCK, Open};

#[test]
fn an_uncached_read_has_any_place_and_length_and_ends_with_the_file() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (vfs, path) = (abreast_vfs::real(), dir.path().join("file"));
    let bytes = Vec::from_iter((0..(2 << 20) + 100).map(|at: u32| (at % 251) as u8));
    vfs.write_atomically(&path, &bytes).unwrap();
    let (file, size) = (vfs.open(&path, Open::Uncached).unwrap(), bytes.len());
    let read = |start: usize, end: usize| {
        let mut buffer = vec![0; end - start];
        file.read_exact_at(&mut buffer, start as u64).map(|()| buffer).map_err(|it| it.kind())
    };
    for (start, end) in [(0, 0), (0, BLOCK), (BLOCK - 1, BLOCK + 1), (7, size), (size - 1, size)] {
        assert!(read(start, end).unwrap() == bytes[start..end], "{start} to {end}");
    }
    for start in [0, size, size + 2 * BLOCK] {
        assert_eq!(read(start, start.max(size) + 1), Err(ErrorKind::UnexpectedEof));
    }
}
