//! Divides the index names into ranges, whose small indexes share searchers.
//!
//! Invariant: whether a name starts a range depends only on its neighbours, so creating or deleting an index changes
//! no distant range.

use xxhash_rust::xxh3::xxh3_64;

/// A range has over this many names, and about twice as many on average.
const NEIGHBOUR_COUNT: usize = 24;

/// Returns those of the ascending `names` that share a shorter prefix with their predecessor than any of their
/// neighbours does. So a prefix wildcard crosses few ranges.
pub(super) fn list_range_starts(names: &[&String]) -> Vec<String> {
    let compute_score = |pair: &[&String]| {
        let prefix_length =
            pair[0].bytes().zip(pair[1].bytes()).take_while(|(first, second)| first == second).count();
        (prefix_length, xxh3_64(pair[1].as_bytes()))
    };
    let scores: Vec<_> = [(0, 0)].into_iter().chain(names.windows(2).map(compute_score)).collect();
    let is_start = |index: &usize| {
        let neighbours =
            &scores[index.saturating_sub(NEIGHBOUR_COUNT)..scores.len().min(index + NEIGHBOUR_COUNT + 1)];
        neighbours.iter().all(|score| scores[*index] <= *score)
    };
    (1..names.len().saturating_sub(NEIGHBOUR_COUNT))
        .filter(is_start)
        .map(|index| names[index].clone())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_start_at_prefixes_and_a_deletion_changes_only_its_neighbourhood() {
        let names: Vec<_> =
            (0..4_000).map(|number| format!("logs-{:03}-{:02}", number / 40, number % 40)).collect();
        let mut names: Vec<_> = names.iter().collect();
        let starts = list_range_starts(&names);
        assert_eq!(starts, (1..100).map(|team| format!("logs-{team:03}-00")).collect::<Vec<_>>());
        names.remove(400);
        let changed: Vec<_> =
            list_range_starts(&names).into_iter().filter(|start| !starts.contains(start)).collect();
        assert_eq!(changed, ["logs-010-01"]);
        assert!(list_range_starts(&[]).is_empty());
    }
}
