//! Runs processors in order, with their conditions and failure handlers.

use bumpalo::Bump;
use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, Result, Timestamp, check_step, convert_to_nanoseconds, format_error};
use dunlin_json::JsonWriter;
use dunlin_pattern::{Captures, WorkBudget};

use crate::condition::Condition;
use crate::document::{
    Document, Metadata, check_length, create_assumption_error, create_field_error, create_unknown_field_error,
};
use crate::path::{Path, Root};
use crate::pipeline::{Operation, Pipeline, PipelineSet, Processor};
use crate::processors::SourceField;
use crate::value::Value;

/// Of `pipeline`, `foreach` and `on_failure` together.
const MAX_NESTING_DEPTH: usize = 64;
const STEPS_PER_PROCESSOR: usize = 16;
const STEPS_PER_FAILURE: usize = 256;
/// `json` is absent, since a redaction of one of its results would miss the unparsed text.
const EXTRACTING_PROCESSORS: [&str; 8] =
    ["convert", "csv", "date", "dissect", "grok", "kv", "uri_parts", "user_agent"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentKind {
    Whole,
    /// The `doc` of an update. A processor skips a field that it lacks, so that it changes no other stored field.
    Partial,
    /// A pipeline has failed on it, and runs again for its redactions. The failure of one of `EXTRACTING_PROCESSORS` is
    /// ignored, and the fields that it would have set are missing as in a partial document.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunOutcome {
    Unchanged,
    /// The new source was appended to the output.
    Changed,
    Dropped,
}

/// What one processor did.
#[derive(Debug)]
pub struct TraceEntry {
    pub type_name: String,
    pub tag: Option<String>,
    pub description: Option<String>,
    pub condition: Option<String>,
    pub status: TraceStatus,
    /// As [`PipelineRunner::simulate_pipeline`] returns it, after the processor.
    pub document: Vec<u8>,
}

#[derive(Debug, PartialEq)]
pub enum TraceStatus {
    Success,
    Skipped,
    Dropped,
    Failed(Error),
    FailureIgnored(Error),
}

/// Holds the buffers that the documents of one request share.
pub struct PipelineRunner<'a> {
    pub(crate) pipelines: &'a PipelineSet,
    /// `_ingest.timestamp`.
    timestamp: String,
    current_year: i16,
    arena: Bump,
    captures: Captures,
    step_count: usize,
    /// `Document::uncopied_fields` of the partial document's earlier pipelines.
    uncopied_fields: Vec<String>,
    /// The document that the partial one updates, if the caller has read it.
    stored_source: Option<Bytes>,
    /// See `mark_document_as_missing`.
    is_document_missing: bool,
}

/// Why the remaining processors do not run.
enum Interruption<'a> {
    Drop,
    Failure(Error, Option<&'a Processor>),
}

impl From<Error> for Interruption<'_> {
    fn from(error: Error) -> Self {
        Self::Failure(error, None)
    }
}

/// The result of some processors, and the final values of the fields that were set for them.
type FieldRun<'a, const COUNT: usize> = (Result<(), Interruption<'a>>, [Option<Value<'a>>; COUNT]);

struct Execution<'a> {
    document: Document<'a>,
    kind: DocumentKind,
    pipelines: &'a PipelineSet,
    /// The pipelines that `pipeline` processors have entered.
    active_names: Vec<&'a str>,
    depth: usize,
    /// The running processors are handlers of a failure that may not have happened.
    is_failure_assumed: bool,
    /// An assumed condition of the running processor, or of one that encloses it, is not true for the stored document.
    is_condition_unconfirmed: bool,
    is_document_missing: bool,
    trace: Option<&'a mut Vec<TraceEntry>>,
}

impl<'a> PipelineRunner<'a> {
    /// `pipelines` are those that the `pipeline` processor can call.
    pub fn new(pipelines: &'a PipelineSet, now: Timestamp) -> Self {
        let (timestamp, current_year, arena, captures, step_count, uncopied_fields) = Default::default();
        let mut runner = Self {
            pipelines,
            timestamp,
            current_year,
            arena,
            captures,
            step_count,
            uncopied_fields,
            stored_source: None,
            is_document_missing: false,
        };
        runner.set_time(now);
        runner
    }

    /// Until the next call, all runs on a partial document are for the same one. Without `stored_source`, a
    /// redaction whose condition reads a missing field fails with `Validation` if it would change that document.
    pub fn start_document(&mut self, stored_source: Option<Bytes>) {
        (self.stored_source, self.is_document_missing) = (stored_source, false);
        self.uncopied_fields.clear();
    }

    /// Follows `start_document` if the update's document does not exist, so that its `upsert` is stored instead of the
    /// partial one. Every assumed redaction still runs on that, since a concurrent request may create the document.
    pub fn mark_document_as_missing(&mut self) {
        (self.stored_source, self.is_document_missing) = (Some(Bytes::from_static(b"{}")), true);
    }

    /// The source that an update with `partial` as its `doc` makes of `stored`.
    pub fn merge_update(&mut self, stored: &[u8], partial: &[u8]) -> Result<Bytes> {
        self.arena.reset();
        self.step_count += stored.len() + partial.len();
        let (parse_source, mut output) = (|source| Value::parse(source, &self.arena, false), Vec::new());
        let merged = parse_source(stored)?.merge_update(&parse_source(partial)?)?;
        merged.write_json(&mut JsonWriter { output: &mut output });
        check_length(output.len()).map(|()| output.into())
    }

    /// Sets the time of ingestion.
    pub fn set_time(&mut self, now: Timestamp) {
        let now = jiff::Timestamp::from_nanosecond(convert_to_nanoseconds(now)).unwrap_or_default();
        (self.timestamp, self.current_year) =
            (now.to_string(), jiff::tz::Offset::UTC.to_datetime(now).year());
    }

    /// The steps of all runs so far. See [`WorkBudget`].
    pub fn get_step_count(&self) -> usize {
        self.step_count
    }

    /// Applies changes of `_index` and `_id` to `metadata`. Appends to `output` only with `RunOutcome::Changed`.
    pub fn run_pipeline(
        &mut self,
        pipeline: &Pipeline,
        source: &[u8],
        kind: DocumentKind,
        metadata: &mut Metadata,
        output: &mut Vec<u8>,
    ) -> Result<RunOutcome> {
        let outcome = self.execute(pipeline, (source, kind), metadata, None, |document| {
            if !document.changed_roots[Root::Source as usize] {
                return Ok(RunOutcome::Unchanged);
            }
            let start = output.len();
            document.write_root(Root::Source, output);
            check_length(output.len() - start)
                .inspect_err(|_| output.truncate(start))
                .map(|()| RunOutcome::Changed)
        });
        Ok(outcome?.unwrap_or(RunOutcome::Dropped))
    }

    /// Returns a JSON object with `_index`, `_id`, `_source` and `_ingest`, or `None` if the document was dropped.
    pub fn simulate_pipeline(
        &mut self,
        pipeline: &Pipeline,
        source: &[u8],
        mut metadata: Metadata,
        trace: Option<&mut Vec<TraceEntry>>,
    ) -> Result<Option<Vec<u8>>> {
        self.execute(pipeline, (source, DocumentKind::Whole), &mut metadata, trace, |document| {
            Ok(describe_document(document))
        })
    }

    fn execute<T>(
        &mut self,
        pipeline: &Pipeline,
        (source, kind): (&[u8], DocumentKind),
        metadata: &mut Metadata,
        trace: Option<&mut Vec<TraceEntry>>,
        read_result: impl FnOnce(&Document) -> Result<T>,
    ) -> Result<Option<T>> {
        check_length(source.len())?;
        self.arena.reset();
        let stored_source = self.stored_source.as_deref().filter(|_| kind == DocumentKind::Partial);
        let byte_count = source.len() + stored_source.map_or(0, <[u8]>::len);
        self.step_count += byte_count;
        let (arena, mut budget) = (&self.arena, WorkBudget::from_input_length(byte_count));
        let source @ Value::Object(_) = Value::parse(source, arena, false)? else {
            return Err(format_error!(InvalidDocument, "the document is not a JSON object"));
        };
        let texts = [("_index", Some(&metadata.index)), ("_id", metadata.id.as_ref())];
        let members =
            texts.into_iter().filter_map(|(key, text)| Some((key, Value::String(arena.alloc_str(text?)))));
        let document = Document {
            roots: [
                source,
                Value::Object(members.collect()),
                Value::Object(vec![("timestamp", Value::String(&self.timestamp))]),
            ],
            arena,
            budget: &mut budget,
            captures: &mut self.captures,
            current_year: self.current_year,
            is_partial: kind != DocumentKind::Whole,
            stored_source: stored_source.map(|source| Value::parse(source, arena, false)).transpose()?,
            is_condition_assumed: false,
            uncopied_fields: match kind {
                DocumentKind::Partial => {
                    self.uncopied_fields.drain(..).map(|name| &*arena.alloc_str(&name)).collect()
                }
                _ => Vec::new(),
            },
            dotted_sources: Vec::new(),
            assumed_keys: Vec::new(),
            has_skipped_failure: false,
            changed_roots: [false; 3],
            added_bytes: 0,
        };
        let mut execution = Execution {
            document,
            kind,
            pipelines: self.pipelines,
            active_names: Vec::new(),
            depth: 0,
            is_failure_assumed: false,
            is_condition_unconfirmed: false,
            is_document_missing: self.is_document_missing,
            trace,
        };
        let result = match execution.run_pipeline(pipeline) {
            Ok(()) => execution
                .document
                .update_metadata(metadata)
                .and_then(|()| read_result(&execution.document))
                .map(Some),
            Err(Interruption::Drop) => Ok(None),
            Err(Interruption::Failure(error, None)) => Err(error),
            Err(Interruption::Failure(error, Some(Processor { type_name, tag, .. }))) => {
                let tag = tag.as_ref().map(|tag| format!(" with tag [{tag:.255}]")).unwrap_or_default();
                Err(error.add_context(format_args!("processor [{type_name}]{tag}")))
            }
        };
        self.uncopied_fields.extend(execution.document.uncopied_fields.iter().map(|&name| name.to_owned()));
        self.step_count += budget.get_step_count();
        result
    }
}

fn describe_document(document: &Document) -> Vec<u8> {
    let mut output = Vec::new();
    document.write_root(Root::Metadata, &mut output);
    output.pop();
    for (key, root) in [("_source", Root::Source), ("_ingest", Root::Ingest)] {
        JsonWriter { output: &mut output }.write_key(key);
        document.write_root(root, &mut output);
    }
    output.push(b'}');
    output
}

pub(crate) fn is_catchable(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::InvalidArgument | ErrorKind::InvalidDocument | ErrorKind::PipelineMissing)
}

impl<'a> Execution<'a> {
    fn run_pipeline(&mut self, pipeline: &'a Pipeline) -> Result<(), Interruption<'a>> {
        let has_earlier_failure = std::mem::take(&mut self.document.has_skipped_failure);
        let result = self.run_processors(&pipeline.processors);
        let result = self.handle_failure(result, &pipeline.on_failure);
        self.document.has_skipped_failure |= has_earlier_failure;
        result
    }

    fn run_processors(&mut self, processors: &'a [Processor]) -> Result<(), Interruption<'a>> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(format_error!(
                LimitExceeded,
                "processors are nested more than {MAX_NESTING_DEPTH} deep"
            )
            .into());
        }
        self.depth += 1;
        let outer_flags = (self.document.is_condition_assumed, self.is_condition_unconfirmed);
        let result = processors.iter().try_for_each(|processor| {
            (self.document.is_condition_assumed, self.is_condition_unconfirmed) = outer_flags;
            match self.evaluate_condition(processor) {
                Ok(true) => self.run_with_handlers(processor),
                Ok(false) => Ok(self.record_status(processor, TraceStatus::Skipped)?),
                // The processor's own handlers do not catch it, which would skip a redaction.
                Err(error) => {
                    self.record_status(processor, TraceStatus::Failed(error.clone()))?;
                    Err(Interruption::Failure(error, Some(processor)))
                }
            }
        });
        self.depth -= 1;
        (self.document.is_condition_assumed, self.is_condition_unconfirmed) = outer_flags;
        result
    }

    fn evaluate_condition(&mut self, processor: &'a Processor) -> Result<bool> {
        self.document.budget.charge_steps(STEPS_PER_PROCESSOR)?;
        match (&processor.operation, &processor.condition) {
            (Operation::Drop, _) if self.kind == DocumentKind::Partial => Ok(false),
            (_, Some(condition)) => {
                let is_outer_condition_assumed = std::mem::take(&mut self.document.is_condition_assumed);
                let result = condition.is_satisfied(&mut self.document);
                if self.document.is_condition_assumed
                    && !self.is_condition_unconfirmed
                    && !self.is_document_missing
                {
                    self.is_condition_unconfirmed = !self.confirm_condition(condition)?;
                }
                self.document.is_condition_assumed |= is_outer_condition_assumed;
                result
            }
            (_, None) => Ok(true),
        }
    }

    /// Whether `condition` is true for the stored document with the update merged into it. A false one must not skip its
    /// processor, since a pipeline may have changed or removed the stored field that it reads.
    fn confirm_condition(&mut self, condition: &'a Condition) -> Result<bool> {
        let (document, root) = (&mut self.document, Root::Source as usize);
        let Some(stored_source) = &document.stored_source else { return Ok(false) };
        document
            .budget
            .charge_steps(stored_source.measure_size().0 + document.roots[root].measure_size().0)?;
        check_step(1)?;
        let Ok(merged_source) = stored_source.merge_update(&document.roots[root]) else { return Ok(false) };
        let partial_source = std::mem::replace(&mut document.roots[root], merged_source);
        document.is_partial = false;
        let result = condition.is_satisfied(document);
        (document.roots[root], document.is_partial) = (partial_source, true);
        result.or_else(|error| if is_catchable(&error) { Ok(false) } else { Err(error) })
    }

    fn run_with_handlers(&mut self, processor: &'a Processor) -> Result<(), Interruption<'a>> {
        let has_earlier_failure = std::mem::take(&mut self.document.has_skipped_failure);
        let result = self.run_processor(processor);
        self.document.has_skipped_failure &= !processor.ignores_failure;
        let result = match result {
            Err(Interruption::Failure(error, origin)) => {
                let is_ignored = processor.ignores_failure && is_catchable(&error);
                if origin.is_none() {
                    let create_status =
                        if is_ignored { TraceStatus::FailureIgnored } else { TraceStatus::Failed };
                    self.record_status(processor, create_status(error.clone()))?;
                }
                match is_ignored {
                    true => Ok(self.document.budget.charge_steps(STEPS_PER_FAILURE)?),
                    false => Err(Interruption::Failure(error, origin.or(Some(processor)))),
                }
            }
            result => result,
        };
        let result = self.handle_failure(result, &processor.on_failure);
        self.document.has_skipped_failure |= has_earlier_failure;
        result
    }

    fn handle_failure(
        &mut self,
        result: Result<(), Interruption<'a>>,
        handlers: &'a [Processor],
    ) -> Result<(), Interruption<'a>> {
        match result {
            Err(Interruption::Failure(error, Some(origin)))
                if is_catchable(&error) && !handlers.is_empty() =>
            {
                let fields = [
                    ("_ingest.on_failure_message", Some(self.document.store_text(error.message)?)),
                    ("_ingest.on_failure_processor_type", Some(&origin.type_name)),
                    ("_ingest.on_failure_processor_tag", origin.tag.as_deref()),
                    ("_ingest.on_failure_pipeline", Some(&origin.pipeline_name)),
                ];
                let fields = fields.map(|(name, text)| (name, text.map_or(Value::Null, Value::String)));
                self.run_with_fields(handlers, fields)?.0
            }
            Ok(()) if self.document.has_skipped_failure && !handlers.is_empty() => {
                self.check_handlers(handlers)
            }
            result => result,
        }
    }

    /// Fails if `handlers` would change the source of a partial document, for which they may or may not have to run.
    fn check_handlers(&mut self, handlers: &'a [Processor]) -> Result<(), Interruption<'a>> {
        let metadata = self.document.roots[Root::Metadata as usize].clone();
        let is_failure_assumed = std::mem::replace(&mut self.is_failure_assumed, true);
        let is_condition_assumed = std::mem::replace(&mut self.document.is_condition_assumed, true);
        self.document.has_skipped_failure = false;
        let result = self.run_processors(handlers);
        (self.is_failure_assumed, self.document.is_condition_assumed) =
            (is_failure_assumed, is_condition_assumed);
        self.document.roots[Root::Metadata as usize] = metadata;
        result
    }

    /// Sets `fields` while `processors` run, and returns their final values, after a failure too.
    fn run_with_fields<const COUNT: usize>(
        &mut self,
        processors: &'a [Processor],
        fields: [(&'a str, Value<'a>); COUNT],
    ) -> Result<FieldRun<'a, COUNT>> {
        let mut fields = fields.map(|(name, value)| (Path::parse(name), Some(value)));
        let mut swap_values = |document: &mut Document<'a>| {
            fields.iter_mut().try_for_each(|(path, value)| {
                document.replace_value(*path, value.take()).map(|earlier| *value = earlier)
            })
        };
        swap_values(&mut self.document)?;
        let result = self.run_processors(processors);
        swap_values(&mut self.document)?;
        Ok((result, fields.map(|(_, value)| value)))
    }

    /// Under an assumed condition only a redaction may. An unconfirmed one, or a handler's, would silently drop a valid
    /// value of an update.
    fn may_change_document(&self, processor: &Processor) -> bool {
        !self.document.is_condition_assumed
            || !self.is_failure_assumed
                && match self.kind {
                    DocumentKind::Partial => {
                        !self.is_condition_unconfirmed
                            && (processor.type_name == "remove" || processor.redacts_in_place)
                    }
                    _ => processor.type_name == "remove",
                }
    }

    fn run_processor(&mut self, processor: &'a Processor) -> Result<(), Interruption<'a>> {
        let may_change = self.may_change_document(processor);
        let document = &mut self.document;
        match &processor.operation {
            // An addition hides no text.
            Operation::Transform(_) if self.is_failure_assumed && processor.type_name == "append" => {}
            // A change that the pipeline might not have made could overwrite a stored field, or hide text from a redaction.
            Operation::Transform(transform) if !may_change => {
                let changed_roots = std::mem::take(&mut document.changed_roots);
                let result = transform.transform_document(document);
                let [is_source_changed, _, is_element_changed] =
                    std::mem::replace(&mut document.changed_roots, changed_roots);
                if result.is_err() || is_source_changed || is_element_changed {
                    return Err(result
                        .err()
                        .filter(|error| !is_catchable(error))
                        .unwrap_or_else(create_assumption_error)
                        .into());
                }
            }
            Operation::Transform(transform) => match transform.transform_document(document) {
                Err(error)
                    if self.kind == DocumentKind::Failed
                        && is_catchable(&error)
                        && processor.on_failure.is_empty()
                        && EXTRACTING_PROCESSORS.contains(&processor.type_name.as_str()) => {}
                result => result?,
            },
            Operation::Drop => {
                self.record_status(processor, TraceStatus::Dropped)?;
                return Err(Interruption::Drop);
            }
            Operation::ForEach { source, processor: inner, changes_other_fields } => {
                let name = source.name.get_template();
                if *changes_other_fields && document.is_partial {
                    let rendered_name = name.render_text(document)?;
                    if document.is_unknown_variable(rendered_name)? {
                        return Err(create_unknown_field_error(name.get_source()).into());
                    }
                }
                let trace = self.trace.take();
                let result = self.run_for_each(source, std::slice::from_ref(inner));
                self.trace = trace;
                result.map_err(|interruption| match interruption {
                    Interruption::Failure(error, _) => error.into(),
                    Interruption::Drop => Interruption::Drop,
                })?;
            }
            Operation::Pipeline { name: template, ignores_missing } => {
                match template.render_text(document)? {
                    name if self.active_names.contains(&name) => {
                        return Err(format_error!(InvalidArgument, "pipeline [{name}] calls itself").into());
                    }
                    name if self.pipelines.has_pipeline(name) => {
                        let pipeline = self.pipelines.get_pipeline(name)?;
                        self.record_status(processor, TraceStatus::Success)?;
                        self.active_names.push(name);
                        let result = self.run_pipeline(pipeline);
                        self.active_names.pop();
                        return result;
                    }
                    _ if *ignores_missing => {}
                    _ => return Err(PipelineSet::create_missing_error(template.get_source()).into()),
                }
            }
        }
        Ok(self.record_status(processor, TraceStatus::Success)?)
    }

    fn run_for_each(
        &mut self,
        source: &'a SourceField,
        processors: &'a [Processor],
    ) -> Result<(), Interruption<'a>> {
        let Some((path, collection)) = source.copy_value(&mut self.document)? else { return Ok(()) };
        let spellings = self.document.list_spellings(path)?;
        if spellings.is_empty() {
            return self.visit_collection(path, collection, processors);
        }
        // A failure in one spelling must not skip the redaction of another.
        let mut result = Ok(());
        for path in spellings {
            if let Some(collection) = self.document.copy_value(path)?.filter(|value| *value != Value::Null) {
                match self.visit_collection(path, collection, processors) {
                    Err(Interruption::Failure(error, _)) if is_catchable(&error) => {
                        result = Err(error.into())
                    }
                    other_result => other_result?,
                }
            }
        }
        result
    }

    fn visit_collection(
        &mut self,
        path: Path<'a>,
        mut collection: Value<'a>,
        processors: &'a [Processor],
    ) -> Result<(), Interruption<'a>> {
        // The elements before a failure keep their changes, which may be redactions.
        let mut result = Ok(());
        match &mut collection {
            Value::Array(elements) => {
                for element in elements {
                    let value;
                    (result, [value]) =
                        self.run_with_fields(processors, [("_ingest._value", std::mem::take(element))])?;
                    *element = value.unwrap_or_default();
                    if result.is_err() {
                        break;
                    }
                }
            }
            Value::Object(members) => {
                for (key, value) in std::mem::take(members) {
                    let mut values = [Some(Value::String(key)), Some(value)];
                    if result.is_ok() {
                        let [key, value] = values.map(Option::unwrap_or_default);
                        (result, values) = self.run_with_fields(
                            processors,
                            [("_ingest._key", key), ("_ingest._value", value)],
                        )?;
                    }
                    if let [Some(Value::String(key)), value] = values
                        && !key.is_empty()
                    {
                        self.document.budget.charge_steps(members.len())?;
                        members.retain(|member| member.0 != key);
                        members.push((key, value.unwrap_or_default()));
                    }
                }
            }
            _ => return Err(create_field_error(path, "is neither an array nor an object").into()),
        }
        self.document.set_value(path, collection)?;
        result
    }

    #[inline]
    fn record_status(&mut self, processor: &Processor, status: TraceStatus) -> Result<()> {
        let Some(trace) = &mut self.trace else { return Ok(()) };
        let document = describe_document(&self.document);
        self.document.budget.charge_steps(document.len())?;
        trace.push(TraceEntry {
            type_name: processor.type_name.clone(),
            tag: processor.tag.clone(),
            description: processor.description.clone(),
            condition: processor.condition.as_ref().map(|condition| condition.source.clone()),
            status,
            document,
        });
        Ok(())
    }
}
