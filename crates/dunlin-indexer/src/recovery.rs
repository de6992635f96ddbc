//! The replays of other streams. The shards that a node takes from one stream share its replay, which is
//! freed when the last of their takeovers ends.

use std::sync::{Arc, Weak};

use dunlin_core::{Epoch, HashMap, Result, SequenceNumber, StreamId, format_error};
use dunlin_log::{LogPayload, LogRecord, StreamReplay};
use parking_lot::Mutex;

use crate::format::head::Head;
use crate::format::record::Record;
use crate::node::Node;

#[derive(Default)]
pub(crate) struct Recovery(Mutex<HashMap<StreamId, Weak<StreamReplay>>>);

pub(crate) fn get_replay(node: &Node, stream: StreamId) -> Arc<StreamReplay> {
    let mut replays = node.recovery.0.lock();
    replays.retain(|_, replay| replay.strong_count() > 0);
    replays.get(&stream).and_then(Weak::upgrade).unwrap_or_else(|| {
        let replay = Arc::new(StreamReplay::new(&node.environment, &node.store, stream));
        replays.insert(stream, Arc::downgrade(&replay));
        replay
    })
}

/// `records` has those of each stream of `head`. Returns each with its epoch, payload and encoded length, and fails
/// unless their sequence numbers continue the head's.
pub(crate) fn decode_records(
    head: &Head,
    records: Vec<Vec<LogRecord>>,
) -> Result<Vec<(Epoch, Record, LogPayload, usize)>> {
    let refreshed_sequence = head.refreshed_sequences.iter().map(|&(_, sequence)| sequence).max();
    let (mut sequence, mut decoded_records) = (head.sequence, Vec::new());
    for (stream, log_records) in head.streams.iter().zip(records) {
        for LogRecord { metadata, payload, .. } in log_records {
            let record = Record::decode(&metadata)?;
            if record.first_sequence.0 != sequence.0 + 1 {
                return Err(format_error!(
                    Corrupt,
                    "the log of shard {} continues at sequence number {} after {sequence}",
                    head.shard,
                    record.first_sequence
                ));
            }
            sequence = record.last_sequence;
            decoded_records.push((stream.epoch, record, payload, metadata.len()));
        }
        // A log that was given up, or copied before its head, can end before the segments do. A new write with one of
        // their sequence numbers would be skipped as if they held it.
        if let Some(last_sequence) = refreshed_sequence.filter(|&refreshed| refreshed > sequence) {
            let record =
                Record { first_sequence: SequenceNumber(sequence.0 + 1), last_sequence, ..Record::default() };
            decoded_records.push((stream.epoch, record, LogPayload::default(), 0));
            sequence = last_sequence;
        }
    }
    Ok(decoded_records)
}
