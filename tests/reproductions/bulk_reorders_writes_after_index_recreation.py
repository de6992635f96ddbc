"""The actions of one bulk on one id apply in order, also right after the index was deleted and created again.

Trigger: a node has cached the entry of `logs`. Another node deletes and recreates it. A bulk on the first
node then writes one id through the index name and then through an alias. The control leaves out the
recreation.
"""

import sys

from local_cluster import LocalCluster, encode_bulk, send_with_retries


def run_test(recreates_index: bool) -> str:
    with LocalCluster(searcher_count=2) as cluster:
        writer_port, admin_port = (node.port for node in cluster.list_running_nodes("searcher"))
        definition = {"aliases": {"current": {}}}
        assert send_with_retries(admin_port, "PUT", "/logs", definition).status == 200
        assert send_with_retries(writer_port, "POST", "/logs/_doc", {"value": "cached"}).status == 201
        if recreates_index:
            assert send_with_retries(admin_port, "DELETE", "/logs").status == 200
            assert send_with_retries(admin_port, "PUT", "/logs", definition).status == 200
        lines = [{"index": {"_index": "logs", "_id": "1"}}, {"value": "first"}]
        lines += [{"index": {"_index": "current", "_id": "1"}}, {"value": "second"}]
        response = send_with_retries(writer_port, "POST", "/_bulk", encode_bulk(lines))
        assert response.status == 200 and not response.body["errors"], response
        print("versions of the items:", [item["index"]["_version"] for item in response.body["items"]])
        return send_with_retries(writer_port, "GET", "/logs/_doc/1").body["_source"]["value"]


if __name__ == "__main__":
    try:
        value = run_test("--control" not in sys.argv)
    except Exception as error:
        print(f"the harness failed: {error!r}")
        sys.exit(2)
    print(f"stored value: expected 'second', actual {value!r}")
    sys.exit(0 if value == "second" else 1)
