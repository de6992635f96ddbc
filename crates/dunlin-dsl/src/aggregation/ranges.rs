//! `range`, `date_range` and `ip_range`.

use std::net::{IpAddr, Ipv6Addr};

use dunlin_core::Result;
use dunlin_query::{AggregationKind, BucketRange, Literal, RangeType};

use super::{AggregationReader, Layout, ParsedAggregation};
use crate::json::Node;

#[derive(Clone, Debug)]
pub(crate) struct NamedRange {
    pub key: Option<String>,
    pub bounds: BucketRange,
}

impl AggregationReader<'_, '_> {
    pub(super) fn read_ranges(&mut self, range_type: RangeType) -> Result<ParsedAggregation> {
        let source = self.take_source()?;
        let node = self.object.require_node("ranges")?;
        self.parser.count_clauses(node.iterate_elements().len())?;
        let mut ranges = node.read_list(|range| self.read_range(range, range_type, &source.field))?;
        if ranges.is_empty() {
            return Err(node.create_invalid_error("[ranges] cannot be empty"));
        }
        ranges.sort_by_cached_key(|range| {
            let [from, to] = [&range.bounds.from, &range.bounds.to]
                .map(|bound| Some(compute_sort_key(bound.as_ref()?, range_type)));
            (from, to.is_none(), to)
        });
        let kind = AggregationKind::Range {
            source,
            range_type,
            ranges: ranges.iter().map(|range| range.bounds.clone()).collect(),
            bucket_order: Vec::new(),
        };
        Ok((kind, Layout::Ranges { range_type, is_keyed: self.object.take_flag("keyed")?, ranges }))
    }

    fn read_range(&self, node: Node, range_type: RangeType, field: &str) -> Result<NamedRange> {
        let read_bound = |node: Node| match range_type {
            RangeType::Ip => {
                let address: IpAddr =
                    node.read_text()?.parse().map_err(|_| node.create_type_error("an IP address"))?;
                Ok(Literal::from_text(address.to_string()))
            }
            // Without a format of its own, the bound may still fit the field's declared one.
            RangeType::Date if self.dates.format.is_some() => {
                self.dates.read_time_range(node).and_then(|_| self.dates.read_literal(node))
            }
            _ => self.dates.read_literal(node),
        };
        node.read_object_with(|object| {
            let key = object.take_value("key", Node::read_string)?;
            if range_type == RangeType::Ip
                && let Some(mask) = object.take_node("mask")
            {
                let bounds = parse_mask(mask.read_text()?)
                    .ok_or_else(|| mask.create_type_error("a CIDR block such as [10.0.0.0/8]"))?;
                return Ok(NamedRange { key: key.or(Some(mask.read_string()?)), bounds });
            }
            let bounds = BucketRange {
                from: object.take_value("from", read_bound)?.map(|bound| bound.into_bound_of(field)),
                to: object.take_value("to", read_bound)?.map(|bound| bound.into_bound_of(field)),
            };
            Ok(NamedRange { key, bounds })
        })
    }
}

/// Elasticsearch orders buckets by their bounds. The keys of one `range_type` ascend with the bounds.
fn compute_sort_key(bound: &Literal, range_type: RangeType) -> u128 {
    let milliseconds =
        bound.time_range.map(|range| dunlin_core::convert_to_nanoseconds(range.start) as f64 / 1e6);
    let number = match (range_type, bound.text.parse()) {
        (RangeType::Ip, Ok(IpAddr::V4(address))) => return address.to_ipv6_mapped().to_bits(),
        (RangeType::Ip, Ok(IpAddr::V6(address))) => return address.to_bits(),
        (RangeType::Date, _) => milliseconds.or(bound.text.parse().ok()),
        _ => bound.text.parse().ok().or(milliseconds),
    };
    let bits = number.map_or(0, f64::to_bits);
    u128::from(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits })
}

fn parse_mask(mask: &str) -> Option<BucketRange> {
    let (address, prefix_length) = mask.split_once('/')?;
    let (address, bit_count) = match address.parse().ok()? {
        IpAddr::V4(address) => (address.to_ipv6_mapped(), 32_u32),
        IpAddr::V6(address) => (address, 128),
    };
    let host_bit_count = bit_count.checked_sub(prefix_length.parse().ok()?)?;
    let host_mask = u128::MAX.checked_shr(128 - host_bit_count).unwrap_or(0);
    let build_bound = |bits| Literal::from_text(Ipv6Addr::from_bits(bits).to_canonical().to_string());
    Some(BucketRange {
        from: Some(address.to_bits() & !host_mask).filter(|&bits| bits > 0).map(build_bound),
        to: (address.to_bits() | host_mask).checked_add(1).map(build_bound),
    })
}
