//! Compiles the JSON of a pipeline.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_json::{Json, Node, ObjectReader};
use dunlin_pattern::Strictness;

use crate::condition::Condition;
use crate::processors::{Compiler, SourceField, Transform, compile_transform};
use crate::removal::Removals;
use crate::template::Template;

const MAX_PIPELINE_BYTES: usize = 512 << 10;

pub struct Pipeline {
    pub(crate) processors: Vec<Processor>,
    pub(crate) on_failure: Vec<Processor>,
    pub(crate) removals: Removals,
}

pub(crate) struct Processor {
    pub pipeline_name: Arc<str>,
    pub type_name: String,
    pub tag: Option<String>,
    pub description: Option<String>,
    pub condition: Option<Condition>,
    pub ignores_failure: bool,
    /// See `Transform::redacts_in_place`.
    pub redacts_in_place: bool,
    pub on_failure: Vec<Processor>,
    pub operation: Operation,
}

pub(crate) enum Operation {
    Transform(Box<dyn Transform>),
    Drop,
    /// With `changes_other_fields`, `processor` may remove or overwrite text outside the collection.
    ForEach {
        source: SourceField,
        processor: Box<Processor>,
        changes_other_fields: bool,
    },
    Pipeline {
        name: Template,
        ignores_missing: bool,
    },
}

impl Pipeline {
    pub fn compile(name: &str, json: &[u8]) -> Result<Self> {
        Self::compile_with(name, json, Strictness::Exact)
    }

    fn compile_with(name: &str, json: &[u8], strictness: Strictness) -> Result<Self> {
        if json.len() > MAX_PIPELINE_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "the pipeline exceeds the limit of {MAX_PIPELINE_BYTES} bytes"
            ));
        }
        let compiler = &mut Compiler {
            pipeline_name: name.into(),
            strictness,
            pattern_bytes: 0,
            removals: Removals::default(),
        };
        Node::from_root(&Json::parse(json)?).read_object_with(|options| {
            options.ignore_keys(&["description", "version", "_meta", "deprecated"]);
            let processors =
                options.require_node("processors")?.read_list(|node| read_processor(node, compiler))?;
            let on_failure = take_on_failure(options, compiler)?;
            Ok(Self { processors, on_failure, removals: std::mem::take(&mut compiler.removals) })
        })
    }
}

fn take_on_failure(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Vec<Processor>> {
    match options.take_node("on_failure") {
        Some(node) if node.iterate_elements().len() == 0 => {
            Err(node.create_invalid_error("the list is empty"))
        }
        Some(node) => node.read_list(|node| read_processor(node, compiler)),
        None => Ok(Vec::new()),
    }
}

fn read_processor(node: Node, compiler: &mut Compiler) -> Result<Processor> {
    let (type_name, options) = node.read_object()?.take_only_member("processor")?;
    options.read_object_with(|options| {
        let operation = match type_name {
            "drop" => Operation::Drop,
            "foreach" => {
                let (source, outer_removals) =
                    (SourceField::take_from(options)?, std::mem::take(&mut compiler.removals));
                let processor = Box::new(read_processor(options.require_node("processor")?, compiler)?);
                let inner_removals = std::mem::replace(&mut compiler.removals, outer_removals);
                let changes_other_fields = !inner_removals.is_empty();
                compiler.removals.merge_from(inner_removals);
                Operation::ForEach { source, processor, changes_other_fields }
            }
            "pipeline" => Operation::Pipeline {
                name: Template::read(options.require_node("name")?)?,
                ignores_missing: options.take_flag("ignore_missing_pipeline")?,
            },
            _ => Operation::Transform(compile_transform(type_name, options, compiler)?),
        };
        compiler.removals.parses_json |= type_name == "json";
        match &operation {
            Operation::Transform(transform) => transform.record_removals(&mut compiler.removals),
            Operation::Pipeline { name, ignores_missing } => {
                compiler.removals.record_call(name.get_literal(), *ignores_missing)
            }
            Operation::Drop => compiler.removals.record_filter(None),
            Operation::ForEach { source, .. } => compiler.removals.record_filter(source.name.get_literal()),
        }
        Ok(Processor {
            pipeline_name: compiler.pipeline_name.clone(),
            type_name: type_name.to_owned(),
            tag: options.take_value("tag", Node::read_string)?,
            description: options.take_value("description", Node::read_string)?,
            condition: options.take_value("if", |node| Condition::read(node, compiler))?,
            ignores_failure: options.take_flag("ignore_failure")?,
            on_failure: take_on_failure(options, compiler)?,
            redacts_in_place: matches!(&operation, Operation::Transform(transform) if transform.redacts_in_place()),
            operation,
        })
    })
}

struct StoredPipeline {
    source: Bytes,
    compiled: OnceLock<Pipeline>,
}

/// Pipelines by name. Each is compiled when it is first used.
#[derive(Default)]
pub struct PipelineSet(BTreeMap<String, Arc<StoredPipeline>>);

impl PipelineSet {
    /// The set of `sources`, which shares the unchanged pipelines of this one.
    pub fn replace_sources(&self, sources: impl IntoIterator<Item = (String, Bytes)>) -> Self {
        let create_entry = |(name, source): (String, Bytes)| {
            let unchanged = self.0.get(&name).filter(|stored| stored.source == source).cloned();
            let create_stored =
                || StoredPipeline { source: Bytes::copy_from_slice(&source), compiled: OnceLock::new() };
            (name, unchanged.unwrap_or_else(|| Arc::new(create_stored())))
        };
        Self(sources.into_iter().map(create_entry).collect())
    }

    /// In name order.
    pub fn list_sources(&self) -> impl Iterator<Item = (&str, &Bytes)> {
        self.0.iter().map(|(name, stored)| (name.as_str(), &stored.source))
    }

    pub fn has_pipeline(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn get_pipeline(&self, name: &str) -> Result<&Pipeline> {
        let stored = self.0.get(name).ok_or_else(|| Self::create_missing_error(name))?;
        // An error is not kept, since a cancelled request causes one too.
        match stored.compiled.get() {
            Some(pipeline) => Ok(pipeline),
            None => match Pipeline::compile_with(name, &stored.source, Strictness::Stored) {
                Ok(pipeline) => Ok(stored.compiled.get_or_init(|| pipeline)),
                Err(error) if error.kind.is_transient() || error.kind == ErrorKind::Cancelled => Err(error),
                // An earlier release has accepted it. No handler catches this kind.
                Err(error) => {
                    Err(format_error!(Unsupported, "pipeline [{name:.255}] must be stored again: {error}"))
                }
            },
        }
    }

    pub fn create_missing_error(name: &str) -> dunlin_core::Error {
        format_error!(PipelineMissing, "pipeline with id [{name:.255}] does not exist")
    }
}
