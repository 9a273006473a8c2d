//! What is made from the table: lookup, `COMMAND` and the reference page.

use crate::common::{Local, Target};
use abreast_commands::{Command, Context, Permission, reference_page};
use abreast_view::prefetch::Likely;

#[test]
fn the_reference_page_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/commands.md");
    // Off by default, since the test could then never fail. Set it to write the page again after a
    // change to the table. It has no gain to measure. See journal/decisions/switches.md.
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, reference_page()).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == reference_page();
    assert!(
        is_current,
        "docs/reference/commands.md is out of date: run this test with UPDATE_DOCS=1"
    );
}

#[test]
fn each_command_is_found_by_its_name_alone() {
    for command in Command::all() {
        assert!(command.name.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_'));
        let found = Command::find(command.name.to_uppercase().as_bytes());
        assert!(std::ptr::eq(found.unwrap(), command), "{} is in the table twice", command.name);
        assert!(Command::find(format!("{}\0", command.name).as_bytes()).is_none());
    }
}

#[test]
fn a_request_has_the_rights_of_its_subcommand() {
    for (request, name, permission) in [
        ("HELLO 3", "hello", Permission::SignIn),
        ("get list", "get", Permission::Read),
        ("set a b", "set", Permission::Write),
        ("flushdb", "flushdb", Permission::Admin),
        ("Client ID", "client|id", Permission::Read),
        ("client LIST", "client|list", Permission::Admin),
        ("client nonesuch", "client", Permission::Read),
        ("abreast Status", "abreast|status", Permission::Read),
        ("abreast verify", "abreast", Permission::Admin),
    ] {
        let command = Command::of(request.split(' ').map(str::as_bytes)).unwrap();
        assert_eq!((command.name, command.permission()), (name, permission));
    }
}

#[test]
fn a_hint_needs_no_more_arguments_than_the_arity_promises() {
    for command in Command::all() {
        for argc in (1..8).filter(|&argc| command.accepts(argc)) {
            let words = vec![&b"1"[..]; argc];
            let Some(hint) = command.member_hint(argc, |at| words[at]) else { continue };
            let mut count = 0;
            (hint.fields)(&[], &Context::PUBLIC.secret, hint.words, &mut |likely| {
                let (Likely::Member(field) | Likely::Place(field)) = likely;
                assert!(!field.is_empty());
                count += 1;
            });
            assert!(count > 0, "{}", command.name);
        }
    }
}

#[test]
fn command_describes_the_table() {
    let mut local = Local::default();
    for (request, reply) in [
        ("command info MSET nonesuch", "mset -3 write 1 -1 2 @write @string"),
        ("command info auth", "auth -2 noscript no_auth no_multi 0 0 0 @connection"),
        (
            "command info config",
            "config -2 0 0 0 @connection config|get -3 noscript 0 0 0 @connection \
             config|help 2 0 0 0 @connection \
             config|resetstat 2 admin noscript no_multi 0 0 0 @connection \
             config|set -4 write admin noscript 0 0 0 @write @connection",
        ),
        ("command info CLIENT|list client|x", "client|list -2 admin noscript 0 0 0 @connection"),
        ("command info zunionstore", "zunionstore -4 write movablekeys 1 1 1 @write @sortedset"),
        ("command docs get", "get summary Reads a string. group string"),
        ("command getkeys zunionstore d 2 a b weights 1 2", "d a b"),
        ("command getkeys at 0 0 once c 1 mset a 1 b 2", "a b"),
        ("command getkeys once c 1 exec", "ERR The command has no key arguments"),
        ("command info at", "at -4 noscript movablekeys 0 0 0 @transaction"),
        ("command getkeys ping", "ERR The command has no key arguments"),
        ("command list filterby pattern Hs*x", "hsetex hsetnx"),
        ("command count 1", "ERR wrong number of arguments for 'command|count' command"),
        ("command x", "ERR unknown subcommand 'x'. Try COMMAND HELP."),
    ] {
        assert_eq!(local.line(request), reply);
    }
}
