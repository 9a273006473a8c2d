mod failover;
mod planted;
mod redis;

pub(super) fn text(bytes: &[u8]) -> String {
    String::from_utf8(bytes.to_vec()).unwrap()
}

/// An array of strings, with `|` for line ends.
pub(super) fn strings(items: &[&str]) -> String {
    let bulks: String = items.iter().map(|item| format!("${}|{item}|", item.len())).collect();
    format!("*{}|{bulks}", items.len())
}

/// The replies to a whole `MULTI`…`EXEC`, likewise.
pub(super) fn block(replies: &[&str]) -> String {
    format!("+OK|{}*{}|{}", "+QUEUED|".repeat(replies.len()), replies.len(), replies.concat())
}
