//! Finds the `format` with which an index reads `@timestamp`.
//!
//! The cluster names it when it refuses a value. Unlike a request for the mapping, that needs only `create_doc`, and
//! resolves templates, aliases and date math as the later writes do.

use anyhow::Result;
use dunlin_date::DateFormat;

use super::upload_window::UploadWindow;
use super::{Bulk, MAX_BULK_BYTES, send_bulk};
use crate::client::ClusterClient;

const INVALID_DOCUMENT: &str = r#"{"@timestamp":"format probe of dunlin ingest"}"#;

/// Creates `index` if it is missing, and stores nothing. Any other refusal recurs for the input's lines.
pub async fn fetch_declared_format(
    client: &ClusterClient,
    index: &str,
    id_prefix: &str,
) -> Result<Option<DateFormat>> {
    let bulk = Bulk { documents: vec![(0, INVALID_DOCUMENT.into())], ..Bulk::default() };
    let (_, bulk) = send_bulk(client, &UploadWindow::new(MAX_BULK_BYTES), index, id_prefix, bulk).await?;
    let format = bulk
        .refused_lines
        .iter()
        .find_map(|(_, reason)| reason.split_once("does not have the format [")?.1.strip_suffix(']'));
    Ok(format.map(DateFormat::parse).transpose()?)
}
