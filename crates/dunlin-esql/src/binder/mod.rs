//! Resolves names, checks types, and turns commands into stages. Each column gets a slot of its own.

mod columns;
mod functions;
mod stats;
mod terms;

use dunlin_core::{HashMap, Result, Timestamp, check_step};
use dunlin_query::table::*;
use dunlin_query::{MAX_QUERY_AUTOMATON_BYTES, Query};
use dunlin_schema::IndexSchema;

pub(crate) use self::columns::{Column, ROW_METADATA, list_descriptions};
use self::columns::{StoredScope, needs_all_columns};
use crate::pushdown::FilterTranslator;
use crate::syntax::*;
use crate::{EsqlRequest, QuerySchemas};

/// Each takes memory and time for every row.
const MAX_STAGE_COUNT: usize = 2_048;
const MAX_KEY_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct BoundQuery {
    pub fields: HashMap<Slot, InputField>,
    /// They run before `stages`.
    pub filters: Vec<Query>,
    pub stages: Vec<Stage>,
    /// Parallel to `stages`.
    pub positions: Vec<Position>,
    pub columns: Vec<Column>,
    /// `columns` were selected from all stored fields, and not only by name.
    pub has_pattern_columns: bool,
}

struct Binder<'a> {
    schemas: &'a [IndexSchema],
    /// Parallel to `schemas`.
    index_names: &'a [String],
    now: Timestamp,
    query: BoundQuery,
    /// A column of `query` hides the stored field of its name.
    scope: StoredScope,
    stored_columns: HashMap<String, Column>,
    /// The names and patterns that `DROP` and `RENAME` have removed from the scope.
    removed_names: Vec<Name>,
    /// Whether the commands after the current one depend on columns that they do not name.
    needs_all_columns: bool,
    /// The placeholder columns of the full-text functions in the current command.
    text_queries: HashMap<Slot, (Query, Position)>,
    /// Set while the aggregates of `STATS` are bound.
    stats: Option<stats::StatsScope>,
    slot_count: usize,
    pattern_bytes: usize,
    /// Of the current command.
    position: Position,
}

pub(crate) fn bind_query(
    request: &EsqlRequest,
    QuerySchemas { schemas, index_names }: &QuerySchemas,
) -> Result<BoundQuery> {
    let mut binder = Binder {
        schemas,
        index_names,
        now: request.now,
        query: BoundQuery {
            filters: Vec::from_iter(request.filter.clone()),
            has_pattern_columns: true,
            ..BoundQuery::default()
        },
        scope: if request.statement.source.is_some() { StoredScope::Unlisted } else { StoredScope::Closed },
        stored_columns: HashMap::default(),
        removed_names: Vec::new(),
        needs_all_columns: true,
        text_queries: HashMap::default(),
        stats: None,
        slot_count: 0,
        pattern_bytes: 0,
        position: Position { line: 1, column: 1 },
    };
    if request.statement.source.is_none() {
        binder.add_stage(Stage::Limit(1))?;
    }
    request.statement.metadata.iter().try_for_each(|name| binder.add_metadata_column(name))?;
    let commands = &request.statement.commands;
    for (index, (command, position)) in commands.iter().enumerate() {
        (binder.position, binder.needs_all_columns) = (*position, needs_all_columns(&commands[index + 1..]));
        binder.bind_command(command)?;
        if let Some((_, position)) = binder.text_queries.values().next() {
            return Err(position.create_error("a full-text function is supported only in WHERE before STATS and LIMIT, combined by AND, OR and NOT with conditions on stored fields"));
        }
    }
    binder.list_stored_columns()?;
    Ok(binder.query)
}

impl Binder<'_> {
    fn allocate_slot(&mut self) -> Slot {
        self.slot_count += 1;
        self.slot_count - 1
    }

    fn add_stage(&mut self, stage: Stage) -> Result<()> {
        if self.query.stages.len() == MAX_STAGE_COUNT {
            return Err(self.position.create_error(format_args!(
                "the query has more than {MAX_STAGE_COUNT} expressions and commands"
            )));
        }
        self.query.stages.push(stage);
        self.query.positions.push(self.position);
        Ok(())
    }

    /// The slot that holds the value of `expression`.
    fn store_expression(&mut self, expression: Expression) -> Result<Slot> {
        if let Expression::Column(slot) = expression {
            return Ok(slot);
        }
        let output = self.allocate_slot();
        self.add_stage(Stage::Evaluate { expression, output }).map(|()| output)
    }

    fn compile_pattern(&mut self, syntax: &PatternSyntax, text: &str, position: Position) -> Result<Pattern> {
        let pattern = Pattern::new(syntax.clone(), text);
        let byte_count = pattern.compile_program().map_err(|error| position.locate_error(error))?;
        self.pattern_bytes += byte_count;
        if self.pattern_bytes > MAX_QUERY_AUTOMATON_BYTES {
            return Err(position.create_error(format_args!(
                "the patterns need more than {} MiB",
                MAX_QUERY_AUTOMATON_BYTES >> 20
            )));
        }
        check_step(byte_count).map(|()| pattern)
    }

    fn check_key_count(&self, key_count: usize) -> Result<()> {
        if key_count > MAX_KEY_COUNT {
            return Err(self
                .position
                .create_error(format_args!("the command has more than {MAX_KEY_COUNT} keys")));
        }
        Ok(())
    }

    fn bind_command(&mut self, command: &Command) -> Result<()> {
        match command {
            Command::Where(condition) => {
                self.bind_condition(condition).and_then(|condition| self.add_filter(condition))
            }
            Command::Eval(assignments) => assignments.iter().try_for_each(|assignment| {
                let (expression, data_type) = self.bind_term(&assignment.value)?;
                self.store_expression(expression)
                    .map(|slot| self.append_column(Column::new(&assignment.name, data_type, slot)))
            }),
            Command::Keep(names) => self.keep_columns(names),
            Command::Drop(names) => self.drop_columns(names),
            Command::Rename(pairs) => {
                pairs.iter().try_for_each(|(old_name, new_name)| self.rename_column(old_name, new_name))
            }
            Command::Stats { aggregates, keys, is_inline } => self.bind_stats(aggregates, keys, *is_inline),
            Command::Sort(keys) => {
                self.check_key_count(keys.len())?;
                let mut sort = Vec::new();
                for &(ref term, order, is_null_first) in keys {
                    let expression = self.bind_term(term)?.0;
                    sort.push(SortColumn { slot: self.store_expression(expression)?, order, is_null_first });
                }
                self.add_stage(Stage::Sort(sort))
            }
            Command::Limit(term) => {
                let limit = self.bind_constant(term)?.get_integer().and_then(|limit| limit.try_into().ok());
                self.add_stage(Stage::Limit(limit.ok_or_else(|| {
                    term.position.create_error("LIMIT takes a non-negative 32-bit integer")
                })?))
            }
            Command::Extract { input, syntax, pattern } => {
                let input = self.bind_argument(input, DataType::Keyword)?.0;
                let (pattern, mut outputs) =
                    (self.compile_pattern(syntax, pattern, self.position)?, Vec::new());
                for (name, data_type) in pattern.list_outputs()? {
                    check_step(self.query.columns.len())?;
                    let name = name.ok_or_else(|| {
                        self.position.create_error("DISSECT does not support the modifiers * and &")
                    })?;
                    let slot = self.allocate_slot();
                    self.append_column(Column::new(name, data_type, slot));
                    outputs.push(Some(slot));
                }
                self.add_stage(Stage::Extract { input, pattern, outputs })
            }
            Command::Expand(name) => {
                self.fix_column_order()?;
                let (column, output) =
                    (self.resolve_column(&name.text, name.position)?, self.allocate_slot());
                let (input, expanded) = (column.slot, Column::new(&name.text, column.data_type, output));
                match self.query.columns.iter_mut().find(|column| column.name == name.text) {
                    Some(column) => *column = expanded,
                    None => self.query.columns.push(expanded),
                }
                self.add_stage(Stage::Expand { input, output })
            }
        }
    }

    /// Moves each conjunct that reads only stored fields into the search's query, unless an earlier stage prevents that.
    fn add_filter(&mut self, condition: Expression) -> Result<()> {
        if let Expression::Call(Function::And, conjuncts) = condition {
            return conjuncts.into_iter().try_for_each(|conjunct| self.add_filter(conjunct));
        }
        check_step(self.query.stages.len())?;
        let translator = FilterTranslator { fields: &self.query.fields, text_queries: &self.text_queries };
        let is_leading =
            self.query.stages.iter().all(|stage| stage.is_row_local() || matches!(stage, Stage::Sort(_)));
        let Some(query) = is_leading.then(|| translator.translate_condition(&condition, true)).flatten()
        else {
            return self.add_stage(Stage::Filter(condition));
        };
        condition.list_slots().iter().for_each(|slot| drop(self.text_queries.remove(slot)));
        self.query.filters.push(query);
        Ok(())
    }
}
