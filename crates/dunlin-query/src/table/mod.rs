//! Expressions and stages on tables: what a piped query runs on the leaves and on the root.
//!
//! A plan names each column by a slot, which one field or one stage fills. A column holds a code for each row and a
//! cell for each code, so a function runs once for each distinct combination of its arguments.
//!
//! Invariants: a function that fails on a value, or that gets several values where it takes one, yields null. Only a
//! limit fails a query, and every loop reports its work to `check_step`.

pub(crate) mod batch;
mod cell;
pub(crate) mod comparison;
mod dates;
pub(crate) mod description;
pub(crate) mod equivalence;
pub(crate) mod field;
mod function;
mod grouping;
mod numbers;
pub(crate) mod partial;
mod pattern;
pub(crate) mod stages;
mod text;

pub use cell::{Cell, DataType, convert_value, format_value};
pub use dates::DatePart;
pub use description::{ColumnDescription, describe_column};
pub use field::{SourceReader, SourceValue};
pub use function::{Function, is_in_block};
pub use numbers::{MAX_EXACT_INTEGER, MathFunction};
pub use pattern::{Pattern, PatternSyntax};
use serde::{Deserialize, Serialize};
pub use stages::{evaluate_constant, run_stages};

use crate::SortOrder;

pub type Slot = usize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expression {
    Constant(Cell),
    Column(Slot),
    Call(Function, Vec<Expression>),
}

impl Expression {
    pub fn visit_nodes<'a>(&'a self, visit: &mut dyn FnMut(&'a Self)) {
        visit(self);
        if let Self::Call(_, arguments) = self {
            arguments.iter().for_each(|argument| argument.visit_nodes(visit));
        }
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        let mut slots = Vec::new();
        self.visit_nodes(&mut |node| {
            if let Self::Column(slot) = node {
                slots.push(*slot);
            }
        });
        slots
    }
}

/// A stored field. A value that does not fit `data_type` is absent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputField {
    pub name: String,
    pub data_type: DataType,
    pub slot: Slot,
    /// The column has only the values that do not fit, in their JSON types.
    pub reads_misfits: bool,
}

impl InputField {
    pub fn new(name: &str, data_type: DataType, slot: Slot) -> Self {
        Self { name: name.to_owned(), data_type, slot, reads_misfits: false }
    }

    /// Whether its values depend on the JSON types that the field has had in an index.
    pub(crate) fn depends_on_json_types(&self) -> bool {
        self.reads_misfits || self.data_type == DataType::Mixed
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Evaluate {
        expression: Expression,
        output: Slot,
    },
    /// Keeps the rows for which the expression is true.
    Filter(Expression),
    /// `outputs` is parallel to [`Pattern::list_outputs`], with `None` for an unused one.
    Extract {
        input: Expression,
        pattern: Pattern,
        outputs: Vec<Option<Slot>>,
    },
    /// Repeats each row for each of its values in `input`.
    Expand {
        input: Slot,
        output: Slot,
    },
    /// Replaces the rows by their groups.
    Aggregate(Grouping),
    /// Adds the aggregates of its group to each row.
    JoinAggregates(Grouping),
    /// A stable sort.
    Sort(Vec<SortColumn>),
    Limit(u32),
}

impl Stage {
    /// Whether the stage treats each row by itself.
    pub fn is_row_local(&self) -> bool {
        matches!(self, Self::Evaluate { .. } | Self::Filter(_) | Self::Extract { .. } | Self::Expand { .. })
    }

    /// The columns that the stage reads.
    pub fn list_inputs(&self) -> Vec<Slot> {
        match self {
            Self::Expand { input, .. } => vec![*input],
            Self::Aggregate(grouping) | Self::JoinAggregates(grouping) => grouping.list_inputs().collect(),
            Self::Sort(sort) => sort.iter().map(|key| key.slot).collect(),
            _ => self.get_expression().map(Expression::list_slots).unwrap_or_default(),
        }
    }

    pub fn get_expression(&self) -> Option<&Expression> {
        match self {
            Self::Evaluate { expression, .. }
            | Self::Filter(expression)
            | Self::Extract { input: expression, .. } => Some(expression),
            _ => None,
        }
    }
}

/// A row with several values sorts by the least if ascending, and otherwise by the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortColumn {
    pub slot: Slot,
    pub order: SortOrder,
    pub is_null_first: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grouping {
    /// The input and the output of each key. A row is in one group for each combination of its distinct values.
    pub keys: Vec<(Slot, Slot)>,
    pub aggregates: Vec<Aggregate>,
}

impl Grouping {
    pub fn list_inputs(&self) -> impl Iterator<Item = Slot> {
        let operands = self.aggregates.iter().flat_map(Aggregate::list_operands);
        self.keys.iter().map(|key| key.0).chain(operands.flatten())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// `None` counts rows.
    pub input: Option<Slot>,
    /// Only the rows in which this column is true are aggregated.
    pub filter: Option<Slot>,
    pub output: Slot,
}

impl Aggregate {
    /// The columns that the function reads, then the filter.
    pub fn list_operands(&self) -> [Option<Slot>; 3] {
        let sort_input = if let AggregateFunction::First { sort_input, .. } = self.function {
            Some(sort_input)
        } else {
            None
        };
        [self.input, sort_input, self.filter]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    CountDistinct,
    Values,
    Min,
    Max,
    IntegerSum,
    FloatSum,
    Average,
    StandardDeviation,
    Percentile(f64),
    Top {
        limit: u32,
        order: SortOrder,
    },
    /// The input's cell in the first row in this order of `sort_input`, with null last. The least cell wins a tie.
    First {
        sort_input: Slot,
        order: SortOrder,
    },
}

/// Stored fields, and the row-local stages that run on them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// Ascending by slot.
    pub fields: Vec<InputField>,
    pub stages: Vec<Stage>,
}

impl Scan {
    /// Whether a stage reads the position of a value in its cell.
    pub(crate) fn reads_value_order(&self) -> bool {
        let mut reads_order = false;
        for expression in self.stages.iter().filter_map(Stage::get_expression) {
            expression.visit_nodes(&mut |node| {
                reads_order |= matches!(
                    node,
                    Expression::Call(
                        Function::SliceValues | Function::JoinValues | Function::MatchesPhrase { .. },
                        _
                    )
                )
            });
        }
        reads_order
    }

    pub(crate) fn list_patterns(&self) -> Vec<&Pattern> {
        let mut patterns = Vec::new();
        for stage in &self.stages {
            if let Stage::Extract { pattern, .. } = stage {
                patterns.push(pattern);
            }
            let Some(expression) = stage.get_expression() else { continue };
            expression.visit_nodes(&mut |node| {
                if let Expression::Call(Function::Matches(pattern) | Function::Replace(pattern), _) = node {
                    patterns.push(pattern);
                }
            });
        }
        patterns
    }
}

/// Matches the rows of which `scan` keeps anything.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ComputedFilter {
    pub scan: Scan,
    /// Set by the compilation against one schema: the outcome in each row group whose columns for `scan` are single-valued
    /// and have their field's type.
    #[serde(skip)]
    pub(crate) regular_outcome: Option<bool>,
}

impl From<Scan> for crate::Query {
    fn from(scan: Scan) -> Self {
        Self::Computed(Box::new(ComputedFilter { scan, regular_outcome: None }))
    }
}

/// A top-level aggregation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableAggregation {
    pub scan: Scan,
    pub output: TableOutput,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableOutput {
    /// `AggregationResult::Table`, with the columns `slots` after the root has run `final_stages` on the groups.
    Groups { grouping: Grouping, final_stages: Vec<Stage>, slots: Vec<Slot> },
    /// `AggregationResult::TopHits`, with the stored rows of the first `limit` rows. The newest row wins a tie.
    TopRows { sort: Vec<SortColumn>, limit: u32 },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub row_count: usize,
    /// Each has `row_count` cells.
    pub columns: Vec<(Slot, Vec<Cell>)>,
}
