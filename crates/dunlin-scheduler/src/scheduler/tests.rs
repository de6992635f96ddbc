use dunlin_core::ErrorKind;
use futures::FutureExt;
use futures::future::join_all;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_scheduler(config: SchedulerConfig) -> Arc<Scheduler> {
    Scheduler::new(Environment::create_seeded(1), &config)
}

/// Uses `slice_count` slices of 1 ms and returns the time from admission to the end.
async fn run_search(scheduler: &Arc<Scheduler>, tenant: u64, slice_count: u32) -> Result<Duration> {
    run_prioritized_search(scheduler, (tenant, SearchPriority::default()), slice_count).await
}

async fn run_prioritized_search(
    scheduler: &Arc<Scheduler>,
    (tenant, priority): (u64, SearchPriority),
    slice_count: u32,
) -> Result<Duration> {
    let ticket = scheduler.admit_search(tenant, priority)?;
    ticket.admit_work(MILLISECOND * slice_count)?;
    let mut slot = InlineSlot::new(&ticket);
    for _ in 0..slice_count {
        slot.acquire().await;
        scheduler.environment.sleep(MILLISECOND).await;
    }
    slot.release();
    ticket.mark_finished();
    Ok(scheduler.environment.get_monotonic_time() - ticket.arrival_time)
}

/// A scan of 20 segments, whose estimate is far too low. Returns `None` if its client times out after 10 s.
async fn run_scan(scheduler: &Arc<Scheduler>, tenant: u64, cost_seconds: u32) -> Option<Result<()>> {
    let scan = async {
        let ticket = scheduler.admit_search(tenant, SearchPriority::default())?;
        ticket.admit_work(MILLISECOND * 40)?;
        for _ in 0..20 {
            let _slot = ticket.acquire_slot(Lane::Pool).await;
            scheduler.environment.sleep(MILLISECOND * 50 * cost_seconds).await;
        }
        ticket.mark_finished();
        Ok(())
    };
    scheduler.environment.run_with_timeout(Duration::from_secs(10), scan).await
}

async fn run_later<T>(scheduler: &Scheduler, delay: Duration, future: impl Future<Output = T>) -> T {
    scheduler.environment.sleep(delay).await;
    future.await
}

#[tokio::test(start_paused = true)]
async fn bystander_does_not_wait_behind_a_busy_tenant() {
    let scheduler = create_scheduler(SchedulerConfig::default());
    let busy = join_all((0..200).map(|_| run_search(&scheduler, 1, 1)));
    let bystander = run_later(&scheduler, MILLISECOND * 20, run_search(&scheduler, 2, 2));
    let (busy, bystander) = futures::join!(busy, bystander);
    assert!(busy.iter().all(Result::is_ok));
    assert!(bystander.unwrap() <= MILLISECOND * 6);
}

#[tokio::test(start_paused = true)]
async fn short_search_overtakes_scans_of_its_own_tenant() {
    let scheduler = create_scheduler(SchedulerConfig::default());
    let scans = join_all((0..10).map(|_| run_search(&scheduler, 1, 100)));
    let short = run_later(&scheduler, MILLISECOND * 200, run_search(&scheduler, 1, 3));
    let (scans, short) = futures::join!(scans, short);
    assert!(scans.iter().all(Result::is_ok));
    assert!(short.unwrap() <= MILLISECOND * 5);
}

#[tokio::test(start_paused = true)]
async fn overload_is_refused_without_losing_throughput() {
    let scheduler = create_scheduler(SchedulerConfig::default());
    // 5 s at three times the capacity of 500 searches a second.
    let searches = (0..7_500)
        .map(|index| run_later(&scheduler, MILLISECOND * 2 * index / 3, run_search(&scheduler, 1, 2)));
    let (served, refused): (Vec<_>, Vec<_>) = join_all(searches).await.into_iter().partition(Result::is_ok);
    assert!(refused.iter().all(|result| result.as_ref().unwrap_err().kind == ErrorKind::Overloaded));
    assert!((2_450..4_500).contains(&served.len()), "{} served", served.len());
    assert!(served.into_iter().flatten().max().unwrap() < SchedulerConfig::default().max_queue_delay * 4);
}

#[tokio::test(start_paused = true)]
async fn lasting_overload_queues_briefly() {
    let scheduler = create_scheduler(SchedulerConfig::default());
    let search_at =
        |number: u64| run_later(&scheduler, Duration::from_millis(number / 3), run_search(&scheduler, 1, 1));
    let results = join_all((0..30_000).map(search_at)).await;
    let list_durations = |second: usize| results[second * 3_000..][..3_000].iter().flatten();
    assert!(list_durations(1).max() > Some(&Duration::from_millis(900)));
    assert!(list_durations(9).max() < Some(&Duration::from_millis(400)), "{:?}", list_durations(9).max());
    assert!(results.iter().flatten().count() >= 10_000);
}

#[tokio::test(start_paused = true)]
async fn overload_of_scans_keeps_its_goodput() {
    for (scans_per_second, tenant_count, cost_seconds) in [(2, 1, 1), (10, 1, 1), (10, 20, 1), (3, 1, 4)] {
        let scheduler = &create_scheduler(SchedulerConfig::default());
        let scans = (0..300 * scans_per_second).map(|number| {
            run_later(
                scheduler,
                Duration::from_millis(number * 1_000 / scans_per_second),
                run_scan(scheduler, number % tenant_count, cost_seconds),
            )
        });
        let short_searches = (0..300)
            .map(|second| run_later(scheduler, Duration::from_secs(second), run_search(scheduler, 0, 1)));
        let (scans, short_searches) = futures::join!(join_all(scans), join_all(short_searches));
        let finished_count = scans.iter().flatten().flatten().count();
        assert!(
            finished_count as u32 * cost_seconds >= 240,
            "{finished_count} at {scans_per_second} a second from {tenant_count} tenants"
        );
        assert!(scans[scans.len() / 2..].iter().all(Option::is_some), "an admitted scan timed out");
        assert!(short_searches.iter().all(Result::is_ok));
    }
}

#[tokio::test(start_paused = true)]
async fn burst_of_one_second_is_admitted_whole_and_refuses_no_other_tenant() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    for (search_count, slice_count) in [(5_000, 1), (30, 300)] {
        run_search(scheduler, 1, slice_count).await.unwrap();
        let searches = (0..search_count).map(|number| {
            run_later(
                scheduler,
                Duration::from_secs(1) * number / search_count,
                run_search(scheduler, 1, slice_count),
            )
        });
        let search_later =
            |tenant| run_later(scheduler, Duration::from_secs(2), run_search(scheduler, tenant, slice_count));
        let (searches, own_search, other_search) =
            futures::join!(join_all(searches), search_later(1), search_later(2));
        assert!(searches.iter().all(Result::is_ok));
        assert_eq!((own_search.is_ok(), other_search.is_ok()), (false, true));
    }
}

#[tokio::test(start_paused = true)]
async fn searches_that_wait_for_bytes_refuse_no_other() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    let run_cold_search = async || {
        let ticket = scheduler.admit_search(1, SearchPriority::default())?;
        ticket.admit_work(MILLISECOND * 50)?;
        ticket.measure_phase(Phase::Load, scheduler.environment.sleep(Duration::from_secs(4))).await;
        Result::<()>::Ok(())
    };
    let searches = (0..3_000).map(|number| run_later(scheduler, MILLISECOND * 2 * number, run_cold_search()));
    assert!(join_all(searches).await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn one_tenant_cannot_take_every_admission() {
    let scheduler =
        create_scheduler(SchedulerConfig { max_admitted_searches: 16, ..SchedulerConfig::default() });
    let tickets: Vec<_> =
        (0..16).filter_map(|_| scheduler.admit_search(1, SearchPriority::default()).ok()).collect();
    assert_eq!(tickets.len(), 8);
    assert!(scheduler.admit_search(2, SearchPriority::default()).is_ok());
}

#[tokio::test(start_paused = true)]
async fn cancelled_waiters_release_their_slot() {
    let scheduler = create_scheduler(SchedulerConfig::default());
    let tickets = [1, 2, 3].map(|tenant| scheduler.admit_search(tenant, SearchPriority::default()).unwrap());
    let slot = tickets[0].acquire_slot(Lane::Inline).await;
    let mut granted = Box::pin(tickets[1].acquire_slot(Lane::Inline));
    let mut queued = Box::pin(tickets[2].acquire_slot(Lane::Inline));
    assert!(granted.as_mut().now_or_never().is_none() && queued.as_mut().now_or_never().is_none());
    assert!(tickets[0].acquire_slot(Lane::Pool).now_or_never().is_some());
    drop(slot);
    drop(queued);
    drop(granted);
    drop(tickets);
    let state = scheduler.state.lock();
    assert!(state.admitted_counts.is_empty());
    assert!(
        state
            .lanes
            .iter()
            .all(|lane| lane.taken_slot_count == 0 && lane.queues.is_empty() && lane.backlog.is_empty())
    );
}

#[tokio::test(start_paused = true)]
async fn slow_runtime_does_not_limit_searches_to_one_per_pass() {
    let scheduler = create_scheduler(SchedulerConfig::default());
    let tickets: Vec<_> =
        (0..500).map(|_| scheduler.admit_search(1, SearchPriority::default()).unwrap()).collect();
    let mut searches: Vec<_> =
        tickets.iter().map(|ticket| Box::pin(ticket.acquire_slot(Lane::Inline))).collect();
    let mut pass_count = 0;
    while !searches.is_empty() {
        // Polling against the queue's order defers each grant to the next pass, as a first-in, first-out runtime does.
        let mut slots = Vec::new();
        for index in (0..searches.len()).rev() {
            if let Some(slot) = tokio::task::unconstrained(searches[index].as_mut()).now_or_never() {
                slots.push(slot);
                drop(searches.remove(index));
            }
        }
        drop(slots);
        if pass_count == 0 {
            searches.reverse();
        }
        scheduler.environment.sleep(MILLISECOND * 50).await;
        pass_count += 1;
    }
    assert!(pass_count <= 15, "{pass_count} passes");
}

#[tokio::test(start_paused = true)]
async fn lasting_slow_runtime_bounds_the_searches_in_progress() {
    for (pass_time, expected_count) in [(MILLISECOND, 100), (MILLISECOND * 20, INITIAL_LIMIT_PER_CORE / 8)] {
        let scheduler = create_scheduler(SchedulerConfig::default());
        let (environment, ticket) =
            (&scheduler.environment, scheduler.admit_search(2, SearchPriority::default()).unwrap());
        let end_time = environment.get_monotonic_time() + STANDING_QUEUE_PERIOD * 2;
        while environment.get_monotonic_time() < end_time {
            let mut acquisition = Box::pin(ticket.acquire_slot(Lane::Inline));
            let slot = acquisition.as_mut().now_or_never();
            environment.sleep(if slot.is_some() { MILLISECOND } else { pass_time }).await;
            if slot.is_none() {
                let _slot = acquisition.await;
                environment.sleep(MILLISECOND).await;
            }
        }
        let tickets: Vec<_> =
            (0..100).filter_map(|_| scheduler.admit_search(1, SearchPriority::default()).ok()).collect();
        assert_eq!(tickets.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn standing_limit_lasts_through_an_overload_and_spares_a_small_tenant() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    // A search of one slice learns its size only when it has a slot, so it is never counted as work in progress.
    let run_unsized_search = async |tenant| {
        let ticket = scheduler.admit_search(tenant, SearchPriority::default())?;
        let _slot = ticket.acquire_slot(Lane::Inline).await;
        scheduler.environment.sleep(MILLISECOND).await;
        Result::<_>::Ok(scheduler.environment.get_monotonic_time() - ticket.arrival_time)
    };
    // The last 300 ms of each second have no arrivals, so a limited queue drains.
    let arrival_times =
        (0..45_000).map(|number| MILLISECOND * number / 3).filter(|time| time.subsec_millis() < 700);
    let flood = join_all(arrival_times.map(|time| run_later(scheduler, time, run_unsized_search(1))));
    let others = join_all(
        (0..150).map(|number| run_later(scheduler, MILLISECOND * 100 * number, run_unsized_search(2))),
    );
    // As when a stall has held one second of a small tenant's searches.
    let burst = join_all((0..60).map(|_| run_later(scheduler, MILLISECOND * 12_300, run_unsized_search(2))));
    let (flood, others, burst) = futures::join!(flood, others, burst);
    assert!(others.iter().chain(&burst).all(Result::is_ok));
    let max_duration = flood[flood.len() * 9 / 10..].iter().flatten().max().unwrap();
    assert!(*max_duration < MILLISECOND * 200, "{max_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn pool_job_does_not_wait_for_a_long_job_of_another_tenant() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    let run_job = async |tenant, duration| {
        let ticket = scheduler.admit_search(tenant, SearchPriority::default()).unwrap();
        let _slot = ticket.acquire_slot(Lane::Pool).await;
        scheduler.environment.sleep(duration).await;
        ticket.get_phase_time(Phase::Queue).as_millis()
    };
    let jobs = [(1, 1_000), (1, 1_000), (2, 10), (3, 10)]
        .map(|(tenant, count)| run_job(tenant, MILLISECOND * count));
    assert_eq!(join_all(jobs).await, [0, 1_000, 20, 30]);
}

#[tokio::test(start_paused = true)]
async fn sudden_overload_refuses_costly_repeats_and_spares_first_searches() {
    use SearchPriority::*;
    for slice_count in [2, 8, 40] {
        let scheduler = &create_scheduler(SchedulerConfig::default());
        // For 20 s, with this percentage of the capacity.
        let offer_load = |priority, slice_count: u32, percent: u32| {
            let interval = MILLISECOND * slice_count * 100 / percent;
            let search = move |number| {
                run_later(
                    scheduler,
                    interval * number,
                    run_prioritized_search(scheduler, (1, priority), slice_count),
                )
            };
            join_all((0..20_000 * percent / 100 / slice_count).map(search))
        };
        let (hits, aggregations, alerts, panels) = futures::join!(
            offer_load(FirstHits, slice_count, 45),
            offer_load(FirstAggregation, slice_count, 15),
            offer_load(CheapRepeat, 1, 5),
            offer_load(CostlyRepeat, slice_count, 135),
        );
        for results in [&hits, &aggregations, &alerts] {
            assert_eq!(results.iter().find(|result| result.is_err()), None, "{slice_count}");
        }
        let max_duration = hits[hits.len() / 4..].iter().flatten().max().unwrap();
        assert!(*max_duration < Duration::from_secs(1), "{slice_count}: {max_duration:?}");
        let served_percent = panels.iter().flatten().count() * 135 / panels.len();
        assert!((30..50).contains(&served_percent), "{slice_count}: {served_percent}%");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_of_first_searches_starves_no_repeat() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    let offer_load = |priority, interval: Duration, count| {
        join_all((0..count).map(move |number| {
            run_later(scheduler, interval * number, run_prioritized_search(scheduler, (1, priority), 3))
        }))
    };
    let (hits, panels) = futures::join!(
        offer_load(SearchPriority::FirstHits, MILLISECOND, 20_000),
        offer_load(SearchPriority::CostlyRepeat, MILLISECOND * 100, 200)
    );
    assert!(hits[10_000..].iter().flatten().max() < Some(&Duration::from_secs(1)));
    for period in panels.chunks(40).skip(2) {
        assert!(period.iter().flatten().count() >= period.len() / 2, "{period:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_that_shrinks_is_no_overload() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    // As after a failover: 800 ms of work at once, beside 75% of the capacity.
    let backlog =
        join_all((0..400).map(|_| run_later(scheduler, MILLISECOND * 500, run_search(scheduler, 1, 2))));
    let searches =
        (0..2_500).map(|number| run_later(scheduler, MILLISECOND * 4 * number, run_search(scheduler, 1, 3)));
    let (backlog, searches) = futures::join!(backlog, join_all(searches));
    assert!(backlog.iter().chain(&searches).all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn one_scan_among_the_leaves_of_bounded_searches_causes_no_refusal() {
    for is_bounded in [false, true] {
        let scheduler = create_scheduler(SchedulerConfig::default());
        let admit_leaf = || {
            let ticket = scheduler.admit_leaf_request(1, SearchPriority::default())?;
            ticket.set_bounded(is_bounded);
            ticket.admit_work(MILLISECOND).map(|()| ticket)
        };
        let tickets = Vec::from_iter((0..40).map(|_| admit_leaf().unwrap()));
        for _ in 0..4 {
            let _slot = tickets[0].acquire_slot(Lane::Pool).await;
            scheduler.environment.sleep(MILLISECOND * 500).await;
        }
        assert_eq!(admit_leaf().is_ok(), is_bounded);
    }
}

/// Two searchers get 1.5 times their capacity for 1 s. A search has two steps of 2 ms with a call between them, and is hedged to
/// the other searcher after 40 ms. Returns the steps that ran, and the longest search.
async fn run_hedged_burst(marks_hedges: bool) -> (usize, Duration) {
    let environment = &Environment::create_seeded(1);
    let schedulers = [(); 2].map(|()| Scheduler::new(environment.clone(), &SchedulerConfig::default()));
    let step_count = AtomicUsize::new(0);
    let run_attempt = async |number: u32, is_hedge: bool| {
        let ticket = schedulers[number as usize % 2].admit_search(1, SearchPriority::default()).unwrap();
        let ticket = ticket.with_hedge(is_hedge && marks_hedges);
        for _ in 0..2 {
            let slot = ticket.acquire_slot(Lane::Inline).await;
            step_count.fetch_add(1, Ordering::Relaxed);
            environment.sleep(MILLISECOND * 2).await;
            drop(slot);
            environment.sleep(MILLISECOND * 60).await;
        }
    };
    let run_hedged = async |number: u32| {
        environment.sleep(MILLISECOND * number * 4 / 3).await;
        let start_time = environment.get_monotonic_time();
        tokio::select! {
            biased;
            () = run_attempt(number, false) => {}
            () = run_later(&schedulers[0], MILLISECOND * 40, run_attempt(number + 1, true)) => {}
        }
        environment.get_monotonic_time() - start_time
    };
    let max_duration = join_all((0..750).map(run_hedged)).await.into_iter().max().unwrap();
    (step_count.into_inner(), max_duration)
}

#[tokio::test(start_paused = true)]
async fn hedges_add_no_work_to_saturated_searchers() {
    let [unmarked, marked] = [run_hedged_burst(false).await, run_hedged_burst(true).await];
    assert!(unmarked.0 > 2_200 && marked.0 < 1_600, "{unmarked:?} {marked:?}");
}

#[tokio::test]
async fn each_of_several_cores_has_a_second_search_ready() {
    let scheduler = Scheduler::new(Environment::create_production(), &SchedulerConfig::default());
    let (core_count, ticket) = (
        scheduler.environment.get_core_count(),
        scheduler.admit_search(1, SearchPriority::default()).unwrap(),
    );
    let slots = Vec::from_iter(std::iter::from_fn(|| ticket.acquire_slot(Lane::Inline).now_or_never()));
    assert_eq!(slots.len(), if core_count == 1 { 1 } else { 2 * core_count });
}

#[tokio::test(start_paused = true)]
async fn scans_of_bounded_searches_are_refused_behind_a_long_queue() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    let run_leaf = async || {
        let ticket = scheduler.admit_leaf_request(1, SearchPriority::default())?;
        ticket.set_bounded(true);
        ticket.admit_work(MILLISECOND * 40)?;
        for _ in 0..20 {
            let _slot = ticket.acquire_slot(Lane::Pool).await;
            scheduler.environment.sleep(MILLISECOND * 50).await;
        }
        ticket.mark_finished();
        Result::<_>::Ok(scheduler.environment.get_monotonic_time() - ticket.arrival_time)
    };
    let leaves =
        join_all((0..125).map(|number| run_later(scheduler, MILLISECOND * 400 * number, run_leaf()))).await;
    let durations = Vec::from_iter(leaves.into_iter().flatten());
    assert!(
        durations.len() >= 45 && durations.iter().all(|duration| duration.as_secs() < 9),
        "{durations:?}"
    );
}

/// Without API keys each index is a tenant. The overload lasts 15 s, and is followed by half of the capacity.
#[tokio::test(start_paused = true)]
async fn overload_by_many_tenants_has_a_short_queue_and_ends_with_the_load() {
    for is_leaf in [false, true] {
        let scheduler = &create_scheduler(SchedulerConfig::default());
        let run_request = async |number: u32| {
            let ticket =
                scheduler.admit_request(u64::from(number % 200), SearchPriority::FirstHits, is_leaf)?;
            ticket.admit_work(Duration::ZERO)?;
            ticket.measure_phase(Phase::View, scheduler.environment.sleep(MILLISECOND * 20)).await;
            let _slot = ticket.acquire_slot(Lane::Inline).await;
            scheduler.environment.sleep(MILLISECOND).await;
            Result::<_>::Ok(scheduler.environment.get_monotonic_time() - ticket.arrival_time)
        };
        let get_arrival_time =
            |number: u32| MILLISECOND * (number.min(30_000) / 2 + number.saturating_sub(30_000) * 2);
        let results = join_all(
            (0..35_000).map(|number| run_later(scheduler, get_arrival_time(number), run_request(number))),
        )
        .await;
        let durations = Vec::from_iter(results[20_000..30_000].iter().flatten());
        let (answer_count, max_millis) = (durations.len(), durations.iter().max().unwrap().as_millis());
        assert!(
            answer_count > 4_500 && max_millis < if is_leaf { 1_000 } else { 600 },
            "{answer_count} in {max_millis} ms"
        );
        assert!(results[31_500..].iter().all(Result::is_ok));
    }
}

#[tokio::test(start_paused = true)]
async fn restarts_share_one_budget_which_an_overload_lowers() {
    let scheduler = create_scheduler(SchedulerConfig::default());
    let count_restarts = || {
        let ticket = scheduler.admit_search(1, SearchPriority::default()).unwrap();
        (0..100).take_while(|_| ticket.admit_restart().is_ok()).count()
    };
    assert_eq!(count_restarts(), MAX_RESTART_COUNT);
    scheduler.state.lock().limit.overload.record_refusal(scheduler.environment.get_monotonic_time());
    assert_eq!(count_restarts(), 1);
}

#[tokio::test(start_paused = true)]
async fn periodic_bursts_are_admitted_whole_soon_after_an_overload() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    join_all(
        (0..20_000).map(|number| run_later(scheduler, MILLISECOND * number / 2, run_search(scheduler, 1, 1))),
    )
    .await;
    for second in 1..10 {
        let bursts = join_all(
            (0..300).map(|_| run_later(scheduler, Duration::from_secs(1), run_search(scheduler, 1, 1))),
        );
        assert!(bursts.await.iter().all(Result::is_ok) || second < 5, "{second}");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_that_fills_a_pool_of_connections_is_refused_as_soon_as_a_growing_one() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    let start_time = scheduler.environment.get_monotonic_time();
    let run_client = async |_| {
        while run_search(scheduler, 1, 1).await.is_ok() {}
        scheduler.environment.get_monotonic_time() - start_time
    };
    let refusal_time = futures::future::select_all((0..512).map(run_client).map(Box::pin)).await.0;
    assert!((2_500..3_000).contains(&refusal_time.as_millis()), "{refusal_time:?}");
}

#[tokio::test(start_paused = true)]
async fn searches_that_wait_for_bytes_beside_busy_cores_start_no_overload_below_the_initial_limit() {
    let scheduler = &create_scheduler(SchedulerConfig::default());
    let run_busy_client = async |_| {
        for _ in 0..150 {
            let Ok(ticket) = scheduler.admit_search(1, SearchPriority::FirstHits) else { return };
            let _slot = ticket.acquire_slot(Lane::Inline).await;
            scheduler.environment.sleep(MILLISECOND * 3).await;
        }
    };
    let run_cold_search = async || {
        let ticket = scheduler.admit_search(1, SearchPriority::default())?;
        ticket.measure_phase(Phase::Load, scheduler.environment.sleep(Duration::from_secs(1))).await;
        Result::<()>::Ok(())
    };
    let searches =
        join_all((0..1_000).map(|number| run_later(scheduler, MILLISECOND * 8 * number, run_cold_search())));
    let (searches, _) = futures::join!(searches, join_all((0..20).map(run_busy_client)));
    assert!(searches.iter().all(Result::is_ok));
}
