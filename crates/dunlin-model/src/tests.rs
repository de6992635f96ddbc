use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

use crate::*;

fn create_model(slot_counts: [u8; 3], foreign_slot_count: u8, stripe_count: u8) -> OwnershipModel {
    OwnershipModel {
        window: 2,
        slot_counts,
        foreign_slot_count,
        list_page_size: 1,
        stripe_count,
        has_waiting_commits: false,
        defect: None,
    }
}

fn create_checker(model: OwnershipModel) -> CheckerBuilder<OwnershipModel> {
    model.checker().threads(std::thread::available_parallelism().map_or(1, usize::from))
}

fn check_protocol(slot_counts: [u8; 3], foreign_slot_count: u8, stripe_count: u8) {
    check_model(create_model(slot_counts, foreign_slot_count, stripe_count));
}

fn check_model(model: OwnershipModel) {
    let slot_counts = model.slot_counts;
    let checker = create_checker(model.clone()).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_no_discovery(NO_UNMARKED_LOG);
    checker.assert_no_discovery(NO_LOST_WRITE);
    checker.assert_no_discovery(NO_MISSING_OBJECT);
    if slot_counts[0] > 1 && slot_counts[1] > 0 {
        checker.assert_properties();
    }
}

#[test]
fn two_writers_lose_no_acknowledged_record() {
    check_protocol([2, 1, 0], 0, 2);
}

#[test]
fn truncation_by_other_shards_loses_no_acknowledged_record() {
    check_protocol([4, 0, 0], 3, 1);
    check_protocol([3, 0, 0], 2, 2);
}

#[test]
fn truncation_of_a_full_window_in_two_stripes_loses_no_acknowledged_record() {
    check_protocol([4, 0, 0], 3, 2);
}

#[test]
fn abandoned_commit_loses_no_acknowledged_record() {
    check_model(OwnershipModel { has_waiting_commits: true, ..create_model([2, 0, 0], 0, 2) });
}

#[test]
#[ignore = "takes several minutes of CPU time"]
fn larger_models_lose_no_acknowledged_record() {
    check_protocol([4, 1, 0], 0, 1);
    check_protocol([4, 1, 0], 3, 1);
    check_protocol([2, 1, 1], 0, 2);
    check_model(OwnershipModel { has_waiting_commits: true, ..create_model([2, 1, 0], 0, 2) });
}

#[test]
fn removing_any_rule_violates_a_property() {
    use Defect::*;
    for (defect, slot_counts, foreign_slot_count) in [
        (FewerFencesThanWindow, [2, 0, 0], 0),
        (FenceAboveOtherFences, [2, 0, 0], 0),
        (ListBeforeSeal, [4, 0, 0], 3),
        (ListFromUnwrittenSlot, [4, 0, 0], 3),
        (ListOneStripe, [4, 0, 0], 3),
        (DeleteHighestSlot, [3, 0, 0], 2),
        (DeleteWithoutOwnershipCheck, [4, 0, 0], 3),
        (DeleteFences, [1, 1, 0], 0),
        (DeleteBeforeCommitIsConfirmed, [2, 0, 0], 0),
        (ResumeAfterUndecidedRelease, [1, 0, 0], 0),
        (ReleaseOmitsUnconfirmedRecords, [1, 0, 0], 0),
        (SwapWithoutFencingNewOwner, [1, 1, 0], 0),
        (ClaimForgetsEarlierStreams, [1, 0, 0], 0),
        (SweepNamedStream, [1, 0, 0], 0),
        (ReleaseOmitsAbandonedCommit, [1, 0, 0], 0),
        (ClaimForgetsUnsampledEpoch, [1, 0, 0], 0),
    ] {
        let builder = create_checker(OwnershipModel {
            has_waiting_commits: defect == ReleaseOmitsAbandonedCommit,
            defect: Some(defect),
            ..create_model(slot_counts, foreign_slot_count, 2)
        });
        let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let violation = [NO_LOST_WRITE, NO_MISSING_OBJECT, NO_UNMARKED_LOG]
            .into_iter()
            .find_map(|name| Some((name, checker.discovery(name)?)));
        let (name, path) = violation.unwrap_or_else(|| panic!("{defect:?} violates no property"));
        println!("{defect:?} violates \"{name}\" in {} steps", path.into_actions().len());
    }
}
