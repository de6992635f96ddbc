//! The columns in scope: stored fields with their types across indexes, and `KEEP`, `DROP` and `RENAME`.

use std::collections::{BTreeMap, BTreeSet};

use dunlin_core::{Result, check_step, matches_wildcard};
use dunlin_dsl::SourceFilter;
use dunlin_query::table::{ColumnDescription, DataType, InputField, Slot, describe_column};
use dunlin_schema::{IndexSchema, TIMESTAMP_FIELD};

use super::Binder;
use crate::syntax::{Command, Name, Position};

/// Metadata that only a fetched row has.
pub(crate) const ROW_METADATA: [&str; 2] = ["_id", "_version"];

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Column {
    pub name: String,
    /// A `Mixed` column is null in a result, and only a conversion can read it.
    pub data_type: DataType,
    pub slot: Slot,
    /// It is a stored field, possibly renamed, and not the result of an expression.
    pub is_stored: bool,
}

impl Column {
    pub fn new(name: &str, data_type: DataType, slot: Slot) -> Self {
        Self { name: name.to_owned(), data_type, slot, is_stored: false }
    }
}

/// Which stored fields are in scope besides the columns of the query.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum StoredScope {
    /// All of them. They are listed only for a command that needs all columns.
    Unlisted,
    /// Those that no list has: implicit multi-fields, and paths for which a table of kinds has no room.
    Listed,
    Closed,
}

/// What the field `name` is in each of `schemas`.
pub(crate) fn list_descriptions<'a>(
    schemas: impl IntoIterator<Item = &'a IndexSchema>,
    name: &str,
) -> Result<Vec<ColumnDescription>> {
    let describe = |schema| check_step(64).map(|()| describe_column(schema, name));
    schemas.into_iter().map(describe).collect()
}

/// Only the indexes that have the field decide its type, unless none has it. `None` if none can have it.
fn find_column_type(descriptions: &[ColumnDescription]) -> Option<DataType> {
    let unify_types = |is_selected: fn(&&ColumnDescription) -> bool| {
        let types = descriptions.iter().filter(is_selected).filter_map(|description| description.data_type);
        types.reduce(|left, right| left.find_common_type(right).unwrap_or(DataType::Mixed))
    };
    unify_types(|description| description.is_present)
        .or_else(|| unify_types(|_| true))
        .or(descriptions.iter().any(|description| description.is_unlisted).then_some(DataType::Mixed))
}

/// Whether the result of `commands` depends on columns that they do not name.
pub(super) fn needs_all_columns(commands: &[(Command, Position)]) -> bool {
    let decide = |(command, _): &(Command, Position)| match command {
        Command::Keep(names) => Some(names.iter().any(|name| name.is_pattern)),
        Command::Stats { is_inline: false, .. } => Some(false),
        _ => None,
    };
    commands.iter().find_map(decide).unwrap_or(true)
}

impl Name {
    fn selects_name(&self, name: &str) -> bool {
        if self.is_pattern { matches_wildcard(&self.text, name) } else { self.text == name }
    }
}

impl Binder<'_> {
    fn add_stored_field(&mut self, name: &str, data_type: DataType) -> Column {
        let slot = self.allocate_slot();
        self.query.fields.insert(slot, InputField::new(name, data_type, slot));
        Column { is_stored: true, ..Column::new(name, data_type, slot) }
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
        let column = self.add_stored_field(&name.text, data_type);
        self.append_column(Column { is_stored: false, ..column });
        Ok(())
    }

    /// `schemas` include all that have the field `name`.
    fn find_stored_column<'a>(
        &mut self,
        name: &str,
        schemas: impl IntoIterator<Item = &'a IndexSchema>,
    ) -> Result<Option<Column>> {
        if let Some(column) = self.stored_columns.get(name) {
            return Ok(Some(column.clone()));
        }
        let data_type = find_column_type(&list_descriptions(schemas, name)?);
        let Some(data_type) = data_type.filter(|_| !ROW_METADATA.contains(&name)) else { return Ok(None) };
        let column = self.add_stored_field(name, data_type);
        self.stored_columns.insert(name.to_owned(), column.clone());
        Ok(Some(column))
    }

    fn is_removed(&self, name: &str) -> bool {
        self.removed_names.iter().any(|removed| removed.selects_name(name))
    }

    pub(super) fn resolve_column(&mut self, name: &str, position: Position) -> Result<Column> {
        check_step(self.query.columns.len() + self.removed_names.len())?;
        let column = match self.query.columns.iter().find(|column| column.name == name) {
            None if (self.scope != StoredScope::Closed || self.has_stored_parent(name))
                && !self.is_removed(name) =>
            {
                self.find_stored_column(name, self.schemas)?
            }
            column => column.cloned(),
        };
        column.ok_or_else(|| position.create_error(format_args!("Unknown column [{name}]")))
    }

    /// The slot from which a conversion reads `column`: for a stored field, each value as it is in its own index.
    pub(super) fn find_conversion_input(&mut self, column: &Column) -> Result<(Slot, DataType)> {
        let field = self.query.fields.get(&column.slot).filter(|_| column.is_stored);
        let Some(name) = field.map(|field| field.name.clone()) else {
            return Ok((column.slot, column.data_type));
        };
        let is_unchanged = |description: &ColumnDescription| {
            let own_type = description.data_type.filter(|_| description.is_present);
            !description.may_have_misfits && own_type.is_none_or(|own_type| own_type == column.data_type)
        };
        if column.data_type.is_string()
            || column.data_type == DataType::Mixed
            || list_descriptions(self.schemas, &name)?.iter().all(is_unchanged)
        {
            return Ok((column.slot, column.data_type));
        }
        let mut fields = self.query.fields.values();
        let known = fields
            .find(|field| field.data_type == DataType::Mixed && field.name == name)
            .map(|field| field.slot);
        Ok((known.unwrap_or_else(|| self.add_stored_field(&name, DataType::Mixed).slot), DataType::Mixed))
    }

    /// Names one index for each type of the `Mixed` column `column`.
    pub(super) fn describe_conflict(&self, column: &Column) -> Result<String> {
        let name = self.query.fields.get(&column.slot).map_or(&column.name, |field| &field.name);
        let mut indexes = BTreeMap::new();
        for (description, index_name) in list_descriptions(self.schemas, name)?.iter().zip(self.index_names) {
            if let Some(data_type) = description.data_type.filter(|_| description.is_present) {
                indexes.entry(data_type.get_name()).or_insert(index_name);
            }
        }
        if indexes.is_empty() {
            return Ok("an index has too many fields, or too long names, for each to have a type".to_owned());
        }
        let examples =
            indexes.iter().map(|(type_name, index_name)| format!("[{type_name}] in [{index_name}]"));
        Ok(Vec::from_iter(examples).join(", "))
    }

    /// Whether `name` is the implicit `.keyword` of a stored field in scope, which is never listed.
    fn has_stored_parent(&self, name: &str) -> bool {
        let parent = name.strip_suffix(dunlin_schema::KEYWORD_SUFFIX);
        let mut fields = self.query.columns.iter().filter_map(|column| self.query.fields.get(&column.slot));
        fields.any(|field| Some(&*field.name) == parent)
    }

    /// Puts the stored fields, ascending by name, before the other columns.
    pub(super) fn list_stored_columns(&mut self) -> Result<()> {
        if self.scope != StoredScope::Unlisted {
            return Ok(());
        }
        let mut owners = BTreeMap::from([(TIMESTAMP_FIELD, Vec::from_iter(self.schemas))]);
        for schema in self.schemas {
            check_step(16 * (schema.mapping.fields.len() + schema.kinds.count_paths()))?;
            let declared_names = schema.mapping.fields.keys().map(String::as_str);
            for name in declared_names.chain(schema.kinds.list_paths().map(|(path, _)| path)) {
                owners.entry(name).or_default().push(schema);
            }
        }
        let mut names = BTreeSet::from_iter(owners.keys().copied());
        // As `docvalue_fields` of a search, a query can still name a field that a mapping removes from `_source`.
        for filter in self.schemas.iter().filter_map(|schema| SourceFilter::from_mapping(&schema.mapping)) {
            check_step(64 * names.len() * filter.count_patterns())?;
            names.retain(|name| *name == TIMESTAMP_FIELD || filter.keeps_path(name));
        }
        for column in &self.query.columns {
            names.remove(&*column.name);
        }
        let mut columns = Vec::new();
        for name in names {
            check_step(self.removed_names.len())?;
            if !self.is_removed(name) {
                // The name may be a multi-field of its parent in other indexes.
                let parent_owners = name.rsplit_once('.').and_then(|(parent, _)| owners.get(parent));
                let schemas = owners[name].iter().chain(parent_owners.into_iter().flatten()).copied();
                columns.extend(self.find_stored_column(name, schemas)?);
            }
        }
        columns.append(&mut self.query.columns);
        (self.query.columns, self.scope) = (columns, StoredScope::Listed);
        Ok(())
    }

    /// Lists the stored fields only if the result depends on their order.
    pub(super) fn fix_column_order(&mut self) -> Result<()> {
        if self.needs_all_columns { self.list_stored_columns() } else { Ok(()) }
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
            columns.extend(name.selects_name(&column.name).then(|| column.clone()));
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
        self.query.has_pattern_columns &= names.iter().any(|name| name.is_pattern);
        (self.query.columns, self.scope) = (columns.map(|(_, column)| column).collect(), StoredScope::Closed);
        Ok(())
    }

    pub(super) fn drop_columns(&mut self, names: &[Name]) -> Result<()> {
        let mut dropped_names = BTreeSet::new();
        for name in names {
            dropped_names.extend(self.select_columns(name)?.into_iter().map(|column| column.name));
        }
        self.query.columns.retain(|column| !dropped_names.contains(&column.name));
        self.removed_names.extend_from_slice(names);
        Ok(())
    }

    pub(super) fn rename_column(&mut self, old_name: &Name, new_name: &Name) -> Result<()> {
        self.fix_column_order()?;
        let renamed =
            Column { name: new_name.text.clone(), ..self.resolve_column(&old_name.text, old_name.position)? };
        self.query.columns.retain(|column| column.name != new_name.text || column.name == old_name.text);
        match self.query.columns.iter_mut().find(|column| column.name == old_name.text) {
            Some(column) => *column = renamed,
            None => self.query.columns.push(renamed),
        }
        self.removed_names.push(old_name.clone());
        Ok(())
    }
}
