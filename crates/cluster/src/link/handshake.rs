//! Before anything else is said, each end shows that it has the same version, cluster and secret.
//!
//! Each end picks a nonce, and proves the secret by a keyed hash over both nonces and all that the
//! caller claimed. The caller goes first, so a stranger learns nothing by calling. This keeps out
//! those who can reach the port. Those who can read or alter the traffic are kept out by TLS. The
//! proofs then cover the TLS session too, so they are of no use to a go-between, even one that has
//! a good certificate.

use std::time::Duration;
use std::{fmt, io};

use abreast_replication::Name;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Link;
use super::transport::{Binding, PeerTls, Socket, Transport};
use crate::callback::Flow;

/// Rises with the layout of values too, since a backup would misread what its primary logs, and
/// with the store's format, which a rebuild sends as it is.
const VERSION: u32 = 8;
const TIMEOUT: Duration = Duration::from_secs(2);
const OPENING: &str = "it is still opening its data";

/// What the nodes of a cluster know, and strangers do not.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    /// Any bytes will do, if they are hard to guess.
    pub fn new(bytes: impl AsRef<[u8]>) -> Self {
        Self(blake3::derive_key("abreast 2027 peer secret", bytes.as_ref()))
    }

    /// The secret for one session.
    fn bound_to(&self, session: &Binding) -> Self {
        Self(blake3::keyed_hash(&self.0, session).into())
    }

    /// Comparing the result takes constant time.
    fn prove(&self, end: &str, hello: &Hello, challenge: u128) -> blake3::Hash {
        let claims = postcard::to_allocvec(&(end, hello, challenge)).expect("plain data");
        blake3::keyed_hash(&self.0, &claims)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The caller's messages to the other end, which never wait behind data.
    Control,
    /// The caller sends its log, and gets confirmations back.
    Log,
    /// The caller sends a checkpoint.
    Checkpoint,
    /// The caller passes on an operator's request.
    Request,
    /// The caller fetches batches that its primary has announced.
    Relay,
    /// As one of the first three, but the caller receives, since the sender could not call.
    Callback(Flow),
}

impl Purpose {
    /// How long the other end may take nothing. A checkpoint is dear to start again.
    fn patience(self) -> Duration {
        Duration::from_secs(match self {
            Self::Control => 2,
            Self::Log | Self::Request | Self::Relay => 5,
            Self::Callback(flow) => return flow.purpose().patience(),
            Self::Checkpoint => 60,
        })
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Hello {
    cluster: u64,
    hash_fingerprint: u64,
    from: Name,
    to: Name,
    purpose: Purpose,
    nonce: u128,
}

/// A step's value, or the reason for hanging up.
type Answer<T> = Result<T, String>;

/// Who this node is, to its peers.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    pub(crate) cluster: u64,
    /// Of the hash secret. A node that had another would misread the members in the log.
    pub(crate) hash_fingerprint: u64,
    pub(crate) name: Name,
    /// The empty secret, if none was given.
    pub(crate) secret: Secret,
    pub(crate) tls: Option<PeerTls>,
}

impl Identity {
    /// Connects to the member `to`.
    pub(crate) async fn call(&self, to: Name, address: &str, purpose: Purpose) -> io::Result<Link> {
        let Self { cluster, hash_fingerprint, name: from, .. } = *self;
        let hello = Hello { cluster, hash_fingerprint, from, to, purpose, nonce: rand::random() };
        let steps = async {
            let stream = TcpStream::connect(address).await?;
            let socket = Socket::of(&stream)?;
            socket.give_up_after(purpose.patience())?;
            let transport = Transport::call(stream, address, self.tls.as_ref()).await?;
            let secret = self.secret.bound_to(&transport.binding);
            let mut link = Link::new(&socket, transport);
            link.sender.send(&VERSION).await?;
            link.sender.send(&hello).await?;
            let challenge = link.receiver.receive::<Answer<u128>>().await?.map_err(refused)?;
            link.sender.send(secret.prove("caller", &hello, challenge).as_bytes()).await?;
            let proof = link.receiver.receive::<Answer<[u8; 32]>>().await?.map_err(refused)?;
            let genuine = secret.prove("called", &hello, challenge) == proof;
            genuine.then_some(link).ok_or_else(|| refused("it does not know the secret".into()))
        };
        timeout(TIMEOUT, steps).await?
    }

    /// Takes a call, and says who it is from.
    pub(crate) async fn answer(&self, stream: TcpStream) -> io::Result<(Name, Purpose, Link)> {
        let steps = async {
            let socket = Socket::of(&stream)?;
            let transport = Transport::answer(stream, self.tls.as_ref()).await?;
            let secret = self.secret.bound_to(&transport.binding);
            let mut link = Link::new(&socket, transport);
            if link.receiver.receive::<u32>().await? != VERSION {
                return refuse(link, format!("only peer protocol {VERSION} is spoken here")).await;
            }
            let hello: Hello = link.receiver.receive().await?;
            let challenge: u128 = rand::random();
            link.sender.send(&Answer::Ok(challenge)).await?;
            let proof: [u8; 32] = link.receiver.receive().await?;
            if secret.prove("caller", &hello, challenge) != proof {
                return refuse(link, "the peer secrets differ".into()).await;
            }
            if (hello.cluster, hello.to) != (self.cluster, self.name) {
                let reason = format!("this is {} of cluster {:016x}", self.name, self.cluster);
                return refuse(link, reason).await;
            }
            if hello.hash_fingerprint != self.hash_fingerprint {
                return refuse(link, "the hash secrets differ".into()).await;
            }
            let proof = secret.prove("called", &hello, challenge);
            link.sender.send(&Answer::Ok(proof.as_bytes())).await?;
            socket.give_up_after(hello.purpose.patience())?;
            Ok((hello.from, hello.purpose, link))
        };
        timeout(TIMEOUT, steps).await?
    }
}

/// Takes a call for a node that has not started yet, and tells the caller only that.
pub(crate) async fn put_off(stream: TcpStream, tls: Option<PeerTls>) -> io::Result<()> {
    let steps = async {
        let socket = Socket::of(&stream)?;
        let mut link = Link::new(&socket, Transport::answer(stream, tls.as_ref()).await?);
        link.receiver.receive::<u32>().await?;
        link.receiver.receive::<Hello>().await?;
        refuse(link, OPENING.into()).await
    };
    timeout(TIMEOUT, steps).await?
}

/// Whether a call has failed because it was [put off](put_off).
pub(crate) fn was_put_off(error: &io::Error) -> bool {
    error.to_string() == OPENING
}

async fn refuse<T>(mut link: Link, reason: String) -> io::Result<T> {
    link.sender.send(&Answer::<()>::Err(reason.clone())).await?;
    Err(refused(reason))
}

fn refused(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}
