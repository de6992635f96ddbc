//! The `sort` of a search, of `top_hits` and of `top_metrics`.

use dunlin_core::Result;
use dunlin_date::DateFormat;
use dunlin_query::{SortField, SortKey, SortMissing, SortMode, SortOrder};

use crate::json::{Node, ObjectReader};
use crate::query::QueryParser;

pub(crate) fn read_order(node: Node) -> Result<SortOrder> {
    node.read_choice(&[("asc", SortOrder::Ascending), ("desc", SortOrder::Descending)])
}

/// Each key of `"name"`, `{"name": ..., "other": ...}` or an array of those, with its options.
pub(crate) fn list_sort_keys(node: Node<'_>) -> Result<Vec<(&str, Option<Node<'_>>)>> {
    let mut keys = Vec::new();
    for element in node.iterate_elements() {
        if element.is_object() {
            let mut members = element.read_members()?;
            // Clients such as Grafana serialize an object in key order. `_doc` is unique, so it would disable later keys.
            members.sort_by_key(|(name, _)| *name == "_doc");
            keys.extend(members.into_iter().map(|(name, options)| (name, Some(options))));
        } else {
            keys.push((element.read_text()?, None));
        }
    }
    Ok(keys)
}

/// The sort keys and the `format` of each. Descending score alone is no sort, unless `needs_values`.
pub(crate) fn take_sort(
    parser: &QueryParser,
    object: &mut ObjectReader,
    needs_values: bool,
) -> Result<(Vec<SortField>, Vec<Option<DateFormat>>)> {
    let keys = object.take_value("sort", list_sort_keys)?.unwrap_or_default();
    parser.count_clauses(keys.len())?;
    let (mut fields, formats): (Vec<_>, _) = keys
        .into_iter()
        .map(|(name, options)| read_sort_field(parser, name, options))
        .collect::<Result<_>>()?;
    if !needs_values && fields == [SortField::new(SortKey::Score, SortOrder::Descending)] {
        return Ok(Default::default());
    }
    assign_fraction_orders(&mut fields);
    Ok((fields, formats))
}

/// Makes a sort by `@timestamp` and then `_doc` keep the order of time within a millisecond.
pub(crate) fn assign_fraction_orders(fields: &mut [SortField]) {
    let mut time_order = None;
    for field in fields {
        field.fraction_order = time_order.filter(|_| field.key == SortKey::Doc);
        time_order = (field.is_timestamp() && !field.uses_nanoseconds()).then_some(field.order);
    }
}

fn read_sort_field(
    parser: &QueryParser,
    name: &str,
    options: Option<Node>,
) -> Result<(SortField, Option<DateFormat>)> {
    let mut field = match name {
        "_score" => SortField::new(SortKey::Score, SortOrder::Descending),
        "_doc" | "_shard_doc" => SortField::new(SortKey::Doc, SortOrder::Ascending),
        _ => SortField::new(SortKey::Field(name.to_owned()), SortOrder::Ascending),
    };
    let Some(options) = options else { return Ok((field, None)) };
    if matches!(name, "_script" | "_geo_distance") {
        return Err(options.create_unsupported_error(format_args!("sorting by [{name}]")));
    }
    if !options.is_object() {
        field.order = read_order(options)?;
        return Ok((field, None));
    }
    options.read_object_with(|object| {
        // A field that no row has is always allowed.
        object.ignore_keys(&["unmapped_type"]);
        let dates = parser.dates.clone().take_format(object)?;
        field.order = object.take_value("order", read_order)?.unwrap_or(field.order);
        if let Some(node) = object.take_node("missing") {
            field.missing = match node.read_text()? {
                "_first" => SortMissing::First,
                "_last" => SortMissing::Last,
                _ => SortMissing::Value(dates.read_key_literal(node)?),
            };
        }
        let modes = [
            ("min", SortMode::Min),
            ("max", SortMode::Max),
            ("sum", SortMode::Sum),
            ("avg", SortMode::Avg),
            ("median", SortMode::Median),
        ];
        field.mode = object.take_choice("mode", &modes)?;
        // Integers and floats always compare by value.
        let types = [
            ("long", None),
            ("unsigned_long", None),
            ("double", None),
            ("date", Some(false)),
            ("date_nanos", Some(true)),
        ];
        field.nanosecond_override = object.take_choice("numeric_type", &types)?.flatten();
        Ok((field, dates.format))
    })
}
