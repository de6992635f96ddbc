//! Keeps equal mappings in memory once per process, whichever messages, records and shards they come from.
//!
//! Invariant: sharing changes only addresses, so the table may be global even under simulation.

use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Deserializer};

use crate::codec::measure_message;
use crate::{FieldMapping, HashMap, Mapping, PathRule, RuleEffect};

/// A field in a B-tree, whose nodes may be half empty.
const FIELD_BYTES: usize = 2 * size_of::<(String, FieldMapping)>();
const PATTERN_BYTES: usize = 2 * size_of::<String>();

/// By a hash of the content.
static SHARED_MAPPINGS: LazyLock<Mutex<HashMap<u64, Weak<Mapping>>>> = LazyLock::new(Mutex::default);

impl Mapping {
    /// Returns an equal mapping that is already in use, or else `self`.
    pub fn intern_mapping(self: Arc<Self>) -> Arc<Self> {
        let hash = foldhash::fast::FixedState::default().hash_one(&self);
        let mut mappings = SHARED_MAPPINGS.lock();
        if let Some(shared) = mappings.get(&hash).and_then(Weak::upgrade) {
            drop(mappings);
            return if shared == self { shared } else { self };
        }
        if mappings.len() == mappings.capacity() {
            mappings.retain(|_, mapping| mapping.strong_count() > 0);
        }
        mappings.insert(hash, Arc::downgrade(&self));
        self
    }

    /// For `#[serde(deserialize_with)]`.
    pub fn deserialize_interned<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<Self>, D::Error> {
        Self::deserialize(deserializer).map(|mapping| Arc::new(mapping).intern_mapping())
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let estimate_rule_bytes = |rule: &PathRule| {
            let pattern_count =
                rule.names.len() + rule.excluded_names.len() + rule.paths.len() + rule.excluded_paths.len();
            let field_count = match &rule.effect {
                RuleEffect::Template(template) => 1 + template.multi_fields.len(),
                _ => 0,
            };
            size_of::<PathRule>() + pattern_count * PATTERN_BYTES + field_count * FIELD_BYTES
        };
        measure_message(self).unwrap_or_default()
            + self.fields.len() * FIELD_BYTES
            + self.rules.iter().map(estimate_rule_bytes).sum::<usize>()
    }
}
