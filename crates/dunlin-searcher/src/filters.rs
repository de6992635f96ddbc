//! Folds the filters of aliases into a search's query, so that roots and leaves need not know of them.

use dunlin_query::{BoolQuery, FieldPattern, FieldQuery, Literal, Predicate, Query, SearchRequest};

use crate::SearchIndex;

/// One filter that applies each index's own to its rows. `None` if no index has any.
pub(crate) fn combine_filters(indexes: &[SearchIndex]) -> Option<Query> {
    let first_filter = &indexes.first()?.filter;
    if indexes.iter().all(|index| index.filter == *first_filter) {
        return first_filter.clone();
    }
    let mut groups = Vec::<(&Option<Query>, Vec<Literal>)>::new();
    for index in indexes {
        let name = Literal::from_text(&index.metadata.name);
        match groups.iter_mut().find(|(filter, _)| **filter == index.filter) {
            Some((_, names)) => names.push(name),
            None => groups.push((&index.filter, vec![name])),
        }
    }
    let create_clause = |(filter, names): (&Option<Query>, _)| {
        let is_in_group = Query::Field(FieldQuery {
            fields: vec![FieldPattern::new("_index", 1.0)],
            predicate: Predicate::Terms(names),
            tie_breaker: 0.0,
            is_lenient: false,
            checks_date_bounds: false,
        });
        Query::Bool(BoolQuery {
            filter: [is_in_group].into_iter().chain(filter.clone()).collect(),
            ..BoolQuery::default()
        })
    };
    Some(match_any(groups.into_iter().map(create_clause).collect()))
}

pub(crate) fn match_any(should: Vec<Query>) -> Query {
    Query::Bool(BoolQuery { should, ..BoolQuery::default() })
}

pub(crate) fn add_filter(mut request: SearchRequest, filter: Option<Query>) -> SearchRequest {
    if let Some(filter) = filter {
        request.add_filter(&filter);
    }
    request
}
