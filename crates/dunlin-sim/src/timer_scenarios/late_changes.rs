//! Holds a searcher's packets to the indexer during each kind of change, and delivers them after a later change.

use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{AutoCreate, ResolveOptions, ResourceCondition};
use dunlin_cluster::{Role, run_request};
use dunlin_core::limits::{MAX_WRITE_DURATION, WRITE_TIMEOUT};
use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_node::NodeClients;
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use tokio::sync::oneshot;

use super::{Client, ID_SUFFIX, INDEX_NAME};
use crate::network::Link;
use crate::workload::create_target;

/// The fault must begin between a write's look-up and its creation, which are about a millisecond apart.
const CREATION_ROUND_COUNT: u32 = 16;
const RESOURCE: (&str, &str) = ("namespace", "key");

/// What happens to the request whose packets are held.
#[derive(Clone, Copy, Debug)]
enum RequestEnd {
    NodeKilled,
    /// As after the invalidation of its API key.
    Dropped,
}

/// Overwrites the first document, and repeats that for minutes, as rsyslog's write policy does.
fn create_overwrite(index_name: &str) -> Arc<BulkWrite> {
    let item = WriteItem {
        target: 0,
        action: ItemAction::Index,
        condition: WriteCondition::None,
        id: Some(format!("0{ID_SUFFIX}")),
        source: r#"{"generation":0}"#.into(),
    };
    Arc::new(BulkWrite {
        targets: vec![TargetName { name: index_name.to_owned(), auto_create: AutoCreate::Index }],
        items: vec![item],
        min_timeout: MAX_WRITE_DURATION,
        ..BulkWrite::default()
    })
}

async fn put_resource(NodeClients { catalog, .. }: NodeClients, value: &'static str) -> Result<()> {
    catalog.put_resource(RESOURCE.0, RESOURCE.1, value.into(), ResourceCondition::None).await
}

impl Client {
    pub(super) async fn check_late_changes(&self) -> Result<()> {
        for request_end in [RequestEnd::NodeKilled, RequestEnd::Dropped] {
            let overwrite = |clients: NodeClients| async move {
                clients.router.write_documents(create_overwrite(INDEX_NAME)).await.map(drop)
            };
            self.hold_change(request_end, overwrite, self.index_documents(0..1, 1)).await?;
            let result = self.check_hit_count(create_target(INDEX_NAME), 1, 1).await;
            result.map_err(|error| error.add_context(format_args!("overwrite, {request_end:?}")))?;

            let later_change = self.send_request(|clients| put_resource(clients, "later"));
            self.hold_change(request_end, |clients| put_resource(clients, "earlier"), later_change).await?;
            let read = |clients: NodeClients| async move {
                clients.catalog.get_resource(RESOURCE.0, RESOURCE.1).await
            };
            let value = self.send_request(read).await?;
            if value.as_deref() != Some(b"later") {
                return Err(format_error!(Internal, "resource is {value:?} after {request_end:?}"));
            }
        }
        for round in 0..CREATION_ROUND_COUNT {
            self.check_late_creation(round).await?;
        }
        Ok(())
    }

    /// Sends `change` once to open the connection, and again on a blocked link. Restores the link after `later_change`.
    async fn hold_change<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        request_end: RequestEnd,
        change: impl Fn(NodeClients) -> F,
        later_change: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (cluster, executor) = (&self.cluster, &self.cluster.executor);
        let (_, first_response) = self.start_searcher_request(&change, MAX_WRITE_DURATION)?;
        first_response.await.ok().flatten().transpose()?;
        let (link, response) = self.start_searcher_request(&change, Duration::from_secs(1))?;
        cluster.network.block_links(&[link]);
        let process = cluster.list_nodes(Some(Role::Searcher)).remove(0).process;
        match request_end {
            RequestEnd::NodeKilled => {
                executor.sleep_seconds(0.1).await;
                cluster.kill_node(&process);
                executor.sleep(WRITE_TIMEOUT).await;
                cluster.start_node(process.machine);
            }
            RequestEnd::Dropped => drop(response.await),
        }
        later_change.await?;
        self.restore_link(link).await
    }

    async fn check_late_creation(&self, round: u32) -> Result<()> {
        let name = format!("created-{round}");
        let bulk = create_overwrite(&name);
        let write =
            |clients: NodeClients| async move { clients.router.write_documents(bulk).await.map(drop) };
        let (link, _response) = self.start_searcher_request(write, WRITE_TIMEOUT)?;
        self.cluster.executor.sleep(Duration::from_micros(200) * round).await;
        self.cluster.network.block_links(&[link]);
        let find_index = async || -> Result<_> {
            let name = name.clone();
            let describe = |clients: NodeClients| async move {
                clients.catalog.describe_indexes(&name, ResolveOptions::default()).await
            };
            match self.send_request(describe).await {
                Err(error) if error.kind == ErrorKind::IndexNotFound => Ok(None),
                result => Ok(result?.pop().map(|index| index.metadata.uuid)),
            }
        };
        // Another searcher forwards the creation.
        let mut uuid = None;
        for _ in 0..100 {
            self.cluster.executor.sleep_seconds(0.1).await;
            uuid = find_index().await?;
            if uuid.is_some() {
                break;
            }
        }
        let uuid = uuid.ok_or_else(|| format_error!(Internal, "index {name} was not created"))?;
        let process = self.cluster.list_nodes(Some(Role::Searcher)).remove(0).process;
        self.cluster.kill_node(&process);
        self.send_request(|clients| async move { clients.catalog.delete_indexes(vec![uuid]).await }).await?;
        self.cluster.start_node(process.machine);
        self.restore_link(link).await?;
        match find_index().await? {
            None => Ok(()),
            Some(_) => Err(format_error!(Internal, "index {name} exists again after its deletion")),
        }
    }

    /// Runs `call` as a request of the first searcher, which drops it after `timeout`. Returns that node's link to the indexer.
    fn start_searcher_request<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        call: impl FnOnce(NodeClients) -> F,
        timeout: Duration,
    ) -> Result<(Link, oneshot::Receiver<Option<Result<()>>>)> {
        let node = self.cluster.list_nodes(Some(Role::Searcher)).remove(0);
        let handler =
            call(node.clients.ok_or_else(|| format_error!(Unavailable, "the searcher is not ready"))?);
        let ((sender, receiver), environment) = (oneshot::channel(), node.environment.clone());
        node.environment.spawn_task(async move {
            _ = sender.send(run_request(&environment, environment.run_with_timeout(timeout, handler)).await);
        });
        Ok(((node.process.machine, self.get_indexer().process.machine), receiver))
    }

    async fn restore_link(&self, link: Link) -> Result<()> {
        self.cluster.network.restore_links(&[link]);
        self.cluster.executor.sleep_seconds(20.0).await;
        self.wait_until_ready().await
    }
}
