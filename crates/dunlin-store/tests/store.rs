//! The policy of `Store`, on a backend with scripted faults and a paused clock.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, Epoch, ErrorKind, ShardId, StreamId};
use dunlin_store::layout::*;
use dunlin_store::*;
use futures::future::join_all;
use parking_lot::Mutex;

enum Fault {
    None,
    Fail(BackendError),
    LoseResponse,
    Hang,
    IgnoreCondition,
}

#[derive(Default)]
struct ScriptedBackend {
    memory: MemoryBackend,
    /// One per get or put, in order.
    faults: Mutex<VecDeque<Fault>>,
    /// Replaces every listing.
    listing: Mutex<Option<BackendResult<ListPage>>>,
}

impl ScriptedBackend {
    async fn apply_fault<T>(
        fault: Option<Fault>,
        request: impl Future<Output = BackendResult<T>>,
    ) -> BackendResult<T> {
        match fault {
            Some(Fault::Fail(error)) => Err(error),
            Some(Fault::LoseResponse) => request.await.and(Err(BackendError::OutcomeUnknown("reset".into()))),
            Some(Fault::Hang) => std::future::pending().await,
            Some(Fault::IgnoreCondition | Fault::None) | None => request.await,
        }
    }
}

#[async_trait]
impl StoreBackend for ScriptedBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let fault = self.faults.lock().pop_front();
        Self::apply_fault(fault, self.memory.get_object(key, range)).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        let fault = self.faults.lock().pop_front();
        let condition =
            if matches!(fault, Some(Fault::IgnoreCondition)) { PutCondition::None } else { condition };
        Self::apply_fault(fault, self.memory.put_object(key, body, condition)).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        let listing = self.listing.lock().clone();
        match listing {
            Some(listing) => listing,
            None => self.memory.list_page(prefix, start_after).await,
        }
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.memory.delete_objects(keys).await
    }
}

fn create_store(faults: impl IntoIterator<Item = Fault>) -> (Store, Arc<ScriptedBackend>) {
    let backend = Arc::new(ScriptedBackend::default());
    backend.faults.lock().extend(faults);
    (Store::new(Environment::create_seeded(1), backend.clone()), backend)
}

fn create_store_with_clock(
    faults: impl IntoIterator<Item = Fault>,
) -> (Store, Arc<ScriptedBackend>, Environment) {
    let environment = Environment::create_seeded(1);
    let memory = MemoryBackend::new().with_clock(environment.clone());
    let backend = Arc::new(ScriptedBackend { memory, ..Default::default() });
    backend.faults.lock().extend(faults);
    (Store::new(environment.clone(), backend.clone()), backend, environment)
}

fn create_cloud_store(environment: &Environment, memory: &MemoryBackend) -> Store {
    Store::new(environment.clone(), Arc::new(memory.with_latency(environment.clone(), LatencyProfile::CLOUD)))
}

fn create_body(text: &str) -> Vec<Bytes> {
    text.split_inclusive(' ').map(|part| Bytes::from(part.to_owned())).collect()
}

#[tokio::test(start_paused = true)]
async fn reads_ranges_and_reports_missing_or_short_objects() {
    let (store, _) =
        create_store([Fault::Fail(BackendError::Throttled), Fault::Hang, Fault::Hang, Fault::Hang]);
    store.put_object("a/b", create_body("hello world")).await.unwrap();
    let options = ReadOptions::default();
    assert_eq!(store.get_range("a/b", 3..8, options).await.unwrap(), "lo wo");
    assert_eq!(store.get_range("a/b", 3..80, options).await.unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(store.get_range("a/b", 11..12, options).await.unwrap_err().kind, ErrorKind::Corrupt);
    assert_eq!(store.get_range("a/c", 3..8, options).await.unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(store.get_object("a/c").await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn lists_and_deletes_across_pages() {
    let (store, backend) = create_store([]);
    let stream = StreamId(7);
    let keys: Vec<_> = (0..2500).map(|slot| format_slot_key(stream, slot)).collect();
    for key in keys.iter().chain([&format_slot_key(StreamId(11), 0)]) {
        store.put_object(key, create_body("x")).await.unwrap();
    }
    let objects = store.list_objects(&format_stripe_prefix(stream, 0), Some(&keys[9])).await.unwrap();
    assert!(objects.iter().map(|object| &object.key).eq(&keys[10..]));
    store.delete_objects(&keys).await.unwrap();
    assert_eq!(backend.memory.list_keys(), [format_slot_key(StreamId(11), 0)]);
}

#[tokio::test(start_paused = true)]
async fn put_if_absent_recognises_its_own_write() {
    let (store, _) = create_store([Fault::Fail(BackendError::Race), Fault::LoseResponse]);
    assert_eq!(store.put_if_absent("k", create_body("a b")).await.unwrap(), CreateOutcome::Created);
    for other in ["a ", "a b c", "a c"] {
        let outcome = store.put_if_absent("k", create_body(other)).await.unwrap();
        assert_eq!(outcome, CreateOutcome::AlreadyExists("a b".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn unanswered_swap_stays_undecided_until_the_etag_changes() {
    let (store, backend) = create_store([]);
    let Ok(SwapOutcome::Swapped(etag)) = store.compare_and_swap("k", None, create_body("1")).await else {
        panic!("expected the creation to succeed")
    };
    backend.faults.lock().extend((0..100).map(|_| Fault::Hang));
    let error = store.compare_and_swap("k", Some(etag.clone()), create_body("2")).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
    backend.faults.lock().clear();
    let late_write = backend.memory.put_object("k", create_body("2"), PutCondition::IfMatch(etag.clone()));
    let late_etag = late_write.await.unwrap();
    let outcome = store.compare_and_swap("k", Some(etag.clone()), create_body("2")).await.unwrap();
    assert_eq!(outcome, SwapOutcome::Swapped(late_etag.clone()));
    let outcome = store.compare_and_swap("k", Some(etag), create_body("3")).await.unwrap();
    assert_eq!(
        outcome,
        SwapOutcome::Conflict(Some(StoredObject { bytes: "2".into(), etag: late_etag, last_modified: 0 }))
    );
}

#[tokio::test(start_paused = true)]
async fn racing_swaps_have_at_most_one_winner() {
    let environment = Environment::create_seeded(2);
    let store = create_cloud_store(&environment, &MemoryBackend::new());
    let mut etag = None;
    for round in 0..300 {
        let swaps = (0..4).map(|writer| {
            store.compare_and_swap("k", etag.clone(), create_body(&format!("{round} {writer}")))
        });
        let outcomes = join_all(swaps).await;
        let current = store.get_object("k").await.unwrap().unwrap();
        for (writer, outcome) in outcomes.into_iter().enumerate() {
            let expected = match current.bytes == format!("{round} {writer}") {
                true => SwapOutcome::Swapped(current.etag.clone()),
                false => SwapOutcome::Conflict(Some(current.clone())),
            };
            assert_eq!(outcome.unwrap(), expected);
        }
        etag = Some(current.etag);
    }
}

/// The latencies are virtual time, so they are exact for a seed. `--nocapture` prints the distribution.
#[tokio::test(start_paused = true)]
async fn hedging_hides_stalls_with_few_extra_requests() {
    const READ_COUNT: usize = 20_000;
    for (mode, max_p999_ms, max_request_ratio) in
        [("single", 1300, 1.0), ("hedged", 700, 1.03), ("duplicated", 310, 2.01)]
    {
        let environment = Environment::create_seeded(3);
        let memory = MemoryBackend::new();
        let store = create_cloud_store(&environment, &memory);
        let mut latencies = Vec::new();
        for _ in 0..READ_COUNT {
            let start_time = environment.get_monotonic_time();
            if mode == "single" {
                store.get_backend().get_object("k", None).await.unwrap_err();
            } else {
                let options = ReadOptions { is_duplicated: mode == "duplicated", ..Default::default() };
                store.get_object_with_options("k", options).await.unwrap();
            }
            latencies.push((environment.get_monotonic_time() - start_time).as_millis());
        }
        latencies.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[READ_COUNT * rank / 1000]);
        let request_ratio = memory.get_request_count() as f64 / READ_COUNT as f64;
        println!("{mode}: p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms, {request_ratio:.3} requests per read");
        assert!(p999 <= max_p999_ms && request_ratio <= max_request_ratio, "{mode}: {p999}, {request_ratio}");
    }
}

#[tokio::test(start_paused = true)]
async fn large_transfers_are_hedged_only_within_the_byte_budget() {
    let (store, backend) = create_store((0..10).map(|_| Fault::Hang));
    let body = vec![Bytes::from(vec![0; 10 << 20])];
    let keys: Vec<String> = (0..10).map(|number| format!("data-0/{number}")).collect();
    let count_objects = async {
        Environment::create_seeded(2).sleep(Duration::from_secs(5)).await;
        backend.memory.list_keys().len()
    };
    let (results, hedged_count) =
        futures::join!(join_all(keys.iter().map(|key| store.put_object(key, body.clone()))), count_objects);
    assert_eq!(hedged_count, 1);
    assert!(results.iter().all(Result::is_ok), "a lost connection must still be replaced");
}

#[tokio::test(start_paused = true)]
async fn repeats_in_a_data_prefix_are_a_tenth_of_first_attempts() {
    const FAULT_COUNT: usize = 100_000;
    let create_faults: [fn() -> Fault; 2] =
        [|| Fault::Hang, || Fault::Fail(BackendError::OutcomeUnknown("HTTP 500".into()))];
    for create_fault in create_faults {
        for (key, expected_counts) in [("data-0/k", 1_100..1_130), ("log-0/k", 5_000..FAULT_COUNT)] {
            let (store, backend) = create_store(std::iter::repeat_with(create_fault).take(FAULT_COUNT));
            let environment = Environment::create_seeded(2);
            join_all((0..1_000).map(async |index| {
                environment.sleep(Duration::from_millis(10) * index).await;
                store.put_object(key, create_body("x")).await.unwrap_err();
            }))
            .await;
            let request_count = FAULT_COUNT - backend.faults.lock().len();
            println!("{key}: {request_count} requests for 1,000 puts");
            assert!(expected_counts.contains(&request_count), "{key}: {request_count}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn head_copies_are_rarely_repeated_on_a_saturated_store() {
    let (store, backend) = create_store((0..1_000).map(|_| Fault::Hang));
    let keys = Vec::from_iter((0..8).map(|shard| format_head_copy_key(ShardId(shard), 1)));
    for _ in 0..4 {
        join_all(keys.iter().map(|key| store.put_object(key, vec![vec![0; 73_000].into()]))).await;
    }
    let attempt_count = 1_000 - backend.faults.lock().len();
    assert!(attempt_count <= 32 * 3, "attempt_count={attempt_count}");
}

#[tokio::test(start_paused = true)]
async fn requests_that_failed_in_an_outage_are_all_retried_after_it() {
    let (store, backend) = create_store((0..1_000).map(|_| Fault::Fail(BackendError::Throttled)));
    let end_outage = async {
        Environment::create_seeded(2).sleep(Duration::from_secs(10)).await;
        backend.faults.lock().clear();
    };
    let puts = join_all((0..100).map(|_| store.put_object("data-0/k", create_body("x"))));
    let (results, ()) = futures::join!(puts, end_outage);
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn queued_reads_are_served_by_priority_and_bounded() {
    let environment = Environment::create_seeded(4);
    let store = create_cloud_store(&environment, &MemoryBackend::new());
    let completions = Mutex::new(Vec::new());
    let priorities = std::iter::repeat_n(ReadPriority::Low, 5000).chain([ReadPriority::High]);
    let results = join_all(priorities.map(async |priority| {
        store.get_object_with_options("a/k", ReadOptions { priority, is_duplicated: false }).await?;
        completions.lock().push(priority);
        Ok::<_, dunlin_core::Error>(())
    }))
    .await;
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).map(|error| error.kind).collect();
    assert_eq!(errors, vec![ErrorKind::Overloaded; 5000 - 128 - 4096]);
    assert!(completions.lock()[..1000].contains(&ReadPriority::High));
}

#[tokio::test(start_paused = true)]
async fn cancelled_reads_release_their_permits() {
    let environment = Environment::create_seeded(5);
    let store = create_cloud_store(&environment, &MemoryBackend::new());
    for _ in 0..20 {
        let reads = join_all((0..1000).map(|_| store.get_object("a/k")));
        assert!(environment.run_with_timeout(Duration::from_millis(100), reads).await.is_none());
    }
    assert_eq!(store.get_object("a/k").await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn start_up_check_refuses_a_store_that_ignores_conditions() {
    let (store, backend, environment) = create_store_with_clock([Fault::LoseResponse]);
    backend.memory.put_object(&format_check_key(5, 5), vec![], PutCondition::None).await.unwrap();
    environment.sleep(Duration::from_secs(602)).await;
    store.check_conditional_writes().await.unwrap();
    assert_eq!(backend.memory.list_keys(), [""; 0]);

    let (store, backend) = create_store((0..100).map(|_| Fault::IgnoreCondition));
    assert_eq!(store.check_conditional_writes().await.unwrap_err().kind, ErrorKind::Unsupported);
    assert_eq!(backend.memory.list_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn start_up_check_keeps_the_new_object_of_a_node_whose_clock_is_behind() {
    let (store, backend, _) = create_store_with_clock([]);
    let key = format_check_key(5, 5);
    backend.memory.put_object(&key, vec![], PutCondition::None).await.unwrap();
    store.check_conditional_writes().await.unwrap();
    assert_eq!(backend.memory.list_keys(), [key]);
}

#[tokio::test(start_paused = true)]
async fn start_up_check_does_not_refuse_a_store_after_one_conclusive_attempt() {
    let throttled = || Fault::Fail(BackendError::Throttled);
    let (store, backend) = create_store([throttled(), throttled()]);
    *backend.listing.lock() = Some(Ok(ListPage { objects: Vec::new(), is_truncated: false }));
    assert_eq!(store.check_conditional_writes().await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn start_up_check_refuses_credentials_that_may_not_list() {
    // Each attempt sends four puts, and then reads a missing key.
    let create_fault = |index| match index % 5 {
        4 => Fault::Fail(BackendError::Rejected("HTTP 403".into())),
        _ => Fault::None,
    };
    let (store, _) = create_store((0..100).map(create_fault));
    let error = store.check_conditional_writes().await.unwrap_err();
    assert!(error.kind == ErrorKind::InvalidArgument && error.message.contains("s3:ListBucket"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn start_up_check_refuses_a_store_that_does_not_list_a_new_object() {
    for (listing, expected_kind) in [
        (Err(BackendError::Rejected("HTTP 403".into())), ErrorKind::InvalidArgument),
        (Err(BackendError::Throttled), ErrorKind::Unavailable),
        (Ok(ListPage { objects: Vec::new(), is_truncated: false }), ErrorKind::Unsupported),
    ] {
        let (store, backend) = create_store([]);
        *backend.listing.lock() = Some(listing);
        assert_eq!(store.check_conditional_writes().await.unwrap_err().kind, expected_kind);
    }
}

#[test]
fn keys_round_trip_and_foreign_keys_are_not_parsed() {
    let (shard, stream) = (ShardId(12), create_stream_id(0xabc));
    for parsed in [
        ParsedKey::Coordinator,
        ParsedKey::Head { shard },
        ParsedKey::Claim { shard },
        ParsedKey::Check { unix_seconds: 5, random: 6 },
        ParsedKey::Slot { stream, slot: u64::MAX },
        ParsedKey::Seal { stream, stripe: 1 },
        ParsedKey::Seal { stream: StreamId(u64::MAX.into()), stripe: 0 },
        ParsedKey::Data { shard, epoch: Epoch(3), number: 9 },
    ] {
        assert_eq!(parse_key(&parsed.format_key()), Some(parsed));
    }
    assert!(format_slot_key(stream, u64::MAX) < format_seal_key(stream, 1));
    assert_eq!(format_slot_key(StreamId(7), 1), "log-3/0000000000000007/00000000000000000001");
    assert_eq!(format_slot_key(create_stream_id(7), 1), "log-0/10000000000000007/00000000000000000001");
    for key in ["", "backup/12/3-9", "log-0/abc/5", "data-1/12/sealed"] {
        assert_eq!(parse_key(key), None);
    }
    for prefix in list_data_prefixes(shard) {
        assert!((0..16).any(|number| format_data_key(shard, Epoch(1), number * 8).starts_with(&prefix)));
    }
}

#[tokio::test(start_paused = true)]
async fn read_of_old_data_outlasts_two_stalls_with_one_hedge_delay() {
    for is_duplicated in [false, true] {
        let (store, _) = create_store([Fault::Hang, Fault::Hang]);
        let environment = Environment::create_seeded(1);
        let start_time = environment.get_monotonic_time();
        let options = ReadOptions { priority: ReadPriority::Normal, is_duplicated };
        store.get_object_with_options("data-0/1", options).await.unwrap();
        assert_eq!((environment.get_monotonic_time() - start_time).as_millis() / 100, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn late_reads_of_a_scan_leave_hedges_for_the_stalled_ones() {
    let mut stalled_counts = Vec::new();
    for priority in [ReadPriority::High, ReadPriority::Normal] {
        let mut latencies = Vec::new();
        for seed in 0..100 {
            let environment = Environment::create_seeded(seed);
            // A busy I/O thread makes a tenth of the reads exceed the initial hedge delay.
            let profile = LatencyProfile { maximum: Duration::from_millis(385), ..LatencyProfile::CLOUD };
            let store = Store::new(
                environment.clone(),
                Arc::new(MemoryBackend::new().with_latency(environment.clone(), profile)),
            );
            // One prefix exceeds its concurrency, so some reads start after the fastest responses.
            let keys: Vec<_> = (0..500).map(|number| format!("data-{}/{number}", number % 5 % 4)).collect();
            let (start_time, options) =
                (environment.get_monotonic_time(), ReadOptions { priority, is_duplicated: false });
            join_all(keys.iter().map(|key| store.get_object_with_options(key, options))).await;
            latencies.push((environment.get_monotonic_time() - start_time).as_millis());
        }
        latencies.sort_unstable();
        stalled_counts.push(latencies.iter().filter(|&&latency| latency > 1_000).count());
        println!("{priority:?}: median {} ms, stalled rounds {stalled_counts:?}", latencies[50]);
    }
    assert!(stalled_counts[1] * 5 < stalled_counts[0], "{stalled_counts:?}");
}

#[test]
fn stream_uses_any_two_usable_prefixes_and_prefers_adjacent_ones() {
    use dunlin_store::layout::*;
    for (mask, random) in (0..16_u8).flat_map(|mask| [0, 1 << 32, 6, u64::MAX].map(|random| (mask, random))) {
        let stream = choose_stream_id(random, |index| mask >> index & 1 == 1);
        assert_eq!(stream.is_some(), mask.count_ones() >= 2);
        let Some(stream) = stream else { continue };
        let used_mask: u8 =
            list_stripes(stream).map(|stripe| 1 << get_log_prefix_index(stream, stripe)).sum();
        assert_eq!((used_mask & mask).count_ones(), 2);
        assert_eq!(stream.0 >> 64 == 2, [0b0101, 0b1010].contains(&mask));
        assert_eq!(parse_key(&format_slot_key(stream, 3)), Some(ParsedKey::Slot { stream, slot: 3 }));
        assert_eq!(parse_key(&format_seal_key(stream, 1)), Some(ParsedKey::Seal { stream, stripe: 1 }));
    }
}
