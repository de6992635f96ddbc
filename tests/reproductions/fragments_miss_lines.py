"""With `match_fragments`, pasted text finds its line, whatever else the searched segments hold.

Triggers: `localhost:8080`, `1168?a`, and a fragment across the 255th character of a word. The control quotes
the first two, and shortens the word. Once the index has a field `localhost`, the address needs quotes.
"""

import time
from typing import Any

from known_support import KnownCluster, index_documents, require_success, search_ids, select_differences
from script_support import run_script


def check_behaviour(is_control: bool) -> tuple[Any, Any]:
    with KnownCluster() as cluster:
        port, quote = cluster.get_node("searcher").port, '"' if is_control else ""

        def search_fragment(text: str) -> list[Any]:
            return search_ids(
                port, "logs", {"query": {"query_string": {"query": text, "match_fragments": True}}}
            )

        long_word = "package." * (3 if is_control else 31) + "PaymentException.handler"
        lines = {"address": "refused by localhost:8080", "url": "GET /items/1168?a 200", "long": long_word}
        index_documents(port, "logs", {id: {"message": line} for id, line in lines.items()})
        actual = {"address": search_fragment(f"{quote}localhost:8080{quote}")}
        index_documents(
            port, "logs", {"other": {"localhost": "yes"}, **{n: {"message": "b"} for n in range(1000)}}
        )
        time.sleep(12)  # A delete rebuilds a segment that is not committed yet.
        require_success(port, "DELETE", "/logs/_doc/other?refresh=true")
        actual["address beside a deleted row"] = search_fragment('"localhost:8080"')
        actual["url"] = search_fragment(f"{quote}1168?a{quote}")
        actual["long"] = search_fragment("PaymentException")
        return select_differences({name: [name.split()[0]] for name in actual}, actual)


if __name__ == "__main__":
    run_script(check_behaviour)
