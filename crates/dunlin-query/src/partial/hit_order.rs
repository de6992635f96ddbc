//! The order of hits. It is total: two rows never share timestamp, shard and sequence number.
//!
//! In a partial result, a hit whose sort values all follow from its other fields has no `sort_values`.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeSet;

use dunlin_core::{convert_to_milliseconds, convert_to_nanoseconds, find_millisecond_start};

use crate::{Hit, SortField, SortKey, SortMissing, SortOrder, TIMESTAMP_FIELD, Value};

const SEQUENCE_BITS: u32 = 42;

static SCORE_SORT: [SortField; 1] = [SortField::new(SortKey::Score, SortOrder::Descending)];

impl SortOrder {
    pub(crate) fn apply_to(self, ordering: Ordering) -> Ordering {
        if self == Self::Ascending { ordering } else { ordering.reverse() }
    }
}

impl SortField {
    pub fn is_timestamp(&self) -> bool {
        matches!(&self.key, SortKey::Field(name) if name == TIMESTAMP_FIELD)
    }

    pub(crate) fn compare_values(&self, left: &Value, right: &Value) -> Ordering {
        if self.fraction_order.is_some()
            && let (Some(left), Some(right)) = (read_doc_key(left), read_doc_key(right))
        {
            return self.compare_doc_keys(left, right);
        }
        if self.uses_nanoseconds() && !left.is_missing() && !right.is_missing() {
            return self.order.apply_to(compare_in_unit(left, right, true));
        }
        compare_with_missing(left, right, self.order, self.missing == SortMissing::First)
    }

    fn compare_doc_keys(&self, left: DocKey, right: DocKey) -> Ordering {
        let fraction_ordering =
            self.fraction_order.map_or(Ordering::Equal, |order| order.apply_to(left.0.cmp(&right.0)));
        fraction_ordering.then(self.order.apply_to(left.1.cmp(&right.1)))
    }

    /// Whether `text` is a `nanoseconds:doc` sort value of this key.
    pub(crate) fn accepts_doc_text(&self, text: &str) -> bool {
        self.fraction_order.is_some() && parse_doc_key(text).is_some()
    }

    /// The value of a key that needs no column besides time and sequence number.
    pub(crate) fn derive_value(&self, hit: &Hit) -> Value {
        match self.key {
            SortKey::Score => Value::Float(hit.score.unwrap_or(0.0).into()),
            SortKey::Doc => match hit.get_doc_key() {
                (fraction @ 1.., doc) if self.fraction_order.is_some() => {
                    Value::String(format!("{fraction}:{doc}"))
                }
                (_, doc) => Value::Integer(doc),
            },
            SortKey::Field(_) => Value::from_timestamp(hit.timestamp, self.uses_nanoseconds()),
        }
    }
}

/// The nanoseconds of a row's timestamp within its millisecond, and its `_doc` value.
type DocKey = (i64, i64);

fn parse_doc_key(text: &str) -> Option<DocKey> {
    let (fraction, doc) = text.split_once(':')?;
    fraction.parse().ok().zip(doc.parse().ok())
}

fn read_doc_key(value: &Value) -> Option<DocKey> {
    match value {
        Value::Integer(doc) => Some((0, *doc)),
        Value::String(text) => parse_doc_key(text),
        _ => None,
    }
}

/// A date compares with a number as the number that a response shows for it.
#[inline]
pub(crate) fn compare_in_unit(left: &Value, right: &Value, uses_nanoseconds: bool) -> Ordering {
    let count_nanoseconds = |timestamp| Value::from_integer(convert_to_nanoseconds(timestamp));
    match (left, right) {
        _ if !uses_nanoseconds || left.is_date() == right.is_date() => left.cmp(right),
        (Value::Date(timestamp) | Value::DateNanos(timestamp), _) => count_nanoseconds(*timestamp).cmp(right),
        _ => compare_in_unit(right, left, true).reverse(),
    }
}

pub(crate) fn compare_with_missing(
    left: &Value,
    right: &Value,
    order: SortOrder,
    is_missing_first: bool,
) -> Ordering {
    let has_missing = matches!(left, Value::Missing) || matches!(right, Value::Missing);
    match (has_missing, is_missing_first) {
        (false, _) => order.apply_to(left.cmp(right)),
        (true, true) => left.cmp(right),
        (true, false) => right.cmp(left),
    }
}

/// Keeps the first of the sorted `hits` for each collapse key, and at most `limit` in all.
pub(crate) fn collapse_hits(hits: &mut Vec<Hit>, limit: usize) {
    let mut keys = BTreeSet::new();
    hits.retain(|hit| keys.len() < limit && keys.insert(hit.get_collapse_key().clone()));
}

pub(crate) fn compute_doc_value(shard: dunlin_core::ShardId, sequence: u64) -> u64 {
    u64::from(shard.0) << SEQUENCE_BITS | sequence
}

impl Hit {
    /// The `_doc` sort value.
    pub fn get_doc_value(&self) -> u64 {
        compute_doc_value(self.segment.shard, self.sequence.0)
    }

    pub(crate) fn get_collapse_key(&self) -> &Value {
        self.sort_values.last().unwrap_or(&Value::Missing)
    }

    fn get_doc_key(&self) -> DocKey {
        (self.timestamp - find_millisecond_start(self.timestamp), self.get_doc_value() as i64)
    }

    pub(crate) fn get_sort_value(&self, index: usize, field: &SortField) -> Cow<'_, Value> {
        self.sort_values.get(index).map_or_else(|| Cow::Owned(field.derive_value(self)), Cow::Borrowed)
    }

    pub(crate) fn get_heap_size(&self) -> usize {
        self.sort_values.iter().map(|value| size_of::<Value>() + value.get_heap_size()).sum()
    }
}

#[derive(Clone, Copy)]
pub(crate) struct HitOrder<'a> {
    /// Never empty.
    pub fields: &'a [SortField],
    /// The direction of the tie-break by timestamp, shard and sequence number.
    pub tie_order: SortOrder,
    /// The only key is the time column, so the tie-break alone gives the order.
    is_by_time: bool,
}

impl<'a> HitOrder<'a> {
    pub fn new(sort: &'a [SortField]) -> Self {
        let fields = if sort.is_empty() { &SCORE_SORT } else { sort };
        let is_led_by_time = fields[0].is_timestamp();
        Self {
            fields,
            is_by_time: is_led_by_time && fields.len() == 1,
            tie_order: match fields[0].has_newest_ties_first {
                _ if is_led_by_time => fields[0].order,
                true => SortOrder::Descending,
                false => SortOrder::Ascending,
            },
        }
    }

    /// The direction of time in which better rows tend to come first.
    pub fn get_scan_order(self) -> SortOrder {
        if self.fields[0].key == SortKey::Doc { self.fields[0].order } else { self.tie_order }
    }

    pub fn uses_scores(self) -> bool {
        self.fields.iter().any(|field| field.key == SortKey::Score)
    }

    #[inline]
    pub fn compare_hits(self, left: &Hit, right: &Hit) -> Ordering {
        let is_derived = left.sort_values.is_empty() && right.sort_values.is_empty();
        let ordering = if is_derived && self.is_by_time {
            Ordering::Equal
        } else {
            self.compare_keys(left, right, is_derived)
        };
        let get_tie_key = |hit: &Hit| (hit.timestamp, hit.get_doc_value());
        ordering.then_with(|| self.tie_order.apply_to(get_tie_key(left).cmp(&get_tie_key(right))))
    }

    fn compare_keys(self, left: &Hit, right: &Hit, is_derived: bool) -> Ordering {
        for (index, field) in self.fields.iter().enumerate() {
            let ordering = if is_derived
                && matches!(field.key, SortKey::Field(_))
                && !field.uses_nanoseconds()
            {
                let milliseconds = [left, right].map(|hit| convert_to_milliseconds(hit.timestamp));
                field.order.apply_to(milliseconds[0].cmp(&milliseconds[1]))
            } else if is_derived && field.key == SortKey::Doc {
                field.compare_doc_keys(left.get_doc_key(), right.get_doc_key())
            } else {
                field.compare_values(&left.get_sort_value(index, field), &right.get_sort_value(index, field))
            };
            if ordering.is_ne() {
                return ordering;
            }
        }
        Ordering::Equal
    }

    /// Merges two sorted lists into `hits`, keeping the first `limit`.
    pub fn merge_hits(self, hits: &mut Vec<Hit>, others: &[Hit], limit: usize) {
        let Some(first) = others.first() else { return };
        let start = hits.partition_point(|hit| self.compare_hits(hit, first).is_le());
        if start >= limit {
            return;
        }
        hits.reserve(others.len().min(limit.saturating_sub(hits.len())));
        let mut displaced = hits.split_off(start).into_iter().peekable();
        let mut others = others.iter().peekable();
        while hits.len() < limit {
            let takes_other = match (displaced.peek(), others.peek()) {
                (Some(own), Some(other)) => self.compare_hits(other, own).is_lt(),
                (None, None) => break,
                (own, _) => own.is_none(),
            };
            hits.extend(if takes_other { others.next().cloned() } else { displaced.next() });
        }
    }
}
