//! Checks a `HOST:PORT` that an operator has typed, for other machines to call.

use std::net::{Ipv4Addr, Ipv6Addr};

/// Nothing could be reached at this text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not HOST:PORT, with a host name or an IP address, and a port from 1 to 65535")]
pub struct AddressError(String);

/// The address in `text`, without the white space around it. No name is looked up.
pub fn parse_address(text: &str) -> Result<String, AddressError> {
    let address = text.trim();
    let is_port = |port: &str| !port.starts_with('+') && port.parse::<u16>().is_ok_and(|it| it > 0);
    match address.rsplit_once(':') {
        Some((host, port)) if is_host(host) && is_port(port) => Ok(address.to_owned()),
        _ => Err(AddressError(text.to_owned())),
    }
}

fn is_host(host: &str) -> bool {
    if host.contains(':') {
        let bare = host.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(host);
        return bare.split_once('%').map_or(bare, |(ip, _)| ip).parse::<Ipv6Addr>().is_ok();
    }
    let is_label = |label: &str| {
        !label.is_empty()
            && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
    };
    // The C library would read `10.0.1` as 10.0.0.1, and `010.0.0.1` as 8.0.0.1.
    match host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') {
        true => host.parse::<Ipv4Addr>().is_ok(),
        false => host.strip_suffix('.').unwrap_or(host).split('.').all(is_label),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_could_be_called_is_an_address() {
        let good =
            ["a:1", "db_1.example.com.:65535", "10.0.0.1:7", "[::1]:7", "::1:7", "[fe80::1%2]:7"];
        for address in good {
            assert_eq!(parse_address(&format!(" {address}\r\n")).as_deref(), Ok(address));
        }
        let bad = [
            "",
            "a",
            "a:",
            ":7",
            "a:0",
            "a:65536",
            "a:+7",
            "a :7",
            "a: 7",
            "a b:7",
            "http://a:7",
            "a:7/",
            "a:7:8",
            "a:7;b:7",
            "a..b:7",
            "10.0.1:7",
            "10.0.0.256:7",
            "010.0.0.1:7",
            "[::1]",
            "[::1:7",
            "::1",
        ];
        for address in bad {
            assert!(parse_address(address).is_err(), "{address}");
        }
    }
}
