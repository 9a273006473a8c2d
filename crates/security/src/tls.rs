//! TLS 1.2 and 1.3 by rustls, from PEM files.

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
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
