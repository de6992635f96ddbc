//! Index lifecycle policies, of which only the time of deletion takes effect.
//!
//! Invariant: a policy's retention is never shorter than the time for which Elasticsearch keeps an index after its
//! rollover.

use std::time::Duration;

use dunlin_core::Result;
use dunlin_json::{Json, Node, read_duration};

/// Each phase with the actions that Elasticsearch allows in it.
const PHASES: [(&str, &str); 5] = [
    ("hot", "set_priority unfollow rollover readonly downsample shrink forcemerge searchable_snapshot"),
    ("warm", "set_priority unfollow readonly downsample allocate migrate shrink forcemerge"),
    ("cold", "set_priority unfollow readonly downsample searchable_snapshot allocate migrate freeze"),
    ("frozen", "unfollow searchable_snapshot"),
    ("delete", "wait_for_snapshot delete"),
];
const ROLLOVER_SIZE_CONDITIONS: [&str; 8] = [
    "max_docs",
    "max_primary_shard_docs",
    "max_primary_shard_size",
    "max_size",
    "min_docs",
    "min_primary_shard_docs",
    "min_primary_shard_size",
    "min_size",
];

/// Refuses a new policy with a member that Elasticsearch refuses, or whose deletion depends on more than an age.
pub fn validate_lifecycle_policy(policy: Node) -> Result<()> {
    policy.read_object_with(|object| {
        object.ignore_keys(&["_meta", "deprecated"]);
        object.require_node("phases")?.read_object_with(|phases| {
            let mut has_snapshot = false;
            for (name, action_names) in PHASES {
                let Some(phase) = phases.take_node(name) else { continue };
                let actions = phase.read_object_with(|phase| {
                    phase.take_value("min_age", read_duration)?;
                    Ok(phase.take_value("actions", Node::read_members)?.unwrap_or_default())
                })?;
                if name == "delete" && actions.iter().all(|(action_name, _)| *action_name != "delete") {
                    return Err(phase.create_invalid_error("the delete phase must have the [delete] action"));
                }
                for (action_name, action) in actions {
                    if !action_names.split(' ').any(|allowed_name| allowed_name == action_name) {
                        let message = format_args!("invalid action [{action_name}] in phase [{name}]");
                        return Err(action.create_invalid_error(message));
                    }
                    has_snapshot |= action_name == "searchable_snapshot";
                    validate_action(action_name, action, has_snapshot)?;
                }
            }
            Ok(())
        })
    })?;
    match read_policy_retention(policy) {
        Some(0) => Err(policy.create_unsupported_error("a delete phase without a [min_age]")),
        _ => Ok(()),
    }
}

fn validate_action(name: &str, action: Node, has_snapshot: bool) -> Result<()> {
    let mut parameters = action.read_object()?;
    match name {
        "wait_for_snapshot" => return Err(action.create_unsupported_error("[wait_for_snapshot]")),
        "delete" => {
            let is_deleted = parameters.take_value("delete_searchable_snapshot", Node::read_boolean)?;
            if has_snapshot && is_deleted == Some(false) {
                return Err(action.create_unsupported_error("[delete_searchable_snapshot: false]"));
            }
        }
        "rollover" => {
            parameters.ignore_keys(&ROLLOVER_SIZE_CONDITIONS);
            parameters.take_value("max_age", read_duration)?;
            parameters.take_value("min_age", read_duration)?;
        }
        // A misplaced age must not pass as a parameter without effect.
        _ if parameters.has_key("min_age") => {}
        _ => return Ok(()),
    }
    parameters.refuse_remaining()
}

fn find_member<'a>(node: Node<'a>, path: &[&str]) -> Option<Node<'a>> {
    path.iter().try_fold(node, |node, key| node.read_object().ok()?.take_node(key))
}

/// Phases run in order, and count their `min_age` from the rollover, which its own `min_age` delays. Without a
/// `min_age` in the delete phase, the rollover's `max_age` is what keeps lines.
fn read_policy_retention(policy: Node) -> Option<u64> {
    let actions = find_member(policy, &["phases", "delete", "actions"])?;
    if find_member(actions, &["delete"]).is_none() || find_member(actions, &["wait_for_snapshot"]).is_some() {
        return None;
    }
    let read_age =
        |path: &[&str]| find_member(policy, path).and_then(|age| read_duration(age).ok()).unwrap_or_default();
    let phase_ages @ [.., delete_age] = PHASES.map(|(name, _)| read_age(&["phases", name, "min_age"]));
    let [max_age, min_age] =
        ["max_age", "min_age"].map(|key| read_age(&["phases", "hot", "actions", "rollover", key]));
    let age = min_age + phase_ages.into_iter().max().unwrap_or_default();
    Some(round_up_to_seconds(if delete_age.is_zero() { age.max(max_age) } else { age }))
}

/// The retention of the policy `source` in seconds, or `None` if it never deletes. It also reads stored policies
/// that [`validate_lifecycle_policy`] refuses.
pub fn parse_policy_retention(source: &[u8]) -> Result<Option<u64>> {
    Ok(read_policy_retention(Node::from_root(&Json::parse(source)?)))
}

/// Rounds up, so that no retention is shorter than was asked.
pub fn round_up_to_seconds(duration: Duration) -> u64 {
    duration.as_secs() + u64::from(duration.subsec_nanos() > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_SECONDS: u64 = 86_400;

    fn parse_phases(phases: &str) -> Result<Option<u64>> {
        let source = format!(r#"{{"_meta":{{"a":1}},"phases":{{{phases}}}}}"#);
        validate_lifecycle_policy(Node::from_root(&Json::parse(source.as_bytes())?))?;
        parse_policy_retention(source.as_bytes())
    }

    #[test]
    fn deletes_after_the_latest_phase() {
        let rollover = r#""hot":{"min_age":"0ms","actions":{"rollover":{"max_age":"1d","max_size":"50gb"}}}"#;
        let create_deletion = |age| format!(r#""delete":{{"min_age":"{age}","actions":{{"delete":{{}}}}}}"#);
        for (phases, expected) in [
            (rollover.to_owned(), None),
            (format!("{rollover},{}", create_deletion("7d")), Some(7 * DAY_SECONDS)),
            (format!("{rollover},{}", create_deletion("0ms")), Some(DAY_SECONDS)),
            (
                format!(r#"{rollover},"cold":{{"min_age":"90d"}},{}"#, create_deletion("0ms")),
                Some(90 * DAY_SECONDS),
            ),
            (format!(r#""warm":{{"min_age":"9d"}},{}"#, create_deletion("2d")), Some(9 * DAY_SECONDS)),
            (
                format!(r#"{rollover},"warm":{{"min_age":"1h"}},{}"#, create_deletion("0ms")),
                Some(DAY_SECONDS),
            ),
            (
                format!(r#""hot":{{"actions":{{"rollover":{{"min_age":"3d"}}}}}},{}"#, create_deletion("2d")),
                Some(5 * DAY_SECONDS),
            ),
            (create_deletion("1500ms"), Some(2)),
        ] {
            assert_eq!(parse_phases(&phases).unwrap(), expected, "{phases}");
        }
    }

    #[test]
    fn refuses_members_that_would_be_ignored() {
        for (phases, cause) in [
            (r#""deleted":{}"#, "[deleted]"),
            (r#""delete":{"min_age":"9d","actions":{}}"#, "[delete] action"),
            (r#""delete":{"min-age":"9d","actions":{"delete":{}}}"#, "[min-age]"),
            (r#""delete":{"min_age":"9","actions":{"delete":{}}}"#, "time value"),
            (r#""delete":{"actions":{"delete":{"min_age":"9d"}}}"#, "[min_age]"),
            (r#""delete":{"actions":{"delete":{}}}"#, "[min_age]"),
            (r#""delete":{"min_age":"9d","actions":{"delete":null}}"#, "object"),
            (r#""cold":{"min_age":"9d","actions":{"delete":{}}}"#, "invalid action [delete]"),
            (r#""cold":{"actions":{"readonly":{"min_age":"9d"}}}"#, "[min_age]"),
            (r#""hot":{"actions":{"rollover":{"maxage":"9d"}}}"#, "[maxage]"),
            (
                r#""delete":{"min_age":"9d","actions":{"wait_for_snapshot":{"policy":"a"},"delete":{}}}"#,
                "[wait_for_snapshot]",
            ),
            (
                r#""cold":{"actions":{"searchable_snapshot":{}}},
                "delete":{"min_age":"9d","actions":{"delete":{"delete_searchable_snapshot":false}}}"#,
                "delete_searchable_snapshot",
            ),
        ] {
            let message = parse_phases(phases).unwrap_err().to_string();
            assert!(message.contains(cause), "{phases}: {message}");
        }
    }
}
