"""An index accepts a mapping that it already has (search.md: a stored option "applies once that is put again").

A client creates an index with a mapping, writes a line, and sends the same mapping with `PUT _mapping`. For a data stream,
it sends the mapping of the stream's index template.
Trigger: a component template gave both indexes another dynamic template, which a stored field uses.
Control: the component template has no dynamic template.
"""

# Duration: 5 s

from typing import Any

from known_support import require_success
from local_cluster import send_with_retries
from operator_support import Bucket, ManualCluster
from script_support import run_script


def create_mapping(name: str, pattern: str) -> dict[str, Any]:
    return {"dynamic_templates": [{name: {"match": pattern, "mapping": {"type": "keyword"}}}]}


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with ManualCluster() as cluster:
        port = cluster.start_cluster(Bucket(cluster.store.port).url)[1].port
        mapping, base_mapping = (
            create_mapping("ids", "*_id"),
            {} if is_control else create_mapping("names", "*_name"),
        )
        require_success(port, "PUT", "/_component_template/base", {"template": {"mappings": base_mapping}})
        templates = {"orders": {}, "events": {"data_stream": {}, "template": {"mappings": mapping}}}
        for index, members in templates.items():
            template = {"index_patterns": [index], "composed_of": ["base"]} | members
            require_success(port, "PUT", f"/_index_template/{index}", template)
        require_success(port, "PUT", "/orders", {"mappings": mapping})
        statuses = {}
        for index in templates:
            require_success(
                port, "POST", f"/{index}/_doc?refresh=true", {"user_name": "ann lee", "order_id": "a 1"}
            )
            response = send_with_retries(port, "PUT", f"/{index}/_mapping", mapping)
            print(index, response.body)
            statuses[index] = response.status
        return dict.fromkeys(templates, 200), statuses


if __name__ == "__main__":
    run_script(check_behaviour)
