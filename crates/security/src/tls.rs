//! TLS 1.2 and 1.3 by rustls, from PEM files.

use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, StreamOwned};
use rustls::{ConfigBuilder, ConfigSide, WantsVerifier, WantsVersions};

use crate::{Error, TlsAcceptor, TlsConnector};

/// Takes connections, showing the chain in `certificate`.
pub fn acceptor(certificate: &Path, key: &Path) -> Result<TlsAcceptor, Error> {
    let chain = certificates(certificate)?;
    // The parser's own error might quote a line of the key.
    let private = PrivateKeyDer::from_pem_slice(&read_pem(key)?)
        .map_err(|_| Error::file(key, "it holds no private key"))?;
    let config = with_ring(ServerConfig::builder_with_provider)
        .with_no_client_auth()
        .with_single_cert(chain, private);
    Ok(Arc::new(config.map_err(|error| Error::file(key, error))?).into())
}

/// Makes connections, trusting only the certificates in `authority`.
pub fn connector(authority: &Path) -> Result<TlsConnector, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(authority)? {
        roots.add(certificate).map_err(|error| Error::file(authority, error))?;
    }
    let config = with_ring(ClientConfig::builder_with_provider).with_root_certificates(roots);
    Ok(Arc::new(config.with_no_client_auth()).into())
}

/// Starts TLS on a blocking socket to `host`. It trusts `authority`, or else the system's authorities.
/// `identity` is a chain to show and its key. All of those are PEM.
pub fn blocking_client(
    socket: TcpStream,
    host: &str,
    authority: Option<&[u8]>,
    identity: Option<(&[u8], &[u8])>,
) -> Result<StreamOwned<ClientConnection, TcpStream>, Box<dyn std::error::Error + Send + Sync>> {
    let chain = |pem| CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match authority {
        Some(pem) => chain(pem)?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    let builder = with_ring(ClientConfig::builder_with_provider).with_root_certificates(roots);
    let config = match identity {
        Some((pem, key)) => {
            let key = PrivateKeyDer::from_pem_slice(key).map_err(|_| "there is no private key")?;
            builder.with_client_auth_cert(chain(pem)?, key)?
        }
        None => builder.with_no_client_auth(),
    };
    Ok(StreamOwned::new(ClientConnection::new(config.into(), host.to_owned().try_into()?)?, socket))
}

/// A file's bytes, for a library that wants to parse them itself.
pub fn read_pem(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(path).map_err(|error| Error::file(path, error))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
fn with_ring<Side: ConfigSide>(
    builder: fn(Arc<CryptoProvider>) -> ConfigBuilder<Side, WantsVersions>,
) -> ConfigBuilder<Side, WantsVerifier> {
    let builder = builder(ring::default_provider().into());
    builder.with_safe_default_protocol_versions().expect("ring has ciphers for both versions")
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read_pem(path)?).collect();
    let found = found.ok().filter(|found| !found.is_empty());
    found.ok_or_else(|| Error::file(path, "it holds no certificate"))
}
