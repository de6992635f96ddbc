"""Compares `_simulate` and bulks with pipelines between Dunlin and OpenSearch. Errors must agree, but not their texts."""

import json
from collections.abc import Iterator
from itertools import zip_longest
from typing import Any

import pytest
from servers import Server, start_dunlin, start_opensearch
from simulation_cases import (
    INVALID_PROCESSORS,
    STORED_PIPELINES,
    Case,
    Json,
    generate_control_cases,
    list_cases,
)


@pytest.fixture(scope="module")
def servers(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Server]]:
    with (
        start_dunlin(tmp_path_factory.mktemp("dunlin")) as dunlin,
        start_opensearch() as opensearch,
    ):
        for name, pipeline in STORED_PIPELINES.items():
            for server in [dunlin, opensearch]:
                server.fetch_json("PUT", f"/_ingest/pipeline/{name}", pipeline)
        yield [dunlin, opensearch]


def normalize_result(result: Json | None) -> Any:
    if result is None:
        return None
    if "processor_results" in result:
        return [normalize_result(entry) for entry in result["processor_results"]]
    for key in ["timestamp", "pipeline", "_value", "on_failure_message", "on_failure_pipeline"]:
        result.get("doc", {}).get("_ingest", {}).pop(key, None)
    return result | {key: True for key in ["error", "ignored_error"] if key in result}


def simulate_case(server: Server, case: Case, parameters: str) -> list[str]:
    pipeline, sources = case
    body = {
        "pipeline": pipeline,
        "docs": [{"_index": "logs", "_id": "1", "_source": source} for source in sources],
    }
    status, response = server.send_request("POST", f"/_ingest/pipeline/_simulate{parameters}", body)
    # In OpenSearch, an error of `foreach` fails the whole request.
    if status == 400 and get_processor_name(case) == "foreach":
        if len(sources) > 1:
            return [simulate_case(server, (pipeline, [source]), parameters)[0] for source in sources]
        response = {"docs": [{"error": response["error"]}]}
    assert "docs" in response, response
    results = response["docs"]
    # As text, since Python finds 1, 1.0 and true equal. OpenSearch ends one version with a period.
    return [
        json.dumps(normalize_result(result), sort_keys=True).replace('"121.0."', '"121.0"')
        for result in results
    ]


def simulate_reference(server: Server, case: Case, parameters: str) -> list[str]:
    """Dunlin reads the key `f.g` as OpenSearch reads the nested field. It leaves no empty parent, and `set` changes both."""
    name = get_processor_name(case)
    results = simulate_case(server, case, parameters)
    options = case[0]["processors"][0][name]
    if name in ("remove", "rename", "set") and options.get("field") == "f.g" and {"f.g": 1} in case[1]:
        if name == "set":
            result = json.loads(results[case[1].index({"f.g": 1})])
            if options.get("override", True):
                result["doc"]["_source"]["f.g"] = result["doc"]["_source"]["f"]["g"]
        else:
            result = json.loads(simulate_case(server, (case[0], [{"f": {"g": 1}}]), parameters)[0])
            if result["doc"]["_source"].get("f") == {}:
                del result["doc"]["_source"]["f"]
        results[case[1].index({"f.g": 1})] = json.dumps(result, sort_keys=True)
    return results


def assert_equal_results(servers: list[Server], cases: list[Case], parameters: str = "") -> None:
    differences = [
        f"{case[0]} on {source}\n  Dunlin:     {actual}\n  OpenSearch: {expected}"
        for case in cases
        for source, actual, expected in zip(
            case[1],
            simulate_case(servers[0], case, parameters),
            simulate_reference(servers[1], case, parameters),
            strict=True,
        )
        if actual != expected
    ]
    assert cases
    if differences:
        pytest.fail("\n".join(differences), pytrace=False)


def get_processor_name(case: Case) -> str:
    return str(next(iter(case[0]["processors"][0])))


@pytest.mark.parametrize("name", sorted({get_processor_name(case) for case in list_cases()}))
def test_processor(servers: list[Server], name: str) -> None:
    assert_equal_results(servers, [case for case in list_cases() if get_processor_name(case) == name])


def test_verbose_results(servers: list[Server]) -> None:
    cases = [case for case in generate_control_cases() if get_processor_name(case) in ("uppercase", "drop")]
    assert_equal_results(servers, cases, "?verbose")


@pytest.mark.parametrize("processor", INVALID_PROCESSORS, ids=json.dumps)
def test_invalid_pipeline_is_refused(servers: list[Server], processor: Json) -> None:
    responses = [
        server.send_request("PUT", "/_ingest/pipeline/invalid", {"processors": [processor]})
        for server in servers
    ]
    assert responses[0][0] == 400 and responses[1][0] in (400, 500), responses


def run_bulk_scenario(server: Server) -> list[Any]:
    for name in ["named", "default", "final", "other-default", "other-final"]:
        processors = [
            {"append": {"field": "trail", "value": name}},
            {"set": {"field": "_index", "value": "other", "if": f"ctx.move == '{name}'"}},
            {"set": {"field": "_id", "value": "{{new_id}}", "ignore_empty_value": True}},
            {"drop": {"if": f"ctx.drop == '{name}'"}},
        ]
        server.fetch_json("PUT", f"/_ingest/pipeline/{name}", {"processors": processors})
    for index, prefix in [("first", ""), ("other", "other-")]:
        settings = {"default_pipeline": f"{prefix}default", "final_pipeline": f"{prefix}final"}
        server.fetch_json(
            "PUT",
            f"/_index_template/{index}",
            {"index_patterns": [index], "template": {"settings": settings}},
        )
    lines: list[Json] = []
    for options in [{}, *({"pipeline": name} for name in ["named", "_none", "absent"])]:
        for source in [
            {},
            *({key: name} for key in ["move", "drop"] for name in ["named", "default", "final"]),
        ]:
            lines += [{"index": {"_id": str(len(lines)), **options}}, source]
    lines += [
        {"index": {}},
        {"new_id": "chosen"},
        {"update": {"_id": "upserted"}},
        {"doc": {"a": 1}, "doc_as_upsert": True},
    ]
    # One item per request, since OpenSearch gives some items of a mixed bulk the results of others.
    bodies = [
        f"{json.dumps(action)}\n{json.dumps(source)}\n".encode()
        for action, source in zip(lines[::2], lines[1::2])
    ]
    items = [server.fetch_json("POST", "/first/_bulk", body)["items"][0].popitem()[1] for body in bodies]
    server.fetch_json("POST", "/first,other/_refresh")
    hits = server.fetch_json("GET", "/first,other/_search?size=100")["hits"]["hits"]
    return [
        # OpenSearch reports 500 if a final pipeline changes the index.
        *((min(item["status"], 400), item.get("result")) for item in items),
        *sorted((hit["_index"], hit["_id"], hit["_source"]) for hit in hits),
    ]


def test_bulk_runs_the_same_pipelines(servers: list[Server]) -> None:
    pairs = zip_longest(*(run_bulk_scenario(server) for server in servers))
    assert not "\n".join(f"{actual} != {expected}" for actual, expected in pairs if actual != expected)
