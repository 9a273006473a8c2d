//! Finds the endpoints of etcd that are of no use. One that works is enough for every call, so
//! nothing else would show a mistyped or dead one before it was needed.

use std::time::Duration;

use abreast_coordinator::Coordinator;

use super::decode;
use crate::runtime::shared::Shared;

/// Between two rounds.
const PAUSE: Duration = Duration::from_secs(2);

pub(crate) async fn keep_checking(shared: &Shared) {
    let url = &shared.options.coordinator;
    let endpoints = Coordinator::for_each_endpoint(url);
    let has_value = async |coordinator: &Coordinator| {
        let found = coordinator.read().await.ok().and_then(|found| decode(url, found).ok());
        found.is_some_and(|(_, stored)| stored.config.cluster == shared.identity.cluster)
    };
    if endpoints.len() < 2 {
        return;
    }
    loop {
        let mut useless = Vec::new();
        for (endpoint, coordinator) in &endpoints {
            // The first try may only find that an old connection has broken.
            if !has_value(coordinator).await && !has_value(coordinator).await {
                useless.push(endpoint.clone());
            }
        }
        // With none left, the trouble is that the coordinator does not answer.
        if useless.len() == endpoints.len() {
            useless.clear();
        }
        *shared.useless_endpoints.lock() = useless;
        tokio::time::sleep(PAUSE).await;
    }
}
