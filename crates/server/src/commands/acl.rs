//! `ACL`'s reading subcommands. Users have [roles](Role) here, which are shown as the nearest rules.

use abreast_commands::Command;
use abreast_resp::{Reply, parse_integer};
use abreast_security::{Role, Users};

use crate::commands::auth::permission_of;

/// `@admin` stands for the commands that `COMMAND` flags as `admin`.
fn rules(role: Role) -> &'static str {
    match role {
        Role::Admin => "+@all",
        Role::ReadWrite => "+@all -@admin",
        Role::ReadOnly => "+@all -@admin -@write",
    }
}

fn flags(users: &Users) -> &'static [&'static str] {
    if users.anonymous().is_some() { &["on", "nopass"] } else { &["on"] }
}

fn role_of(users: &Users, name: &[u8]) -> Option<Role> {
    users.roles().into_iter().find(|(known, _)| known.as_bytes() == name).map(|(_, role)| role)
}

pub(super) fn names(users: &Users, reply: &mut Reply<'_>) {
    let roles = users.roles();
    reply.array(roles.len());
    roles.keys().for_each(|name| reply.bulk(name));
}

pub(super) fn list(users: &Users, reply: &mut Reply<'_>) {
    let (roles, flags) = (users.roles(), flags(users).join(" "));
    reply.array(roles.len());
    for (name, role) in roles {
        reply.bulk(format!("user {name} {flags} ~* &* {}", rules(role)));
    }
}

/// `ACL GETUSER`. It shows no digests of passwords.
pub(super) fn user(users: &Users, name: &[u8], reply: &mut Reply<'_>) {
    let Some(role) = role_of(users, name) else { return reply.null() };
    reply.map(6);
    reply.bulk("flags");
    reply.set(flags(users).len());
    flags(users).iter().for_each(|flag| reply.bulk(flag));
    reply.bulk("passwords");
    reply.array(0);
    for text in ["commands", rules(role), "keys", "~*", "channels", "&*", "selectors"] {
        reply.bulk(text);
    }
    reply.array(0);
}

/// `ACL DRYRUN`.
pub(super) fn dry_run(users: &Users, name: &[u8], request: &[&[u8]], reply: &mut Reply<'_>) {
    let Some(role) = role_of(users, name) else { return reply.error("ERR User not found") };
    let command = Command::of(request.iter().copied());
    match command.filter(|command| !command.lacks_subcommand(request.len())) {
        None => reply.error("ERR Command not found"),
        Some(command) if permission_of(Some(role)) >= command.permission() => reply.ok(),
        Some(Command { name, .. }) => {
            reply.bulk(format!("This user has no permissions to run the '{name}' command"))
        }
    }
}

/// `ACL GENPASS [bits]`.
pub(super) fn new_password(words: &[&[u8]], reply: &mut Reply<'_>) {
    let bits = match words {
        [] => Some(256),
        [bits] => parse_integer(bits).filter(|bits| (1..=4096).contains(bits)),
        _ => None,
    };
    let Some(bits) = bits else {
        return reply.error("ERR ACL GENPASS takes a number of bits from 1 to 4096");
    };
    let digit = |_| b"0123456789abcdef"[rand::random_range(0..16)];
    reply.bulk(Vec::from_iter((0..(bits as usize).div_ceil(4)).map(digit)));
}
