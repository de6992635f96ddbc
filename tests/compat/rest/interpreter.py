"""The operators of OpenSearch's YAML test format, as its README defines them.

`skip` sections and expected deprecation warnings describe versions of OpenSearch, so they are ignored.
"""

import http.client
import json
import math
import operator
import re
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

CATCH_STATUSES = {
    "bad_request": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "missing": 404,
    "request_timeout": 408,
    "conflict": 409,
    "unavailable": 503,
}
COMPARISONS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
DO_OPTIONS = {"catch", "headers", "warnings", "allowed_warnings", "node_selector"}
WRITE_APIS = {"bulk", "create", "delete", "index", "update"}
REFRESH_APIS = {"indices.refresh", "indices.flush", "indices.forcemerge"}
REAL_TIME_APIS = {"exists", "exists_source", "get", "get_source", "mget"}
COMMON_PARAMETERS = {"pretty", "human", "error_trace", "source", "filter_path"}


class StepError(Exception):
    """A step's assertion does not hold. `signature` is the part of the message that is equal in every run."""

    def __init__(self, signature: str, detail: str = "") -> None:
        super().__init__(signature + detail)
        self.signature = signature


class ParameterError(StepError):
    """The API's specification does not allow the call."""


class RefusalError(StepError):
    """Dunlin refused a request with status 400 or 405, and `reason` is its explanation."""

    def __init__(self, api_name: str, reason: str) -> None:
        super().__init__(f"{api_name} was refused", f": {reason[:400]}")
        self.reason = reason


@dataclass
class Response:
    status: int
    body: Any
    is_head: bool = False


def format_parameter(value: Any) -> str:
    if isinstance(value, list):
        return ",".join(map(format_parameter, value))
    return value if isinstance(value, str) else json.dumps(value)


def encode_body(body: Any, is_ndjson: bool) -> str:
    if is_ndjson and isinstance(body, list):
        return "".join(encode_body(line, False).rstrip("\n") + "\n" for line in body)
    return body if isinstance(body, str) else json.dumps(body)


class RestClient:
    def __init__(self, url: str, specifications: dict[str, Any]) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
        self.specifications = specifications

    def send_request(
        self, method: str, path: str, body: str = "", headers: dict[str, str] | None = None
    ) -> Response:
        self.connection.request(
            method, path, body.encode(), {"Content-Type": "application/json", **(headers or {})}
        )
        response = self.connection.getresponse()
        text = response.read().decode()
        is_json = bool(text) and "json" in response.headers["Content-Type"]
        return Response(response.status, json.loads(text) if is_json else text, method == "HEAD")

    def call_api(self, name: str, arguments: dict[str, Any], headers: dict[str, str]) -> Response:
        specification = self.specifications.get(name)
        if specification is None:
            raise RefusalError(name, f"the suite has no specification of the API [{name}]")
        body = arguments.pop("body", None)
        values = {key: format_parameter(value) for key, value in arguments.items() if value is not None}
        routes = [
            route
            for route in specification["url"]["paths"]
            if all(values.get(part) for part in route.get("parts", {}))
        ]
        if not routes:
            raise ParameterError(f"no path of {name} fits {sorted(values)}")
        route = max(routes, key=lambda route: len(route.get("parts", {})))
        parts = {part for route in specification["url"]["paths"] for part in route.get("parts", {})}
        query = {key: value for key, value in values.items() if key not in route.get("parts", {})}
        query = {key: value for key, value in query.items() if value or key not in parts}
        if unknown_names := set(query) - set(specification.get("params", {})) - COMMON_PARAMETERS:
            raise ParameterError(f"{name} has no parameters {sorted(unknown_names)}")
        path = route["path"].format_map({key: quote(value, safe="") for key, value in values.items()})
        method = "POST" if body is not None and "POST" in route["methods"] else route["methods"][0]
        is_ndjson = specification.get("body", {}).get("serialize") == "bulk"
        text = "" if body is None else encode_body(body, is_ndjson)
        return self.send_request(method, f"{path}?{urlencode(query)}", text, headers)

    def delete_all_indexes(self) -> None:
        self.send_request("DELETE", "/_search/scroll/_all")
        self.send_request("DELETE", "/_search/point_in_time/_all")
        if names := self.send_request("GET", "/_alias?expand_wildcards=all").body:
            response = self.send_request("DELETE", "/" + quote(",".join(names), safe=""))
            assert response.status == 200, response


def are_equal(actual: Any, expected: Any) -> bool:
    if isinstance(expected, dict) and isinstance(actual, dict):
        expected = {str(key): value for key, value in expected.items()}
        return actual.keys() == expected.keys() and all(
            are_equal(actual[key], expected[key]) for key in actual
        )
    if isinstance(expected, list) and isinstance(actual, list):
        return len(actual) == len(expected) and all(map(are_equal, actual, expected))
    if isinstance(actual, bool) != isinstance(expected, bool):
        return False
    if (
        isinstance(actual, int | float)
        and isinstance(expected, int | float)
        and float in (type(actual), type(expected))
    ):
        # The Java runner compares numbers of different types as doubles.
        return float(actual) == float(expected)
    return bool(actual == expected)


def format_java_text(value: Any) -> str:
    """The text that the Java runner searches with the pattern of a `catch`."""
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key}={format_java_text(member)}" for key, member in value.items()) + "}"
    return "[" + ", ".join(map(format_java_text, value)) + "]" if isinstance(value, list) else str(value)


class Interpreter:
    def __init__(self, client: RestClient) -> None:
        self.client = client
        self.stash: dict[str, Any] = {"body": None}
        self.item_refusal: RefusalError | None = None
        self.has_unrefreshed_write = False

    def list_failures(self, steps: list[dict[str, Any]]) -> dict[int, StepError]:
        """Runs `steps` up to the first failed call, and returns the errors by step number."""
        failures: dict[int, StepError] = {}
        for step_number, step in enumerate(steps, 1):
            ((name, argument),) = step.items()
            try:
                self.run_step(name, argument)
            except StepError as error:
                failures[step_number] = error
                # The refusal of a bulk item or of one search explains the assertions that fail after it.
                if self.item_refusal is not None and not isinstance(error, RefusalError):
                    reason = self.item_refusal.reason
                    failures[step_number] = RefusalError(f"{error.signature}; an item", reason)
                if name == "do":
                    break
        return failures

    def substitute_stash(self, value: Any) -> Any:
        if isinstance(value, dict):
            return {
                self.substitute_stash(key): self.substitute_stash(member) for key, member in value.items()
            }
        if isinstance(value, list):
            return [self.substitute_stash(element) for element in value]
        if not isinstance(value, str):
            return value
        if value.startswith("$") and value[1:].split(".")[0] in self.stash:
            return self.find_value(value)
        return re.sub(r"\$\{(\w+)\}", lambda match: str(self.stash.get(match[1], match[0])), value)

    def find_value(self, path: str) -> Any:
        keys = [key.replace("\\.", ".") for key in re.split(r"(?<!\\)\.", path) if key]
        value = self.stash[keys.pop(0)[1:]] if keys and keys[0].startswith("$") else self.stash["body"]
        for key in map(self.substitute_stash, keys):
            if isinstance(value, list) and str(key).isdigit() and int(key) < len(value):
                value = value[int(key)]
            else:
                value = value.get(str(key)) if isinstance(value, dict) else None
        return value

    def run_step(self, name: str, argument: Any) -> None:
        if name == "do":
            for api_name in [key for key in argument if key not in DO_OPTIONS]:
                self.run_call(api_name, self.substitute_stash(argument))
        elif name == "set":
            self.stash.update({variable: self.find_value(path) for path, variable in argument.items()})
        elif name in ("is_true", "is_false"):
            value = self.find_value(argument)
            if (value not in (None, "", "false", "0") and value is not False and str(value) != "0") != (
                name == "is_true"
            ):
                raise StepError(f"{name} {argument}", f": found {value!r:.200}")
        elif name != "skip":
            for path, expected in argument.items():
                actual, expected = self.find_value(str(path)), self.substitute_stash(expected)
                if not check_assertion(name, actual, expected):
                    found, detail = f": found {actual!r:.200}", f", expected {expected!r:.200}"
                    # A sequence number depends on the tests that ran earlier on the shard.
                    if "_seq_no" in str(path):
                        found, detail = "", found + detail
                    # So do a generated id, which has 32 characters, and the `_doc` of its hit.
                    elif name == "length" and re.search(r"'_id': '[\w-]{32}'", found):
                        found, detail = f": found {len(actual)} elements", found + detail
                    raise StepError(f"{name} {path}{found}", detail)

    def refresh_before_search(self, name: str, arguments: dict[str, Any]) -> None:
        """Whether a search includes a write that the test has not refreshed depends on timing, so refresh it.

        A test's own refresh is never repeated, so a defective one still fails the test.
        """
        if name in WRITE_APIS:
            self.has_unrefreshed_write = format_parameter(arguments.get("refresh", False)) == "false"
        elif name not in REAL_TIME_APIS:
            if self.has_unrefreshed_write and name not in REFRESH_APIS:
                self.client.send_request("POST", "/_refresh?expand_wildcards=all")
            self.has_unrefreshed_write = False

    def run_call(self, name: str, step: dict[str, Any]) -> None:
        arguments, catch = dict(step[name] or {}), step.get("catch")
        ignored_statuses = format_parameter(arguments.pop("ignore", [])).split(",")
        self.refresh_before_search(name, arguments)
        try:
            response = self.client.call_api(name, arguments, step.get("headers", {}))
        except ParameterError:
            if catch == "param":
                return
            raise
        self.stash["body"] = response.status == 200 if response.is_head else response.body
        is_error = response.status >= 400 and not (response.is_head and response.status == 404)
        error = response.body.get("error", "") if isinstance(response.body, dict) else ""
        if catch is None:
            is_expected = not is_error or str(response.status) in ignored_statuses
        elif catch.startswith("/"):
            is_expected = is_error and re.search(catch[1:-1], format_java_text(error)) is not None
        elif catch == "request":
            is_expected = is_error and response.status not in CATCH_STATUSES.values()
        else:
            is_expected = response.status == CATCH_STATUSES.get(catch)
        if not is_expected and response.status in (400, 405):
            raise RefusalError(
                f"{name} (catch: {catch})", error["reason"] if isinstance(error, dict) else error
            )
        if not is_expected:
            raise StepError(
                f"{name}: found status {response.status}",
                f" {response.body!r:.300}, expected {catch or 'success'}",
            )
        if name in ("bulk", "msearch") and not is_error:
            items = response.body.get("responses") or [
                next(iter(item.values())) for item in response.body.get("items", [])
            ]
            for item in reversed([item for item in items if item.get("status") == 400]):
                self.item_refusal = RefusalError(name, item["error"]["reason"])


def check_assertion(name: str, actual: Any, expected: Any) -> bool:
    if name == "match" and isinstance(expected, str) and re.fullmatch(r"/.+/", expected.strip(), re.DOTALL):
        return isinstance(actual, str) and re.search(expected.strip()[1:-1], actual, re.VERBOSE) is not None
    if name == "match":
        return are_equal(actual, expected)
    if name == "length":
        return isinstance(actual, str | list | dict) and len(actual) == expected
    if name == "contains" and isinstance(actual, list):
        if isinstance(expected, dict):
            return any(
                all(are_equal(element.get(key), value) for key, value in expected.items())
                for element in actual
            )
        return expected in actual
    if name == "close_to" and isinstance(actual, int | float):
        return math.isclose(actual, expected["value"], abs_tol=expected["error"])
    return (
        name in COMPARISONS and isinstance(actual, int | float) and bool(COMPARISONS[name](actual, expected))
    )
