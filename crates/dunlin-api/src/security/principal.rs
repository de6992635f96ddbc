//! Access levels, and the identity that a request has once it is authenticated.

use std::fmt;

use dunlin_core::limits::{MAX_BODY_BYTES, MAX_QUERY_BODY_BYTES};
use dunlin_core::{Error, Result, format_error, matches_wildcard};
use dunlin_usage::KeyQuota;
use serde::{Deserialize, Serialize};

use super::limits::{KeyLimits, KeyUsage};

/// A set of privileges on an index. The bits are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u8);

impl Privileges {
    /// Every grant includes it, so it allows what any privilege allows: learning that the index exists.
    pub const ANY: Self = Self(0);
    pub const READ: Self = Self(1);
    /// Adding documents, which may create the index.
    pub const CREATE_DOC: Self = Self(8);
    /// Also replacing and deleting documents. It includes `CREATE_DOC` without storing that bit.
    pub const WRITE: Self = Self(2);
    pub const READ_WRITE: Self = Self(3);
    /// Also creating and deleting the index, and changing its mapping, settings and aliases.
    pub const ADMIN: Self = Self(7);

    pub fn includes(self, other: Self) -> bool {
        let implied_bits = if self.0 & Self::WRITE.0 == 0 { 0 } else { Self::CREATE_DOC.0 };
        (self.0 | implied_bits) & other.0 == other.0
    }

    /// The two sets that a name needs, which different grants may give. They are equal if one grant must give all.
    pub(super) fn split_requirements(self) -> [Self; 2] {
        if self == Self::READ_WRITE { [Self::WRITE, Self::READ] } else { [self; 2] }
    }

    pub(super) fn join(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(super) fn list_names(self) -> Vec<&'static str> {
        let write_name = if self.includes(Self::WRITE) { "write" } else { "create_doc" };
        let names = [(Self::READ, "read"), (Self::CREATE_DOC, write_name), (Self::ADMIN, "admin")];
        names.into_iter().filter(|&(privileges, _)| self.includes(privileges)).map(|(_, name)| name).collect()
    }
}

/// What an endpoint demands of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// No credentials. The response says nothing of any index.
    Public,
    /// Any valid credentials. The response says nothing of any index.
    Authenticated,
    /// These privileges on every index that the request names. Wildcards match only such indexes.
    Index(Privileges),
    /// Nodes and shards, without index names.
    Monitor,
    /// Everything. Templates and policies belong here, since they reach every tenant's indexes.
    ClusterAdmin,
}

impl Access {
    pub(crate) fn get_max_body_bytes(self) -> usize {
        match self {
            Self::Index(Privileges::CREATE_DOC | Privileges::WRITE) => MAX_BODY_BYTES,
            _ => MAX_QUERY_BODY_BYTES,
        }
    }

    pub(crate) fn get_privileges(self) -> Privileges {
        match self {
            Self::Index(privileges) => privileges,
            _ => Privileges::ADMIN,
        }
    }
}

/// Variants are stored by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ClusterPrivilege {
    #[default]
    None,
    Monitor,
    Admin,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub pattern: String,
    pub privileges: Privileges,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Permissions {
    pub cluster: ClusterPrivilege,
    pub grants: Vec<Grant>,
}

pub(crate) struct Principal {
    /// `None` for the cluster secret, and for every request if there is none.
    pub key_id: Option<String>,
    pub name: String,
    pub permissions: Permissions,
    pub limits: KeyLimits,
    /// For searches that do not say so themselves.
    pub allows_stale_results: bool,
    /// `None` if `key_id` is.
    pub quota: Option<std::sync::Arc<KeyQuota>>,
    pub(super) usage: std::sync::Arc<KeyUsage>,
}

impl Principal {
    /// Requests without an API key are one tenant.
    pub fn get_tenant(&self) -> u64 {
        self.key_id.as_deref().map_or(0, dunlin_core::hash_tenant)
    }

    pub(super) fn create_without_key(name: &str, cluster: ClusterPrivilege) -> Self {
        Self {
            key_id: None,
            name: name.to_owned(),
            permissions: Permissions { cluster, grants: Vec::new() },
            limits: KeyLimits::ADMINISTRATOR,
            allows_stale_results: false,
            quota: None,
            usage: Default::default(),
        }
    }

    pub fn is_cluster_admin(&self) -> bool {
        self.permissions.cluster == ClusterPrivilege::Admin
    }

    pub fn check_access(&self, access: Access) -> Result<()> {
        let (is_allowed, requirement) = match access {
            Access::Public | Access::Authenticated => return Ok(()),
            _ if self.is_cluster_admin() => return Ok(()),
            Access::Index(privileges) if !self.has_matching_grants(privileges, |_| true) => {
                return Err(self.create_index_refusal(privileges, "any index"));
            }
            Access::Index(_) => return Ok(()),
            Access::Monitor => (self.permissions.cluster == ClusterPrivilege::Monitor, "monitor"),
            Access::ClusterAdmin => (false, "admin"),
        };
        match is_allowed {
            true => Ok(()),
            false => Err(format_error!(
                Forbidden,
                "API key [{}] lacks the cluster privilege [{requirement}]",
                self.name
            )),
        }
    }

    pub fn list_patterns(&self, privileges: Privileges) -> impl Iterator<Item = &str> {
        let grants =
            self.permissions.grants.iter().filter(move |grant| grant.privileges.includes(privileges));
        grants.map(|grant| grant.pattern.as_str())
    }

    /// `name` is one index, alias or data stream.
    pub fn has_privileges(&self, name: &str, privileges: Privileges) -> bool {
        self.is_cluster_admin()
            || self.has_matching_grants(privileges, |pattern| matches_wildcard(pattern, name))
    }

    /// Whether the grants whose pattern satisfies `is_match` together include `privileges`.
    fn has_matching_grants(&self, privileges: Privileges, is_match: impl Fn(&str) -> bool) -> bool {
        let [first, second] = privileges.split_requirements();
        let is_granted = |privileges| self.list_patterns(privileges).any(&is_match);
        is_granted(first) && (first == second || is_granted(second))
    }

    pub fn check_privileges(&self, name: &str, privileges: Privileges) -> Result<()> {
        match self.has_privileges(name, privileges) {
            true => Ok(()),
            false => Err(self.create_index_refusal(privileges, format_args!("[{name:.512}]"))),
        }
    }

    fn create_index_refusal(&self, privileges: Privileges, subject: impl fmt::Display) -> Error {
        let names = privileges.list_names().join(", ");
        format_error!(Forbidden, "API key [{}] lacks the privileges [{names}] on {subject}", self.name)
    }
}
