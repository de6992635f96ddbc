//! The answers that wait for the oracle.
//!
//! Each class has a bounded queue, and the class that has had the least of the oracle's time goes next. So neither
//! frequent nor expensive answers keep another class from being checked.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::query::SearchClass;

const QUEUE_LENGTH: usize = 32;
/// The check of one such answer may scan the last hour of every service.
const WIDE_ERRORS_QUEUE_LENGTH: usize = 2;

struct State<T> {
    /// The time spent on each class, and its items.
    classes: BTreeMap<SearchClass, (Duration, VecDeque<T>)>,
    is_closed: bool,
}

pub struct OracleQueue<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

impl<T> OracleQueue<T> {
    pub fn new() -> Self {
        Self {
            state: Mutex::new(State { classes: BTreeMap::new(), is_closed: false }),
            changed: Condvar::new(),
        }
    }

    /// Returns `item` if the queue of `class` is full.
    pub fn offer_item(&self, class: SearchClass, item: T) -> Option<T> {
        let mut state = self.state.lock();
        let (_, items) = state.classes.entry(class).or_default();
        if items.len()
            == if class == SearchClass::WideErrors { WIDE_ERRORS_QUEUE_LENGTH } else { QUEUE_LENGTH }
        {
            return Some(item);
        }
        items.push_back(item);
        self.changed.notify_one();
        None
    }

    pub fn close_queue(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }

    /// Blocks until the queue is closed and empty.
    pub fn process_items(&self, mut process_item: impl FnMut(T)) {
        let mut state = self.state.lock();
        loop {
            let waiting = state.classes.iter_mut().filter(|(_, (_, items))| !items.is_empty());
            let next = waiting.min_by_key(|(_, (spent, _))| *spent);
            if let Some((class, item)) =
                next.and_then(|(class, (_, items))| Some((*class, items.pop_front()?)))
            {
                let start = Instant::now();
                MutexGuard::unlocked(&mut state, || process_item(item));
                state.classes.entry(class).or_default().0 += start.elapsed();
            } else if state.is_closed {
                return;
            } else {
                self.changed.wait(&mut state);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_class_neither_excludes_nor_delays_another() {
        let queue = OracleQueue::new();
        let refused = (0..100).filter_map(|_| queue.offer_item(SearchClass::Newest, "newest"));
        assert_eq!(refused.count(), 100 - QUEUE_LENGTH);
        assert_eq!(queue.offer_item(SearchClass::WideTrace, "trace"), None);
        queue.close_queue();
        let mut order = Vec::new();
        queue.process_items(|item| {
            std::thread::sleep(Duration::from_micros(10));
            order.push(item);
        });
        assert_eq!((order.len(), order[1]), (QUEUE_LENGTH + 1, "trace"));
    }
}
