//! A node's HTTP port: Prometheus metrics, checks for load balancers, and the dashboard.
//!
//! Watching a node must not slow it, however many watch. So one thread asks the node for a report
//! twice a second ([`history`]), and another answers every request from the last one ([`routes`]).
//! Only the checks look at the node itself, through the same atomics that admit a client's read.
//! Nothing here can change anything.

mod guard;
mod history;
mod metrics;
mod routes;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_budget::Budget;
use abreast_cluster::Node;
use abreast_security::{TlsAcceptor, Users};
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::history::History;

/// Further connections wait their turn, so that this port cannot use up the node's descriptors.
const MAX_CONNECTIONS: usize = 128;
/// A connection carries one request, and is closed after this long whatever it has got.
const CONNECTION_LIMIT: Duration = Duration::from_secs(5);

/// Answers for `node` on background threads, for as long as the process runs. If there are
/// `users`, all but the checks need one's password. With `tls`, only HTTPS is spoken.
pub fn start(
    node: Arc<Node>,
    budget: &'static Budget,
    listener: std::net::TcpListener,
    users: Users,
    tls: Option<TlsAcceptor>,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
    let router = routes::router(node.clone(), budget, History::record(node)?, users);
    let serve = move || runtime.block_on(accept(listener, router, tls));
    std::thread::Builder::new().name("http".into()).spawn(serve).map(drop)
}

async fn accept(listener: TcpListener, router: Router, tls: Option<TlsAcceptor>) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((socket, _)) => {
                let exchange = tokio::time::timeout(
                    CONNECTION_LIMIT,
                    open(socket, router.clone(), tls.clone()),
                );
                tokio::spawn(async move { drop((exchange.await, place)) });
            }
            Err(error) => {
                tracing::warn!(%error, "an HTTP connection could not be accepted");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

async fn open(socket: TcpStream, router: Router, tls: Option<TlsAcceptor>) -> io::Result<()> {
    let answered = match tls {
        Some(tls) => answer(tls.accept(socket).await?, router).await,
        None => answer(socket, router).await,
    };
    answered.map_err(io::Error::other)
}

async fn answer(socket: impl AsyncRead + AsyncWrite + Unpin, router: Router) -> hyper::Result<()> {
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(16 << 10);
    http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(router)).await
}
