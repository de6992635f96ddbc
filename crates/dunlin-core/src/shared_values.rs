//! Keeps equal immutable values once per process, and encodes each once per message or record.
//!
//! Invariant: sharing changes only addresses, so an [`Interner`] may be global even under simulation.

use std::any::{Any, TypeId};
use std::cell::RefCell;
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::HashMap;

/// The values that are in use, by a hash of their content.
pub struct Interner<T>(Mutex<HashMap<u64, Weak<T>>>);

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Hash + Eq> Interner<T> {
    /// Returns an equal value that is already in use, or else `value`.
    pub fn intern_value(&self, value: Arc<T>) -> Arc<T> {
        let hash = foldhash::fast::FixedState::default().hash_one(&value);
        let mut values = self.0.lock();
        if let Some(shared) = values.get(&hash).and_then(Weak::upgrade) {
            drop(values);
            return if shared == value { shared } else { value };
        }
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
        }
        values.insert(hash, Arc::downgrade(&value));
        value
    }
}

/// The shared values of one type that one message has had so far.
#[derive(Default)]
struct ValueTable {
    values: Vec<Arc<dyn Any + Send + Sync>>,
    /// By address. Only an encoder fills it.
    positions: HashMap<usize, usize>,
}

type ValueTables = Vec<(TypeId, ValueTable)>;

thread_local! {
    /// Of the innermost [`MessageScope`]. serde passes no state to an adapter.
    static TABLES: RefCell<Option<ValueTables>> = const { RefCell::new(None) };
}

/// Exists while one message is encoded or decoded, which never yields. A nested message has its own tables.
pub(crate) struct MessageScope {
    outer_tables: Option<ValueTables>,
}

impl MessageScope {
    pub(crate) fn enter() -> Self {
        Self { outer_tables: TABLES.replace(Some(Vec::new())) }
    }
}

impl Drop for MessageScope {
    fn drop(&mut self) {
        TABLES.set(self.outer_tables.take());
    }
}

/// `None` outside a [`MessageScope`].
fn access_table<T: Any, R>(access: impl FnOnce(&mut ValueTable) -> R) -> Option<R> {
    TABLES.with_borrow_mut(|tables| {
        let (tables, type_id) = (tables.as_mut()?, TypeId::of::<T>());
        let position = tables.iter().position(|(id, _)| *id == type_id).unwrap_or_else(|| {
            tables.push((type_id, ValueTable::default()));
            tables.len() - 1
        });
        Some(access(&mut tables[position].1))
    })
}

/// If the current message already has `value`, by address, returns its position among the values of type `T`.
/// Otherwise the caller must encode `value`, which takes the next position.
pub fn register_encoded_value<T: Any + Send + Sync>(value: &Arc<T>) -> Option<usize> {
    access_table::<T, _>(|ValueTable { values, positions }| {
        let position = *positions.entry(Arc::as_ptr(value).addr()).or_insert(values.len());
        if position < values.len() {
            return Some(position);
        }
        values.push(value.clone());
        None
    })?
}

/// Gives `value` the next position among the values of type `T` in the current message.
pub fn register_decoded_value<T: Any + Send + Sync>(value: &Arc<T>) {
    access_table::<T, _>(|table| table.values.push(value.clone()));
}

pub fn find_decoded_value<T: Any + Send + Sync>(position: u64) -> Option<Arc<T>> {
    access_table::<T, _>(|table| table.values.get(usize::try_from(position).ok()?)?.clone().downcast().ok())?
}
