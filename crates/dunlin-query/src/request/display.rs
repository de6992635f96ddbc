//! A query in a notation like Lucene's, for logs. It omits boosts and most options, and is not meant to be parsed.

use std::fmt::{Display, Formatter, Result};

use super::{BoolQuery, Occurrence, Operator, Predicate, Query, RangeBound};

fn write_clauses<'a>(
    output: &mut Formatter,
    clauses: impl Iterator<Item = (impl Display, &'a Query)>,
) -> Result {
    write!(output, "(")?;
    for (index, (prefix, query)) in clauses.enumerate() {
        write!(output, "{}{prefix}{query}", if index == 0 { "" } else { " " })?;
    }
    write!(output, ")")
}

impl Display for Query {
    fn fmt(&self, output: &mut Formatter) -> Result {
        match self {
            Self::MatchAll => write!(output, "*:*"),
            Self::MatchNone => write!(output, "-*:*"),
            Self::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
                let lists = [("+", must), ("#", filter), ("", should), ("-", must_not)].into_iter();
                write_clauses(
                    output,
                    lists.flat_map(|(prefix, list)| list.iter().map(move |query| (prefix, query))),
                )
            }
            Self::ConstantScore(query) | Self::Boost { query, .. } => query.fmt(output),
            Self::DisMax { queries, .. } => write_clauses(output, queries.iter().map(|query| ("", query))),
            Self::Ids(ids) => write!(output, "_id:{ids:?}"),
            Self::Computed(filter) => write!(
                output,
                "computed{:?}",
                Vec::from_iter(filter.scan.fields.iter().map(|field| &field.name))
            ),
            Self::Slice { index, count } => write!(output, "slice({index}/{count})"),
            Self::Field(query) => {
                let patterns: Vec<_> = query.fields.iter().map(|field| field.pattern.as_str()).collect();
                write!(output, "{}:{}", patterns.join(","), query.predicate)
            }
            Self::Clauses(list) => {
                let clauses = list.clauses.iter().map(|clause| {
                    let conjunction = clause
                        .conjunction
                        .map_or("", |operator| if operator == Operator::Or { "OR " } else { "AND " });
                    let modifier = match clause.modifier {
                        Some(Occurrence::Required) => "+",
                        Some(Occurrence::Prohibited) => "-",
                        _ => "",
                    };
                    ([conjunction, modifier].concat(), &clause.query)
                });
                write_clauses(output, clauses)
            }
        }
    }
}

impl Display for Predicate {
    fn fmt(&self, output: &mut Formatter) -> Result {
        match self {
            Self::Exists => write!(output, "*"),
            Self::Term { value, .. } => write!(output, "{}", value.text),
            Self::Terms(values) => {
                output.debug_set().entries(values.iter().map(|value| &value.text)).finish()
            }
            Self::Range { lower, upper } => {
                let is_exclusive =
                    |bound: &Option<RangeBound>| bound.as_ref().is_some_and(|bound| !bound.is_inclusive);
                let [start, end] =
                    [lower, upper].map(|bound| bound.as_ref().map_or("*", |bound| &bound.value.text));
                write!(output, "{}{start} TO ", if is_exclusive(lower) { '{' } else { '[' })?;
                write!(output, "{end}{}", if is_exclusive(upper) { '}' } else { ']' })
            }
            Self::Match(options) => write!(output, "({})", options.value.text),
            Self::Phrase { value, .. } => write!(output, "{:?}", value.text),
            Self::Prefix { prefix, .. } => write!(output, "{prefix}*"),
            Self::Wildcard { pattern, .. } => write!(output, "{pattern}"),
            Self::Regexp { pattern, .. } => write!(output, "/{pattern}/"),
            Self::Fuzzy { term, .. } => write!(output, "{term}~"),
        }
    }
}
