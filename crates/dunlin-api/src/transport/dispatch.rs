//! Takes one request through the origin check, routing, authorization, its handler and response formatting.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use dunlin_core::limits::{MAX_BODY_BYTES, MAX_QUERY_BODY_BYTES};
use dunlin_core::{Error, ErrorKind, Result, format_error};
use dunlin_dsl::json::trim_body;
use dunlin_dsl::{find_parameter, read_flag};
use http::header::WWW_AUTHENTICATE;
use http::request::Parts;
use http::{Method, StatusCode};
use hyper::body::Body;

use super::body::EXPECTED_CHUNKED_BYTES;
use super::compression::{ContentEncoding, MIN_COMPRESSED_BYTES};
use super::connection_memory::FREE_BYTES;
use super::discard::discard_short_body;
use super::filter_path::PathFilter;
use super::incoming::IncomingBody;
use super::key_checks::KeyCheck;
use super::protocol::Protocol;
use super::request::{Request, check_parameters};
use super::response::Reply;
use super::routes::{METRICS_PATH, RouteMatch, decode_path, find_route, is_scrape};
use super::server::{Api, Connection, create_coordinator_error};
use super::session::Session;
use super::stale_results::StalePreference;
use crate::security::{Access, Privileges, check_origin};
use crate::write::policy::{OnTransientError, WritePolicy, run_handler};

/// Like the public endpoints, it is served over the limit of connections.
const HEALTH_PATH: &str = "/_cluster/health";
const OVERLOAD_REFUSAL_DELAY: Duration = Duration::from_millis(50);
/// A quota lasts for hours, and some clients retry without a pause.
const QUOTA_REFUSAL_DELAY: Duration = Duration::from_secs(1);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// The rate at which one connection with an API key can have its request bodies refused.
const REFUSED_BYTES_PER_SECOND: f64 = 4e6;
/// Probes, metrics and status pages are served even when the memory budget is exhausted.
const MAX_UNREFUSED_RESPONSE_BYTES: usize = 256 << 10;
/// A public endpoint accepts `{}` and whitespace. This much takes nothing from the node's body budget, which a request
/// without credentials must not hold.
const MAX_EMPTY_BODY_BYTES: usize = 1 << 10;
/// Four times Elasticsearch's limit.
const MAX_URL_BYTES: usize = 16 << 10;
/// Two strings, their allocations and the spare capacity of their list.
const BYTES_PER_PARAMETER: usize = 128;

impl Api {
    /// An error closes the connection without a response.
    pub(super) async fn serve_request(
        &self,
        request: http::Request<IncomingBody>,
        connection: &Connection,
    ) -> Result<http::Response<Bytes>> {
        let (mut head, mut body) = request.into_parts();
        let write_policy = WritePolicy::take_from(&mut head);
        // Probes and scrapers address a node by its IP address, which its certificate rarely names. They send no secret.
        let is_probe = match head.uri.path() {
            "/_ready" => matches!(head.method, Method::GET | Method::HEAD),
            METRICS_PATH => is_scrape(&head.method, &head.headers),
            _ => false,
        };
        let result = match connection.lacks_required_tls && !is_probe {
            true if self.config.tls_identity.is_none() => Err(create_coordinator_error()),
            true => Err(format_error!(InvalidArgument, "this node requires TLS: use https:// in the URL")),
            false => self.dispatch_request(&head, write_policy, &mut body, connection).await,
        };
        connection.is_change_running.store(false, Ordering::Relaxed);
        let reply = match result.or_else(|error| self.report_failure(&head, write_policy, connection, error))
        {
            Err(error) if write_policy.on_transient_error == OnTransientError::TruncateResponse => {
                connection
                    .has_unread_body
                    .store(!Box::pin(discard_short_body(&mut body)).await, Ordering::Relaxed);
                connection.send_part(self.create_response(Reply::from_error(&error), connection)).await;
                return Err(error);
            }
            result => result?,
        };
        let is_failure = reply.status.is_client_error() || reply.status.is_server_error();
        let is_body_unread = is_failure && !Box::pin(discard_short_body(&mut body)).await;
        connection.has_unread_body.store(is_body_unread, Ordering::Relaxed);
        connection.permit.set_busy(false);
        let mut response = self.create_response(reply, connection);
        // The web page has its own sign-in form, which a challenge would cover with the browser's.
        if response.status() == StatusCode::UNAUTHORIZED && head.headers.contains_key("x-requested-with") {
            response.headers_mut().remove(WWW_AUTHENTICATE);
        }
        Ok(response)
    }

    pub(super) fn create_response(&self, reply: Reply, connection: &Connection) -> http::Response<Bytes> {
        self.metrics.response_bytes.inc_by(reply.body.len() as u64);
        let closes_connection = connection.has_unread_body.load(Ordering::Relaxed)
            || !self.is_ready.load(Ordering::Relaxed)
            || self.membership.is_slow()
            || self.membership.is_partitioned()
            || connection.permit.is_in_reserve()
            || connection.permit.is_evicted()
            || Instant::now() >= connection.expiry_time;
        // Errors, and the responses of public endpoints.
        let is_unreserved = reply.memory.is_none() && reply.body.len() > FREE_BYTES;
        reply.into_response(closes_connection).map(|body| match is_unreserved {
            true => {
                let mut charge = connection.account.create_charge();
                charge.force_resize(body.len());
                charge.attach_to(body)
            }
            false => body,
        })
    }

    /// Counts a refusal, and formats `error` for the endpoint's protocol. An error closes the connection.
    fn report_failure(
        &self,
        head: &Parts,
        write_policy: WritePolicy,
        connection: &Connection,
        error: Error,
    ) -> Result<Reply> {
        let segments = decode_path(head.uri.path()).unwrap_or_default();
        let Ok(RouteMatch { endpoint, .. }) = find_route(&head.method, &head.headers, &segments) else {
            return Ok(Reply::from_error(&error));
        };
        if error.kind.is_transient() {
            self.metrics.count_refusal(endpoint.access);
        }
        let write_policy = write_policy.restrict_to(endpoint.access);
        // No line causes these refusals, so a sender must keep its lines until the configuration is corrected.
        let refuses_all_lines = connection.lacks_required_tls || self.get_clients().is_err();
        let fails_transfer = write_policy.fails_transfer(&error)
            || refuses_all_lines && write_policy.on_transient_error != OnTransientError::Report;
        match Protocol::from_endpoint(endpoint) {
            Protocol::Elasticsearch if fails_transfer => Err(error),
            protocol => Ok(protocol.create_error_reply(&head.headers, error)),
        }
    }

    async fn dispatch_request(
        &self,
        head: &Parts,
        write_policy: WritePolicy,
        incoming: &mut IncomingBody,
        connection: &Connection,
    ) -> Result<Reply> {
        let start_time = Instant::now();
        if head.uri.path_and_query().is_some_and(|url| url.as_str().len() > MAX_URL_BYTES) {
            return Err(format_error!(LimitExceeded, "the URL exceeds the limit of {MAX_URL_BYTES} bytes"));
        }
        let segments = decode_path(head.uri.path())?;
        let RouteMatch { endpoint, index, name } = match find_route(&head.method, &head.headers, &segments) {
            Ok(route) => route,
            Err(allowed_methods) => return Ok(Reply::from_routing_failure(head, &allowed_methods)),
        };
        check_origin(&self.config, head, endpoint.access)?;
        let query = head.uri.query().unwrap_or_default().as_bytes();
        let mut url_charge = connection.account.create_charge();
        url_charge.grow_to(query.len() + memchr::memchr_iter(b'&', query).count() * BYTES_PER_PARAMETER)?;
        let parameters: Vec<_> = url::form_urlencoded::parse(query).into_owned().collect();
        let stale_preference = StalePreference::read_from(endpoint, &head.headers, &parameters);
        let key_check = KeyCheck { api: self, endpoint, parameters: &parameters, start_time };
        let principal = match endpoint.access {
            Access::Public => self.authenticator.get_anonymous_principal(),
            _ => {
                connection.permit.begin_authentication();
                let preference = stale_preference.clone().unwrap_or(StalePreference::Refused);
                let principal = key_check.authenticate_request(&head.headers, preference).await;
                connection.permit.end_authentication(principal.is_ok());
                principal?
            }
        };
        principal.check_access(endpoint.access)?;
        if !matches!(endpoint.access, Access::Public) && head.uri.path() != HEALTH_PATH {
            connection.permit.assign_tenant(principal.get_tenant())?;
            connection.account.assign_tenant(principal.get_tenant())?;
        }
        // The client may disconnect right after the end of the body, before that is read here.
        let is_administration =
            endpoint.access.get_privileges() == Privileges::ADMIN && !head.method.is_safe();
        connection.is_change_running.store(is_administration, Ordering::Relaxed);
        let stale_preference = stale_preference?;
        check_parameters(&parameters, endpoint.parameters)?;
        let is_pretty = read_flag(&parameters, "pretty")?;
        let path_filter = find_parameter(&parameters, "filter_path").map(PathFilter::parse).transpose()?;
        let session = Session::read_from(&head.headers, connection.session.clone())?;
        let max_body_bytes = match endpoint.access {
            Access::Public => MAX_EMPTY_BODY_BYTES,
            access => access.get_max_body_bytes(),
        };
        let announced_length = incoming.size_hint().lower();
        // More indexers would not lift a key's own limit.
        let is_metered = max_body_bytes == MAX_BODY_BYTES && !principal.is_write_rate_exceeded();
        let offered_bytes =
            incoming.size_hint().exact().unwrap_or(EXPECTED_CHUNKED_BYTES as u64).min(max_body_bytes as u64);
        let (demand, offered_bytes) = (
            &self.membership.get_demand_meters().writes,
            if is_metered { offered_bytes as f32 } else { 0.0 },
        );
        demand.record_offer(offered_bytes);
        let record_outcome = |error: Option<&Error>| {
            if error.is_none_or(|error| {
                !error.kind.is_transient()
                    || matches!(error.kind, ErrorKind::QuotaExceeded | ErrorKind::WriteBlocked)
            }) {
                demand.record_completion(offered_bytes);
            }
        };
        let delay_refusal = async |error: &Error| {
            if principal.key_id.is_some() {
                let end_time = start_time + compute_refusal_delay(error, announced_length);
                connection.permit.run_until_evicted(tokio::time::sleep_until(end_time.into())).await;
            }
        };
        let read_body = async {
            let (is_query, length) = (max_body_bytes == MAX_QUERY_BODY_BYTES, incoming.size_hint().exact());
            if is_query {
                principal.admit_query_body(length).await?;
            }
            let (budget, protocol) = (principal.get_body_budget(), Protocol::from_endpoint(endpoint));
            let body = self
                .body_reader
                .read_body(protocol, &head.headers, incoming, max_body_bytes, budget, connection)
                .await?;
            if is_query && length.is_none() {
                principal.admit_query_body(Some(body.bytes.len() as u64)).await?;
            }
            Ok(body)
        };
        let create_body_error = || {
            let (method, path) = (&head.method, head.uri.path());
            format_error!(InvalidArgument, "request [{method} {path}] does not support having a body")
        };
        let body = match read_body.await {
            Ok(body) => body,
            Err(error) => {
                record_outcome(Some(&error));
                Box::pin(delay_refusal(&error)).await;
                let is_unexpected = !endpoint.takes_body && error.kind == ErrorKind::BodyTooLarge;
                return Err(if is_unexpected { create_body_error() } else { error });
            }
        };
        if !endpoint.takes_body && !matches!(trim_body(&body.bytes), b"" | b"{}") {
            return Err(create_body_error());
        }
        // The client decides when the body ends, which may be long after its API key was invalidated or updated.
        let current_principal =
            key_check.revalidate_principal(&principal, stale_preference, &body.bytes).await?;
        let write_policy = write_policy.restrict_to(endpoint.access);
        let request = Request {
            api: self,
            connection,
            head,
            index,
            name,
            parameters: &parameters,
            path_filter,
            body: body.bytes.clone(),
            principal: current_principal.as_ref().unwrap_or(&principal),
            privileges: endpoint.access.get_privileges(),
            session,
            stale_preference,
            write_policy,
            start_time,
        };
        let handler = dunlin_cluster::run_request(&self.environment, run_handler(endpoint.handler, &request));
        let result = request.run_as_request(handler).await;
        record_outcome(result.as_ref().err());
        // A read may have waited, and seen later writes. A change that was applied must report that.
        let result = match result {
            Ok(reply) if !request.is_change() && !reply.is_part => {
                key_check.confirm_key(&request).await.map(|()| reply)
            }
            result => result,
        };
        let mut reply = match result {
            Ok(reply) if reply.is_part => return Ok(reply),
            Ok(reply) => reply,
            Err(error) if is_pretty && !error.kind.is_transient() => Reply::from_error(&error),
            Err(error) => {
                // A 404 or a 409 reveals a state too.
                let session = request.session.encode_token()?;
                drop((request, body));
                if error.kind == ErrorKind::Overloaded && endpoint.access.get_privileges() == Privileges::READ
                {
                    // The read has ended, so its connection is evicted before one with a request in progress.
                    connection.permit.set_busy(false);
                    let min_delay = compute_refusal_delay(&error, announced_length);
                    let pacer = principal.get_refusal_pacer();
                    let delay = pacer.delay_refusal(&self.environment, min_delay, start_time.elapsed());
                    connection.permit.run_until_evicted(delay).await;
                } else {
                    Box::pin(delay_refusal(&error)).await;
                }
                // The caller fails the transfer, and counts the refusal.
                if write_policy.fails_transfer(&error) {
                    return Err(error);
                }
                let mut reply = self.report_failure(head, write_policy, connection, error)?;
                reply.session = session;
                return Ok(reply);
            }
        };
        reply.session = request.session.encode_token()?;
        let encoding = ContentEncoding::select_accepted(&head.headers)
            .filter(|_| reply.body.len() >= MIN_COMPRESSED_BYTES);
        // A refusal must mean that nothing was written, and only reads reserve memory in their handlers.
        let is_read = reply.memory.is_some()
            || head.method == Method::GET && reply.body.len() > MAX_UNREFUSED_RESPONSE_BYTES;
        let memory = reply.memory.take().map_or_else(|| request.reserve_memory(0), Ok)?;
        // Otherwise a client without credentials could hold the budget by leaving its responses unread.
        let is_charged = endpoint.access != Access::Public;
        let attach_memory =
            move |reply: Reply, memory| if is_charged { reply.with_memory(memory) } else { reply };
        let path_filter = request.path_filter.filter(|_| !reply.is_error);
        let copy_count =
            usize::from(path_filter.is_some() || encoding.is_some()).max(2 * usize::from(is_pretty));
        if is_read {
            memory.grow_to(reply.body.len() * (1 + copy_count))?;
        }
        if copy_count == 0 {
            return Ok(attach_memory(reply, memory));
        }
        // Each costs several times as much per byte as parsing a bulk.
        self.run_sized_job(principal.get_tenant(), reply.body.len() * 4, move || {
            let reply = reply.format_body(path_filter, is_pretty, &memory).encode_body(encoding)?;
            if is_read {
                memory.grow_to(reply.body.len())?;
            }
            Ok(attach_memory(reply, memory))
        })
        .await
    }
}

/// A client that retries at once would otherwise keep the I/O threads busy with receiving and refusing its requests.
/// The delay counts from the request's arrival, so it does not lengthen one that has timed out.
pub(crate) fn compute_refusal_delay(error: &Error, body_length: u64) -> Duration {
    let min_delay = match error.kind {
        ErrorKind::Overloaded => OVERLOAD_REFUSAL_DELAY,
        ErrorKind::QuotaExceeded | ErrorKind::WriteBlocked => QUOTA_REFUSAL_DELAY,
        _ => Duration::ZERO,
    };
    Duration::from_secs_f64(body_length as f64 / REFUSED_BYTES_PER_SECOND).clamp(min_delay, MAX_REFUSAL_DELAY)
}
