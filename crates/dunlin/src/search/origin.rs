//! The fields that identify the host, pod and container that wrote a line.

use std::collections::BTreeSet;

use serde_json::value::RawValue;

use crate::json_members::{decode_value, flatten_members};

/// Objects in which shippers describe the writer of a line.
const WRITER_OBJECTS: &str = "agent attributes beat container docker fields host journald k8s kubernetes log pod \
                              resource syslog";
/// Objects that describe a request or its other party.
const REMOTE_OBJECTS: &str = "backend client database db dest destination dns dst err error exception header \
                              headers http net peer proxy redis remote req request res response target upstream \
                              uri url";
/// Objects that describe the subject of a line. They may also wrap a whole line, and then name its writer.
const SUBJECT_OBJECTS: &str = "alert event involvedobject object subject";

/// For each of host, pod and container, the fields of the lowest rank identify the writer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FieldRank {
    /// Such as `host.name`, `_HOSTNAME` or `kubernetes.pod_name`.
    Name,
    /// Such as `host.id` or `container_id`.
    Id,
    /// A name in an object of unknown meaning, such as `meta.host`.
    NestedName,
}

/// The rank of `path`, and whether it names a `host`, a `pod` or a `container`.
fn rank_field(path: &str) -> Option<(FieldRank, &'static str)> {
    let path = path.to_ascii_lowercase();
    let id_stem = path.strip_suffix("uid").or(path.strip_suffix("id"));
    let stem = id_stem.or(path.strip_suffix("name"));
    let stem = stem.map_or(&*path, |stem| stem.strip_suffix(['.', '_']).unwrap_or(stem));
    let mut words = stem.rsplit(['.', '_']);
    let last_word = words.next()?;
    let kind = ["host", "pod", "container"].into_iter().find(|kind| last_word == *kind)?;
    let is_listed = |names: &str, component| names.split(' ').any(|name| name == component);
    if words.all(|word| word.is_empty() || is_listed(WRITER_OBJECTS, word)) {
        return Some((if id_stem.is_some() { FieldRank::Id } else { FieldRank::Name }, kind));
    }
    let mut components = stem.rsplit('.');
    components.next().filter(|name| name.strip_prefix('_').unwrap_or(name) == kind)?;
    let is_remote = components.any(|component| is_listed(REMOTE_OBJECTS, component));
    (id_stem.is_none() && !is_remote).then_some((FieldRank::NestedName, kind))
}

fn is_uid_path(path: &str) -> bool {
    path.to_ascii_lowercase().ends_with("uid")
}

/// Whether `path` is flattened, such as `syslog_host`, or a `uid`. Several writers may share its value, so it outranks
/// only other supplementary paths and subject paths.
fn is_supplementary_path(path: &str) -> bool {
    let path = path.to_ascii_lowercase();
    let count_words =
        |name: &str| name.split('_').filter(|word| !matches!(*word, "" | "id" | "name")).count();
    !is_ambiguous_path(&path) && (is_uid_path(&path) || path.split('.').any(|name| count_words(name) > 1))
}

/// Whether `path` names a pod or a container directly in one of `SUBJECT_OBJECTS`, such as `event.pod`.
fn is_subject_path(path: &str) -> bool {
    let path = path.to_ascii_lowercase();
    let parent = path.strip_suffix(".name").unwrap_or(&path).rsplit('.').nth(1);
    matches!(rank_field(&path), Some((FieldRank::NestedName, "pod" | "container")))
        && SUBJECT_OBJECTS.split(' ').any(|name| Some(name) == parent)
}

/// Each path of `source` that has a rank, with each of its strings, numbers and booleans.
fn list_ranked_values(source: &str) -> Vec<((FieldRank, &'static str), String, String)> {
    let mut ranked_values = Vec::new();
    for (path, json) in flatten_members(source) {
        let Some(rank) = rank_field(&path) else { continue };
        let elements = serde_json::from_str::<Vec<&RawValue>>(json)
            .map_or_else(|_| vec![json], |elements| elements.into_iter().map(RawValue::get).collect());
        let scalars = elements.into_iter().filter(|element| !element.starts_with(['[', '{', 'n']));
        ranked_values.extend(scalars.map(|scalar| (rank, path.clone(), decode_value(scalar))));
    }
    ranked_values
}

/// The paths and values that identify the writer of `source`.
pub fn list_origin_values(source: &str) -> Vec<(String, String)> {
    let ranked_values = list_ranked_values(source);
    // An empty value or `-` names no writer, so it replaces no other field.
    let mut nonempty_values = ranked_values.iter().filter(|(.., value)| !matches!(&**value, "" | "-"));
    let ranks = BTreeSet::from_iter(nonempty_values.clone().map(|(rank, path, _)| {
        (*rank, is_supplementary_path(path), path.to_ascii_lowercase().contains("agent"))
    }));
    let is_outranked = |(rank, kind): (FieldRank, &str), path: &str| {
        ranks.iter().any(|&(other, is_supplementary, is_collector)| {
            other.0 < rank
                && other.1 == kind
                && (!is_supplementary
                    || is_supplementary_path(path)
                    || (!is_collector && is_subject_path(path)))
        })
    };
    // A pod or a container's id implies its host, so a field such as `nginx.host` adds nothing.
    let implies_host = nonempty_values.any(|(rank, path, _)| match rank {
        (FieldRank::Name | FieldRank::Id, "pod") => true,
        // `container.uid` may be a user id.
        (FieldRank::Id, "container") => !is_uid_path(path),
        _ => false,
    });
    let selected_values = ranked_values
        .into_iter()
        .filter(|(rank, path, _)| !is_outranked(*rank, path))
        .filter(|(rank, ..)| !implies_host || *rank != (FieldRank::NestedName, "host"));
    selected_values.map(|(_, path, value)| (path, value)).collect()
}

/// Whether `path` could name either the writer or a peer.
pub fn is_ambiguous_path(path: &str) -> bool {
    matches!(rank_field(path), Some((FieldRank::NestedName, _)))
}

/// Whether `source` has all of `origin_values`, which are from [`list_origin_values`].
pub fn has_origin_values(source: &str, origin_values: &[(String, String)]) -> bool {
    let values: Vec<_> =
        list_ranked_values(source).into_iter().map(|(_, path, value)| (path, value)).collect();
    origin_values.iter().all(|value| values.contains(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origin_values_identify_only_the_writer() {
        for (source, expected_values) in [
            (r#"{"hostname":"a","err":{"hostname":"b"},"smtp.host":"c"}"#, "hostname=a"),
            (r#"{"req":{"headers":{"host":"b"}},"db.host":"c"}"#, ""),
            (r#"{"meta":{"host":"a"},"db":{"host":"b"}}"#, "meta.host=a"),
            (
                r#"{"_HOSTNAME":"a","kubernetes":{"pod_name":"p","pod_id":"1"}}"#,
                "_HOSTNAME=a kubernetes.pod_name=p",
            ),
            (r#"{"resource":{"attributes":{"k8s.pod.name":"p"}}}"#, "resource.attributes.k8s.pod.name=p"),
            (r#"{"host":"a","labels":{"pod":"p"}}"#, "host=a labels.pod=p"),
            (r#"{"pod":"","meta.host":"a"}"#, "pod= meta.host=a"),
            (r#"{"host":"-","meta.host":"a"}"#, "host=- meta.host=a"),
            (r#"{"host":null,"container_id":"1"}"#, "container_id=1"),
            (r#"{"host":"a","container_id":"1"}"#, "host=a container_id=1"),
            (r#"{"kubernetes_pod_name":"p","http_host":"b","virtual_host":"c"}"#, "kubernetes_pod_name=p"),
            (r#"{"k8s.pod.uid":"1","syslog_hostname":"a"}"#, "k8s.pod.uid=1 syslog_hostname=a"),
            (r#"{"k8s_container_name":"c","container_id":"1"}"#, "k8s_container_name=c container_id=1"),
            (r#"{"syslog_host":"r","app_meta":{"host":"a"}}"#, "syslog_host=r app_meta.host=a"),
            (r#"{"log_host":"r","host_id":"1","remote_host":"b"}"#, "log_host=r host_id=1"),
            (r#"{"container":{"uid":1000},"meta":{"host":"a"}}"#, "container.uid=1000 meta.host=a"),
            (r#"{"k8s_pod_name":"p","k8s_pod_id":"1","nginx.host":"b"}"#, "k8s_pod_name=p"),
            (r#"{"k8s.pod.name":"p","k8s.pod.uid":"1"}"#, "k8s.pod.name=p"),
            (r#"{"k8s_pod_name":"p","event":{"pod":{"name":"q"}}}"#, "k8s_pod_name=p"),
            (r#"{"docker_container_id":"1","alert.container_name":"c"}"#, "docker_container_id=1"),
            (r#"{"agent_pod_name":"p","event.pod":"q"}"#, "agent_pod_name=p event.pod=q"),
            (r#"{"k8s_pod_name":"p","event.labels.pod":"q"}"#, "k8s_pod_name=p event.labels.pod=q"),
            (
                r#"{"syslog_host":"r","event":{"host":"a","pod":"q"}}"#,
                "syslog_host=r event.host=a event.pod=q",
            ),
            (r#"{"host":["a", 2, null]}"#, "host=a host=2"),
        ] {
            let values = list_origin_values(source);
            assert!(has_origin_values(source, &values));
            let texts: Vec<_> = values.iter().map(|(path, value)| format!("{path}={value}")).collect();
            assert_eq!(texts.join(" "), expected_values);
        }
    }
}
