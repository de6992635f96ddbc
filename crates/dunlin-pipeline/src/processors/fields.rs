//! `set`, `append`, `remove`, `rename`, `dot_expander` and `fail`.

use dunlin_core::{Result, format_error};
use dunlin_json::{Node, ObjectReader};

use super::{Compiler, SourceField, Transform, take_enabled_flag, take_name};
use crate::document::{Document, Insertion, create_field_error, create_unknown_field_error};
use crate::path::{FieldName, Path, Root};
use crate::removal::Removals;
use crate::template::ValueTemplate;
use crate::value::Value;

/// The option `value` or `copy_from`.
enum NewValue {
    Template(ValueTemplate),
    Copy(FieldName),
}

impl NewValue {
    fn take_from(options: &mut ObjectReader) -> Result<Self> {
        options.take_choice("media_type", &[("application/json", ())])?;
        match options.take_value("copy_from", FieldName::read)? {
            Some(name) => Ok(Self::Copy(name)),
            None => ValueTemplate::read(options.require_node("value")?).map(Self::Template),
        }
    }

    /// For a partial document: the fields of its source that the value reads, split into the present and the unknown ones.
    fn list_inputs<'a>(&'a self, document: &mut Document<'a>) -> Result<(Vec<&'a str>, Vec<&'a str>)> {
        let (mut names, mut present_names, mut unknown_names) = (Vec::new(), Vec::new(), Vec::new());
        match self {
            Self::Template(template) => template.collect_variables(&mut names),
            Self::Copy(name) => names.push(name.get_template().render_text(document)?),
        }
        for name in names.into_iter().filter(|name| Path::parse(name).root == Root::Source) {
            match document.is_unknown_variable(name)? {
                true => unknown_names.push(name),
                false => present_names.push(name),
            }
        }
        Ok((present_names, unknown_names))
    }

    fn compute_value<'a>(
        &'a self,
        document: &mut Document<'a>,
        ignores_missing: bool,
    ) -> Result<Option<Value<'a>>> {
        let path = match self {
            Self::Template(template) => return template.render_value(document).map(Some),
            Self::Copy(name) => name.resolve_path(document)?,
        };
        match document.copy_value(path)? {
            None if !ignores_missing => Err(create_field_error(path, "is missing")),
            value => Ok(value),
        }
    }
}

pub(super) struct Set {
    field: FieldName,
    value: NewValue,
    overrides: bool,
    ignores_empty_value: bool,
}

impl Transform for Set {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        Ok(Self {
            field: take_name(options, "field")?,
            value: NewValue::take_from(options)?,
            overrides: take_enabled_flag(options, "override")?,
            ignores_empty_value: options.take_flag("ignore_empty_value")?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        if self.overrides {
            removals.record_overwrite(self.field.get_literal());
        }
    }

    fn redacts_in_place(&self) -> bool {
        true
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let path = self.field.resolve_path(document)?;
        let has_target = document.find_value(path)?.is_some();
        let earlier = if document.is_partial {
            document.find_value(path)?
        } else {
            document.find_nested_value(path)?
        };
        if !self.overrides && earlier.is_some_and(|earlier| *earlier != Value::Null) {
            return Ok(());
        }
        if document.is_partial && path.root != Root::Ingest {
            let (inputs, unknown_inputs) = self.value.list_inputs(document)?;
            let has_unknown_input = !unknown_inputs.is_empty();
            let is_skipped = match path.root {
                Root::Metadata => has_unknown_input,
                _ if has_target => self.ignores_empty_value && has_unknown_input && inputs.is_empty(),
                // Only a value that follows from the update may replace the stored one.
                _ => {
                    !self.overrides || has_unknown_input || inputs.is_empty() || document.is_condition_assumed
                }
            };
            if is_skipped {
                // A stored input would overwrite the update's value, and may be meant to hide it.
                for name in unknown_inputs
                    .into_iter()
                    .filter(|_| has_target && self.overrides && path.root == Root::Source)
                {
                    if !document.is_absent_from_stored_source(name)? {
                        return Err(create_unknown_field_error(name));
                    }
                }
                document.uncopied_fields.extend(inputs);
                return Ok(());
            }
        }
        match self.value.compute_value(document, self.ignores_empty_value)?.unwrap_or_default() {
            Value::Null | Value::String("") if self.ignores_empty_value => Ok(()),
            value if self.overrides => document.set_spellings(path, value),
            value => document.set_value(path, value),
        }
    }
}

pub(super) struct Append {
    field: FieldName,
    value: NewValue,
    allows_duplicates: bool,
}

impl Transform for Append {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        Ok(Self {
            field: take_name(options, "field")?,
            value: NewValue::take_from(options)?,
            allows_duplicates: take_enabled_flag(options, "allow_duplicates")?,
        })
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let path = self.field.resolve_path(document)?;
        if document.is_partial {
            let (inputs, unknown_inputs) = self.value.list_inputs(document)?;
            if document.find_value(path)?.is_none() {
                document.uncopied_fields.extend(inputs);
                return Ok(());
            }
            // A later condition may read the list.
            if !unknown_inputs.is_empty() || document.is_condition_assumed {
                return Err(format_error!(
                    Validation,
                    "field [{:.255}] depends on a missing one, so [doc] of an update must have the fields that [append] reads",
                    path.label
                ));
            }
        }
        let mut additions = self.value.compute_value(document, false)?.unwrap_or_default().into_elements();
        if !self.allows_duplicates
            && let Some(earlier) = document.copy_value(path)?
        {
            for addition in std::mem::take(&mut additions) {
                let comparison_count = earlier.list_elements().len() + additions.len();
                document.budget.charge_steps(comparison_count * (1 + addition.measure_size().0 / 16))?;
                if !earlier.list_elements().contains(&addition) && !additions.contains(&addition) {
                    additions.push(addition);
                }
            }
            if additions.is_empty() {
                return Ok(());
            }
        }
        document.insert_value(path, Value::Array(additions), Insertion::Append)
    }
}

pub(super) struct Remove {
    fields: Vec<FieldName>,
    ignores_missing: bool,
}

impl Transform for Remove {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        options.refuse_enabled(&["keep", "exclude_field"])?;
        Ok(Self {
            fields: options.require_node("field")?.read_list(FieldName::read)?,
            ignores_missing: options.take_flag("ignore_missing")?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.fields.iter().for_each(|field| removals.record_filter(field.get_literal()));
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        self.fields.iter().try_for_each(|field| {
            let path = field.resolve_path(document)?;
            match document.remove_value(path)? {
                None if !self.ignores_missing => {
                    document.fail_if_whole(|| create_field_error(path, "is missing"))
                }
                Some(_) => check_uncopied_fields(document, path),
                None => Ok(()),
            }
        })
    }
}

/// Fails if the removal of `removed_path` has taken a value of an update that the pipeline was meant to move.
fn check_uncopied_fields(document: &mut Document, removed_path: Path) -> Result<()> {
    let is_within = |inner: &str, outer: &str| {
        inner.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
    };
    document.budget.charge_steps(document.uncopied_fields.len())?;
    let mut paths = document.uncopied_fields.iter().map(|name| Path::parse(name));
    if removed_path.root == Root::Source && paths.any(|path| is_within(path.keys, removed_path.keys)) {
        return Err(format_error!(
            Validation,
            "field [{:.255}] would be lost, so [doc] of an update must also have the other fields of the processor that copies it",
            removed_path.label
        ));
    }
    Ok(())
}

pub(super) struct Rename {
    source: SourceField,
    target: FieldName,
    overrides: bool,
}

impl Transform for Rename {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        // The second is OpenSearch's name.
        let overrides = options.take_flag("override")? | options.take_flag("override_target")?;
        Ok(Self {
            source: SourceField::take_from(options)?,
            target: take_name(options, "target_field")?,
            overrides,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        // A later processor can overwrite the value under its new name.
        removals.record_overwrite(self.source.name.get_literal());
        removals.record_overwrite(self.target.get_literal());
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let (path, target) = (self.source.name.resolve_path(document)?, self.target.resolve_path(document)?);
        match document.copy_value(path)? {
            None if self.source.ignores_missing => return Ok(()),
            None => return document.fail_if_whole(|| create_field_error(path, "is missing")),
            Some(_) if !self.overrides && document.find_nested_value(target)?.is_some() => {
                return Err(create_field_error(target, "already exists"));
            }
            Some(_) => {}
        }
        // The target may be below the source, so the source is removed first, and restored after a failure.
        let source = document.select_spelling(path)?;
        let value = document.remove_value(source)?.unwrap_or_default();
        let set_target = if self.overrides { Document::overwrite_value } else { Document::set_value };
        set_target(document, target, value.clone())
            .or_else(|error| document.set_value(path, value).and(Err(error)))
    }
}

pub(super) struct DotExpander {
    /// `*` is every key with a period.
    key: String,
    parent: Option<String>,
    overrides: bool,
}

impl Transform for DotExpander {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        let node = options.require_node("field")?;
        let key = node.read_string()?;
        if key != "*" && !is_dotted(&key) {
            return Err(
                node.create_invalid_error("expected [*] or several keys that are separated by periods")
            );
        }
        Ok(Self {
            key,
            parent: options.take_value("path", Node::read_string)?,
            overrides: options.take_flag("override")?,
        })
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let parent = self.parent.as_deref().map(Path::parse);
        let members = match parent {
            None if let Value::Object(members) = &document.roots[Root::Source as usize] => members,
            None => return Ok(()),
            Some(path) => match document.find_nested_value(path)? {
                Some(Value::Object(members)) => members,
                None => return document.fail_if_whole(|| create_field_error(path, "is not an object")),
                _ => return Err(create_field_error(path, "is not an object")),
            },
        };
        let keys = members.iter().map(|member| member.0);
        let (member_count, keys) = (
            members.len(),
            Vec::from_iter(keys.filter(|key| *key == self.key || self.key == "*" && is_dotted(key))),
        );
        document.budget.charge_steps(member_count)?;
        let root = parent.map_or(Root::Source, |path| path.root);
        // A conflict leaves only its own key as it is.
        let mut result = Ok(());
        for key in keys {
            let keys = match parent {
                Some(parent) => document.store_text(format!("{}.{key}", parent.keys))?,
                None => key,
            };
            let path = Path { root, keys, label: &self.key, spelling: None };
            // Checked first, so that a failure loses no value.
            if document.has_scalar_parent(path, keys.len() - key.len())? {
                result = Err(create_field_error(path, "cannot be expanded, since a parent is not an object"));
                continue;
            }
            let value = document.remove_child(root, parent, key)?.unwrap_or_default();
            let insertion = if self.overrides { Insertion::Replace } else { Insertion::Append };
            document.insert_value(path, value, insertion)?;
        }
        result
    }
}

fn is_dotted(key: &str) -> bool {
    key.contains('.') && !key.split('.').any(str::is_empty)
}

/// Its message is not rendered as a template, which could quote the document.
pub(super) struct Fail(String);

impl Transform for Fail {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        options.require_node("message")?.read_string().map(Self)
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        document.fail_if_whole(|| format_error!(InvalidArgument, "{:.1000}", self.0))
    }
}
