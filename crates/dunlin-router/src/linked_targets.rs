//! Keeps the items for one id in order when a write uses that id under several names.
//!
//! Under one name they share an entry, so they go to one shard, which refuses the rest once it has refused one as
//! stale. Under several names, an item can be refused as stale and then resolve to an index that has already applied
//! a later item. So such names are resolved together, and a write fails rather than send that item again.

use dunlin_core::{HashMap, HashSet, IndexUuid, Result, format_error};

use crate::BulkWrite;

/// The targets whose name shares an id with another name of the write.
#[derive(Default)]
pub(crate) struct LinkedTargets {
    /// By target. Empty if no target is linked.
    is_linked: Vec<bool>,
    /// The items of linked targets whose outcome a shard has decided, each with its index.
    decided_items: Vec<(usize, IndexUuid)>,
}

impl LinkedTargets {
    pub fn new(write: &BulkWrite) -> Self {
        if write.targets.len() < 2 {
            return Self::default();
        }
        let (mut first_names, mut linked_names) = (HashMap::default(), HashSet::default());
        for item in &write.items {
            let Some(id) = item.id.as_deref() else { continue };
            let name = write.targets[item.target].name.as_str();
            let first_name = *first_names.entry(id).or_insert(name);
            if first_name != name {
                linked_names.extend([first_name, name]);
            }
        }
        if linked_names.is_empty() {
            return Self::default();
        }
        let is_linked = write.targets.iter().map(|target| linked_names.contains(target.name.as_str()));
        Self { is_linked: is_linked.collect(), decided_items: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.is_linked.is_empty()
    }

    pub fn contains(&self, target: usize) -> bool {
        self.is_linked.get(target) == Some(&true)
    }

    pub fn record_decision(&mut self, write: &BulkWrite, item_index: usize, index: IndexUuid) {
        if self.contains(write.items[item_index].target) {
            self.decided_items.push((item_index, index));
        }
    }

    pub fn list_decided_items(&self) -> impl Iterator<Item = usize> {
        self.decided_items.iter().map(|&(item_index, _)| item_index)
    }

    /// Fails if one of the ascending `pending_items` would go to the index that has decided a later item for its id,
    /// or that the later item's name denotes now. `get_index` gives the current index of a target.
    pub fn check_order(
        &self,
        write: &BulkWrite,
        pending_items: impl Iterator<Item = usize>,
        get_index: impl Fn(usize) -> Option<IndexUuid>,
    ) -> Result<()> {
        if self.decided_items.is_empty() {
            return Ok(());
        }
        let mut first_pending_items = HashMap::default();
        for item_index in pending_items {
            let item = &write.items[item_index];
            if let Some(document) = item.id.as_deref().zip(get_index(item.target)) {
                first_pending_items.entry(document).or_insert(item_index);
            }
        }
        for &(item_index, written_index) in &self.decided_items {
            let item = &write.items[item_index];
            let Some(id) = item.id.as_deref() else { continue };
            let indexes = [Some(written_index), get_index(item.target)].into_iter().flatten();
            let mut pending_items = indexes.filter_map(|index| first_pending_items.get(&(id, index)));
            if let Some(&earlier_item) = pending_items.find(|&&pending_item| pending_item < item_index) {
                let name = &write.targets[write.items[earlier_item].target].name;
                return Err(format_error!(
                    Unavailable,
                    "[{name}] has changed its index, so the items for _id [{id}] would apply out of order"
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use dunlin_catalog::AutoCreate;

    use super::*;
    use crate::{ItemAction, TargetName, WriteItem};

    /// Each item has a target of its own.
    fn create_write(items: &[(&str, Option<&str>)]) -> BulkWrite {
        let mut write = BulkWrite::default();
        for (target, &(name, id)) in items.iter().enumerate() {
            write.targets.push(TargetName { name: name.to_owned(), auto_create: AutoCreate::Index });
            let (id, condition, source) = (id.map(str::to_owned), Default::default(), Default::default());
            write.items.push(WriteItem { target, action: ItemAction::Index, condition, id, source });
        }
        write
    }

    #[test]
    fn links_only_distinct_names_that_share_an_id() {
        let items = [("a", None), ("b", None), ("a", Some("x")), ("a", Some("x")), ("b", Some("y"))];
        assert!(LinkedTargets::new(&create_write(&items)).is_empty());
        let write = create_write(&[("a", Some("x")), ("a", None), ("b", Some("y")), ("c", Some("x"))]);
        assert_eq!(LinkedTargets::new(&write).is_linked, [true, true, false, true]);
    }

    #[test]
    fn refuses_only_retry_that_would_follow_later_item() {
        let write = create_write(&[("a", Some("x")), ("b", Some("x")), ("a", Some("x")), ("a", Some("y"))]);
        let mut linked_targets = LinkedTargets::new(&write);
        linked_targets.record_decision(&write, 1, IndexUuid(2));
        // The pending item, the current indexes of `a` and `b`, and whether the item may be sent.
        for (item_index, [index_a, index_b], is_allowed) in [
            (0, [3, 2], true),
            (0, [2, 2], false),
            (0, [2, 3], false),
            (0, [3, 3], false),
            (2, [2, 2], true),
            (3, [2, 2], true),
        ] {
            let get_index = |target| Some(IndexUuid(if target == 1 { index_b } else { index_a }));
            let result = linked_targets.check_order(&write, [item_index].into_iter(), get_index);
            assert_eq!(result.is_ok(), is_allowed, "item {item_index} with indexes {index_a} and {index_b}");
        }
    }
}
