//! `dunlin key`. It prints the API's responses, one JSON object per line.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::{ClusterArguments, ClusterClient};
use crate::terminal::escape_json;

const KEYS_PATH: [&str; 2] = ["_security", "api_key"];
const BYTE_UNITS: [&str; 6] = ["b", "kb", "mb", "gb", "tb", "pb"];

#[derive(Debug, Subcommand)]
pub enum KeyCommand {
    /// Create a key. Its secret, `encoded`, is printed only once.
    Create {
        name: String,
        /// The index names or wildcards that it may use, separated by commas.
        #[arg(long, env = "DUNLIN_INDEX", value_delimiter = ',', required = true)]
        index: Vec<String>,
        /// Separated by commas. A shipper needs only create_doc.
        #[arg(long, env = "DUNLIN_PRIVILEGES", value_delimiter = ',', required = true)]
        #[arg(value_parser = ["read", "create_doc", "write", "admin", "all"])]
        privileges: Vec<String>,
        #[command(flatten)]
        attributes: KeyAttributes,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Change a key's limits, quotas or expiration. The others keep their values.
    Update {
        #[arg(allow_hyphen_values = true)]
        id: String,
        #[command(flatten)]
        attributes: KeyAttributes,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// List the keys, with their privileges and limits.
    List(ClusterArguments),
    /// Invalidate a key on every node.
    Revoke {
        #[arg(allow_hyphen_values = true)]
        id: String,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

#[derive(Args, Debug)]
pub struct KeyAttributes {
    /// A limit or a quota, such as max_lines_per_day=1000000, max_bytes_per_day=10gb or max_stored_bytes=1tb.
    /// It may be repeated. A quota of 0 is unlimited.
    #[arg(long, env = "DUNLIN_KEY_LIMIT", value_name = "NAME=VALUE", value_delimiter = ',', value_parser = parse_limit)]
    limit: Vec<(String, u64)>,
    /// The key's lifetime from now, such as 90d.
    #[arg(long, env = "DUNLIN_EXPIRATION")]
    expiration: Option<String>,
}

impl KeyAttributes {
    fn add_to_body(self, mut body: Value) -> Value {
        body["limits"] = Value::from_iter(self.limit);
        if let Some(expiration) = self.expiration {
            body["expiration"] = expiration.into();
        }
        body
    }
}

/// Units are powers of 1,024, as in the `_cat` tables. The cluster checks the name.
fn parse_limit(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    let (number, unit) = value.split_at(value.trim_end_matches(char::is_alphabetic).len());
    let number: u64 = number.parse().context("VALUE must be a non-negative integer")?;
    if unit.is_empty() {
        return Ok((name.to_owned(), number));
    }
    ensure!(name.contains("bytes"), "{name} is a count, and takes no unit");
    let exponent = BYTE_UNITS.iter().position(|known_unit| known_unit.eq_ignore_ascii_case(unit));
    let exponent = exponent.with_context(|| format!("the unit must be one of {}", BYTE_UNITS.join(", ")))?;
    Ok((name.to_owned(), number.checked_mul(1 << (10 * exponent)).context("VALUE exceeds 64 bits")?))
}

pub async fn run_key_command(command: KeyCommand) -> Result<()> {
    let (cluster, method, id, body) = match command {
        KeyCommand::List(cluster) => {
            let text = ClusterClient::new(&cluster)?.fetch_text(&KEYS_PATH, "").await?;
            let response: Value = serde_json::from_str(&text).context("the cluster's response is invalid")?;
            return response["api_keys"].as_array().into_iter().flatten().try_for_each(print_json);
        }
        KeyCommand::Create { name, index, privileges, attributes, cluster } => {
            let roles = json!({"key": {"indices": [{"names": index, "privileges": privileges}]}});
            (
                cluster,
                Method::POST,
                None,
                attributes.add_to_body(json!({"name": name, "role_descriptors": roles})),
            )
        }
        KeyCommand::Update { id, attributes, cluster } => {
            (cluster, Method::PUT, Some(id), attributes.add_to_body(json!({})))
        }
        KeyCommand::Revoke { id, cluster } => (cluster, Method::DELETE, None, json!({"ids": [id]})),
    };
    let path = Vec::from_iter(KEYS_PATH.into_iter().chain(id.as_deref()));
    print_json(&ClusterClient::new(&cluster)?.send_json_once(method, &path, &body).await?)
}

fn print_json(value: &Value) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", escape_json(&value.to_string()))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_counts_and_byte_sizes() {
        assert_eq!(parse_limit("max_indexes=7").unwrap(), ("max_indexes".to_owned(), 7));
        assert_eq!(parse_limit("max_stored_bytes=3GB").unwrap().1, 3 << 30);
        for text in
            ["max_indexes", "max_indexes=-1", "max_indexes=1kb", "bytes=1.5gb", "bytes=1x", "bytes=99999pb"]
        {
            assert!(parse_limit(text).is_err(), "{text}");
        }
    }
}
