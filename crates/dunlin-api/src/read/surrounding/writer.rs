//! Chooses the fields that identify the host, pod and container that wrote a line.
//!
//! A name only makes a field a candidate, and the nearby lines decide. No rule is exact, so a request can name the
//! fields instead. See `journal/surrounding-lines.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::value::RawValue;

use crate::json_members::{decode_value, flatten_members};

/// The texts of strings, numbers and booleans, by dotted path. No set is empty.
pub(super) type FieldValues = BTreeMap<String, BTreeSet<String>>;

pub(super) const MAX_FIELD_COUNT: usize = 16;
/// A path with one of these words names the other party of a request, or the subject of a line.
const OTHER_PARTY_WORDS: &str = "alert backend client database db dest destination dns dst err error event exception \
    header headers http involvedobject net object peer proxy redis remote req request res response subject target \
    upstream uri url virtual";
/// The words that can precede the writer's host in a path. Any service can be a peer, so no list of those is complete.
const OWN_HOST_WORDS: &str = "agent app application attributes beat computer container context ctx custom data device \
    docker extra fields host info instance k8s kubernetes labels local log logger machine mdc meta metadata my node \
    origin os pod process properties reporting resource self sender server service source src sys syslog system tags vm";

pub(super) fn list_field_values(source: &str, is_listed: impl Fn(&str) -> bool) -> FieldValues {
    let mut values = FieldValues::new();
    for (path, json) in flatten_members(source).into_iter().filter(|(path, _)| is_listed(path)) {
        let elements = serde_json::from_str::<Vec<&RawValue>>(json)
            .map_or_else(|_| vec![json], |elements| elements.into_iter().map(RawValue::get).collect());
        let scalars = elements.into_iter().filter(|element| !element.starts_with(['[', '{', 'n']));
        values.entry(path).or_default().extend(scalars.map(decode_value));
    }
    values.retain(|_, texts| !texts.is_empty());
    values
}

/// The words of `path`, in lower case and without a final `name`, `id` or `uid`.
fn split_words(path: &str) -> Vec<String> {
    let path = path.to_ascii_lowercase();
    let stem = ["name", "uid", "id"].iter().find_map(|suffix| path.strip_suffix(suffix)).unwrap_or(&path);
    stem.split(['.', '_']).filter(|word| !word.is_empty()).map(str::to_owned).collect()
}

fn is_candidate_path(path: &str) -> bool {
    let words = split_words(path);
    let is_listed = |list: &str, word: &str| list.split(' ').any(|listed_word| listed_word == word);
    let has_writer_name = match &words[..] {
        [.., prefix, word] if word == "host" => is_listed(OWN_HOST_WORDS, prefix),
        [.., word] => matches!(word.as_str(), "host" | "pod" | "container"),
        [] => false,
    };
    has_writer_name && !words.iter().any(|word| is_listed(OTHER_PARTY_WORDS, word))
}

/// The paths of `fields` that end in `last_word` and have a value other than a placeholder.
fn list_set_paths<'a>(fields: &'a FieldValues, last_word: &'a str) -> impl Iterator<Item = &'a String> {
    let set_fields =
        fields.iter().filter(|(_, texts)| texts.iter().any(|text| !matches!(&text[..], "" | "-")));
    set_fields
        .map(|(path, _)| path)
        .filter(move |path| split_words(path).last().is_some_and(|word| word == last_word))
}

/// Removes a container's id, which a restart can change, if `fields` identify the container without it.
///
/// A name is unique only within a pod or, if the runtime assigned it together with the id, within a host.
fn remove_redundant_container_ids(fields: &mut FieldValues) {
    let [has_pod, has_host] = ["pod", "host"].map(|word| list_set_paths(fields, word).next().is_some());
    let (id_paths, name_paths): (Vec<_>, Vec<_>) = list_set_paths(fields, "container")
        .cloned()
        .partition(|path| path.to_ascii_lowercase().ends_with("id"));
    for id_path in id_paths {
        if name_paths.iter().any(|path| has_pod || has_host && split_words(path) == split_words(&id_path)) {
            fields.remove(&id_path);
        }
    }
}

/// The fields of `source` that may name its writer.
pub(super) fn list_candidates(source: &str) -> FieldValues {
    let mut candidates = list_field_values(source, is_candidate_path);
    if candidates.is_empty() {
        // Without another writer, `event` is the envelope of the whole record, and not its subject.
        candidates =
            list_field_values(source, |path| path.strip_prefix("event.").is_some_and(is_candidate_path));
    }
    // A pod implies its host, so a field such as `server.host` beside one names another host.
    let has_pod = list_set_paths(&candidates, "pod").next().is_some();
    candidates
        .retain(|path, _| !(has_pod && matches!(&split_words(path)[..], [_, .., word] if word == "host")));
    candidates.into_iter().take(MAX_FIELD_COUNT).collect()
}

/// Keeps those of `candidates` that at least half of the nearby lines have. `sample` has the candidates of those lines.
///
/// A line that names its writer only in other fields has another format, and is not counted. Since `host` can be the writer
/// in one format and a peer in another, half of the lines with an equal value in another field must have the field too.
pub(super) fn select_writer_fields(candidates: &FieldValues, sample: &[FieldValues]) -> FieldValues {
    let is_frequent = |path: &str, is_counted: &dyn Fn(&FieldValues) -> bool| {
        let lines = sample.iter().filter(|line| is_counted(line));
        2 * lines.clone().filter(|line| line.contains_key(path)).count() >= lines.count()
    };
    let mut related_fields = candidates.clone();
    related_fields.retain(|path, _| {
        let is_related = |line: &FieldValues| {
            candidates.iter().any(|(other, texts)| other != path && line.get(other) == Some(texts))
        };
        sample.iter().any(|line| line.contains_key(path)) && is_frequent(path, &is_related)
    });
    let has_same_format =
        |line: &FieldValues| line.is_empty() || line.keys().any(|path| related_fields.contains_key(path));
    let mut writer_fields = related_fields.clone();
    writer_fields.retain(|path, _| is_frequent(path, &has_same_format));
    remove_redundant_container_ids(&mut writer_fields);
    writer_fields
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_paths(source: &str, nearby_sources: &[(&str, usize)]) -> String {
        let sample: Vec<_> =
            nearby_sources.iter().flat_map(|(source, count)| vec![list_candidates(source); *count]).collect();
        Vec::from_iter(select_writer_fields(&list_candidates(source), &sample).into_keys()).join(" ")
    }

    #[test]
    fn selects_hosts_pods_and_containers_of_the_writer() {
        for (source, expected_paths) in [
            (r#"{"hostname":"a","err":{"hostname":"b"},"level":"info"}"#, "hostname"),
            (r#"{"req":{"headers":{"host":"b"}},"db.host":"c"}"#, ""),
            (r#"{"meta":{"host":"a"},"db":{"host":"b"}}"#, "meta.host"),
            (r#"{"_HOSTNAME":"a","kubernetes":{"pod_name":"p"}}"#, "_HOSTNAME kubernetes.pod_name"),
            (r#"{"resource":{"attributes":{"k8s.pod.name":"p"}}}"#, "resource.attributes.k8s.pod.name"),
            (r#"{"pod":"","meta.host":"a"}"#, "meta.host pod"),
            (r#"{"host":null,"container_id":"1"}"#, "container_id"),
            (r#"{"k8s.pod.uid":"p","nginx.host":"b","event":{"pod":"q"}}"#, "k8s.pod.uid"),
            (r#"{"host":"a","labels":{"pod":"p"}}"#, "host labels.pod"),
            (r#"{"host":"-","meta.host":"a"}"#, "host meta.host"),
            (r#"{"host":"a","container_id":"1"}"#, "container_id host"),
            (r#"{"kubernetes_pod_name":"p","http_host":"b","virtual_host":"c"}"#, "kubernetes_pod_name"),
            (r#"{"k8s_container_name":"c","container_id":"1"}"#, "container_id k8s_container_name"),
            (r#"{"syslog_host":"r","app_meta":{"host":"a"}}"#, "app_meta.host syslog_host"),
            (r#"{"log_host":"r","host_id":"1","remote_host":"b"}"#, "host_id log_host"),
            (r#"{"container":{"uid":1000},"meta":{"host":"a"}}"#, "container.uid meta.host"),
            (r#"{"k8s_pod_name":"p","event":{"pod":{"name":"q"}}}"#, "k8s_pod_name"),
            (r#"{"docker_container_id":"1","alert.container_name":"c"}"#, "docker_container_id"),
            (r#"{"smtp.host":"b","ldap":{"hostname":"c"},"kafka_host":"d"}"#, ""),
            (r#"{"event":{"pod":"p","db":{"host":"b"}}}"#, "event.pod"),
            (r#"{"container":{"name":"c","id":"1"}}"#, "container.id container.name"),
            (r#"{"host":"a","container":{"name":"c","id":"1"}}"#, "container.name host"),
            (r#"{"host":"-","container_name":"c","container_id":"1"}"#, "container_id container_name host"),
            (r#"{"host":"a","container":{"name":"","id":"1"}}"#, "container.id container.name host"),
            (r#"{"_HOSTNAME":"a","CONTAINER_NAME":"c","CONTAINER_ID":"1"}"#, "CONTAINER_NAME _HOSTNAME"),
            (
                r#"{"k8s.pod.name":"p","k8s.container.name":"c","container.id":"1"}"#,
                "k8s.container.name k8s.pod.name",
            ),
            (r#"{"host":["a", 2, null],"http_host":"b","virtual_host":"c"}"#, "host"),
        ] {
            assert_eq!(select_paths(source, &[(source, 1)]), expected_paths, "{source}");
        }
    }

    #[test]
    fn keeps_container_id_if_the_host_is_a_peer() {
        let source = r#"{"container_name":"c","container_id":"1","host":"db.internal"}"#;
        let nearby_source = r#"{"container_name":"c","container_id":"2"}"#;
        assert_eq!(select_paths(source, &[(nearby_source, 20)]), "container_id container_name");
    }

    /// Expected failure: see `journal/bugs/context-misidentifies-writer.md`.
    #[test]
    #[should_panic(expected = "no field was selected")]
    fn selects_host_with_an_unknown_prefix() {
        let source = r#"{"acme.host":"a"}"#;
        assert_eq!(select_paths(source, &[(source, 1)]), "acme.host", "no field was selected");
    }

    #[test]
    fn ignores_fields_that_most_nearby_lines_lack() {
        let source = r#"{"hostname":"vm","host":"db.internal"}"#;
        let (own_line, other_line) = (r#"{"hostname":"vm"}"#, r#"{"host":"web-1"}"#);
        for (nearby_sources, expected_paths) in [
            (&[(own_line, 20)][..], "hostname"),
            (&[(own_line, 11), (source, 9)], "hostname"),
            (&[(own_line, 3), (other_line, 17)], "hostname"),
            (&[(r#"{"hostname":"other"}"#, 19), (source, 1)], "hostname"),
            (&[(r#"{"hostname":"other"}"#, 16), ("{}", 4)], "hostname"),
            (&[(source, 9), ("{}", 11)], ""),
            (&[(source, 20)], "host hostname"),
        ] {
            assert_eq!(select_paths(source, nearby_sources), expected_paths, "{nearby_sources:?}");
        }
    }
}
