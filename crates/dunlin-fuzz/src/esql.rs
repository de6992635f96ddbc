//! ES|QL: parsing, planning and, for a query that starts with `ROW`, execution.

use std::sync::Arc;

use dunlin_esql::{Format, QueryPlan, parse_request, write_table};
use dunlin_query::{SearchPlan, SearchResponse};
use dunlin_schema::{FieldKinds, IndexSchema, ValueKind};

use crate::{NOW, accept_client_error, assert_json};

pub fn check_query(input: &[u8]) {
    let body = serde_json::json!({"query": String::from_utf8_lossy(input), "params": [{"a": "level"}, {"b": [1, 2.5]}]});
    let Some(request) = accept_client_error(parse_request(body.to_string().as_bytes(), NOW)) else { return };
    let kinds =
        FieldKinds::from_sorted([("level", ValueKind::Text.into()), ("n", ValueKind::Integer.into())], false);
    let schemas = [IndexSchema { mapping: Arc::default(), kinds }];
    let schemas = dunlin_esql::QuerySchemas { schemas: schemas.into(), index_names: vec!["logs".to_owned()] };
    let Some(plan) = accept_client_error(QueryPlan::new(&request, &schemas)) else {
        return;
    };
    for search in &plan.searches {
        if let Some(request) = &search.request {
            accept_client_error(SearchPlan::compile(request, &*schemas.schemas[0].mapping));
        } else if let Some(table) =
            accept_client_error(search.compute_table(SearchResponse::default(), &mut Default::default()))
        {
            let (table, format) =
                (table.unwrap(), Format::Json { is_columnar: false, drops_null_columns: false });
            accept_client_error(write_table(&plan, &table, Format::Text, 0));
            accept_client_error(write_table(&plan, &table, format, 0)).inspect(|body| assert_json(body));
        }
    }
}
