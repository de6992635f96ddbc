"""A range on an undeclared date field gets 400 for a malformed date, instead of matching nothing (Q1, search.md).

Trigger: the bound's month or day lacks its leading zero. Control: the bound's month is 13.
"""

from typing import Any

from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

UNPADDED_DATES = ["2026-1-5", "2026-01-5", "2026-1-05", "2026/1/5", "2026-1-5T00:00:00Z", "2026-1-5 0:00"]
KEYWORD_TEMPLATE = {"match_mapping_type": "string", "mapping": {"type": "keyword"}}
DATE_TEMPLATE = {"match": "day", "mapping": {"type": "date", "format": "yyyy-M-d"}}
# The field, the lower bound and the expected count.
VALID_RANGES = [
    ("created", "2026-01-05", 1),
    ("day", "2026-2-1", 1),
    ("version.keyword", "2026-1-5", 1),
    ("version", "2026-1-45", 1),
    ("version", "2026-1-5.log", 1),
    ("version", "2026-1-5-beta", 1),
]


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with LocalCluster() as cluster:
        port, mismatches = cluster.list_running_nodes("searcher")[0].port, []
        invalid_ranges = [
            ("created", bound, None) for bound in (["2026-13-05"] if is_control else UNPADDED_DATES)
        ]
        for index, templates in {"text": [], "keywords": [{"strings": KEYWORD_TEMPLATE}]}.items():
            mappings = {"dynamic_templates": [{"days": DATE_TEMPLATE}, *templates]}
            assert send_with_retries(port, "PUT", f"/{index}", {"mappings": mappings}).status == 200
            document = {"created": "2026-11-20T01:00:00Z", "day": "2026-11-2", "version": "2026-1-6"}
            assert send_with_retries(port, "PUT", f"/{index}/_doc/1?refresh=true", document).status < 300
            for field, bound, expected_count in [*VALID_RANGES, *invalid_ranges]:
                query = {"query": {"range": {field: {"gte": bound}}}}
                response = send_with_retries(port, "POST", f"/{index}/_count", query)
                expected_status = 400 if expected_count is None else 200
                if (response.status, response.body.get("count")) != (expected_status, expected_count):
                    mismatches.append((index, field, bound, response.status, response.body.get("count")))
        return [], mismatches


run_script(check_behaviour)
