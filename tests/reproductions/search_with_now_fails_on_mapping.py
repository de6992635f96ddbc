"""`dunlin search` prints the matches of a query that contains the word `now` (L10).

Trigger: a searched index has `dynamic: false`, or a dynamic template that maps every field as a keyword.

With --control the queries lack the word `now`.
"""

from clients_support import get_api_port, run_command
from local_cluster import LocalCluster, send_with_retries
from script_support import run_script

PROPERTIES = {"@timestamp": {"type": "date"}, "message": {"type": "text"}}
MAPPING_OPTIONS = {
    "static": {"dynamic": False},
    "keywords": {"dynamic_templates": [{"all": {"match": "*", "mapping": {"type": "keyword"}}}]},
}


def list_failed_cases(is_control: bool) -> tuple[object, object]:
    queries = ['"down"', "@timestamp:>2020-01-01"] if is_control else ['"down now"', "@timestamp:>now-1h"]
    failed_cases = []
    with LocalCluster() as cluster:
        port = get_api_port(cluster)
        for index, options in MAPPING_OPTIONS.items():
            body = {"mappings": {"properties": PROPERTIES, **options}}
            assert send_with_retries(port, "PUT", f"/{index}", body).status == 200
            send_with_retries(port, "PUT", f"/{index}/_doc/1?refresh=true", {"message": "shutting down now"})
        for expression, expected_count in [("static", 1), ("keywords", 1), ("*", 2)]:
            for query in queries:
                result = run_command(port, "search", query, f"--index={expression}")
                if result.returncode != 0 or len(result.stdout.splitlines()) != expected_count:
                    failed_cases.append((expression, query, result.stderr))
    return [], failed_cases


run_script(list_failed_cases)
