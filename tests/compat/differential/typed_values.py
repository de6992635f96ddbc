"""Documents and searches whose results depend on dynamic templates, formats and conversions between types."""

from dataclasses import dataclass
from random import Random

from documents import ADDRESSES, IndexProfile, Json, format_time, generate_time
from queries import MINIMUM_SHOULD_MATCH_VALUES, QueryGenerator, convert_to_milliseconds

TYPED_INDEX = IndexProfile("differential-typed", is_declared=True, has_deletes=True)
SCALING_FACTOR = 4
TYPED_MAPPING: Json = {
    "dynamic_templates": [
        {"integers": {"match_mapping_type": "long", "mapping": {"type": "long"}}},
        {"labels": {"path_match": "labels.*", "mapping": {"type": "keyword"}}},
        {"addresses": {"match": "*_ip", "mapping": {"type": "ip"}}},
        {"hosts": {"match": "host", "mapping": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}},
    ],
    "properties": {
        "build": {"type": "keyword"},
        "body": {"type": "text"},
        "seconds": {"type": "date", "format": "epoch_second"},
        "half": {"type": "half_float"},
        "price": {"type": "scaled_float", "scaling_factor": SCALING_FACTOR},
    },
}
FIELD_VALUES: dict[str, list[object]] = {
    "labels.count": [5, 20, 100, 1234, -7000],
    "labels.team": ["a-b", "A", "b 5"],
    "peer_ip": [*ADDRESSES],
    "host": ["web-1", "web-2", "DB 1"],
    "build": [1.1, "1.10", 0.00001, 10**22 + 1, 7, True, "rc"],
    "body": [404, "404", "GET 404", 500, True, "backup-2026-01-01.tar"],
    "seconds": [1_774_483_200 + hours * 3_600 for hours in (0, 1, 30, 75)],
    "half": [0.5, 3, 2049, "1.5"],
    "price": [0.3, 1, 2.6, "7.1"],
    "mixed": [5, 40, 300, "5", "40", "1000"],
    "flag": [True, False, "true", "false"],
}
EXACT_FIELDS = [field for field in FIELD_VALUES if field not in ("host", "body")] + ["host.raw"]
NUMBER_FORMATS = ["0.0'%'", "0.0%", "0‰", "0.###E0", "00.0E00", "0.00;(0.00)", "'#'0", "0 o''c", "#,##0"]


def generate_typed_bulks(random: Random, document_count: int) -> list[list[Json]]:
    bulks: list[list[Json]] = [[] for _ in range(8)]
    for ordinal in range(document_count):
        # The first document decides the dynamic types in OpenSearch.
        document: Json = {
            field: random.choice(values) if ordinal else values[0]
            for field, values in FIELD_VALUES.items()
            if not ordinal or random.random() < 0.85
        }
        time = generate_time(random)
        document |= {
            "@timestamp": format_time(time),
            "slashed": f"{time:%Y/%m/%d %H:%M:%S}",
            "ordinal": ordinal,
        }
        lines = bulks[ordinal * len(bulks) // document_count]
        lines += [{"index": {"_id": f"d{ordinal}"}}, document]
        if random.random() < 0.2:
            lines.append({"delete": {"_id": f"d{random.randint(0, ordinal)}"}})
    return bulks


@dataclass
class TypedSearchGenerator(QueryGenerator):
    def generate_typed_query(self) -> Json:
        field = self.random.choice(EXACT_FIELDS)
        first, second = self.random.choices(FIELD_VALUES[field.removesuffix(".raw")], k=2)
        # OpenSearch parses a number in a query before it compares its text with keywords.
        if field == "build":
            first, second = str(first).lower(), str(second).lower()
        minimum = self.random.choice(MINIMUM_SHOULD_MATCH_VALUES)
        text = self.random.choice(["404 500", "get 404", "true", "2026-01-01", "40"])
        choices: list[Json] = [
            {"match_all": {}},
            {"term": {field: first}},
            {"terms": {field: [first, second]}},
            {"range": {field: {self.random.choice(["gt", "gte", "lt", "lte"]): first}}},
            {self.random.choice(["match", "match_phrase", "prefix"]): {"body": text}},
            {"match": {"host": {"query": "web 1", "operator": "and", "minimum_should_match": minimum}}},
            {"bool": {"must_not": {"term": {field: first}}, "minimum_should_match": 1}},
        ]
        return self.random.choice(choices)

    def generate_typed_aggregations(self) -> Json:
        field = self.random.choice(EXACT_FIELDS)
        seconds = self.random.sample(FIELD_VALUES["seconds"], 2)
        bounds = dict(zip(["min", "max"], sorted(map(str, seconds)), strict=True))
        bounds_key = self.random.choice(["hard_bounds", "extended_bounds"])
        milliseconds = convert_to_milliseconds(generate_time(self.random))
        date_math = (
            f"2026-10-{self.random.randint(24, 26)}T02:30||{self.random.choice(['-1d', '+1d', '+1h'])}"
        )
        date_field = self.random.choice(["@timestamp", "seconds"])
        choices: list[Json] = [
            {"terms": {"field": field}},
            {"composite": {"size": 2, "sources": [{"key": {"terms": {"field": field}}}]}},
            {"terms": {"field": "labels.count", "format": self.random.choice(NUMBER_FORMATS)}},
            {"terms": {"field": "seconds", self.random.choice(["include", "exclude"]): seconds}},
            {"date_histogram": {"field": "seconds", "fixed_interval": "12h", bounds_key: bounds}},
            {"range": {"field": date_field, "ranges": [{"to": milliseconds}, {"from": milliseconds}]}},
            {
                "date_range": {
                    "field": "@timestamp",
                    "time_zone": "Europe/Berlin",
                    "ranges": [{"to": date_math}],
                }
            },
            {"ip_range": {"field": "peer_ip", "ranges": [{"to": self.random.choice(ADDRESSES)}]}},
        ]
        if self.random.random() < 0.9:
            return {"result": self.random.choice(choices)}
        return {
            "hours": {
                "date_histogram": {"field": "@timestamp", "fixed_interval": "1h"},
                "aggs": {"matches": {"filter": self.generate_typed_query()}},
            },
            "mean": {
                "avg_bucket": {
                    "buckets_path": "hours>matches>_count",
                    **self.choose_options(gap_policy=["insert_zeros"]),
                }
            },
        }

    def generate_search(self) -> Json:
        field = self.random.choice([*EXACT_FIELDS, "slashed"])
        choices: list[Json] = [
            {"sort": [{field: self.choose_options(order=["desc"], missing=["_first"])}], "size": 30},
            {"size": 0, "aggs": self.generate_typed_aggregations()},
            {self.random.choice(["fields", "docvalue_fields"]): [self.random.choice(EXACT_FIELDS)]},
        ]
        return {"query": self.generate_typed_query(), **self.random.choice(choices)}
