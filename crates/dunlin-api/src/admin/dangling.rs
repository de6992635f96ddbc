//! Deletes a dangling index: one that shards hold, but that the catalog has lost with its log or in a restore.

use dunlin_catalog::ResolveOptions;
use dunlin_core::{IndexUuid, Result, format_error};

use crate::transport::{Reply, Request};

/// The catalog logs an index before any shard does and never reuses a UUID, so an unknown one stays unknown.
pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    if !request.read_flag("accept_data_loss")? {
        return Err(format_error!(InvalidArgument, "[accept_data_loss] must be set to true"));
    }
    let name = request.get_name();
    let uuid = u64::from_str_radix(name, 16)
        .map(IndexUuid)
        .map_err(|_| format_error!(InvalidArgument, "[{name}] is not an index UUID"))?;
    let options = ResolveOptions { expand_hidden: true, ..ResolveOptions::default() };
    let indexes = request.get_catalog()?.fetch_expression("*", options).await?;
    if let Some(index) = indexes.iter().find(|index| index.metadata.uuid == uuid) {
        return Err(format_error!(
            InvalidArgument,
            "[{uuid}] is the UUID of the existing index [{}]",
            index.metadata.name
        ));
    }
    request.api.get_clients()?.router.delete_dangling_index(uuid).await?;
    Ok(Reply::create_acknowledgement())
}
