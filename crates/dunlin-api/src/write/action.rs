//! One write's options, from a bulk action line or from a URL, and the body of an update.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Epoch, Error, Result, SequenceNumber, format_error};
use dunlin_dsl::SourceFilter;
use dunlin_dsl::json::{Json, Node, ObjectReader, borrow_string, trim_body};
use dunlin_protocol::WriteCondition;
use dunlin_router::ItemAction;
use dunlin_segment::{decode_raw_key, list_first_raw_members};
use jiter::{Jiter, Peek};
use serde_json::value::RawValue;

use super::invalid_lines::is_json_after_escaping;
use super::non_finite::quote_non_finite_numbers;
use super::staged_item::PipelineStep;
use crate::transport::Request;

use crate::transport::response::create_validation_error;

/// Of the body of an update, which has about ten valid ones.
const MAX_UPDATE_MEMBER_COUNT: usize = 1_024;
/// Its members other than the documents. Their JSON tree takes up to 64 times as much.
const MAX_UPDATE_OPTION_BYTES: usize = 256 << 10;

/// These URL parameters mean the same as the members of an action line.
const MEMBER_PARAMETERS: [&str; 8] = [
    "routing",
    "if_seq_no",
    "if_primary_term",
    "version",
    "version_type",
    "op_type",
    "require_alias",
    "require_data_stream",
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ActionKind {
    #[default]
    Index,
    Create,
    Update,
    Delete,
}

impl ActionKind {
    pub const ALL: [Self; 4] = [Self::Index, Self::Create, Self::Update, Self::Delete];

    fn find(name: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|kind| kind.get_name().as_bytes() == name)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Index => "index",
            Self::Create => "create",
            Self::Update => "update",
            Self::Delete => "delete",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Action<'a> {
    pub kind: ActionKind,
    pub index: Option<Cow<'a, str>>,
    pub id: Option<String>,
    pub condition: WriteCondition,
    pub has_routing: bool,
    pub pipeline: PipelineStep,
    pub requires_alias: bool,
    pub requires_data_stream: bool,
    /// For an update: what to return of the resulting document.
    pub source_filter: Option<Arc<SourceFilter>>,
    /// The sender reads no item errors, so the action is repaired where another sender's would fail.
    pub is_repairable: bool,
    /// Fails this action only.
    pub error: Option<Box<Error>>,
}

impl<'a> Action<'a> {
    /// The options of the URL. They are those of a single write, or the defaults of a bulk's actions.
    pub fn read_url(request: &Request, kind: ActionKind) -> Result<Action<'static>> {
        let mut action = Action {
            kind,
            index: request.index.map(|index| index.to_owned().into()),
            id: request.name.map(str::to_owned),
            source_filter: SourceFilter::from_parameters(request.parameters).map(Arc::new),
            is_repairable: request.write_policy.repairs_invalid_lines,
            ..Action::default()
        };
        let read_member = |name: &'static str| {
            let value = request.find_parameter(name)?;
            Some((
                name.into(),
                Json::from_text(if value.is_empty() && name.starts_with("require") { "true" } else { value }),
            ))
        };
        let members = Json::Object(MEMBER_PARAMETERS.into_iter().filter_map(read_member).collect());
        Node::from_root(&members).read_object_with(|object| action.take_members(object))?;
        Ok(action)
    }

    /// Applies an action line over `self`. Fails only if the kind of action is unknown.
    pub fn read_line(&mut self, line: &'a [u8]) -> Result<()> {
        // The full parser overwrites all that the other may have set.
        match self.read_plain_line(line).or_else(|| self.read_unescaped_line(line)) {
            Some(()) => Ok(()),
            None => self.read_any_line(line),
        }
    }

    /// rsyslog does not escape the values of an action line, so a quote or a backslash in one makes it invalid JSON.
    /// A value ends at a quote and a comma.
    fn read_unescaped_line(&mut self, line: &'a [u8]) -> Option<()> {
        let text = str::from_utf8(line).ok().filter(|_| self.is_repairable && Json::parse(line).is_err())?;
        let (kind, members) = split_rsyslog_action(text)?;
        let values = members.trim_end().strip_suffix(r#""}}"#)?;
        let mut parts = values.split(r#"","#);
        let (index, mut id, mut is_id_whole) = (parts.next(), None, true);
        self.pipeline = PipelineStep::Default;
        for part in parts {
            let member = part.trim_start().strip_prefix('"').and_then(|member| member.split_once(r#"":"#));
            match member.and_then(|(key, value)| Some((key, value.trim_start().strip_prefix('"')?))) {
                Some(("pipeline", name)) => self.pipeline = PipelineStep::from_name(name),
                Some(("_id", value)) => id = Some(value.to_owned()),
                Some(("_type" | "_parent", _)) => {}
                _ => is_id_whole = false,
            }
        }
        (self.kind, self.index, self.id) = (kind, index.map(Cow::from), id.filter(|_| is_id_whole));
        Some(())
    }

    /// Reads the lines that shippers send without building a tree. `None` leaves a line to the full parser.
    fn read_plain_line(&mut self, line: &'a [u8]) -> Option<()> {
        let (mut parser, text) = (Jiter::new(line), str::from_utf8(line).ok()?);
        self.kind = ActionKind::find(parser.next_object_bytes().ok()??)?;
        let find_member =
            |key: &[u8]| [&b"_index"[..], b"_id", b"_type", b"routing"].iter().position(|name| *name == key);
        let (mut next_member, mut seen_members) = (parser.next_object_bytes().ok()?.map(find_member), 0);
        while let Some(member) = next_member {
            let member = member.filter(|member| seen_members & 1 << member == 0)?;
            seen_members |= 1 << member;
            match (parser.peek().ok()?, member) {
                (Peek::Null, _) => parser.known_null().ok()?,
                (Peek::String, 0) => self.index = Some(borrow_string(text, parser.known_str().ok()?)),
                (Peek::String, 1) => self.id = Some(parser.known_str().ok()?.to_owned()),
                (Peek::String, 3) => self.has_routing = !parser.known_str().ok()?.is_empty(),
                (Peek::String, _) => drop(parser.known_str().ok()?),
                _ => return None,
            }
            next_member = parser.next_key_bytes().ok()?.map(find_member);
        }
        parser.next_key_bytes().ok()?.is_none().then(|| parser.finish().ok())?
    }

    fn read_any_line(&mut self, line: &[u8]) -> Result<()> {
        let json = match Json::parse(line) {
            Ok(json) => json,
            Err(error) => {
                // Such as invalid UTF-8 or half of a surrogate pair in `_id`. The lines that follow can still be paired.
                let text = String::from_utf8_lossy(trim_body(line));
                let members = list_first_raw_members(text.as_bytes(), 2).unwrap_or_default();
                let [(key, _)] = members[..] else { return Err(error) };
                let Some(kind) = ActionKind::find(decode_raw_key(key).as_bytes()) else { return Err(error) };
                (self.kind, self.error) = (kind, Some(Box::new(error)));
                return Ok(());
            }
        };
        let root = Node::from_root(&json);
        let members = root.read_members()?;
        let (name, node) = match members[..] {
            // Elasticsearch 8 ignores members after the action, and winston-elasticsearch sends one.
            [first, ref others @ ..]
                if first.1.is_object()
                    && others.iter().all(|(key, _)| ActionKind::find(key.as_bytes()).is_none()) =>
            {
                first
            }
            _ => root.read_object()?.take_only_member("action")?,
        };
        self.kind = ActionKind::find(name.as_bytes()).ok_or_else(|| {
            format_error!(
                InvalidArgument,
                "expected one of [create, delete, index, update] but found [{name:.100}]"
            )
        })?;
        match node.read_object_with(|object| self.take_members(object)) {
            // That is more likely a document without its action.
            Err(error) if members.len() > 1 => return Err(error),
            result => self.error = result.err().map(Box::new),
        }
        Ok(())
    }

    /// After an error, the members that were read stay set, so that the item's error can name them.
    fn take_members(&mut self, object: &mut ObjectReader) -> Result<()> {
        self.index = object.take_value("_index", Node::read_string)?.map(Cow::from).or(self.index.take());
        self.id = object.take_value("_id", Node::read_string)?.or(self.id.take());
        for key in ["routing", "_routing"] {
            self.has_routing = object
                .take_value(key, Node::read_text)?
                .map_or(self.has_routing, |routing| !routing.is_empty());
        }
        // An owner applies an update atomically.
        object.ignore_keys(&["_type", "retry_on_conflict", "_retry_on_conflict"]);
        if self.is_repairable {
            object.ignore_keys(&["_parent"]);
        }
        match object.take_value("op_type", Node::read_text)? {
            Some("create") if self.kind == ActionKind::Index => self.kind = ActionKind::Create,
            Some(name) if name != self.kind.get_name() => {
                return Err(format_error!(
                    InvalidArgument,
                    "[op_type] cannot be [{name}] for [{}]",
                    self.kind.get_name()
                ));
            }
            _ => {}
        }
        if let Some(name) = object.take_value("pipeline", Node::read_text)? {
            self.pipeline = PipelineStep::from_name(name);
        }
        object.refuse_enabled(&["dynamic_templates"])?;
        self.requires_alias =
            object.take_value("require_alias", Node::read_boolean)?.unwrap_or(self.requires_alias);
        self.requires_data_stream = object
            .take_value("require_data_stream", Node::read_boolean)?
            .unwrap_or(self.requires_data_stream);
        self.source_filter =
            object.take_value("_source", read_source_filter)?.map(Arc::new).or(self.source_filter.take());
        self.condition = take_condition(object, self.kind)?;
        Ok(())
    }

    /// Returns the item's action and source, given the document or the body of an update.
    pub fn read_body(&mut self, body: Bytes) -> Result<(ItemAction, Bytes)> {
        let quoted_body = quote_non_finite_numbers(body.clone());
        // A line that stays invalid is stored as it was sent.
        let is_text =
            self.is_repairable && quoted_body.len() != body.len() && !is_json_after_escaping(&quoted_body);
        let body = if is_text { body } else { quoted_body };
        match self.kind {
            ActionKind::Index => Ok((ItemAction::Index, body)),
            ActionKind::Create => Ok((ItemAction::Create, body)),
            ActionKind::Delete => Ok((ItemAction::Delete, body)),
            ActionKind::Update => self.read_update(&body),
        }
    }

    fn read_update(&mut self, body: &Bytes) -> Result<(ItemAction, Bytes)> {
        // The documents stay raw, so that they keep their bytes and have a document's limits, not a query's.
        let mut members = BTreeMap::new();
        for (key, value) in list_first_raw_members(body, MAX_UPDATE_MEMBER_COUNT + 1)
            .map_err(|error| format_error!(Parsing, "the update is not a JSON object: {error}"))?
        {
            if members.insert(decode_raw_key(key), value).is_some() {
                return Err(format_error!(Parsing, "the key {:.100} is repeated in the update", key.get()));
            }
        }
        let options = members.iter().filter(|(key, _)| !matches!(key.as_str(), "doc" | "upsert"));
        let option_bytes: usize = options.map(|(key, value)| key.len() + value.get().len()).sum();
        if members.len() > MAX_UPDATE_MEMBER_COUNT || option_bytes > MAX_UPDATE_OPTION_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "the update exceeds the limit of {MAX_UPDATE_MEMBER_COUNT} members, or of {MAX_UPDATE_OPTION_BYTES} bytes outside [doc] and [upsert]"
            ));
        }
        let mut take_document = |key| {
            members
                .remove(key)
                .filter(|raw| raw.get() != "null")
                .map(|raw| body.slice_ref(raw.get().as_bytes()))
        };
        let (document, upsert) = (take_document("doc"), take_document("upsert"));
        let parse_member =
            |(key, raw): (String, _)| Ok((key.into(), Json::parse(RawValue::get(raw).as_bytes())?));
        let options = Json::Object(members.into_iter().map(parse_member).collect::<Result<_>>()?);
        let (is_own_upsert, detect_noop) = Node::from_root(&options).read_object_with(|object| {
            object.refuse_enabled(&["script", "scripted_upsert"])?;
            self.source_filter =
                object.take_value("_source", read_source_filter)?.map(Arc::new).or(self.source_filter.take());
            if object.has_key("if_seq_no") {
                self.condition = take_condition(object, self.kind)?;
            }
            Ok((
                object.take_flag("doc_as_upsert")?,
                object.take_value("detect_noop", Node::read_boolean)?.unwrap_or(true),
            ))
        })?;
        let document = document.ok_or_else(|| create_validation_error("script or doc is missing"))?;
        let upsert = if is_own_upsert { Some(document.clone()) } else { upsert };
        if upsert.is_some() && self.condition != WriteCondition::None {
            return Err(create_validation_error("compare and write operations can not be used with upsert"));
        }
        Ok((ItemAction::Update { upsert, detect_noop }, document))
    }
}

/// Returns the kind, and the text from the value of `_index` on, if `text` starts like an action line of rsyslog.
pub(super) fn split_rsyslog_action(text: &str) -> Option<(ActionKind, &str)> {
    let read_kind = |kind: ActionKind| {
        let members =
            text.strip_prefix(r#"{""#)?.strip_prefix(kind.get_name())?.strip_prefix(r#"":{"_index":"#)?;
        Some((kind, members.trim_start().strip_prefix('"')?))
    };
    read_kind(ActionKind::Index).or_else(|| read_kind(ActionKind::Create))
}

pub(crate) fn read_source_filter(node: Node) -> Result<SourceFilter> {
    SourceFilter::parse(&crate::admin::serialize_node(node))
}

fn take_condition(object: &mut ObjectReader, kind: ActionKind) -> Result<WriteCondition> {
    let last_write = (object.take_integer("if_seq_no")?, object.take_integer("if_primary_term")?);
    let version = (object.take_integer("version")?, object.take_value("version_type", Node::read_text)?);
    let condition = match (last_write, version) {
        ((None, None), (None, None | Some("internal"))) => return Ok(WriteCondition::None),
        _ if kind == ActionKind::Create => {
            Err("create operations only support internal versioning. use index instead")
        }
        ((Some(sequence), Some(epoch)), (None, None | Some("internal"))) => {
            Ok(WriteCondition::LastWrite { sequence: SequenceNumber(sequence), epoch: Epoch(epoch) })
        }
        _ if kind == ActionKind::Update => {
            Err("the condition of an update is [if_seq_no] with [if_primary_term]")
        }
        ((None, None), (Some(version), Some("external" | "external_gt"))) => {
            Ok(WriteCondition::ExternalVersion(version))
        }
        ((None, None), (Some(version), Some("external_gte"))) => {
            Ok(WriteCondition::ExternalVersionOrEqual(version))
        }
        _ => Err(
            "a condition is either [if_seq_no] with [if_primary_term], or [version] with an external [version_type]",
        ),
    };
    condition.map_err(create_validation_error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_parser_agrees_with_full_parser_on_mutated_lines() {
        let lines = [
            r#"{"index":{"_index":"logs","_id":"a\"b\u00e9"}}"#,
            r#" {"create": {"_id":null, "_index":"l\u006fgs", "routing":null, "_type":"_doc"}} "#,
            r#"{"delete":{"_id":"1","_id":"2"}}"#,
            r#"{"update":{},"index":{}}"#,
        ];
        let mut plain_count = 0;
        for line in lines.map(str::as_bytes) {
            for (position, byte) in
                (0..line.len()).flat_map(|position| b"\"\\{},: 1x\xff".map(|byte| (position, byte)))
            {
                let mutated = [&line[..position], &[byte], &line[position + 1..]].concat();
                let (mut action, mut expected) = (Action::default(), Action::default());
                plain_count += usize::from(Action::default().read_plain_line(&mutated).is_some());
                let results = (action.read_line(&mutated), expected.read_any_line(&mutated));
                assert_eq!(results.0, results.1, "{}", mutated.escape_ascii());
                assert!(
                    results.0.is_err()
                        || action.error == expected.error && (action.error.is_some() || action == expected)
                );
            }
        }
        assert!(plain_count > 100);
    }
}
