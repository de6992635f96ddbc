//! Selects the first terms by count and key, in one pass and with memory in proportion to their number.

use std::cmp::Ordering;

use crate::{BucketOrder, SortOrder, TermsAggregation};

/// The order by count, if any, and then by key.
pub(crate) type TermOrder = (Option<SortOrder>, SortOrder);

impl TermsAggregation {
    /// The order by count, if any, and then by key, if those alone select the buckets.
    pub(crate) fn find_term_order(&self) -> Option<TermOrder> {
        let mut count_order = self.order.is_empty().then_some(SortOrder::Descending);
        for BucketOrder { path, order } in &self.order {
            match path.as_str() {
                "_count" => count_order = count_order.or(Some(*order)),
                "_key" => return (self.min_doc_count > 0).then_some((count_order, *order)),
                _ => return None,
            }
        }
        (self.min_doc_count > 0).then_some((count_order, SortOrder::Ascending))
    }
}

/// Returns the first `size` of `counts` that have at least `min_count`, in ascending order of key, and the sum of all
/// other counts. The keys of `counts` are distinct.
pub(super) fn select_terms<Key: Copy>(
    counts: impl Iterator<Item = (Key, u64)>,
    size: usize,
    min_count: u64,
    (count_order, key_order): TermOrder,
    compare_keys: impl Fn(&Key, &Key) -> Ordering,
) -> (Vec<(Key, u64)>, u64) {
    let compare_entries = |left: &(Key, u64), right: &(Key, u64)| {
        let ordering = count_order.map_or(Ordering::Equal, |order| order.apply_to(left.1.cmp(&right.1)));
        ordering.then_with(|| key_order.apply_to(compare_keys(&left.0, &right.0)))
    };
    // Returns the best entry that it removes.
    let truncate_entries = |entries: &mut Vec<(Key, u64)>| {
        let bound = (entries.len() > size).then(|| *entries.select_nth_unstable_by(size, compare_entries).1);
        entries.truncate(size);
        bound
    };
    let (mut selected, mut bound, mut total) = (Vec::new(), None, 0);
    counts.for_each(|entry| {
        total += entry.1;
        if bound.is_none_or(|bound| compare_entries(&entry, &bound).is_lt()) && entry.1 >= min_count {
            selected.push(entry);
            if selected.len() / 2 > size {
                bound = truncate_entries(&mut selected);
            }
        }
    });
    truncate_entries(&mut selected);
    selected.sort_unstable_by(|left, right| compare_keys(&left.0, &right.0));
    let other_count = total - selected.iter().map(|entry| entry.1).sum::<u64>();
    (selected, other_count)
}
