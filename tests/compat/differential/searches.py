"""Seeded random search bodies."""

from dataclasses import dataclass

from aggregations import AggregationGenerator
from documents import DATE_FIELDS, NUMBER_FIELDS, WORDS, Json


@dataclass
class SearchGenerator(AggregationGenerator):
    def generate_search(self) -> Json:
        kind = self.random.random()
        # Lucene also lists the terms of deleted documents.
        if kind < 0.02 and not self.index.has_deletes:
            return {
                "size": 0,
                "query": self.generate_pattern(),
                "aggs": {"volume": self.generate_volume_aggregation()},
            }
        if kind < 0.35:
            query = self.choose_options(query=[self.generate_query()], post_filter=[self.generate_term()])
            return {"size": 0, "aggs": self.generate_aggregations(), **query}
        body: Json = {"query": self.generate_query()}
        if kind < 0.45 and not self.index.has_deletes:
            options = self.choose_options(sort=[["_score"]], size=[3])
            return {"query": self.generate_scored_query(), "track_scores": True, "size": 50, **options}
        if kind < 0.6:
            body |= self.generate_sort()
        elif kind < 0.75:
            body |= self.generate_hit_options()
        return body

    def generate_scored_query(self) -> Json:
        """A query whose scores are documented to be those of Lucene."""
        text = " ".join(self.random.choices(WORDS, k=self.random.randint(1, 3)))
        keyword_field = self.random.choice(["level", "service"])
        leaves: list[Json] = [
            {"match": {"message": {"query": text, **self.choose_options(boost=[3], operator=["and"])}}},
            {"match_phrase": {"message": text}},
            {
                "multi_match": {
                    "query": text,
                    "fields": ["message", "note^2"],
                    **self.choose_options(tie_breaker=[0.5]),
                }
            },
            {"prefix": {"message": "c"}},
        ]
        if self.index.is_declared:
            leaves.append({"term": {keyword_field: self.generate_value(keyword_field)}})
        first, second = self.random.sample(leaves, 2)
        choices: list[Json] = [
            first,
            {"bool": {"should": [first, second]}},
            {"bool": {self.random.choice(["must", "filter"]): first, "should": second}},
            {"dis_max": {"queries": [first, second], "tie_breaker": 0.2}},
        ]
        return self.random.choice(choices)

    def generate_sort(self) -> Json:
        fields = list(dict.fromkeys(self.choose_sort_field() for _ in range(self.random.randint(1, 2))))
        sort: list[Json] = []
        for field in fields:
            options = self.choose_options(
                order=["desc", "desc", "asc"], missing=["_first", "_last"], mode=["min", "max"]
            )
            if field in NUMBER_FIELDS:
                # Lucene rounds the average and the median of integers.
                options |= self.choose_options(
                    missing=[10], mode=["sum", "avg", "median"] if field == "took" else ["sum"]
                )
            sort.append({field: options})
        # Sort values spell dates as milliseconds and booleans as integers.
        if self.random.random() < 0.4 and not {"ok", "day", "ratio", *DATE_FIELDS} & set(fields):
            return {
                "sort": sort,
                "search_after": [*map(self.generate_value, fields), self.random.randrange(400)],
            }
        return {"sort": sort, **self.choose_options(size=[1, 100], **{"from": [3, 30]})}

    def generate_hit_options(self) -> Json:
        date_request = {
            "field": self.random.choice(DATE_FIELDS),
            "format": self.random.choice(["epoch_millis", "yyyy/MM/dd HH"]),
        }
        # OpenSearch also highlights the alias of a field that the query names.
        pattern = "*e" if self.index.is_declared else "*"
        highlight_options = self.choose_options(pre_tags=[["["]], encoder=["html"])
        if "pre_tags" in highlight_options:
            highlight_options["post_tags"] = ["]"]
        any_field_query = {"query_string": {"query": " ".join(self.random.choices(WORDS, k=2))}}
        choices: list[Json] = [
            {
                "_source": self.random.choice(
                    [False, "user.*", ["level", "s*"], {"excludes": ["*.name", "t*"]}]
                )
            },
            {
                "_source": {"includes": ["user", "*e"], "excludes": ["message"]},
                "version": not self.index.has_deletes,
            },
            {
                "fields": [
                    self.random.choice(["*", "user.*", "message", self.choose_exact_field(), date_request])
                ]
            },
            {"docvalue_fields": [self.random.choice([self.choose_exact_field(), date_request])]},
            {
                "query": self.random.choice(
                    [self.generate_scored_query(), self.generate_pattern(), any_field_query]
                ),
                "highlight": {
                    "fields": {self.random.choice(["message", "note", pattern]): {}},
                    "number_of_fragments": 0,
                    **highlight_options,
                },
            },
        ]
        return self.random.choice(choices)
