//! Client sessions that send random requests to random nodes and record the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use dunlin_catalog::{AutoCreate, IndexDefinition, IndexSettings, ResolveOptions, Retention};
use dunlin_core::{DocumentId, ErrorKind, IndexUuid, Result, SessionToken, format_error};
use dunlin_node::NodeClients;
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkOutcome, BulkWrite, GetItem, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{
    IndexExpression, SearchCall, SearchOptions, SearchResponse, SearchTarget, ShardFailure,
};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cluster::Cluster;
use crate::executor::Executor;
use crate::history::*;

/// Each with its number of home shards. They exist from the start. `logs-*` get no client ids.
const PERMANENT_INDEXES: [(&str, u16); 5] =
    [("logs-0", 1), ("logs-1", 2), ("docs-0", 1), ("docs-1", 3), (EXPIRING_INDEX, 1)];
const KEY_COUNT: usize = 24;
/// A session does not wait longer for a response before it sends its next request.
const SESSION_WAIT: Duration = Duration::from_millis(1_500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const KEEP_ALIVE: Duration = Duration::from_secs(600);

pub struct Workload {
    pub cluster: Arc<Cluster>,
    pub history: Mutex<History>,
    tokens: Mutex<Vec<SessionToken>>,
    /// Whether clients may give up early, set timeouts and address paused nodes.
    pub is_disruptive: AtomicBool,
    pub is_stopped: AtomicBool,
}

pub fn create_target(expression: &str) -> SearchTarget {
    let options = ResolveOptions {
        ignore_unavailable: expression.starts_with(TEMPORARY_PREFIX),
        ..ResolveOptions::default()
    };
    let parse_alias_filter = |_: &[u8], _| Err(format_error!(Internal, "the workload defines no alias"));
    // The indexes of `catalog_workload` are not in the history.
    let expression = if expression == "*" { "*,-catalog-*" } else { expression };
    SearchTarget::Expression(IndexExpression {
        text: expression.to_owned(),
        options,
        scope: None,
        tenant: 0,
        parse_alias_filter,
        index_clauses: Default::default(),
    })
}

pub fn create_search_call(
    target: SearchTarget,
    filter: Filter,
    options: SearchOptions,
    size: usize,
) -> Result<SearchCall> {
    let query = match filter {
        Filter::All => serde_json::json!({"match_all": {}}),
        Filter::Group(group) => {
            serde_json::json!({"term": {"group": crate::history::compute_group_id(group)}})
        }
        Filter::Since { millis } => serde_json::json!({"range": {"@timestamp": {"gte": millis}}}),
    };
    let body = serde_json::json!({"query": query, "size": size, "track_total_hits": true, "sort": [{"@timestamp": "desc"}]});
    Ok(SearchCall {
        target,
        request: dunlin_dsl::parse_search(body.to_string().as_bytes(), &[], 0)?.request,
        options,
    })
}

impl Workload {
    /// Above the number of rows. The larger limit makes a search heavy, which moves it to the background pool,
    /// where a simulated job takes up to 3 s. Runs that measure waits therefore avoid it while they can.
    fn choose_hit_limit(&self) -> usize {
        let is_heavy = self.is_disruptive.load(Relaxed) && self.cluster.executor.draw_bool(0.2);
        if is_heavy || self.history.lock().writes.len() > 3_000 { 10_000 } else { 3_900 }
    }

    pub fn new(cluster: &Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self {
            cluster: cluster.clone(),
            history: Mutex::default(),
            tokens: Mutex::default(),
            is_disruptive: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
        })
    }

    fn get_executor(&self) -> &Executor {
        &self.cluster.executor
    }

    fn draw_disruption(&self, probability: f64) -> bool {
        self.is_disruptive.load(Relaxed) && self.get_executor().draw_bool(probability)
    }

    /// Runs `call` on a ready node and records the request. The result is `None` if no response came.
    pub async fn send_request<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        kind: RequestKind,
        call: impl FnOnce(NodeClients) -> F,
        find_failure: impl FnOnce(&T) -> Option<dunlin_core::Error>,
    ) -> (Span, Option<Result<T>>) {
        let executor = self.get_executor();
        let start = executor.get_time();
        let accepts_paused_node = self.draw_disruption(0.2);
        let mut nodes = self.cluster.list_nodes(None);
        nodes.retain(|node| {
            node.clients.is_some() && (accepts_paused_node || !executor.is_paused(node.process.id))
        });
        let chosen = executor
            .choose_item(&nodes)
            .and_then(|node| Some((node.clients?, node.environment, node.request_guard, node.process.id)));
        drop(nodes);
        let (mut result, mut process) = (Some(Err(format_error!(Unavailable, "no node is ready"))), 0);
        if let Some((clients, environment, request_guard, id)) = chosen {
            let ((sender, receiver), response) = (oneshot::channel(), call(clients));
            let _task = environment.spawn_guarded_task(async move {
                let _ = sender.send(response.await);
                drop(request_guard);
            });
            let timeout =
                if self.draw_disruption(0.03) { executor.draw_duration(0.0..0.3) } else { REQUEST_TIMEOUT };
            (result, process) = (executor.run_with_timeout(timeout, receiver).await.and_then(Result::ok), id);
        }
        let span = Span { start, end: executor.get_time() };
        let summary = result.as_ref().map(|result| {
            result.as_ref().map_or_else(|error| Some(error.clone()), find_failure).map_or(Ok(()), Err)
        });
        tracing::debug!("{kind:?} sent to p{process} at {start:?}: {summary:?}");
        self.history.lock().requests.push(Request { kind, process, span, result: summary });
        (span, result)
    }

    pub async fn create_indexes(&self) {
        for (name, home_shard_count) in PERMANENT_INDEXES {
            let retention = (name == EXPIRING_INDEX)
                .then_some(Retention::Seconds(self.cluster.settings.retention.as_secs()));
            let settings = IndexSettings {
                home_shard_count: Some(home_shard_count),
                retention,
                ..IndexSettings::default()
            };
            let create = |clients: NodeClients| async move {
                clients.catalog.create_index(name, IndexDefinition { settings, ..Default::default() }).await
            };
            self.send_request(RequestKind::Administration, create, |_| None).await;
        }
    }

    /// Starts a session that pauses for up to `max_pause_seconds` between requests, until `is_stopped`.
    pub fn start_session(self: &Arc<Self>, max_pause_seconds: f64) {
        let session = self.tokens.lock().len();
        self.tokens.lock().push(SessionToken::default());
        let workload = self.clone();
        self.get_executor().spawn_task(async move {
            let executor = workload.get_executor();
            while !workload.is_stopped.load(Relaxed) {
                let ((sender, receiver), request) =
                    (oneshot::channel(), workload.clone().send_random_request(session));
                executor.spawn_task(request.map(|()| _ = sender.send(())));
                executor.run_with_timeout(SESSION_WAIT, receiver).await;
                executor.sleep(executor.draw_duration(0.0..max_pause_seconds)).await;
            }
        });
    }

    /// Repeats one search without a token for seconds at a time, until `is_stopped`, so that searchers hold read leases.
    pub fn start_polling(self: &Arc<Self>) {
        let workload = self.clone();
        self.get_executor().spawn_task(async move {
            let executor = workload.get_executor();
            let (mut expression, mut filter) = workload.draw_search();
            while !workload.is_stopped.load(Relaxed) {
                if executor.draw_bool(0.02) {
                    (expression, filter) = workload.draw_search();
                }
                let workload = workload.clone();
                executor.spawn_task(async move {
                    workload.send_search(None, expression, filter, SearchOptions::default()).await;
                });
                executor.sleep(executor.draw_duration(0.0..0.4)).await;
            }
        });
    }

    async fn send_random_request(self: Arc<Self>, session: usize) {
        let executor = self.get_executor();
        match executor.draw_index(0..200) {
            0..90 => self.send_bulk(session, executor.draw_index(1..7)).await,
            90..130 => self.send_get(session).await,
            130..196 => {
                let (expression, filter) = self.draw_search();
                let leniency = executor.draw_index(0..10);
                let options = SearchOptions {
                    wait_for_writes: executor.draw_bool(0.2),
                    allow_partial_results: leniency < 5,
                    allow_stale_results: leniency < 2,
                    max_catalog_age: Duration::MAX,
                    timeout: self.draw_disruption(0.1).then(|| executor.draw_duration(0.001..1.0)),
                    ..SearchOptions::default()
                };
                self.send_search(executor.draw_bool(0.6).then_some(session), expression, filter, options)
                    .await;
            }
            196..198 => self.use_point_in_time(session, 3).await,
            _ => self.delete_temporary_index().await,
        }
    }

    fn draw_search(&self) -> (&'static str, Filter) {
        let executor = self.get_executor();
        let expressions = [
            "*",
            "logs-*",
            "logs-0",
            "logs-0",
            "logs-1",
            "docs-0",
            "docs-1",
            "docs-*",
            "docs-1,logs-1",
            EXPIRING_INDEX,
            "temporary-0",
            "temp*",
        ];
        let expression = executor.choose_value(expressions);
        let filter = match executor.draw_index(0..3) {
            0 if expression.starts_with("logs") => {
                Filter::Since { millis: self.get_wall_millis() - executor.draw_index(0..30_000) as i64 }
            }
            1 => Filter::Group(executor.draw_index(0..3)),
            _ => Filter::All,
        };
        (expression, filter)
    }

    fn get_wall_millis(&self) -> i64 {
        self.cluster.environment.get_wall_time() / 1_000_000
    }

    /// The index, key and id of an acknowledged line with a generated id.
    fn draw_generated_line(&self, history: &History) -> Option<(String, Key, String)> {
        let write =
            &history.writes[self.get_executor().draw_index(0..history.writes.len().max(1))..].first()?;
        let WriteOutcome::Acknowledged { id, .. } = &write.outcome else { return None };
        // In a later incarnation of its index, the id would be a client id.
        (matches!(write.key, Key::Generated(_)) && !write.index_name.starts_with(TEMPORARY_PREFIX))
            .then(|| (write.index_name.clone(), write.key.clone(), id.clone()))
    }

    fn draw_client_key(&self) -> (String, Key) {
        let executor = self.get_executor();
        let name =
            executor.choose_value(["docs-0", "docs-0", "docs-1", "docs-1", "temporary-0", EXPIRING_INDEX]);
        let key_count = executor.choose_value([4, KEY_COUNT, 10 * KEY_COUNT]);
        (name.to_owned(), Key::Client(executor.draw_index(0..key_count)))
    }

    /// Returns the index, key, kind and id of write `number`.
    fn draw_write(&self, history: &History, number: WriteNumber) -> (String, Key, WriteKind, Option<String>) {
        let executor = self.get_executor();
        if let Some((name, key, id)) =
            executor.draw_bool(0.05).then(|| self.draw_generated_line(history)).flatten()
        {
            return (name, key, WriteKind::Delete, Some(id));
        }
        if executor.draw_bool(0.45) {
            let (name, key) = self.draw_client_key();
            // Only one group is deleted from: an undecided delete excuses every later absence of its key.
            let rare_kind = if key.get_group() == 0 { WriteKind::Delete } else { WriteKind::Index };
            let kind =
                executor.choose_value([WriteKind::Index, WriteKind::Create, WriteKind::Upsert, rare_kind]);
            let id = key.format_client_id();
            return (name, key, kind, id);
        }
        // Indexes keep being created, so that wildcards must notice them.
        let new_name = format!("logs-new-{}", executor.get_time().as_secs() / 15);
        let names = [
            "logs-0",
            "logs-0",
            "logs-0",
            "logs-1",
            "logs-1",
            "docs-1",
            EXPIRING_INDEX,
            "temporary-0",
            &new_name,
        ];
        (executor.choose_value(names).to_owned(), Key::Generated(number), WriteKind::Index, None)
    }

    pub async fn send_bulk(&self, session: usize, item_count: usize) {
        let executor = self.get_executor();
        let mut bulk = BulkWrite {
            wait_until_visible: executor.draw_bool(0.15),
            tenant: Some(session as u64),
            ..BulkWrite::default()
        };
        let first_number = {
            let mut history = self.history.lock();
            for _ in 0..item_count {
                let number = history.writes.len();
                // An outcome names one index per target, but two items could reach two incarnations of it.
                let is_ambiguous = |name: &str| {
                    name.starts_with(TEMPORARY_PREFIX)
                        && bulk.targets.iter().any(|target| target.name == name)
                };
                let (index_name, key, kind, id) = loop {
                    let drawn = self.draw_write(&history, number);
                    if !is_ambiguous(&drawn.0) {
                        break drawn;
                    }
                };
                let lateness = executor
                    .draw_index(0..executor.choose_value([1, 1, 1, 1, 1, 10_000, 10_000, 20_000_000]));
                let timestamp_millis = self.get_wall_millis() - lateness as i64;
                let source = format_source(number, &key, timestamp_millis);
                let action = match kind {
                    WriteKind::Index => ItemAction::Index,
                    WriteKind::Create => ItemAction::Create,
                    WriteKind::Upsert => {
                        ItemAction::Update { upsert: Some(source.clone()), detect_noop: true }
                    }
                    WriteKind::Delete => ItemAction::Delete,
                };
                let target_name = TargetName { name: index_name.clone(), auto_create: AutoCreate::Index };
                let target = bulk.targets.iter().position(|name| *name == target_name).unwrap_or_else(|| {
                    bulk.targets.push(target_name);
                    bulk.targets.len() - 1
                });
                bulk.items.push(WriteItem {
                    target,
                    action,
                    condition: WriteCondition::None,
                    id,
                    source: source.clone(),
                });
                let (span, outcome) =
                    (Span { start: executor.get_time(), end: Duration::MAX }, WriteOutcome::Unknown);
                history.writes.push(Write {
                    session,
                    span,
                    index_name,
                    key,
                    kind,
                    source,
                    timestamp_millis,
                    waits_until_visible: bulk.wait_until_visible,
                    is_answered: false,
                    outcome,
                });
            }
            history.writes.len() - item_count
        };
        let bulk = Arc::new(bulk);
        let sent_bulk = bulk.clone();
        let find_failure = |outcome: &BulkOutcome| {
            outcome
                .items
                .iter()
                .filter_map(|item| item.as_ref().err())
                .find(|error| error.kind != ErrorKind::VersionConflict)
                .cloned()
        };
        let write = |clients: NodeClients| async move { clients.router.write_documents(sent_bulk).await };
        let (span, result) = self
            .send_request(
                RequestKind::Bulk { waits_until_visible: bulk.wait_until_visible },
                write,
                find_failure,
            )
            .await;
        let mut history = self.history.lock();
        for (item_index, write) in history.writes[first_number..][..item_count].iter_mut().enumerate() {
            write.outcome = match &result {
                Some(Ok(outcome)) => convert_item_outcome(outcome, item_index),
                Some(Err(error)) if error.kind != ErrorKind::OutcomeUnknown => WriteOutcome::Refused,
                _ => WriteOutcome::Unknown,
            };
            (write.span.end, write.is_answered) = (span.end, result.is_some());
            tracing::debug!(
                "write {} to {} {:?} {:?}: {:?}",
                first_number + item_index,
                write.index_name,
                write.key,
                write.kind,
                write.outcome
            );
        }
        if let Some(Ok(outcome)) = &result {
            self.tokens.lock()[session].merge_token(&outcome.session);
        }
    }

    async fn send_get(&self, session: usize) {
        let line = self
            .get_executor()
            .draw_bool(0.3)
            .then(|| self.draw_generated_line(&self.history.lock()))
            .flatten();
        let (index_name, key, id) = line.unwrap_or_else(|| {
            let (name, key) = self.draw_client_key();
            let id = key.format_client_id().unwrap_or_default();
            (name, key, id)
        });
        let (items, is_temporary) = (
            [GetItem { target: index_name.clone(), id: id.clone() }],
            index_name.starts_with(TEMPORARY_PREFIX),
        );
        let get = |clients: NodeClients| async move {
            let mut outcome = clients.router.get_documents(&items).await;
            match outcome.items.remove(0) {
                Err(error) if error.kind == ErrorKind::IndexNotFound && is_temporary => Ok(None),
                result => Ok(Some((result?, outcome.session))),
            }
        };
        let (span, Some(Ok(Some((result, token))))) =
            self.send_request(RequestKind::Get, get, |_| None).await
        else {
            return;
        };
        let (index, shard) = (result.index.uuid, result.index.route_id(&id).unwrap_or_default());
        let row = result.document.map(|document| {
            let position = Position {
                index,
                shard,
                sequence: document.sequence,
                epoch: document.epoch,
                version: document.version,
            };
            Row { id, source: document.source, position }
        });
        self.tokens.lock()[session].merge_token(&token);
        self.history.lock().gets.push(Get { span, index_name, key, index, row });
    }

    fn prepare_search(
        &self,
        session: Option<usize>,
        expression: &str,
        filter: Filter,
        options: &SearchOptions,
    ) -> Search {
        Search {
            span: Span { start: self.get_executor().get_time(), end: Duration::MAX },
            view_time: Duration::MAX,
            session,
            sent_token: session.map(|session| self.tokens.lock()[session].clone()).unwrap_or_default(),
            expression: expression.to_owned(),
            filter,
            waits_for_writes: options.wait_for_writes,
            allows_partial_results: options.allow_partial_results,
            allows_stale_results: options.allow_stale_results,
            stale_parts: Vec::new(),
            indexes: Vec::new(),
            sequences: SessionToken::default(),
            total: None,
            rows: Vec::new(),
            failed_parts: Vec::new(),
            is_timed_out: false,
        }
    }

    /// Completes `search` with the response to `call` and records it. Returns the response's token.
    async fn run_search(
        &self,
        kind: RequestKind,
        mut search: Search,
        call: Result<SearchCall>,
    ) -> Option<SessionToken> {
        let find_failure = |response: &SearchResponse| {
            let timeout = response.timed_out.then(|| format_error!(Unavailable, "the search timed out"));
            response
                .failures
                .first()
                .map(|failure| format_error!(Unavailable, "partial: {}", failure.error))
                .or(timeout)
        };
        let send = |clients: NodeClients| async move { clients.search.search(call?).await };
        let (span, Some(Ok(response))) = self.send_request(kind, send, find_failure).await else {
            return None;
        };
        for hit in &response.result.hits {
            let (index, row) = response.get_row(hit).expect("every hit has a row");
            let position = Position {
                index: index.uuid,
                shard: row.segment.shard,
                sequence: row.metadata.sequence,
                epoch: row.metadata.epoch,
                version: row.metadata.version,
            };
            search.rows.push(Row {
                id: row.metadata.id.encode(index.uuid),
                source: row.source.clone(),
                position,
            });
        }
        search.span.end = span.end;
        if kind == RequestKind::Search {
            (search.view_time, search.sequences) = (span.end, response.session.clone());
        }
        search.total = response.result.total.map(|total| total.value);
        for ShardFailure { index_name, shard, stale_age, .. } in &response.failures {
            let is_complete = !(response.failures.iter()).any(|other| {
                other.stale_age.is_none() && (&other.index_name, other.shard) == (index_name, *shard)
            });
            let create_part =
                |age| StalePart { index_name: index_name.clone(), shard: *shard, age, is_complete };
            search.stale_parts.extend(stale_age.map(create_part));
        }
        self.cluster.add_count("stale searches", u64::from(!search.stale_parts.is_empty()));
        search.failed_parts =
            response.failures.into_iter().map(|failure| (failure.index_name, failure.shard)).collect();
        (search.indexes, search.is_timed_out) = (response.indexes, response.timed_out);
        self.history.lock().searches.push(search);
        Some(response.session)
    }

    pub async fn send_search(
        &self,
        session: Option<usize>,
        expression: &str,
        filter: Filter,
        options: SearchOptions,
    ) {
        let search = self.prepare_search(session, expression, filter, &options);
        let call = create_search_call(
            create_target(expression),
            filter,
            SearchOptions { session: search.sent_token.clone(), ..options },
            self.choose_hit_limit(),
        );
        if let (Some(token), Some(session)) =
            (self.run_search(RequestKind::Search, search, call).await, session)
        {
            self.tokens.lock()[session].merge_token(&token);
        }
    }

    /// Opens a point in time and searches it `search_count` times, over up to as many view leases.
    pub async fn use_point_in_time(&self, session: usize, search_count: usize) {
        let executor = self.get_executor();
        let (expression, filter) = self.draw_search();
        let mut search = self.prepare_search(
            Some(session),
            expression,
            filter,
            &SearchOptions { wait_for_writes: true, ..Default::default() },
        );
        let options = SearchOptions { session: search.sent_token.clone(), ..SearchOptions::default() };
        let open = |clients: NodeClients| async move {
            clients.search.open_point_in_time(create_target(expression), options, KEEP_ALIVE).await
        };
        let (span, Some(Ok(opened))) = self.send_request(RequestKind::OpenPointInTime, open, |_| None).await
        else {
            return;
        };
        self.tokens.lock()[session].merge_token(&opened.session);
        (search.view_time, search.sequences) = (span.end, opened.session);
        let temporary_index = opened
            .indexes
            .iter()
            .find(|index| index.name.starts_with(TEMPORARY_PREFIX))
            .map(|index| index.uuid);
        for _ in 0..search_count {
            executor
                .sleep(self.cluster.settings.indexer.view_lease.mul_f64(executor.draw_f64(0.0..1.0)))
                .await;
            if self.is_stopped.load(Relaxed) {
                break;
            }
            let call = create_search_call(
                SearchTarget::PointInTime { id: opened.id.clone(), keep_alive: None },
                filter,
                SearchOptions::default(),
                self.choose_hit_limit(),
            );
            let kind = RequestKind::SearchPointInTime(span.start, temporary_index);
            if self.run_search(kind, search.clone(), call).await.is_none() && temporary_index.is_some() {
                // `check_progress` accepts a deletion as the cause only if it has taken effect by now.
                self.list_temporary_indexes().await;
            }
        }
        let close =
            |clients: NodeClients| async move { clients.search.close_point_in_time(&opened.id).await };
        self.send_request(RequestKind::Administration, close, |_| None).await;
    }

    pub async fn close_points_in_time(&self) {
        let close = |clients: NodeClients| async move { clients.search.close_all_points_in_time().await };
        self.send_request(RequestKind::Administration, close, |_| None).await;
    }

    async fn list_temporary_indexes(&self) -> Vec<IndexUuid> {
        let describe = |clients: NodeClients| async move {
            clients.catalog.describe_indexes("temp*", ResolveOptions::default()).await
        };
        let (span, Some(Ok(indexes))) =
            self.send_request(RequestKind::Administration, describe, |_| None).await
        else {
            return Vec::new();
        };
        let uuids: Vec<_> = indexes.iter().map(|index| index.metadata.uuid).collect();
        self.history.lock().listed_indexes.extend(uuids.iter().map(|uuid| (*uuid, span.start)));
        uuids
    }

    async fn delete_temporary_index(&self) {
        let Some(&index) = self.list_temporary_indexes().await.first() else { return };
        let deletion_index = {
            let deletions = &mut self.history.lock().index_deletions;
            deletions.push(IndexDeletion {
                span: Span { start: self.get_executor().get_time(), end: Duration::MAX },
                index,
                is_acknowledged: false,
            });
            deletions.len() - 1
        };
        let delete = |clients: NodeClients| async move { clients.catalog.delete_indexes(vec![index]).await };
        let (span, result) = self.send_request(RequestKind::Administration, delete, |_| None).await;
        tracing::debug!("deletion of index {index:?}: {result:?}");
        self.history.lock().index_deletions[deletion_index] =
            IndexDeletion { span, index, is_acknowledged: result == Some(Ok(())) };
    }
}

fn convert_item_outcome(outcome: &BulkOutcome, item_index: usize) -> WriteOutcome {
    match &outcome.items[item_index] {
        Ok(written) => {
            let index = outcome.indexes[written.index].as_ref().expect("an acknowledged item has an index");
            let (id, receipt) = (written.id.encode(index.uuid), written.receipt);
            let shard = match &written.id {
                DocumentId::Generated(id) => id.shard,
                DocumentId::Client(id) => index.route_id(id).unwrap_or_default(),
            };
            let position = Position {
                index: index.uuid,
                shard,
                sequence: receipt.sequence,
                epoch: receipt.epoch,
                version: receipt.version,
            };
            WriteOutcome::Acknowledged { position, effect: receipt.effect, id }
        }
        Err(error) if error.kind == ErrorKind::VersionConflict => WriteOutcome::Conflict,
        Err(_) => WriteOutcome::Refused,
    }
}
