//! Keeps equal mappings in memory once per process, whichever messages, records and shards they come from.

use std::sync::{Arc, LazyLock};

use dunlin_core::codec::measure_message;
use dunlin_core::shared_values::Interner;
use serde::{Deserialize, Deserializer};

use crate::{FieldMapping, Mapping, PathRule, RuleEffect};

/// A field in a B-tree, whose nodes may be half empty.
const FIELD_BYTES: usize = 2 * size_of::<(String, FieldMapping)>();
const PATTERN_BYTES: usize = 2 * size_of::<String>();

static SHARED_MAPPINGS: LazyLock<Interner<Mapping>> = LazyLock::new(Interner::default);

impl Mapping {
    /// Returns an equal mapping that is already in use, or else `self`.
    pub fn intern_mapping(self: Arc<Self>) -> Arc<Self> {
        SHARED_MAPPINGS.intern_value(self)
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
