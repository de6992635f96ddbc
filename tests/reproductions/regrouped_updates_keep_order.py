"""The items for one id apply once and in request order when a bulk's updates are grouped by document.

Trigger: 30,000 updates, overwrites and conflicting creates cycle through 80 documents of 1 MB, under two names.
Control: the documents have 1 KB, so the bulk is not grouped.
"""

# Duration: 70 s

import random
from typing import Any

from local_cluster import LocalCluster, encode_bulk, send_request, send_with_retries
from queries_support import NODE_ARGUMENTS
from script_support import run_script

DOCUMENT_COUNT, ITEM_COUNT = 80, 30_000


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    padding, generator = " " * (10**3 if is_control else 10**6), random.Random(1)
    sources: dict[str, Any] = {str(number): {"padding": padding} for number in range(DOCUMENT_COUNT)}
    role_arguments = {"indexer": NODE_ARGUMENTS, "searcher": NODE_ARGUMENTS}
    with LocalCluster(profile="cloud", role_arguments=role_arguments) as cluster:
        port = cluster.list_running_nodes("searcher")[0].port
        send_with_retries(port, "PUT", "/logs", {"aliases": {"alias": {}}})
        for document_id, source in sources.items():
            assert send_with_retries(port, "PUT", f"/logs/_doc/{document_id}", source).status == 201
        versions, lines, expected_items = dict.fromkeys(sources, 1), [], []
        for number in range(ITEM_COUNT):
            document_id = str(number % DOCUMENT_COUNT)
            action = generator.choices(["update", "create", "index"], [3_000, 30, 1])[0]
            source, fields = sources[document_id], {f"field{generator.randrange(500)}": number}
            lines.append({action: {"_index": generator.choice(["logs", "alias"]), "_id": document_id}})
            lines.append({"doc": fields} if action == "update" else fields)
            if action == "create":
                expected_items.append((document_id, None))
                continue
            sources[document_id] = source | fields if action == "update" else fields
            versions[document_id] += 1
            expected_items.append((document_id, versions[document_id]))
        response = send_request(port, "POST", "/_bulk", encode_bulk(lines), timeout=400)
        print(f"the bulk took {response.end_time - response.start_time:.1f} s")
        if response.status != 200:
            return 200, response.status
        items = [result for item in response.body["items"] for result in item.values()]
        wrong_items = [
            item
            for item, expected_item in zip(items, expected_items, strict=True)
            if (item["_id"], item.get("_version")) != expected_item
        ]
        wrong_ids = [
            document_id
            for document_id, source in sources.items()
            if send_with_retries(port, "GET", f"/logs/_doc/{document_id}").body.get("_source") != source
        ]
        return ([], []), (wrong_items[:5], wrong_ids)


run_script(check_behaviour)
