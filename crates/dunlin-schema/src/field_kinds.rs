//! The stored kind of each path of an index.
//!
//! Invariants: a table is immutable and interned, so indexes with the same fields share one. Its version is a function
//! of its content, and so the same on every node and under every owner.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use dunlin_core::shared_values::Interner;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{JsonTypes, ValueKind};

/// For one index on one shard. Further paths get no kind.
pub const MAX_STORED_PATH_COUNT: usize = 4_096;
/// A longer path gets no kind.
pub const MAX_STORED_PATH_BYTES: usize = 255;

static SHARED_TABLES: LazyLock<Interner<FieldKinds>> = LazyLock::new(Interner::default);
static SHARED_PATHS: LazyLock<Interner<PathList>> = LazyLock::new(Interner::default);
static EMPTY_TABLE: LazyLock<Arc<FieldKinds>> = LazyLock::new(|| FieldKinds::from_sorted([], false));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PathKind {
    /// Of the first value that is no placeholder. It alone decides how the path's values are read.
    pub first: ValueKind,
    /// Of all values so far. A fraction widens a `long` to a `double`, and other types show that a value may not fit.
    pub json_types: JsonTypes,
    /// Another shard of the index may have an earlier value, so `first` is reliable only in the merge of all shards.
    pub is_provisional: bool,
    /// The shard's last review found no row with the path, and none has been recorded since.
    pub is_unused: bool,
}

/// The paths that rows may have although a table lacks them. Variants are stored by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum UnlistedPaths {
    #[default]
    None,
    /// Only those longer than [`MAX_STORED_PATH_BYTES`].
    Long,
    /// The table has been full.
    Any,
}

impl UnlistedPaths {
    /// For a table that lacks `path`.
    pub fn from_path(path: &str) -> Self {
        if path.len() > MAX_STORED_PATH_BYTES { Self::Long } else { Self::Any }
    }
}

impl From<bool> for UnlistedPaths {
    fn from(is_truncated: bool) -> Self {
        if is_truncated { Self::Any } else { Self::None }
    }
}

impl PathKind {
    /// Whether a later number with a fraction, plain or quoted, could change the type with which the field is listed.
    pub fn may_gain_fraction(self) -> bool {
        matches!(self.first, ValueKind::Placeholder | ValueKind::Integer | ValueKind::QuotedInteger)
            && !self.json_types.contains(JsonTypes::QUOTED_FLOAT)
    }

    pub fn combine_with_later(self, later: Self) -> Self {
        let first = if self.first == ValueKind::Placeholder { later.first } else { self.first };
        let is_unused = self.is_unused && later.is_unused;
        Self { first, json_types: self.json_types | later.json_types, is_unused, ..self }
    }
}

impl From<ValueKind> for PathKind {
    fn from(first: ValueKind) -> Self {
        Self { first, json_types: first.get_json_type(), is_provisional: false, is_unused: false }
    }
}

/// What `path` adds to [`FieldKinds::count_path_bytes`].
pub(crate) fn count_entry_bytes(path: &str) -> usize {
    size_of::<u32>() + size_of::<PathKind>() + path.len()
}

/// Interned apart from the kinds, so that a change of those copies no path.
#[derive(PartialEq, Eq)]
struct PathList {
    version: u64,
    /// Concatenated in ascending order.
    text: Box<str>,
    /// The offset of each path in `text`, and then its length.
    offsets: Box<[u32]>,
}

impl Hash for PathList {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.version.hash(hasher);
    }
}

#[derive(PartialEq, Eq)]
pub struct FieldKinds {
    version: u64,
    paths: Arc<PathList>,
    /// Parallel to `paths`.
    kinds: Box<[PathKind]>,
    unlisted_paths: UnlistedPaths,
    has_provisional_paths: bool,
}

impl Hash for FieldKinds {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.version.hash(hasher);
    }
}

impl std::fmt::Debug for FieldKinds {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut map = formatter.debug_map();
        map.entries(self.list_paths());
        if self.is_truncated() { map.finish_non_exhaustive() } else { map.finish() }
    }
}

impl FieldKinds {
    /// The table of an index without values.
    pub fn get_empty() -> Arc<Self> {
        EMPTY_TABLE.clone()
    }

    /// The paths of `kinds` are strictly ascending, and have at most [`MAX_STORED_PATH_BYTES`].
    pub fn from_sorted<'a>(
        kinds: impl IntoIterator<Item = (&'a str, PathKind)>,
        unlisted_paths: impl Into<UnlistedPaths>,
    ) -> Arc<Self> {
        let unlisted_paths = unlisted_paths.into();
        let (mut text, mut offsets, mut hasher) = (String::new(), vec![0], Xxh3Default::new());
        let append_path = |(path, kind): (&str, PathKind)| {
            path.hash(&mut hasher);
            text.push_str(path);
            offsets.push(text.len() as u32);
            kind
        };
        let kinds: Box<[PathKind]> = kinds.into_iter().map(append_path).collect();
        let paths = PathList { version: hasher.digest(), text: text.into(), offsets: offsets.into() };
        for kind in &kinds {
            (kind.first as u8, kind.json_types, kind.is_provisional, kind.is_unused).hash(&mut hasher);
        }
        (unlisted_paths as u8).hash(&mut hasher);
        let has_provisional_paths = kinds.iter().any(|kind| kind.is_provisional);
        let paths = SHARED_PATHS.intern_value(Arc::new(paths));
        let table = Self { version: hasher.digest(), paths, kinds, unlisted_paths, has_provisional_paths };
        SHARED_TABLES.intern_value(Arc::new(table))
    }

    /// A hash of the content. A result that was computed with another version may read a field differently.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Whether rows may have paths that are not listed.
    pub fn is_truncated(&self) -> bool {
        self.unlisted_paths != UnlistedPaths::None
    }

    pub fn get_unlisted_paths(&self) -> UnlistedPaths {
        self.unlisted_paths
    }

    /// Whether rows may have `path` even if it is not listed.
    pub fn may_omit_path(&self, path: &str) -> bool {
        self.unlisted_paths >= UnlistedPaths::from_path(path)
    }

    pub fn has_provisional_paths(&self) -> bool {
        self.has_provisional_paths
    }

    /// Tables with the same result share the memory of their paths.
    pub fn get_path_version(&self) -> u64 {
        self.paths.version
    }

    pub fn count_paths(&self) -> usize {
        self.kinds.len()
    }

    #[inline]
    fn get_path(&self, position: usize) -> &str {
        let PathList { text, offsets, .. } = &*self.paths;
        &text[offsets[position] as usize..offsets[position + 1] as usize]
    }

    pub fn find_kind(&self, path: &str) -> Option<PathKind> {
        let mut position = self.kinds.len();
        self.seek_kind(path.as_bytes(), &mut position)
    }

    /// [`Self::find_kind`] for ascending paths, of which most are in the table. `position` starts at 0.
    #[inline]
    pub fn seek_kind(&self, path: &[u8], position: &mut usize) -> Option<PathKind> {
        let has_path =
            |position: usize| position < self.kinds.len() && self.get_path(position).as_bytes() == path;
        if !has_path(*position) {
            let (mut start, mut end) = (0, self.kinds.len());
            while start < end {
                let middle = start.midpoint(end);
                (start, end) =
                    if self.get_path(middle).as_bytes() < path { (middle + 1, end) } else { (start, middle) };
            }
            *position = start;
            if !has_path(start) {
                return None;
            }
        }
        *position += 1;
        Some(self.kinds[*position - 1])
    }

    /// Ascending by path.
    pub fn list_paths(&self) -> impl ExactSizeIterator<Item = (&str, PathKind)> + Clone {
        self.kinds.iter().enumerate().map(|(position, kind)| (self.get_path(position), *kind))
    }

    /// The memory of the paths and their kinds.
    pub fn count_path_bytes(&self) -> usize {
        self.paths.text.len() + self.kinds.len() * count_entry_bytes("")
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of::<PathList>() + self.count_path_bytes()
    }
}

/// A serde adapter for `Arc<FieldKinds>` that encodes a table once per message or record.
pub mod shared_kinds {
    use std::sync::Arc;

    use dunlin_core::shared_values::{find_decoded_value, register_decoded_value, register_encoded_value};
    use serde::de::Error as _;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{FieldKinds, MAX_STORED_PATH_BYTES, PathKind, UnlistedPaths};

    /// Variants are stored by position.
    #[derive(Serialize, Deserialize)]
    enum EncodedKinds<'a, Kind> {
        /// The position of an earlier table of the same message.
        Reference(u64),
        Table {
            #[serde(borrow)]
            kinds: Vec<(&'a str, Kind)>,
            /// Release 0.5.0 stored a `bool`, whose encodings are those of `None` and `Long`.
            unlisted_paths: UnlistedPaths,
        },
    }

    pub fn serialize<S: Serializer>(table: &Arc<FieldKinds>, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match register_encoded_value(table) {
            Some(position) => EncodedKinds::Reference(position as u64),
            None => EncodedKinds::Table {
                kinds: table.list_paths().collect(),
                unlisted_paths: table.unlisted_paths,
            },
        };
        encoded.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<FieldKinds>, D::Error> {
        deserialize_as::<PathKind, D>(deserializer)
    }

    /// For a table whose entries were encoded as `Kind`.
    pub fn deserialize_as<'de, Kind: Deserialize<'de> + Into<PathKind>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Arc<FieldKinds>, D::Error> {
        match EncodedKinds::<Kind>::deserialize(deserializer)? {
            EncodedKinds::Reference(position) => find_decoded_value(position)
                .ok_or_else(|| D::Error::custom(format_args!("no field kinds precede reference {position}"))),
            EncodedKinds::Table { kinds, unlisted_paths } => {
                if !kinds.is_sorted_by(|left, right| left.0 < right.0)
                    || kinds.iter().any(|(path, _)| path.len() > MAX_STORED_PATH_BYTES)
                {
                    return Err(D::Error::custom("the paths of the field kinds are unsorted or too long"));
                }
                let kinds = kinds.into_iter().map(|(path, kind)| (path, kind.into()));
                let table = FieldKinds::from_sorted(kinds, unlisted_paths);
                register_decoded_value(&table);
                Ok(table)
            }
        }
    }

    /// The same adapter for `Vec<Arc<FieldKinds>>`.
    pub mod list {
        use super::*;

        #[derive(Serialize, Deserialize)]
        struct Element(#[serde(with = "super")] Arc<FieldKinds>);

        pub fn serialize<S: Serializer>(
            tables: &[Arc<FieldKinds>],
            serializer: S,
        ) -> Result<S::Ok, S::Error> {
            serializer.collect_seq(tables.iter().cloned().map(Element))
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(
            deserializer: D,
        ) -> Result<Vec<Arc<FieldKinds>>, D::Error> {
            Ok(Vec::deserialize(deserializer)?.into_iter().map(|Element(table)| table).collect())
        }
    }
}
