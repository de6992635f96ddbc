//! The arguments of the commands that access a cluster's stores directly.

use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use dunlin_core::Environment;
use dunlin_store::Store;

use crate::plain_http::PlainHttpPolicy;

pub const EMPTY_STORE_MESSAGE: &str = "--store holds no shard; check the bucket and the prefix";

#[derive(Args, Debug)]
pub struct StoreArguments {
    /// `s3://bucket/prefix` with the usual AWS_* variables, or `http://HOST:PORT/bucket`.
    #[arg(long, env = "DUNLIN_STORE")]
    store: String,
    /// The secret of the local S3 service.
    #[arg(long, env = "DUNLIN_CLUSTER_SECRET", hide_env_values = true)]
    cluster_secret: Option<String>,
    #[command(flatten)]
    plain_http: PlainHttpPolicy,
}

impl StoreArguments {
    /// Sends no request.
    pub fn create_store(&self) -> Result<(Environment, Store)> {
        let backend = self.plain_http.create_store_backend(&self.store, self.cluster_secret.as_deref())?;
        let environment = Environment::create_production();
        Ok((environment.clone(), Store::new(environment, Arc::new(backend))))
    }
}
