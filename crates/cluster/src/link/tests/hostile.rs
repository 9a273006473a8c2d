//! Go-betweens, replays and seeded noise, against the handshake and the decoders behind it.

use abreast_log::Batch;
use abreast_replication::{Envelope, StreamId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::net::TcpStream;

use super::*;
use crate::admin::requests::Request;
use crate::peers::notes::Stamped;

/// A certificate for 127.0.0.1 that signs itself, and trust in nothing else.
fn certified() -> PeerTls {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let (certificate, key) = (dir.path().join("pem"), dir.path().join("key"));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let (authority, identity) = (Some(certificate.clone()), Some((certificate, key)));
    let settings = abreast_security::TlsFiles { authority, identity }.load().unwrap();
    abreast_security::Live::from(settings).into()
}

/// A member's listener, and a socket that has called it.
async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let calling = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (calling, listener.accept().await.unwrap().0)
}

/// `a` calls `b`, and a go-between passes on every byte, opening TLS if there is any. Says
/// what `b` made of the call, and what `a` sent.
async fn relayed(tls: Option<PeerTls>) -> (io::Result<()>, Vec<u8>) {
    let [a, b] =
        ["a", "b"].map(|name| Identity { tls: tls.clone(), ..identity(1, name, "secret") });
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = front.local_addr().unwrap().to_string();
    let (onward, called) = sockets().await;
    let mut overheard = Vec::new();
    let relay = async {
        let mut near = Transport::answer(front.accept().await?.0, tls.as_ref()).await?;
        let mut far = Transport::call(onward, &address, tls.as_ref(), &a.badge()).await?;
        let forth = async {
            let mut chunk = [0; 256];
            while let length @ 1.. = near.reading.read(&mut chunk).await? {
                overheard.extend_from_slice(&chunk[..length]);
                far.writing.write_all(&chunk[..length]).await?;
            }
            Ok(())
        };
        tokio::try_join!(forth, tokio::io::copy(&mut far.reading, &mut near.writing))
    };
    let call = async { drop(a.call(b.name, &address, Purpose::Log, LEISURE).await) };
    let (verdict, (), _) = tokio::join!(async { b.answer(called).await.map(drop) }, call, relay);
    (verdict, overheard)
}

#[tokio::test]
async fn under_tls_a_go_between_is_found_out_though_its_certificate_is_good() {
    let (verdict, overheard) = relayed(Some(certified())).await;
    assert_eq!(verdict.unwrap_err().to_string(), "the peer secrets differ");
    assert!(overheard.len() > 3 * HEADER_SIZE + 32, "it got as far as the proof");
}

/// The first hangs up on all that it cannot read, as builds of protocol 6 do. The second is a proxy.
#[tokio::test]
async fn an_earlier_build_without_tls_is_told_from_a_node_that_is_gone() {
    let caller = Identity { tls: Some(certified()), ..identity(1, "a", "secret") };
    for is_running in [true, false] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let mut link = Link::new(&Socket::of(&stream).unwrap(), Transport::plain(stream));
                if is_running && link.receiver.receive::<u32>().await.is_ok() {
                    let refusal = Err::<(), _>("only peer protocol 6 is spoken here");
                    link.sender.send(&refusal).await.unwrap();
                }
            }
        });
        let patience = Duration::from_secs(60);
        let call = caller.call("b".parse().unwrap(), &address, Purpose::Control, patience).await;
        assert_eq!(is_incompatible(&call.err().unwrap()), is_running);
    }
}

#[tokio::test]
async fn an_overheard_handshake_is_of_no_use_whole_or_altered() {
    let (verdict, overheard) = relayed(None).await;
    verdict.unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    for round in 0..1000 {
        let (mut stranger, called) = sockets().await;
        let mut rest = &overheard[..];
        while !rest.is_empty() {
            let size = HEADER_SIZE + usize::from(rest[0]);
            let mut payload = rest.split_off(..size).unwrap()[HEADER_SIZE..].to_vec();
            if round > 0 && rng.random_bool(0.4) {
                let at = rng.random_range(0..payload.len());
                payload.splice(at..=at, noise(&mut rng, 3));
            }
            stranger.write_all(&frame(&payload, 0)).await.unwrap();
        }
        let lobby = lobby(None, None).unwrap();
        assert!(identity(1, "b", "secret").answer_in(lobby, called).await.is_err());
    }
}

#[tokio::test]
async fn no_frame_with_a_good_checksum_can_crash_a_decoder() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut understood = 0;
    for _ in 0..200_000 {
        let data_size = if rng.random_bool(0.2) { rng.random_range(0..200) } else { 0 };
        let buffer = frame(&noise(&mut rng, 120), data_size)[..].into();
        let mut receiver = Receiver {
            stream: Box::new(tokio::io::empty()),
            buffer,
            blocks: BufferPool::default(),
        };
        understood += u32::from(match rng.random_range(0..5) {
            0 => receiver.receive::<Stamped>().await.is_ok(),
            1 => receiver.receive::<Envelope>().await.is_ok(),
            2 => receiver.receive::<Request>().await.is_ok(),
            3 => receiver.receive::<StreamId>().await.is_ok(),
            _ => next_data(&mut receiver).await.is_ok_and(|data| Batch::decode(data).is_ok()),
        });
    }
    assert!((10_000..190_000).contains(&understood), "{understood}");
}

/// Mostly small numbers and letters, which get past tags, lengths and names.
fn noise(rng: &mut StdRng, max_len: usize) -> Vec<u8> {
    let len = rng.random_range(0..=max_len);
    let byte = |_| match rng.random_range(0..10) {
        0..6 => rng.random_range(0..4),
        6..8 => b'a',
        8 => 0xff,
        _ => rng.random(),
    };
    (0..len).map(byte).collect()
}

fn frame(payload: &[u8], data_size: u32) -> Vec<u8> {
    let header = [payload.len() as u32, data_size, xxh3_64(payload) as u32];
    [header.map(u32::to_le_bytes).as_flattened(), payload].concat()
}
