//! Whether a request allows stale results. The URL parameter overrides the header, and both override the API key.

use dunlin_core::{Result, format_error};
use dunlin_dsl::{Parameters, find_parameter, read_flag};
use http::HeaderMap;

use super::routes::Endpoint;
use crate::security::Principal;

pub(crate) const STALE_PARAMETER: &str = "allow_stale_results";
/// An endpoint with this group of parameters labels stale results. One with the parameter in another group ignores it.
pub(crate) const STALE_OPT_IN: &[&str] = &[STALE_PARAMETER];
const STALE_HEADER: &str = "X-Dunlin-Allow-Stale";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StalePreference {
    Allowed,
    Refused,
    /// The setting of the API key applies.
    Unspecified,
}

impl StalePreference {
    /// `Refused` unless `endpoint` lists `STALE_OPT_IN` and the request opens no scroll.
    pub fn read_from(endpoint: &Endpoint, headers: &HeaderMap, parameters: &Parameters) -> Result<Self> {
        if !endpoint.parameters.contains(&STALE_OPT_IN) || find_parameter(parameters, "scroll").is_some() {
            return Ok(Self::Refused);
        }
        let is_allowed = match (find_parameter(parameters, STALE_PARAMETER), headers.get(STALE_HEADER)) {
            (Some(_), _) => read_flag(parameters, STALE_PARAMETER)?,
            (None, None) => return Ok(Self::Unspecified),
            (None, Some(value)) if value.as_bytes().eq_ignore_ascii_case(b"true") => true,
            (None, Some(value)) if value.as_bytes().eq_ignore_ascii_case(b"false") => false,
            (None, Some(value)) => {
                return Err(format_error!(
                    InvalidArgument,
                    "the header [{STALE_HEADER}] must be [true] or [false], found [{}]",
                    value.as_bytes().escape_ascii()
                ));
            }
        };
        Ok(if is_allowed { Self::Allowed } else { Self::Refused })
    }

    pub fn allows_stale_results(self, principal: &Principal) -> bool {
        self == Self::Allowed || self == Self::Unspecified && principal.allows_stale_results
    }
}
