"""An overload of expensive index expressions gets 429, and not 503.

Trigger: among 20,000 long aliases, 200 concurrent searches name 7 patterns with 200 wildcards each. Then follow
200 requests for the mappings of that expression.
Control: one request of each kind.
"""

# Duration: 30 s

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from guards_support import ADMINISTRATOR, IS_CONTROL, SecuredCluster, require_success, run_check, send_request


def check_behaviour() -> tuple[bool, str, str]:
    request_count, statuses = 1 if IS_CONTROL else 200, {}
    with SecuredCluster() as cluster:
        port = cluster.get_port("searcher")
        for index in range(20):
            aliases = {f"acme-{'a' * 235}-{index}-{number}": {} for number in range(1_000)}
            require_success(port, ADMINISTRATOR, "PUT", f"/acme-{index}", {"aliases": aliases})
        expression = ",".join(f"acme-{'*a' * 200}*z{number}*" for number in range(7))
        for endpoint in ("_search", "_mapping"):
            # Equal expressions would be answered from the cache.
            paths = [f"/{expression},absent{number}*/{endpoint}" for number in range(request_count)]
            with ThreadPoolExecutor(request_count) as executor:
                responses = list(
                    executor.map(lambda path: send_request(port, ADMINISTRATOR, "GET", path), paths)
                )
            statuses[endpoint] = Counter(response.status for response in responses)
    return (
        all(counts[200] > 0 and set(counts) <= {200, 429} for counts in statuses.values()),
        "some requests of each kind succeed, and the others get 429",
        str(statuses),
    )


run_check(check_behaviour)
