//! A request as handlers see it, and the URL parameters that several endpoints share.

use std::time::{Duration, Instant};

use bytes::Bytes;
use dunlin_catalog::{CatalogClient, ResolveOptions};
use dunlin_core::{MemoryReservation, Result, Timestamp, format_error, run_with_identity};
use dunlin_dsl::json::{Json, Node, ObjectReader, trim_body};
use dunlin_dsl::{Parameters, find_parameter, is_search_parameter, parse_duration, read_flag, split_list};
use http::request::Parts;

use super::Reply;
use super::filter_path::PathFilter;
use super::server::{Api, Connection};
use super::session::Session;
use super::stale_results::{STALE_PARAMETER, StalePreference};
use crate::security::{Principal, Privileges};
use crate::write::policy::WritePolicy;

/// Every endpoint accepts these. The timeouts and `wait_for_active_shards` cannot change a result. Only searches
/// obey `STALE_PARAMETER`.
const COMMON_PARAMETERS: [&str; 9] = [
    STALE_PARAMETER,
    "filter_path",
    "pretty",
    "human",
    "error_trace",
    "timeout",
    "master_timeout",
    "cluster_manager_timeout",
    "wait_for_active_shards",
];
/// In an endpoint's parameters, it stands for those that `dunlin_dsl` reads.
pub(crate) const SEARCH_DSL_PARAMETERS: &[&str] = &[];

pub(super) const OPAQUE_ID_HEADER: http::HeaderName = http::HeaderName::from_static("x-opaque-id");
const MAX_OPAQUE_ID_BYTES: usize = 256;

/// Describing an index costs about as much as copying this many bytes.
const LISTING_BYTES_PER_ITEM: usize = 4 << 10;
/// In the `{name}` of a listing. Each can cost a substring search of every alias or setting.
const MAX_NAME_WILDCARD_COUNT: usize = 256;

pub(crate) struct Request<'a> {
    pub api: &'a Api,
    pub connection: &'a Connection,
    pub head: &'a Parts,
    /// The path's `{index}`, not yet authorized.
    pub index: Option<&'a str>,
    /// The path's `{name}`.
    pub name: Option<&'a str>,
    pub parameters: &'a Parameters,
    /// It is applied to the reply. A handler may use it to omit what it would remove.
    pub path_filter: Option<PathFilter>,
    pub body: Bytes,
    pub principal: &'a Principal,
    /// What the endpoint needs on each index that it touches.
    pub privileges: Privileges,
    pub session: Session,
    pub stale_preference: StalePreference,
    pub write_policy: WritePolicy,
    pub start_time: Instant,
}

impl Request<'_> {
    /// The path's index expression. Without one, every index.
    pub fn get_expression(&self) -> &str {
        self.index.unwrap_or("_all")
    }

    /// The path's `{name}`. Without one, every name.
    pub fn get_name(&self) -> &str {
        self.name.unwrap_or("*")
    }

    /// Whether this is a write or an administrative change.
    pub fn is_change(&self) -> bool {
        self.privileges.includes(Privileges::CREATE_DOC) && !self.head.method.is_safe()
    }

    /// The reads of a write or an administrative change decide its outcome, so they do not rely on the ownership lease.
    pub fn get_catalog(&self) -> Result<CatalogClient> {
        Ok(self
            .api
            .get_clients()?
            .catalog
            .with_confirmed_reads(self.is_change())
            .with_tenant(self.get_tenant()))
    }

    /// A client whose changes count against the limits of the caller's API key.
    pub fn get_catalog_with_quota(&self) -> Result<CatalogClient> {
        Ok(self.get_catalog()?.with_quota(self.principal.create_index_quota()))
    }

    /// The start of the `X-Opaque-Id` header.
    pub fn read_opaque_id(&self) -> Option<String> {
        let bytes = self.head.headers.get(OPAQUE_ID_HEADER)?.as_bytes();
        Some(String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_OPAQUE_ID_BYTES)]).into_owned())
    }

    pub fn get_tenant(&self) -> u64 {
        self.principal.get_tenant()
    }

    /// The reservations of `work` count together, on every node, when they decide between 400 and 429.
    pub fn run_as_request<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        run_with_identity(Some(self.api.environment.create_request_identity(self.get_tenant())), work)
    }

    pub fn reserve_memory(&self, byte_count: usize) -> Result<MemoryReservation> {
        let memory = self.api.environment.get_memory_budget().create_reservation(self.get_tenant());
        memory.grow_to(byte_count).map(|()| memory)
    }

    pub fn get_wall_time(&self) -> Timestamp {
        self.api.environment.get_wall_time()
    }

    pub fn get_elapsed_milliseconds(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    pub fn find_parameter(&self, name: &str) -> Option<&str> {
        find_parameter(self.parameters, name)
    }

    pub fn read_flag(&self, name: &str) -> Result<bool> {
        read_flag(self.parameters, name)
    }

    pub fn read_duration(&self, name: &str) -> Result<Option<Duration>> {
        let parse = |text| parse_duration(text).map_err(|error| error.add_context(format_args!("[{name}]")));
        self.find_parameter(name).map(parse).transpose()
    }

    /// Whether `refresh` asks the write to wait until searches include it.
    pub fn read_refresh(&self) -> Result<bool> {
        Ok(self.find_parameter("refresh") == Some("wait_for") || self.read_flag("refresh")?)
    }

    /// Reads the body, a JSON object or nothing, and refuses any member that `read` did not take.
    pub fn read_body_with<T>(&self, read: impl FnOnce(&mut ObjectReader) -> Result<T>) -> Result<T> {
        self.admit_inline_parsing()?;
        Node::from_root(&Json::parse(&self.body)?).read_object_with(|object| read(object))
    }

    pub fn run_sized_job<T: Send + 'static>(
        &self,
        byte_count: usize,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        self.api.run_sized_job(self.get_tenant(), byte_count, job)
    }

    /// As [`Self::run_sized_job`], for a job without effects. What it allocates counts against the memory budget.
    pub async fn run_read_job<T: Send + 'static>(
        &self,
        byte_count: usize,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let memory = self.reserve_memory(0)?;
        self.run_sized_job(byte_count, move || Ok(memory.run_step(|_| job())?.0)).await
    }

    /// Runs `format` on the CPU pool if there are many items, as in a listing of every index, or if it matches the
    /// path's `{name}` with any number of names in each.
    pub async fn format_listing<T: Send + 'static>(
        &self,
        items: Vec<T>,
        format: impl FnOnce(Vec<T>) -> Result<Reply> + Send + 'static,
    ) -> Result<Reply> {
        if self.name.is_some_and(|name| name.matches('*').count() > MAX_NAME_WILDCARD_COUNT) {
            return Err(format_error!(
                LimitExceeded,
                "[name] exceeds the limit of {MAX_NAME_WILDCARD_COUNT} wildcards"
            ));
        }
        let has_name_list = self.name.is_some_and(|name| name.contains([',', '*']));
        let byte_count = if has_name_list { usize::MAX } else { items.len() * LISTING_BYTES_PER_ITEM };
        self.run_read_job(byte_count, move || format(items)).await
    }

    /// The body without a byte order mark. Fails if it is empty.
    pub fn require_body(&self) -> Result<Bytes> {
        match trim_body(&self.body) {
            [] => Err(format_error!(Parsing, "request body is required")),
            body => Ok(self.body.slice_ref(body)),
        }
    }
}

pub(super) fn check_parameters(parameters: &Parameters, accepted_groups: &[&[&str]]) -> Result<()> {
    let is_accepted = |name: &str| {
        let is_in_group =
            |group: &&[&str]| group.contains(&name) || (group.is_empty() && is_search_parameter(name));
        COMMON_PARAMETERS.contains(&name) || accepted_groups.iter().any(is_in_group)
    };
    match parameters.iter().find(|(name, _)| !is_accepted(name)) {
        Some((name, _)) => {
            Err(format_error!(InvalidArgument, "request contains unrecognized parameter: [{name}]"))
        }
        None => Ok(()),
    }
}

pub(crate) fn read_resolve_options(parameters: &Parameters) -> Result<ResolveOptions> {
    let mut options = ResolveOptions {
        ignore_unavailable: read_flag(parameters, "ignore_unavailable")?,
        allow_no_indices: find_parameter(parameters, "allow_no_indices").is_none()
            || read_flag(parameters, "allow_no_indices")?,
        ..ResolveOptions::default()
    };
    if let Some(states) = find_parameter(parameters, "expand_wildcards") {
        if let Some(state) =
            split_list(states).find(|state| !["all", "open", "closed", "hidden", "none"].contains(state))
        {
            return Err(format_error!(InvalidArgument, "[expand_wildcards] has the unknown value [{state}]"));
        }
        options.expand_open = split_list(states).any(|state| matches!(state, "all" | "open"));
        options.expand_hidden = split_list(states).any(|state| matches!(state, "all" | "hidden"));
    }
    Ok(options)
}
