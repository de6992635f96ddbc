"""No enlarged request takes a node past its memory limit, goes unanswered, or stops another key's requests.

Trigger: a valid request for each endpoint in `endpoints.rs` has one string, number, list, object, nesting, path segment
or parameter enlarged. `--seed` orders the enlargements and chooses their sizes, and `--count` of them are sent (0 for
all). `--match` selects those whose description has that text.
Control: the requests are not enlarged, and none may get a 400.
"""

# Duration: 150 s

import argparse
import json
import random
import re
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from enlargement_support import BODIES, DOCUMENT, MAPPING, NDJSON_HANDLERS
from guards_support import ADMINISTRATOR, SecuredCluster, describe_response, require_success, send_request
from local_cluster import encode_bulk
from membership_support import BackgroundLoop
from script_support import run_script

ENDPOINTS_PATH = Path(__file__).resolve().parents[2] / "crates/dunlin-api/src/endpoints.rs"
MAX_BODY_BYTES = 15 << 20
REQUEST_TIMEOUT_SECONDS, OTHER_KEY_TIMEOUT_SECONDS = 90, 10
# Each has a size that most limits accept, and larger ones.
STRING_LENGTHS = [900, 30_000, 1 << 20, 8 << 20]
ELEMENT_COUNTS = [60, 1_000, 60_000, 300_000]
DEPTHS = [9, 30, 10_000]
NUMBERS = [10_000, 65_000, 2**31 - 1, 2**63 - 1]
URL_LENGTHS = [250, 3_500, 16_000]
PLACEHOLDER = "@placeholder@"

# Returns JSON text or a URL.
Enlarger = Callable[[random.Random], str]


@dataclass
class Case:
    description: str
    method: str
    create_path: Enlarger
    create_body: Enlarger


def enlarge_string(text: str, generator: random.Random) -> str:
    unit = generator.choice(["a", ".a", " a", "*a", f" {text}"])
    return json.dumps(text + unit * (generator.choice(STRING_LENGTHS) // len(unit)))


def repeat_element(text: str, is_distinct: bool, generator: random.Random, separator: str = ",") -> str:
    """With `is_distinct`, a number is appended to the string that `PLACEHOLDER` ends in `text`."""
    count = min(generator.choice(ELEMENT_COUNTS), MAX_BODY_BYTES // (len(text) + 1))
    return separator.join(
        text.replace(PLACEHOLDER, str(index) if is_distinct else "") for index in range(count)
    )


def enlarge_list(element: Any, generator: random.Random) -> str:
    text = f'{PLACEHOLDER}"'.join(json.dumps(element).rsplit('"', 1))
    return f"[{repeat_element(text, generator.random() < 0.5, generator)}]"


def enlarge_object(key: str, value: Any, generator: random.Random) -> str:
    return "{" + repeat_element(json.dumps({key + PLACEHOLDER: value})[1:-1], True, generator) + "}"


def enlarge_nesting(template: str, leaf: Any, generator: random.Random) -> str:
    prefix, suffix = template.split(json.dumps(PLACEHOLDER))
    depth = min(generator.choice(DEPTHS), MAX_BODY_BYTES // len(template))
    return prefix * depth + json.dumps(leaf) + suffix * depth


def fill_template(template: Any, enlarge: Enlarger, generator: random.Random) -> str:
    return json.dumps(template).replace(json.dumps(PLACEHOLDER), enlarge(generator))


def list_children(value: Any) -> Iterator[tuple[Any, Any, Any]]:
    """Yields each key or index of `value`, its child, and `value` with `PLACEHOLDER` for that child."""
    if isinstance(value, dict):
        yield from ((key, child, {**value, key: PLACEHOLDER}) for key, child in value.items())
    elif isinstance(value, list):
        for index, child in enumerate(value):
            yield index, child, [*value[:index], PLACEHOLDER, *value[index + 1 :]]


def list_nestings(value: Any, level_count: int = 3) -> Iterator[tuple[str, Any]]:
    """Yields each descendant of `value` within `level_count` levels, after the text around it."""
    for _, child, template in list_children(value) if level_count else ():
        text = json.dumps(template)
        yield text, child
        for inner_text, leaf in list_nestings(child, level_count - 1):
            yield text.replace(json.dumps(PLACEHOLDER), inner_text), leaf


def list_enlargers(value: Any) -> Iterator[tuple[str, Enlarger]]:
    if isinstance(value, str):
        yield " string", partial(enlarge_string, value)
    elif type(value) is int:
        yield " number", lambda generator: str(generator.choice(NUMBERS))
    elif isinstance(value, list) and value:
        yield " list", partial(enlarge_list, value[0])
    elif isinstance(value, dict) and value:
        yield " object", partial(enlarge_object, *next(iter(value.items())))
    for index, (text, leaf) in enumerate(list_nestings(value)):
        if type(leaf) is type(value):
            yield f" nesting {index}", partial(enlarge_nesting, text, leaf)
    for key, child, template in list_children(value):
        for description, enlarge in list_enlargers(child):
            yield f"/{key}{description}", partial(fill_template, template, enlarge)
        if isinstance(key, str):
            renamed = {PLACEHOLDER if name == key else name: member for name, member in value.items()}
            yield f"/{key} key", partial(fill_template, renamed, partial(enlarge_string, key))


def list_line_enlargers(lines: list[Any]) -> Iterator[tuple[str, Enlarger]]:
    text = encode_bulk(lines).decode()
    yield " lines", lambda generator: repeat_element(text, False, generator, "")

    def fill_line(template: list[Any], enlarge: Enlarger, generator: random.Random) -> str:
        text = "".join(f"{json.dumps(line)}\n" for line in template)
        return text.replace(json.dumps(PLACEHOLDER), enlarge(generator))

    for index, line, template in list_children(lines):
        for description, enlarge in list_enlargers(line):
            yield f"/{index}{description}", partial(fill_line, template, enlarge)


def enlarge_url(template: str, generator: random.Random) -> str:
    unit = generator.choice(["a", "*a", ",acme-1*", ",acme-1", ".*"])
    return template.replace(PLACEHOLDER, "acme-1" + unit * (generator.choice(URL_LENGTHS) // len(unit)))


def create_constant(text: str) -> Enlarger:
    return lambda _: text


def format_path(pattern: str, handler: str) -> str:
    index = "acme-*" if "{index}?" in pattern and not re.match("bulk|get|analyze", handler) else "acme-1"
    if handler in ("indexes::serve_creation", "data_streams::serve_creation"):
        index = "acme-new"
    path = pattern.replace("?", "").replace("{index}", index)
    return re.sub(r"\{\w+\}", "acme-name", path)


def list_cases(is_control: bool) -> Iterator[Case]:
    source = ENDPOINTS_PATH.read_text()
    parameter_lists = dict(re.findall(r"const (\w+): &\[&str\] =([^;]+);", source))
    endpoints = re.findall(r'([A-Z]+) "(/[^"]*)", \w+, (\w+), (.*) => (\S+);', source)
    assert len(endpoints) == source.count("::serve_"), f"cannot parse every endpoint of {ENDPOINTS_PATH}"
    seen_handlers, seen_parameters = set(), set()
    for method, pattern, body_flag, parameter_text, handler in endpoints:
        path, name = format_path(pattern, handler), f"{method} {pattern}"
        if handler == "templates::serve_creation":
            handler += f" {pattern.split('/')[1]}"
        bodies = BODIES[handler] if body_flag == "BODY" else []
        is_ndjson = handler in NDJSON_HANDLERS
        texts = [encode_bulk(body).decode() if is_ndjson else json.dumps(body) for body in bodies]
        if is_control:
            yield from (Case(name, method, create_constant(path), create_constant(text)) for text in texts)
            continue
        for word in re.findall("[A-Z]+", parameter_text):
            parameter_text += parameter_lists.get(word, "")
        parameters = {"filter_path", *re.findall(r'"(\w+)"', parameter_text)} - seen_parameters
        seen_parameters |= parameters
        urls = [f"{path}?{parameter}={PLACEHOLDER}" for parameter in sorted(parameters)]
        for segment in re.findall(r"\{\w+\}", pattern):
            urls.append(format_path(pattern.replace(segment, PLACEHOLDER), handler))
        for url in urls:
            yield Case(
                f"{method} {url}", method, partial(enlarge_url, url), create_constant("".join(texts[:1]))
            )
        for index, body in enumerate([] if handler in seen_handlers else bodies):
            for description, enlarge in list_line_enlargers(body) if is_ndjson else list_enlargers(body):
                yield Case(f"{name} body {index}{description}", method, create_constant(path), enlarge)
        seen_handlers.add(handler)


def reset_indexes(port: int) -> None:
    for path in (
        "/_index_template/acme*",
        "/_template/acme*",
        "/_data_stream/acme-new",
        "/acme-new",
        "/acme-1",
    ):
        send_request(port, ADMINISTRATOR, "DELETE", path)
    require_success(port, ADMINISTRATOR, "PUT", "/acme-1/_doc/acme-name", DOCUMENT)


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=400)
    parser.add_argument("--match", default="")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    cases = [case for case in list_cases(is_control) if options.match in case.description]
    random.Random(options.seed).shuffle(cases)
    failures, status_counts, description = [], Counter[int](), "setup"
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        role = {"cluster": ["all"], "indices": [{"names": ["acme-*"], "privileges": ["all"]}]}
        _, acme = cluster.create_key("tenant", "acme-*", [], role_descriptors={"acme": role})
        _, globex = cluster.create_key("globex", "globex-*", ["read", "write"])
        require_success(port, globex, "POST", "/globex-logs/_doc", {})
        require_success(port, ADMINISTRATOR, "PUT", "/acme-0", {"mappings": MAPPING})
        require_success(port, ADMINISTRATOR, "PUT", "/_component_template/base", {"template": {}})
        sources = ({**DOCUMENT, "host": f"host-{number}", "status": number} for number in range(2_000))
        bulk = encode_bulk(line for source in sources for line in ({"index": {}}, source))
        require_success(port, ADMINISTRATOR, "POST", "/acme-0/_bulk?refresh=true", bulk)
        reset_indexes(port)

        def send_other_requests(_: int) -> None:
            for path in ("/globex-logs/_doc", "/globex-*/_search"):
                response = send_request(port, globex, "POST", path, {}, OTHER_KEY_TIMEOUT_SECONDS)
                if response.status not in (200, 201):
                    failures.append(f"{path} during {description}: {describe_response(response)}")

        load = BackgroundLoop(send_other_requests, interval=0.1, timeout=86_400)
        for case in cases[: options.count or None]:
            description, generator = case.description, random.Random(f"{options.seed} {case.description}")
            path, body = case.create_path(generator), case.create_body(generator).encode()
            response = send_request(
                port, acme, case.method, path, body or None, REQUEST_TIMEOUT_SECONDS, max_parsed_bytes=1_000
            )
            summary = f"{description}, {len(path) + len(body)} bytes: {describe_response(response)}"
            print(f"{summary}; peak {cluster.peak_resident_mb} MB", flush=True)
            status_counts[response.status] += 1
            # The bodies have no valid id of a scroll or point in time.
            is_invalid = is_control and response.status == 400 and not re.search("scroll|pit|point_in", path)
            if response.status in (0, 500) or is_invalid or cluster.killed_nodes:
                failures.append(f"{summary}; {cluster.describe_memory()}")
            if cluster.killed_nodes or response.end_time - response.start_time >= REQUEST_TIMEOUT_SECONDS:
                break
            if case.method != "GET" and response.status < 300 and "search" not in case.description:
                reset_indexes(port)
        load.stop_threads()
    print(
        f"{status_counts.total()} of {len(cases)} requests: {dict(status_counts)}; {cluster.describe_memory()}"
    )
    return [], failures


run_script(check_behaviour)
