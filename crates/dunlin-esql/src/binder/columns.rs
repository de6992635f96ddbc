//! The columns in scope: stored fields with their types across indexes, and `KEEP`, `DROP` and `RENAME`.

use std::collections::BTreeSet;

use dunlin_core::{Result, check_step, matches_wildcard};
use dunlin_dsl::SourceFilter;
use dunlin_query::table::{ColumnDescription, DataType, InputField, Slot, describe_column};
use dunlin_schema::TIMESTAMP_FIELD;

use super::Binder;
use crate::syntax::{Name, Position};

/// Metadata that only a fetched row has.
pub(crate) const ROW_METADATA: [&str; 2] = ["_id", "_version"];

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Column {
    pub name: String,
    /// `None` for a field without one type. It is null in a result, and only a conversion can read it, as text.
    pub data_type: Option<DataType>,
    pub slot: Slot,
}

impl Column {
    pub fn new(name: &str, data_type: DataType, slot: Slot) -> Self {
        Self { name: name.to_owned(), data_type: Some(data_type), slot }
    }
}

pub(crate) struct StoredField {
    pub input: InputField,
    pub description: ColumnDescription,
}

fn merge_descriptions(left: ColumnDescription, right: ColumnDescription) -> ColumnDescription {
    let has_one_type = left.data_type == right.data_type;
    ColumnDescription {
        data_type: left.data_type.zip(right.data_type).and_then(|(left, right)| left.find_common_type(right)),
        may_have_other_types: left.may_have_other_types || right.may_have_other_types,
        comparison: left.comparison.filter(|_| has_one_type && left.comparison == right.comparison),
    }
}

impl Name {
    fn selects_column(&self, column: &Column) -> bool {
        if self.is_pattern { matches_wildcard(&self.text, &column.name) } else { self.text == column.name }
    }
}

impl Binder<'_> {
    fn add_stored_field(&mut self, name: &str, description: ColumnDescription) -> Column {
        let (slot, data_type) = (self.allocate_slot(), description.data_type);
        let input =
            InputField { name: name.to_owned(), data_type: data_type.unwrap_or(DataType::Keyword), slot };
        self.query.fields.insert(slot, StoredField { input, description });
        Column { name: name.to_owned(), data_type, slot }
    }

    pub(super) fn add_metadata_column(&mut self, name: &Name) -> Result<()> {
        let data_type = match &*name.text {
            "_index" | "_id" => DataType::Keyword,
            "_version" => DataType::Long,
            other => {
                return Err(name.position.create_error(format_args!(
                    "METADATA supports [_id], [_index] and [_version], found [{other}]"
                )));
            }
        };
        let description =
            ColumnDescription { data_type: Some(data_type), may_have_other_types: false, comparison: None };
        let column = self.add_stored_field(&name.text, description);
        self.append_column(column);
        Ok(())
    }

    fn find_stored_column(&mut self, name: &str) -> Result<Option<Column>> {
        if let Some(column) = self.unlisted_fields.as_ref().and_then(|columns| columns.get(name)) {
            return Ok(Some(column.clone()));
        }
        check_step(64 * self.schemas.len())?;
        let description =
            self.schemas.iter().filter_map(|schema| describe_column(schema, name)).reduce(merge_descriptions);
        let column = description.map(|description| self.add_stored_field(name, description));
        if let (Some(columns), Some(column)) = (&mut self.unlisted_fields, &column) {
            columns.insert(name.to_owned(), column.clone());
        }
        Ok(column)
    }

    pub(super) fn resolve_column(&mut self, name: &str, position: Position) -> Result<Column> {
        check_step(self.query.columns.len())?;
        let column = match self.query.columns.iter().find(|column| column.name == name) {
            None if self.unlisted_fields.is_some() || self.has_stored_parent(name) => {
                self.find_stored_column(name)?
            }
            column => column.cloned(),
        };
        column.ok_or_else(|| position.create_error(format_args!("Unknown column [{name}]")))
    }

    /// Whether `name` is the implicit `.keyword` of a stored field in scope, which is never listed.
    fn has_stored_parent(&self, name: &str) -> bool {
        let parent = name.strip_suffix(dunlin_schema::KEYWORD_SUFFIX);
        let mut fields = self.query.columns.iter().filter_map(|column| self.query.fields.get(&column.slot));
        fields.any(|field| Some(&*field.input.name) == parent)
    }

    /// Puts the stored fields, ascending by name, before the other columns.
    pub(super) fn list_stored_columns(&mut self) -> Result<()> {
        if self.unlisted_fields.is_none() {
            return Ok(());
        }
        let mut names = BTreeSet::from([TIMESTAMP_FIELD]);
        for schema in self.schemas {
            if schema.kinds.is_truncated() {
                return Err(self.position.create_error(
                    "an index has too many fields to list; select columns by name with KEEP first",
                ));
            }
            check_step(16 * (schema.mapping.fields.len() + schema.kinds.count_paths()))?;
            names.extend(
                schema
                    .mapping
                    .fields
                    .keys()
                    .map(String::as_str)
                    .chain(schema.kinds.list_paths().map(|(path, _)| path)),
            );
        }
        // As `docvalue_fields` of a search, a query can still name a field that a mapping removes from `_source`.
        for filter in self.schemas.iter().filter_map(|schema| SourceFilter::from_mapping(&schema.mapping)) {
            check_step(64 * names.len() * filter.count_patterns())?;
            names.retain(|name| *name == TIMESTAMP_FIELD || filter.keeps_path(name));
        }
        for column in &self.query.columns {
            names.remove(&*column.name);
        }
        let mut columns = names
            .into_iter()
            .filter_map(|name| self.find_stored_column(name).transpose())
            .collect::<Result<Vec<_>>>()?;
        columns.append(&mut self.query.columns);
        (self.query.columns, self.unlisted_fields) = (columns, None);
        Ok(())
    }

    /// Replaces any column of the same name.
    pub(super) fn append_column(&mut self, column: Column) {
        self.query.columns.retain(|other| other.name != column.name);
        self.query.columns.push(column);
    }

    fn select_columns(&mut self, name: &Name) -> Result<Vec<Column>> {
        if !name.is_pattern {
            return Ok(vec![self.resolve_column(&name.text, name.position)?]);
        }
        self.list_stored_columns()?;
        let mut columns = Vec::new();
        for column in &self.query.columns {
            check_step(name.text.len() + column.name.len())?;
            columns.extend(name.selects_column(column).then(|| column.clone()));
        }
        if columns.is_empty() {
            return Err(name
                .position
                .create_error(format_args!("No matches found for pattern [{}]", name.text)));
        }
        Ok(columns)
    }

    /// A column that several `names` select is placed by a whole name, else by a partial pattern, and then by the last.
    pub(super) fn keep_columns(&mut self, names: &[Name]) -> Result<()> {
        let (mut selections, mut best_ranks) = (Vec::new(), dunlin_core::HashMap::default());
        for (index, name) in names.iter().enumerate() {
            let rank = (!name.is_pattern, name.text != "*", index);
            for column in self.select_columns(name)? {
                best_ranks
                    .entry(column.name.clone())
                    .and_modify(|best| *best = rank.max(*best))
                    .or_insert(rank);
                selections.push((rank, column));
            }
        }
        let columns = selections.into_iter().filter(|(rank, column)| best_ranks[&column.name] == *rank);
        (self.query.columns, self.unlisted_fields) = (columns.map(|(_, column)| column).collect(), None);
        Ok(())
    }

    pub(super) fn drop_columns(&mut self, names: &[Name]) -> Result<()> {
        self.list_stored_columns()?;
        let mut dropped_names = BTreeSet::new();
        for name in names {
            dropped_names.extend(self.select_columns(name)?.into_iter().map(|column| column.name));
        }
        self.query.columns.retain(|column| !dropped_names.contains(&column.name));
        Ok(())
    }

    pub(super) fn rename_column(&mut self, old_name: &Name, new_name: &Name) -> Result<()> {
        self.list_stored_columns()?;
        let renamed =
            Column { name: new_name.text.clone(), ..self.resolve_column(&old_name.text, old_name.position)? };
        self.query.columns.retain(|column| column.name != new_name.text || column.name == old_name.text);
        match self.query.columns.iter_mut().find(|column| column.name == old_name.text) {
            Some(column) => *column = renamed,
            None => self.query.columns.push(renamed),
        }
        Ok(())
    }
}
