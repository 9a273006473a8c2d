//! `ABREAST subcommand …`: what the command line asks of a running cluster. Each reply is JSON.

use std::pin::Pin;

use abreast_cluster::{Node, RequestError, Status};
use abreast_resp::Reply;
use abreast_store::Stats;
use serde::{Deserialize, Serialize};

use crate::Server;

const USAGE: &str = "ERR ABREAST takes STATUS, VERIFY, SWITCHOVER [name], MEMBER-ADD name address, \
    MEMBER-REMOVE name, REBUILD name or ACCEPT-LOSS";

/// What `ABREAST STATUS` answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The cluster as this node sees it.
    #[serde(flatten)]
    pub cluster: Status,
    /// This node's store, if it is serving.
    pub store: Option<Stats>,
}

impl Report {
    /// What `node` knows now.
    pub fn of(node: &Node) -> Self {
        Self { cluster: node.status(), store: node.service().map(|service| service.store.stats()) }
    }
}

/// A request that may take a while, and its JSON or its error.
pub(crate) type Errand = Pin<Box<dyn Future<Output = Result<String, String>> + Send>>;

pub(crate) fn errand(server: &Server, args: &[&[u8]]) -> Errand {
    let node = server.node.clone();
    let words: Vec<String> = args.iter().map(|arg| String::from_utf8_lossy(arg).into()).collect();
    Box::pin(async move {
        match (words[0].to_ascii_lowercase().as_str(), &words[1..]) {
            ("status", []) => json(Ok(Report::of(&node))),
            ("verify", []) => json(node.verify().await),
            ("switchover", to @ ([] | [_])) => json(node.switchover(to.first().cloned()).await),
            ("member-add", [name, at]) => json(node.add_member(name.clone(), at.clone()).await),
            ("member-remove", [name]) => json(node.remove_member(name.clone()).await),
            ("rebuild", [name]) => json(node.rebuild(name.clone()).await),
            ("accept-loss", []) => json(node.accept_loss().await),
            _ => Err(USAGE.to_owned()),
        }
    })
}

fn json(result: Result<impl Serialize, RequestError>) -> Result<String, String> {
    let value = result.map_err(|error| format!("ERR {error}"))?;
    Ok(serde_json::to_string(&value).expect("a report is plain data"))
}

pub(crate) fn reply(result: Result<String, String>, reply: &mut Reply<'_>) {
    match result {
        Ok(json) => reply.bulk(json),
        Err(error) => reply.error(error),
    }
}
