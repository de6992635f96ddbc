//! Every key in the bucket. Numbers are zero-padded, so listings are in numeric order.
//!
//! ```text
//! meta/coordinator                      leader record; compare-and-swap
//! meta/shards/{shard}/head              shard head; compare-and-swap
//! meta/head-copies/{shard}/{swap count} copy of a shard head; immutable
//! meta/claims/{shard}                   claim marker: the shard has had a head; never deleted
//! meta/written-shards                   the shards that had operations at a sweep of the log; compare-and-swap
//! meta/clock                            rewritten to read the store's time; constant content
//! meta/store-id                         in each store of `--store`: its random id; put-if-absent
//! meta/store-list                       in each store: the ids of all, in order; put-if-absent
//! meta/origin                           the date of `meta/store-id` at the last start of an indexer
//! meta/retired                          retirement marker: no node may use the stores; constant content
//! meta/restarts/{cause}                 the leader record's version when a loss was found; put-if-absent
//! meta/generations/{id}-{count}         in each store but the leader record's; compare-and-swap
//! meta/generations/{id}-{count}-confirmed in the leader record's store; compare-and-swap
//! meta/erasures/{data key}              the operator's MD5 of a damaged bundle, which allows its erasure
//! meta/checks/{seconds}-{random}        temporary object of a start-up check
//! meta/ledger-marker                    the usage ledger has existed; constant content
//! usage/ledger                          usage of every index and API key; compare-and-swap
//! usage/final/{node}                    last usage counts of a stopped node; immutable
//! log-{0..3}/{stream}/{slot}            log objects and fences; put-if-absent
//! log-{0..3}/{stream}/incomplete        loss marker: objects were found missing; deleted by the operator
//! log-{0..3}/{stream}/sealed            seal marker; sorts after every slot
//! log-{0..3}/{stream}/swept             sweep marker: no head needed the slots; in the first stripe
//! data-{0..7}/{shard}/{epoch}-{number}  bundles, merged segments, manifest pages; immutable
//! data-{0..7}/{shard}/{epoch}-{number}.{part}  one part of a split object; immutable
//! ```
//!
//! A stream alternates between two prefixes, its stripes, and has a seal marker in each.
//! A shard's objects rotate through all data
//! prefixes, so one hot shard can use the read capacity of all of them.

use dunlin_core::{Epoch, NodeId, ShardId, StreamId};

/// The version of both the shard heads and the leader record. So an earlier release that would refuse the shards finds no leader,
/// and changes nothing.
pub const BUCKET_FORMAT_VERSION: u16 = 8;

pub const LOG_PREFIX_COUNT: u64 = 4;
pub const STRIPE_COUNT: usize = 2;
pub const DATA_PREFIX_COUNT: u64 = 8;
/// A data object from this number on is split: it is stored as parts, so that its writer need not hold all of it.
/// Unlike those of a multipart upload, abandoned parts can be listed and deleted like any object.
pub const FIRST_SPLIT_NUMBER: u64 = 1 << 62;
/// The length of every part but the last.
pub const PART_BYTES: u64 = 8 << 20;
pub const COORDINATOR_KEY: &str = "meta/coordinator";
/// The list prefix of all shard heads.
pub const HEADS_PREFIX: &str = "meta/shards/";
pub(crate) const HEAD_COPIES_PREFIX: &str = "meta/head-copies/";
pub const CLAIMS_PREFIX: &str = "meta/claims/";
pub const WRITTEN_SHARDS_KEY: &str = "meta/written-shards";
pub const CLOCK_KEY: &str = "meta/clock";
pub const STORE_ID_KEY: &str = "meta/store-id";
pub const STORE_LIST_KEY: &str = "meta/store-list";
pub const ORIGIN_KEY: &str = "meta/origin";
pub const ACTIVATION_KEY: &str = "meta/activated";
pub const RETIREMENT_KEY: &str = "meta/retired";
pub const CHECKS_PREFIX: &str = "meta/checks/";
pub const USAGE_LEDGER_KEY: &str = "usage/ledger";
pub const LEDGER_MARKER_KEY: &str = "meta/ledger-marker";
pub const FINAL_USAGE_PREFIX: &str = "usage/final/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ParsedKey {
    Coordinator,
    Head { shard: ShardId },
    HeadCopy { shard: ShardId, swap_count: u64 },
    Claim { shard: ShardId },
    Check { unix_seconds: u64, random: u64 },
    Slot { stream: StreamId, slot: u64 },
    Seal { stream: StreamId, stripe: usize },
    Data { shard: ShardId, epoch: Epoch, number: u64 },
    UsageLedger,
    FinalUsage { node: NodeId },
}

pub fn format_head_key(shard: ShardId) -> String {
    format!("{HEADS_PREFIX}{:05}/head", shard.0)
}

pub fn format_head_copy_prefix(shard: ShardId) -> String {
    format!("{HEAD_COPIES_PREFIX}{:05}/", shard.0)
}

pub fn format_head_copy_key(shard: ShardId, swap_count: u64) -> String {
    format!("{}{swap_count:020}", format_head_copy_prefix(shard))
}

pub fn format_claim_key(shard: ShardId) -> String {
    format!("{CLAIMS_PREFIX}{:05}", shard.0)
}

pub fn format_erasure_approval_key(data_key: &str) -> String {
    format!("meta/erasures/{data_key}")
}

pub fn format_final_usage_key(node: NodeId) -> String {
    format!("{FINAL_USAGE_PREFIX}{node}")
}

/// The keys of the confirmation and of the generation of one store. They depend on `store_count`, since a move to
/// another number of stores need not keep the two in place.
pub fn format_generation_keys(store_id: u64, store_count: usize) -> [String; 2] {
    ["-confirmed", ""].map(|suffix| format!("meta/generations/{store_id:016x}-{store_count}{suffix}"))
}

pub fn format_check_key(unix_seconds: u64, random: u64) -> String {
    format!("{CHECKS_PREFIX}{unix_seconds}-{random:016x}")
}

/// The list prefixes that together hold every stream.
pub fn list_log_prefixes() -> Vec<String> {
    (0..LOG_PREFIX_COUNT).map(|index| format!("log-{index}/")).collect()
}

/// The id of a stream with `STRIPE_COUNT` stripes.
pub fn create_stream_id(random: u64) -> StreamId {
    StreamId(1 << 64 | u128::from(random))
}

/// As [`create_stream_id`], with stripes in prefixes whose index satisfies `is_usable`. They are adjacent if possible,
/// since those are in different stores. The bits above the low 64 hold their distance.
pub fn choose_stream_id(random: u64, is_usable: impl Fn(u64) -> bool) -> Option<StreamId> {
    [1, 2].into_iter().find_map(|distance: u128| {
        let ids: Vec<_> = (0..LOG_PREFIX_COUNT)
            .map(|offset| StreamId(distance << 64 | u128::from(random.wrapping_add(offset))))
            .filter(|&id| list_stripes(id).all(|stripe| is_usable(get_log_prefix_index(id, stripe))))
            .collect();
        Some(ids[((random >> 32) as usize).checked_rem(ids.len())?])
    })
}

/// Streams of release 0.1.0 have ids of 64 bits, and one stripe.
pub fn list_stripes(stream: StreamId) -> std::ops::Range<usize> {
    0..if stream.0 >> 64 == 0 { 1 } else { STRIPE_COUNT }
}

pub fn get_stripe(stream: StreamId, slot: u64) -> usize {
    slot as usize % list_stripes(stream).len()
}

/// Below `LOG_PREFIX_COUNT`.
pub fn get_log_prefix_index(stream: StreamId, stripe: usize) -> u64 {
    let distance = (stream.0 >> 64) as u64;
    (stream.0 as u64).wrapping_add(distance.wrapping_mul(stripe as u64)) % LOG_PREFIX_COUNT
}

pub fn list_log_prefix_indexes(stream: StreamId) -> Vec<u64> {
    list_stripes(stream).map(|stripe| get_log_prefix_index(stream, stripe)).collect()
}

/// The list prefix of one stripe's slots and seal marker.
pub fn format_stripe_prefix(stream: StreamId, stripe: usize) -> String {
    format!("log-{}/{stream}/", get_log_prefix_index(stream, stripe))
}

pub fn format_slot_key(stream: StreamId, slot: u64) -> String {
    format!("{}{slot:020}", format_stripe_prefix(stream, get_stripe(stream, slot)))
}

pub fn format_seal_key(stream: StreamId, stripe: usize) -> String {
    format!("{}sealed", format_stripe_prefix(stream, stripe))
}

pub fn format_loss_marker_key(stream: StreamId, stripe: usize) -> String {
    format!("{}incomplete", format_stripe_prefix(stream, stripe))
}

pub fn format_sweep_marker_key(stream: StreamId) -> String {
    format!("{}swept", format_stripe_prefix(stream, 0))
}

/// `cause` identifies one loss for which every node must restart.
pub fn format_restart_marker_key(cause: &str) -> String {
    format!("meta/restarts/{cause}")
}

/// The list prefixes that together hold every data object of `shard`.
pub fn list_data_prefixes(shard: ShardId) -> Vec<String> {
    (0..DATA_PREFIX_COUNT).map(|index| format_data_prefix(index, shard)).collect()
}

pub fn format_data_key(shard: ShardId, epoch: Epoch, number: u64) -> String {
    // Multiplicative hashing spreads numbers that advance in any fixed stride.
    let hash = number.wrapping_add(u64::from(shard.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let index = ((hash >> 32) * DATA_PREFIX_COUNT) >> 32;
    format!("{}{:010}-{number:020}", format_data_prefix(index, shard), epoch.0)
}

/// `key` is that of a split object, under which nothing is stored. It is the list prefix of the parts.
pub fn format_part_key(key: &str, part: u64) -> String {
    format!("{key}.{part:04}")
}

fn format_data_prefix(index: u64, shard: ShardId) -> String {
    format!("data-{index}/{:05}/", shard.0)
}

/// The first path segment of `key`, which is the unit of the store's rate limits.
pub fn get_rate_prefix(key: &str) -> &str {
    key.split_once('/').map_or(key, |(prefix, _)| prefix)
}

/// The index of the data prefix of `key`, below `DATA_PREFIX_COUNT`. `None` for a key in any other prefix.
pub fn parse_data_prefix(key: &str) -> Option<usize> {
    let index = get_rate_prefix(key).strip_prefix("data-")?.parse().ok()?;
    (index < DATA_PREFIX_COUNT as usize).then_some(index)
}

impl ParsedKey {
    pub fn format_key(self) -> String {
        match self {
            Self::Coordinator => COORDINATOR_KEY.to_owned(),
            Self::UsageLedger => USAGE_LEDGER_KEY.to_owned(),
            Self::FinalUsage { node } => format_final_usage_key(node),
            Self::Head { shard } => format_head_key(shard),
            Self::HeadCopy { shard, swap_count } => format_head_copy_key(shard, swap_count),
            Self::Claim { shard } => format_claim_key(shard),
            Self::Check { unix_seconds, random } => format_check_key(unix_seconds, random),
            Self::Slot { stream, slot } => format_slot_key(stream, slot),
            Self::Seal { stream, stripe } => format_seal_key(stream, stripe),
            Self::Data { shard, epoch, number } => format_data_key(shard, epoch, number),
        }
    }
}

/// Returns `None` for any key that this module would not have formatted, so a sweep never deletes one.
/// A part is parsed as its object.
pub fn parse_key(key: &str) -> Option<ParsedKey> {
    let Some((object_key, part)) = key.rsplit_once('.') else { return parse_object_key(key) };
    let is_split =
        |parsed: &ParsedKey| matches!(parsed, ParsedKey::Data { number: FIRST_SPLIT_NUMBER.., .. });
    let is_part = format_part_key(object_key, part.parse().ok()?) == key;
    parse_object_key(object_key).filter(|parsed| is_part && is_split(parsed))
}

fn parse_object_key(key: &str) -> Option<ParsedKey> {
    let parse_hexadecimal = |text| u64::from_str_radix(text, 16).ok();
    let parse_stream = |text| u128::from_str_radix(text, 16).ok().map(StreamId);
    let parsed = match key.split('/').collect::<Vec<_>>()[..] {
        ["meta", "coordinator"] => ParsedKey::Coordinator,
        ["meta", "shards", shard, "head"] => ParsedKey::Head { shard: ShardId(shard.parse().ok()?) },
        ["meta", "head-copies", shard, swap_count] => {
            ParsedKey::HeadCopy { shard: ShardId(shard.parse().ok()?), swap_count: swap_count.parse().ok()? }
        }
        ["meta", "claims", shard] => ParsedKey::Claim { shard: ShardId(shard.parse().ok()?) },
        ["usage", "ledger"] => ParsedKey::UsageLedger,
        ["usage", "final", node] => ParsedKey::FinalUsage { node: NodeId(parse_hexadecimal(node)?) },
        ["meta", "checks", name] => {
            let (unix_seconds, random) = name.split_once('-')?;
            ParsedKey::Check { unix_seconds: unix_seconds.parse().ok()?, random: parse_hexadecimal(random)? }
        }
        [_, stream, "sealed"] => {
            let stream = parse_stream(stream)?;
            ParsedKey::Seal {
                stream,
                stripe: list_stripes(stream).find(|&stripe| format_seal_key(stream, stripe) == key)?,
            }
        }
        [prefix, stream, slot] if prefix.starts_with("log-") => {
            ParsedKey::Slot { stream: parse_stream(stream)?, slot: slot.parse().ok()? }
        }
        [_, shard, name] => {
            let (epoch, number) = name.split_once('-')?;
            let (shard, epoch) = (ShardId(shard.parse().ok()?), Epoch(epoch.parse().ok()?));
            ParsedKey::Data { shard, epoch, number: number.parse().ok()? }
        }
        _ => return None,
    };
    (parsed.format_key() == key).then_some(parsed)
}
