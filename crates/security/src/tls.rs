//! TLS 1.2 and 1.3 by rustls, from PEM files.

use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{
    WebPkiServerVerifier, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, StreamOwned};
use rustls::{ConfigBuilder, ConfigSide, WantsVerifier, WantsVersions};

use crate::validity::Validity;
use crate::{Error, Live, TlsAcceptor, TlsConnector};

/// Where TLS settings come from. All are PEM.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificates to trust.
    pub authority: Option<PathBuf>,
    /// The chain to show, and its private key.
    pub identity: Option<(PathBuf, PathBuf)>,
}

impl TlsFiles {
    /// Every file.
    pub fn all(&self) -> impl Iterator<Item = &Path> {
        let identity = self.identity.iter().flat_map(|(chain, key)| [chain, key]);
        identity.chain(&self.authority).map(PathBuf::as_path)
    }

    /// Reads them, and checks that the key belongs to the certificate.
    pub fn load(self) -> Result<TlsSettings, Error> {
        let identity = self.identity.as_ref().map(|(chain, key)| Identity::load(chain, key));
        let authority = self.authority.as_deref().map(Certificates::load).transpose()?;
        let roots = authority.as_ref().map_or(Ok(RootCertStore::empty()), Certificates::roots)?;
        let roots = Arc::new(roots);
        let builder = with_ring(ClientConfig::builder_with_provider);
        let client = builder.with_root_certificates(roots.clone()).with_no_client_auth().into();
        let identity = identity.transpose()?;
        let both = identity.as_ref().zip(authority.as_ref());
        let own_authority = both.and_then(|(own, all)| all.last_signer_of(&own.chain)).cloned();
        Ok(TlsSettings { identity, authority, own_authority, roots, client, files: self })
    }
}

/// What [`TlsFiles`] held at one moment.
#[derive(Clone)]
pub struct TlsSettings {
    files: TlsFiles,
    identity: Option<Identity>,
    authority: Option<Certificates>,
    /// Of the authorities that the chain leads to, the last to expire.
    own_authority: Option<Validity>,
    roots: Arc<RootCertStore>,
    /// Holds the sessions that can be resumed, so none outlives the authority that it relied on.
    client: Arc<ClientConfig>,
}

impl TlsSettings {
    /// Makes connections, trusting only the authority.
    pub fn connector(&self) -> TlsConnector {
        self.client.clone().into()
    }

    /// The authority, for a library that wants to parse it itself.
    pub fn authority_pem(&self) -> Option<&[u8]> {
        self.authority.as_ref().map(|authority| &authority.pem[..])
    }

    /// Likewise the chain and its key.
    pub fn identity_pem(&self) -> Option<(&[u8], &[u8])> {
        self.identity.as_ref().map(|own| (&own.chain.pem[..], &own.key_pem[..]))
    }

    /// Reads the files again. It refuses a certificate that is not valid `now`, in seconds since
    /// 1970. It also refuses settings with which a call to `own_address` would begin to fail.
    pub fn reload(&self, now: i64, own_address: Option<&str>) -> Result<Self, Error> {
        let new = self.files.clone().load()?;
        let Some((old_own, own)) = self.identity.as_ref().zip(new.identity.as_ref()) else {
            return Ok(new);
        };
        own.chain.dates[0].check(now)?;
        // If the old issuer is outside its dates too, clients may not need it, and a renewal must not fail for it.
        if old_own.chain.check_issuer(now).is_ok() {
            own.chain.check_issuer(now)?;
        }
        if let Some(address) = own_address
            && [now, old_own.chain.end().end]
                .into_iter()
                .any(|then| self.verify(old_own, address, then).is_ok())
        {
            new.verify(own, address, now).map_err(|why| {
                let why = format!("a peer with this node's --tls-ca would refuse it: {why}");
                Error::file(&own.chain.path, why)
            })?;
        }
        Ok(new)
    }

    /// Checks `shown` as a caller of `address` would.
    fn verify(
        &self,
        shown: &Identity,
        address: &str,
        now: i64,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let verifier = WebPkiServerVerifier::builder_with_provider(self.roots.clone(), provider());
        let (chain, name) = (&shown.chain.der, ServerName::try_from(host_of(address))?);
        let now = UnixTime::since_unix_epoch(Duration::from_secs(now.try_into()?));
        verifier.build()?.verify_server_cert(&chain[0], &chain[1..], &name, &[], now)?;
        Ok(())
    }

    /// These settings, with the authorities in `file` among their [warnings](Self::warnings). Those are
    /// trusted by others alone, so it is no error if they cannot be read.
    pub fn watching(&self, file: &Path) -> Option<Self> {
        let authority = Certificates::load(file.is_file().then_some(file)?).ok()?;
        let own_authority = authority.last_signer_of(&self.identity.as_ref()?.chain).cloned();
        Some(Self { authority: Some(authority), own_authority, ..self.clone() })
    }

    /// What is wrong, if the certificate is not for the host of `own_address`.
    pub fn misnames(&self, own_address: &str) -> Option<String> {
        let (chain, host) = (&self.identity.as_ref()?.chain, host_of(own_address));
        verify_server_name(&(&chain.der[0]).try_into().ok()?, &host.try_into().ok()?).err()?;
        let file = chain.path.display();
        Some(format!(
            "the certificate from {file} does not name {host}, so peers refuse it: replace it"
        ))
    }

    /// The ends of the chain and of its authority. If there is no telling which authority is in use, any may be.
    fn ends(&self, now: i64) -> impl Iterator<Item = &Validity> {
        let all = self.authority.iter().flat_map(|it| &it.dates);
        let next_to_end = all.min_by_key(|it| (it.end < now, it.end.abs_diff(now)));
        let chain = self.identity.as_ref().map(|own| own.chain.end());
        chain.into_iter().chain(self.own_authority.as_ref().or(next_to_end))
    }

    /// When the chain or the authority expires, in seconds since 1970.
    pub fn expiry(&self, now: i64) -> Option<i64> {
        self.ends(now).map(|dates| dates.end).min()
    }

    /// A warning for each of those two that has expired, or soon will.
    pub fn warnings(&self, now: i64) -> impl Iterator<Item = String> {
        self.ends(now).filter_map(move |dates| dates.warning(now))
    }
}

impl Live<TlsSettings> {
    /// Takes connections, showing each the chain that is current then.
    pub fn acceptor(&self) -> TlsAcceptor {
        let builder = with_ring(ServerConfig::builder_with_provider).with_no_client_auth();
        Arc::new(builder.with_cert_resolver(Arc::new(self.clone()))).into()
    }
}

impl ResolvesServerCert for Live<TlsSettings> {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.get().identity.as_ref().map(|own| own.signer.clone())
    }
}

#[derive(Clone)]
struct Identity {
    chain: Certificates,
    key_pem: Vec<u8>,
    signer: Arc<CertifiedKey>,
}

impl Identity {
    fn load(chain: &Path, key: &Path) -> Result<Self, Error> {
        let (chain, key_pem) = (Certificates::load(chain)?, read_pem(key)?);
        // The parser's own error might quote a line of the key.
        let private = PrivateKeyDer::from_pem_slice(&key_pem)
            .map_err(|_| Error::file(key, "it holds no private key"))?;
        match CertifiedKey::from_der(chain.der.clone(), private, &provider()) {
            Ok(signer) => Ok(Self { chain, key_pem, signer: signer.into() }),
            Err(rustls::Error::InconsistentKeys(_)) => {
                Err(Error::file(key, format!("it is not the key of {}", chain.path.display())))
            }
            Err(error) => Err(Error::file(key, error)),
        }
    }
}

/// Those of one file. There is at least one.
#[derive(Clone)]
struct Certificates {
    path: PathBuf,
    pem: Vec<u8>,
    der: Vec<CertificateDer<'static>>,
    dates: Vec<Validity>,
}

impl Certificates {
    fn load(path: &Path) -> Result<Self, Error> {
        let pem = read_pem(path)?;
        let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&pem).collect();
        let found = found.ok().filter(|found| !found.is_empty());
        let der = found.ok_or_else(|| Error::file(path, "it holds no certificate"))?;
        let dates = der.iter().map(|der| Validity::of(path, der)).collect::<Result<_, _>>()?;
        Ok(Self { path: path.to_owned(), pem, der, dates })
    }

    /// A chain ends with the first of its certificates to expire.
    fn end(&self) -> &Validity {
        self.dates.iter().min_by_key(|it| it.end).expect("there is one")
    }

    /// Fails if the chain has the issuer of its first certificate, but none of that name that is valid `now`.
    /// Those further on may be spares, which clients with a newer root pass over.
    fn check_issuer(&self, now: i64) -> Result<(), Error> {
        let parse = |der| x509_parser::parse_x509_certificate(der).expect("it has been loaded").1;
        let (own, others) = (parse(&self.der[0]), self.der.iter().zip(&self.dates).skip(1));
        let issuers = others.filter(|(der, _)| parse(der).subject() == own.issuer());
        issuers.map(|(_, dates)| dates.check(now)).reduce(Result::or).unwrap_or(Ok(())).map_err(
            |_| {
                Error::file(
                    &self.path,
                    "its intermediate certificate has expired, or is not valid yet",
                )
            },
        )
    }

    /// Two authorities may have one name, so it goes by their signatures.
    fn last_signer_of(&self, chain: &Self) -> Option<&Validity> {
        let (own, rest) = ((&chain.der[0]).try_into().ok()?, &chain.der[1..]);
        let then =
            UnixTime::since_unix_epoch(Duration::from_secs(chain.end().end.try_into().ok()?));
        let algorithms = provider().signature_verification_algorithms.all;
        let signers = self.der.iter().zip(&self.dates).filter(|(authority, _)| {
            let mut root = RootCertStore::empty();
            root.add_parsable_certificates([(*authority).clone()]);
            verify_server_cert_signed_by_trust_anchor(&own, &root, rest, then, algorithms).is_ok()
        });
        signers.map(|(_, dates)| dates).max_by_key(|it| it.end)
    }

    fn roots(&self) -> Result<RootCertStore, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in &self.der {
            roots.add(certificate.clone()).map_err(|error| Error::file(&self.path, error))?;
        }
        Ok(roots)
    }
}

/// The host in `HOST:PORT`, as a certificate names it.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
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
    crate::pipes::read_file(path).map_err(|error| Error::file(path, error))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
fn provider() -> Arc<CryptoProvider> {
    ring::default_provider().into()
}

fn with_ring<Side: ConfigSide>(
    builder: fn(Arc<CryptoProvider>) -> ConfigBuilder<Side, WantsVersions>,
) -> ConfigBuilder<Side, WantsVerifier> {
    let builder = builder(provider());
    builder.with_safe_default_protocol_versions().expect("ring has ciphers for both versions")
}
