use std::future::pending;
use std::sync::mpsc;

use super::*;

fn host(number: u8) -> Vec<SocketAddr> {
    vec![([127, 0, 0, number], 1).into()]
}

/// Ends with `outcome`, or never.
async fn reply<T>(outcome: Option<Result<T, &str>>) -> io::Result<T> {
    match outcome {
        Some(outcome) => outcome.map_err(io::Error::other),
        None => pending().await,
    }
}

/// Lets one lookup run to its end.
async fn finish_lookup(name: &str, outcome: io::Result<Vec<SocketAddr>>) {
    start_lookup(name, |_| outcome).unwrap().changed().await.unwrap();
}

/// What a call gets while the name server is silent.
async fn resolve_in_silence(name: &str) -> Vec<SocketAddr> {
    let (release, held) = mpsc::channel();
    let mut lookup = start_lookup(name, move |_| held.recv().map_err(io::Error::other)).unwrap();
    let found = resolve_with(name, |_| Ok(host(99))).await.unwrap();
    drop(release);
    lookup.changed().await.unwrap();
    found
}

#[tokio::test]
async fn the_last_answer_stands_until_there_is_a_new_one() {
    assert_eq!(resolve_with("moves:1", |_| Ok(host(1))).await.unwrap(), host(1));
    assert_eq!(resolve_in_silence("moves:1").await, host(1));
    finish_lookup("moves:1", Err(no_address())).await;
    assert_eq!(resolve_in_silence("moves:1").await, host(1));
    finish_lookup("moves:1", Ok(host(2))).await;
    assert_eq!(resolve_in_silence("moves:1").await, host(2));
}

#[tokio::test]
async fn a_first_lookup_outlives_the_caller_that_gave_up() {
    let (release, held) = mpsc::channel();
    let slow = resolve_with("slow:1", move |_| Ok(held.recv().unwrap()));
    timeout_at(Instant::now(), slow).await.unwrap_err();
    let mut lookup = start_lookup("slow:1", |_| Ok(host(99))).unwrap();
    release.send(host(1)).unwrap();
    lookup.changed().await.unwrap();
    assert_eq!(resolve_in_silence("slow:1").await, host(1));
}

#[tokio::test]
async fn an_unknown_name_is_an_error_until_it_appears() {
    let error = resolve_with("late:1", |_| Err(no_address())).await.unwrap_err();
    assert_eq!(error.to_string(), "late:1: the name has no address");
    assert_eq!(resolve_with("late:1", |_| Ok(host(1))).await.unwrap(), host(1));
}

#[tokio::test]
async fn a_silent_or_unknown_name_does_not_hide_the_others() {
    let lookups = [None, Some(Err("unknown")), Some(Ok(host(3)))].map(reply);
    assert_eq!(gather(lookups.into_iter()).await.unwrap(), [(2, host(3)[0])]);
    let error = gather([reply(Some(Err("unknown")))].into_iter()).await.unwrap_err();
    assert_eq!(error.to_string(), "unknown");
}

#[tokio::test]
async fn a_silent_or_refusing_address_does_not_hide_the_others() {
    let attempts = [None, Some(Err("refused")), None, Some(Ok(4))].map(reply);
    assert_eq!(race(attempts.into()).await.unwrap(), 4);
    let attempts = [Some(Err("first")), Some(Err("last"))].map(reply::<()>);
    race(attempts.into()).await.unwrap_err();
}
