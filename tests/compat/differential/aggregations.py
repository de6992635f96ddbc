"""Seeded random aggregations."""

from collections.abc import Callable
from dataclasses import dataclass

from documents import DATE_FIELDS, KEYWORD_VALUES, NUMBER_FIELDS, Json, generate_time
from queries import TIME_ZONES, QueryGenerator, convert_to_milliseconds

MOVING_FUNCTIONS = [
    "min(values)",
    "max(values)",
    "sum(values)",
    "unweightedAvg(values)",
    "linearWeightedAvg(values)",
    "stdDev(values, MovingFunctions.unweightedAvg(values))",
    "ewma(values, 0.3)",
    "holt(values, 0.3, 0.1)",
]


@dataclass
class AggregationGenerator(QueryGenerator):
    def generate_aggregations(self, depth: int = 0) -> Json:
        aggregations: Json = {}
        for number in range(self.random.randint(1, 2)):
            name = f"a{depth}{number}"
            if depth == 2 or self.random.random() < 0.25 + 0.3 * depth:
                aggregations |= (
                    self.generate_percentiles(name)
                    if self.random.random() < 0.12
                    else {name: self.generate_metric()}
                )
                continue
            aggregation = aggregations[name] = self.generate_buckets(depth)
            kind = next(iter(aggregation))
            aggregation["aggs"] = self.generate_aggregations(depth + 1) if self.random.random() < 0.4 else {}
            if kind in ("terms", "histogram", "date_histogram") and self.random.random() < 0.5:
                metric = self.random.choice(["avg", "sum", "max"])
                aggregation["aggs"]["m"] = {metric: {"field": "took"}}
                if kind == "terms" and self.random.random() < 0.6:
                    # OpenSearch puts a bucket without a maximum first in ascending order.
                    aggregation["terms"]["order"] = {
                        "m": "desc" if metric == "max" else self.random.choice(["asc", "desc"])
                    }
                elif self.random.random() < 0.5:
                    aggregations[f"{name}s"] = self.generate_sibling_pipeline(name)
                else:
                    has_no_gaps = kind != "terms" and not aggregation[kind].keys() & {
                        "min_doc_count",
                        "order",
                    }
                    aggregation["aggs"]["p"] = self.generate_parent_pipeline(has_no_gaps)
        return aggregations

    def generate_percentiles(self, name: str) -> Json:
        """OpenSearch only estimates percentiles, so a second aggregation lists the values that define them."""
        source = {"field": self.random.choice(["took", "status"]), **self.choose_options(missing=[7])}
        options = self.choose_options(percents=[[50], [0, 99.9, 100]], keyed=[False])
        values = {**source, "size": 1000, "order": {"_key": "asc"}}
        return {name: {"percentiles": source | options}, f"{name}_values": {"terms": values}}

    def generate_metric(self) -> Json:
        field = self.random.choice(NUMBER_FIELDS)
        source = {"field": field, **self.choose_options(missing=[7])}
        simple_kind = self.random.choice(["min", "max", "sum", "avg", "stats"])
        sort = [{self.choose_sort_field(): self.random.choice(["asc", "desc"])}, {"ordinal": "asc"}]
        choices: list[Json] = [
            {simple_kind: source | self.choose_options(format=["0.0", "#,##0.00"])},
            {simple_kind: source},
            {"extended_stats": source | self.choose_options(sigma=[3])},
            {self.random.choice(["min", "max"]): {"field": self.random.choice(DATE_FIELDS)}},
            {"cardinality": {"field": self.choose_exact_field()}},
            # Lucene counts a keyword that a document repeats only once.
            {"value_count": {"field": self.choose_exact_field()}},
            {"top_hits": {"sort": sort, "size": 2, **self.choose_options(_source=[False, ["level"]])}},
        ]
        return self.random.choice(choices)

    def generate_buckets(self, depth: int) -> Json:
        generators: list[Callable[[], Json]] = [
            self.generate_terms,
            self.generate_terms,
            self.random.choice([self.generate_multi_terms, self.generate_rare_terms]),
            self.generate_date_histogram,
            self.generate_histogram,
            lambda: self.generate_ranges(depth),
            self.generate_filters,
        ]
        return self.random.choice([*generators, self.generate_composite] if depth == 0 else generators)()

    def generate_terms(self) -> Json:
        field = self.choose_exact_field()
        # The terms of an undeclared date are strings in Dunlin.
        if field == "seen" and not self.index.is_declared:
            field = "@timestamp"
        orders = [
            {"_key": "asc"},
            {"_key": "desc"},
            {"_count": "asc"},
            [{"_count": "desc"}, {"_key": "desc"}],
        ]
        options = self.choose_options(
            size=[1, 3, 50], order=orders, min_doc_count=[2, 5], missing=[self.generate_value(field)]
        )
        # OpenSearch does not round `missing` to a 32-bit float.
        if field == "ratio":
            options.pop("missing", None)
        if field.removesuffix(".keyword") in KEYWORD_VALUES:
            values = [self.generate_value(field), self.generate_value(field)]
            options |= self.choose_options(include=[values, "[a-e].*"]) or self.choose_options(
                exclude=[values, ".*r.*"]
            )
        # With every term in its shard result, OpenSearch is exact too.
        return {"terms": {"field": field, "shard_size": 100_000, **options}}

    def generate_multi_terms(self) -> Json:
        parts = [self.generate_terms()["terms"] for _ in range(self.random.randint(2, 3))]
        sources = [{key: part[key] for key in ("field", "missing") if key in part} for part in parts]
        # An undeclared whole number has no ".0" in Dunlin's `key_as_string`.
        if not self.index.is_declared:
            sources = [{"field": "status"} if source["field"] == "took" else source for source in sources]
        options = {
            key: parts[0][key] for key in ("size", "shard_size", "order", "min_doc_count") if key in parts[0]
        }
        return {"multi_terms": {"terms": sources, **options}}

    def generate_rare_terms(self) -> Json:
        field = self.random.choice([self.choose_keyword_field(), "status"])
        return {"rare_terms": {"field": field, "max_doc_count": self.random.choice([1, 5, 100])}}

    def generate_volume_aggregation(self) -> Json:
        """Grafana's log volume, which also lists the terms that no matching document has."""
        terms = {"field": self.choose_keyword_field(), "size": 500, "min_doc_count": 0, "missing": "unknown"}
        histogram = {"field": self.random.choice(DATE_FIELDS), "fixed_interval": "12h"}
        slope = {"buckets_path": "_count", "unit": self.random.choice(["1s", "hour", "month", "1y"])}
        children = {"time": {"date_histogram": histogram, "aggs": {"slope": {"derivative": slope}}}}
        return {"terms": terms, "aggs": children}

    def generate_date_rounding(self) -> Json:
        intervals = [("fixed_interval", interval) for interval in ("6h", "450m", "1d", "43200000ms")]
        intervals += [
            ("calendar_interval", interval) for interval in ("1h", "1d", "week", "1M", "quarter", "year")
        ]
        key, interval = self.random.choice(intervals)
        options = self.choose_options(
            time_zone=TIME_ZONES, offset=["+1h", "-30m"], format=["yyyy-MM-dd HH:mm", "epoch_millis"]
        )
        return {"field": self.random.choice(DATE_FIELDS), key: interval, **options}

    def choose_histogram_options(self, bounds: list[float]) -> Json:
        limits = {"min": min(bounds), "max": max(bounds)}
        options = self.choose_options(
            min_doc_count=[1, 3], keyed=[True], order=[{"_key": "desc"}, {"_count": "desc"}]
        )
        return options | (
            self.choose_options(extended_bounds=[limits]) or self.choose_options(hard_bounds=[limits])
        )

    def generate_date_histogram(self) -> Json:
        bounds: list[float] = [convert_to_milliseconds(generate_time(self.random)) for _ in range(2)]
        histogram = self.generate_date_rounding() | self.choose_histogram_options(bounds)
        if "format" not in histogram:
            histogram |= self.choose_options(missing=["2026-03-29T01:30:00Z"])
        # OpenSearch rounds bounds without the offset.
        if histogram.keys() & {"hard_bounds", "extended_bounds"}:
            histogram.pop("offset", None)
        return {"date_histogram": histogram}

    def generate_histogram(self) -> Json:
        field = self.random.choice(NUMBER_FIELDS)
        options = self.choose_histogram_options([self.generate_value(field), self.generate_value(field)])
        interval = self.random.choice([12.5, 25, 100])
        return {
            "histogram": {"field": field, "interval": interval, **options, **self.choose_options(offset=[3])}
        }

    def generate_ranges(self, depth: int) -> Json:
        kinds = [
            ("range", self.random.choice(NUMBER_FIELDS)),
            ("date_range", self.random.choice(DATE_FIELDS)),
        ]
        # Below an empty bucket, OpenSearch leaves out the buckets of `ip_range`.
        if self.index.is_declared and depth == 0:
            kinds.append(("ip_range", "client"))
        kind, field = self.random.choice(kinds)
        lower, upper = sorted(self.generate_value(field) for _ in range(2))
        ranges: list[Json] = [{"to": lower}, {"from": upper, "key": "high"}]
        ranges.append({"mask": "10.0.0.0/16"} if kind == "ip_range" else {"from": lower, "to": upper})
        options = self.choose_options(keyed=[True])
        if kind == "date_range":
            options |= self.choose_options(time_zone=TIME_ZONES)
        return {
            kind: {"field": field, "ranges": self.random.sample(ranges, self.random.randint(1, 3)), **options}
        }

    def generate_filters(self) -> Json:
        first, second = self.generate_query(2), self.generate_query(2)
        options = self.choose_options(other_bucket=[True], other_bucket_key=["rest"])
        choices: list[Json] = [
            {"filter": first},
            {
                "filters": {
                    "filters": self.random.choice([[first, second], {"y": first, "x": second}]),
                    **options,
                }
            },
            {"missing": {"field": self.choose_exact_field()}},
        ]
        return self.random.choice(choices)

    def generate_composite(self) -> Json:
        sources: list[Json] = []
        after: Json = {}
        for name in ["s0", "s1"][: self.random.randint(1, 2)]:
            missing_option = self.choose_options(missing_bucket=[True])
            options = self.choose_options(order=["desc"]) | missing_option
            field = self.random.choice([self.choose_keyword_field(), "status", "took", "ok"])
            # OpenSearch ignores `after` for a descending date histogram.
            date_options = self.choose_options(format=["yyyy-MM-dd"], time_zone=TIME_ZONES) | missing_option
            choices: list[tuple[Json, object]] = [
                ({"terms": {"field": field, **options}}, self.generate_value(field)),
                ({"histogram": {"field": "took", "interval": 50, **options}}, 50),
                (
                    {
                        "date_histogram": {
                            "field": "seen",
                            "calendar_interval": "1d",
                            **date_options,
                        }
                    },
                    "2026-03-29" if "format" in date_options else 1774742400000,
                ),
            ]
            source, after[name] = self.random.choice(choices)
            sources.append({name: source})
        return {"composite": {"sources": sources, **self.choose_options(size=[3, 100], after=[after])}}

    def generate_sibling_pipeline(self, name: str) -> Json:
        metric = self.random.choice(["avg", "sum", "min", "max", "stats", "extended_stats", "percentiles"])
        path = f"{name}>{self.random.choice(['m', '_count'])}"
        return {
            f"{metric}_bucket": {"buckets_path": path, **self.choose_options(gap_policy=["insert_zeros"])}
        }

    def generate_parent_pipeline(self, has_no_gaps: bool) -> Json:
        variables = {"value": "m", "count": "_count"}
        gap_policy = self.choose_options(gap_policy=["insert_zeros"])
        choices: list[Json] = [
            {
                "bucket_script": {
                    "buckets_path": variables,
                    "script": "params.value / (params.count + 1) * 100 - 2",
                    **gap_policy,
                }
            },
            {
                "bucket_selector": {
                    "buckets_path": variables,
                    "script": "params.value > 90 || params.count == 1",
                    **gap_policy,
                }
            },
            {
                "bucket_sort": {
                    "sort": [{"m": "desc"}, {"_key": "asc"}] if has_no_gaps else [],
                    "size": 3,
                    **self.choose_options(**{"from": [1]}),
                }
            },
        ]
        if has_no_gaps:
            path = {"buckets_path": self.random.choice(["m", "_count"])}
            script = f"MovingFunctions.{self.random.choice(MOVING_FUNCTIONS)}"
            choices += [
                {"derivative": path | gap_policy},
                {"cumulative_sum": path},
                {"serial_diff": path | gap_policy | self.choose_options(lag=[2])},
                {
                    "moving_fn": {
                        **path,
                        **gap_policy,
                        "window": 3,
                        "script": script,
                        **self.choose_options(shift=[1]),
                    }
                },
            ]
        return self.random.choice(choices)
