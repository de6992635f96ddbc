//! A copy of a read request for work that outlives its connection.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use dunlin_core::{Result, format_error};
use http::request::Parts;

use super::Request;
use super::connections::ConnectionTable;
use super::server::{Api, Connection};
use super::session::Session;
use super::stale_results::StalePreference;
use crate::security::{Principal, Privileges};
use crate::write::policy::WritePolicy;

pub(crate) struct DetachedRequest {
    api: Arc<Api>,
    /// It has no socket, and its session starts empty.
    connection: Connection,
    head: Parts,
    parameters: Vec<(String, String)>,
    body: Bytes,
    principal: Arc<Principal>,
    privileges: Privileges,
    stale_preference: StalePreference,
    write_policy: WritePolicy,
    start_time: Instant,
}

impl DetachedRequest {
    pub async fn copy_request(request: &Request<'_>) -> Result<Self> {
        let Request { api, head, privileges, stale_preference, write_policy, start_time, .. } = *request;
        Ok(Self {
            api: api.weak_self.upgrade().ok_or_else(|| format_error!(Unavailable, "the node is stopping"))?,
            connection: Connection::new(
                ConnectionTable::new(1).add_connection().0,
                request.connection.account.clone(),
                start_time,
                false,
            ),
            head: head.clone(),
            parameters: request.parameters.to_vec(),
            body: request.body.clone(),
            principal: api.authenticator.authenticate_request(&head.headers, stale_preference).await?,
            privileges,
            stale_preference,
            write_policy,
            start_time,
        })
    }

    /// The result has no path arguments and no `filter_path`.
    pub fn borrow_request(&self) -> Result<Request<'_>> {
        Ok(Request {
            api: &self.api,
            connection: &self.connection,
            head: &self.head,
            index: None,
            name: None,
            parameters: &self.parameters,
            path_filter: None,
            body: self.body.clone(),
            principal: &self.principal,
            privileges: self.privileges,
            session: Session::read_from(&self.head.headers, self.connection.session.clone())?,
            stale_preference: self.stale_preference,
            write_policy: self.write_policy,
            start_time: self.start_time,
        })
    }
}
