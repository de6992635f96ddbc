//! Real-time gets. They read the newest applied state, and answer once it is durable and a probe that
//! started after their arrival has confirmed the ownership. No clock is trusted.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{ErrorKind, IndexUuid, Result, format_error};
use dunlin_protocol::{GetOptions, GetResponse, StoredDocument};

use super::Shard;
use crate::node::create_not_owner_error;
use crate::state::ShardState;
use crate::state::get_memory::GetMemory;
use crate::state::lookup::Lookups;
use crate::state::resolve::create_deleted_index_error;

type GetResult = Result<Option<StoredDocument>>;

fn find_documents(
    state: &ShardState,
    documents: &[(IndexUuid, &str)],
    lookups: &mut Lookups,
    memory: &GetMemory,
) -> Result<Vec<GetResult>> {
    let mut source_bytes = 0;
    let find_document = |&(uuid, id): &(IndexUuid, &str)| {
        if state.deleted_indexes.contains(&uuid) {
            return Ok(Err(create_deleted_index_error(uuid)));
        }
        let Some(index) = state.indexes.get(&uuid) else { return Ok(Ok(None)) };
        let row = lookups.find_document(index, id, state.pre_upgrade_epoch)?;
        if let Some(row) = row.as_ref().filter(|_| lookups.needs_sources) {
            source_bytes += row.source.len();
            memory.check_source_bytes(source_bytes)?;
            memory.reserve_bytes(row.source.len())?;
        }
        Ok(Ok(row.map(|row| StoredDocument {
            version: row.version,
            sequence: row.address.sequence,
            epoch: row.epoch,
            source: row.source,
        })))
    };
    documents.iter().map(find_document).collect()
}

impl Shard {
    pub(crate) async fn get_documents(
        self: &Arc<Self>,
        documents: &[(IndexUuid, String)],
        options: GetOptions,
    ) -> Result<GetResponse> {
        let confirmation = self.log.confirm_ownership(self.node.get_time());
        let documents: Vec<_> = documents.iter().map(|(uuid, id)| (*uuid, id.as_str())).collect();
        let reads = futures::future::try_join(self.read_intact_documents(&documents, options), confirmation);
        match self.node.environment.run_with_timeout(VIEW_TIMEOUT, reads).await {
            Some(result) => Ok(result?.0.0),
            None => Err(format_error!(
                Unavailable,
                "the owner of shard {} cannot reach the object store",
                self.id
            )),
        }
    }

    /// A damaged segment fails only the documents of its index. The memory covers the response.
    async fn read_intact_documents(
        self: &Arc<Self>,
        documents: &[(IndexUuid, &str)],
        options: GetOptions,
    ) -> Result<(GetResponse, Arc<GetMemory>)> {
        let create_memory = || Arc::new(GetMemory::new(&self.node.environment, options));
        let has_several_indexes = || documents.windows(2).any(|pair| pair[0].0 != pair[1].0);
        let mut memory = create_memory();
        match self.read_durable_documents(documents, options, memory.clone()).await {
            Err(error) if error.kind == ErrorKind::Corrupt && has_several_indexes() => {}
            result => return Ok((result?, memory)),
        }
        let mut positions_by_index = BTreeMap::<IndexUuid, Vec<usize>>::new();
        for (position, (uuid, _)) in documents.iter().enumerate() {
            positions_by_index.entry(*uuid).or_default().push(position);
        }
        memory = create_memory();
        let mut response =
            GetResponse { sequence: Default::default(), documents: vec![Ok(None); documents.len()] };
        for positions in positions_by_index.into_values() {
            let index_documents = Vec::from_iter(positions.iter().map(|&position| documents[position]));
            let results = match self.read_durable_documents(&index_documents, options, memory.clone()).await {
                Ok(index_response) => {
                    response.sequence = index_response.sequence;
                    index_response.documents
                }
                Err(error) if error.kind == ErrorKind::Corrupt => vec![Err(error); positions.len()],
                Err(error) => return Err(error),
            };
            positions
                .into_iter()
                .zip(results)
                .for_each(|(position, result)| response.documents[position] = result);
        }
        Ok((response, memory))
    }

    async fn read_durable_documents(
        self: &Arc<Self>,
        documents: &[(IndexUuid, &str)],
        options: GetOptions,
        memory: Arc<GetMemory>,
    ) -> Result<GetResponse> {
        self.wait_for_history().await?;
        let mut lookups = Lookups::new(!options.omits_sources);
        lookups.memory = Some(memory.clone());
        loop {
            let (response, last_position) = {
                let state = self.lock_served_state()?;
                let documents = find_documents(&state, documents, &mut lookups, &memory)?;
                (GetResponse { sequence: state.applied_sequence, documents }, state.get_last_position())
            };
            if lookups.is_attempt_complete() {
                self.wait_until_durable(last_position).await.map_err(|_| create_not_owner_error(self.id))?;
                return Ok(response);
            }
            self.read_missing_segments(&mut lookups, documents, None).await?;
        }
    }
}
