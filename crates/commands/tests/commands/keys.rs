//! How names become stored keys, in every database, and that a request hashes each only once.

use std::collections::HashSet;

use abreast_commands::{Args, Command, Context, Database, Key, stored_key};
use abreast_view::{HashSecret, is_reserved};

use crate::common::{Local, Target};

fn database(number: i64) -> Context {
    let database = Database::new(number).unwrap();
    Context { database, space: database.home(), ..Context::PUBLIC }
}

fn alias(name: &[u8]) -> Vec<u8> {
    [&[0xff][..], blake3::hash(name).as_bytes()].concat()
}

/// Stored data depends on all of this.
#[test]
fn stored_keys_do_not_change() {
    for name in [&b""[..], b"album:1", &[0xfe], &[0xfe; 40], &[0xff; 4], &[0xff; 32], &[b'k'; 256]]
    {
        assert_eq!(*stored_key(name, &database(0)), *name);
    }
    for name in [&[0xff; 3][..], &[0xff; 33], &[b'k'; 257]] {
        assert_eq!(*stored_key(name, &database(0)), alias(name));
    }
    let prefix = [&[0xfe][..], &0x0a24_5f90_8c3e_bfd1_u64.to_be_bytes(), &[15]].concat();
    assert_eq!(*stored_key(b"album:1", &database(15)), [&prefix[..], b"album:1"].concat());
    assert_eq!(*stored_key(&[b'k'; 257], &database(15)), [prefix, alias(&[b'k'; 257])].concat());
}

#[test]
fn no_two_names_or_databases_share_a_stored_key() {
    // Each round's stored keys are the next round's names, which is the most that a client could try.
    let mut names = HashSet::from([vec![], b"k".to_vec(), vec![0xff, 16, 0], vec![b'k'; 300]]);
    for _ in 0..3 {
        let in_each =
            |name| (0..16).map(move |number| stored_key(name, &database(number)).to_vec());
        let stored: HashSet<_> = names.iter().flat_map(|name| in_each(name)).collect();
        assert_eq!(stored.len(), 16 * names.len());
        assert!(!stored.iter().any(|key| is_reserved(key)));
        names.extend(stored);
    }
    assert_eq!([Database::new(-1), Database::new(16)], [None; 2]);
}

#[test]
fn one_clusters_prefix_is_a_plain_name_in_another() {
    let name = stored_key(b"k", &database(1));
    let other = Context { secret: HashSecret::random(), ..Context::PUBLIC };
    assert_eq!(stored_key(&name, &other), name);
}

#[test]
fn commands_see_only_their_own_database() {
    let (mut local, long) = (Local::default(), "k".repeat(300));
    for number in [0, 1, 15] {
        local.database = Database::new(number).unwrap();
        assert_eq!(local.line(&format!("exists a {long}")), "0");
        local.line(&format!("mset a {number} {long} {number}"));
        local.line(&format!("rename a only{number}"));
    }
    for number in [0, 1, 15] {
        local.database = Database::new(number).unwrap();
        assert_eq!(local.line(&format!("mget only{number} {long}")), format!("{number} {number}"));
        let mut names = local.call(&["keys", "*"]).texts();
        names.sort();
        assert_eq!(names, [long.clone(), format!("only{number}")]);
    }
}

#[test]
fn a_handler_gets_the_hashes_that_were_kept_and_works_out_the_others() {
    let names = Vec::from_iter((0..600).map(|number| format!("word{number}")));
    let words = Vec::from_iter(
        ["mset"].into_iter().chain(names.iter().map(String::as_str)).map(str::as_bytes),
    );
    let (command, context) = (Command::find(b"mset").unwrap(), database(0));
    let mut hashes = vec![7; 5];
    command.hash_keys(&Args::new(&words, &context), &mut hashes, |_| {});
    let own = &mut hashes[5..];
    assert!(own.len() <= 128);
    // Only a hash that is reused, and not worked out again, could be wrong.
    own[2] ^= 1;
    let args = Args::new(&words, &context).with_hashes(own);
    for place in (1..words.len()).step_by(2) {
        let fresh = Key::new(words[place], &context).hashed().hash();
        assert_eq!(args.key(place).hashed().hash(), fresh ^ u64::from(place == 3), "{place}");
    }
    // A kept hash is that of the name, which is not the stored key in another database.
    let context = database(3);
    let key = Args::new(&words, &context).with_hashes(own).key(3);
    assert_eq!(key.hashed().hash(), Key::new(words[3], &context).hashed().hash());
}
