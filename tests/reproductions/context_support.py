"""Compares the surrounding lines of `dunlin search --context` and of the web page with the expected ones."""

from clients_support import search_documents
from web_page_support import WebPage, format_timestamp


def check_contexts(
    web: WebPage, cases: list[tuple[list[str], str, list[int]]]
) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
    """Each case has the constant fields of five lines, a field that alternates, and line 2's expected context."""
    expected, actual = {}, {}
    for case_index, (constant_fields, alternating_field, expected_numbers) in enumerate(cases):
        index = f"logs-{case_index}"
        lines = [
            {
                "@timestamp": format_timestamp(9 - number),
                "message": f"line{number}",
                alternating_field: "ab"[number % 2],
                **dict.fromkeys(constant_fields, "constant"),
            }
            for number in range(5)
        ]
        web.write_lines(lines, index)
        web.open_search(1, "q=line2", index)
        web.expand_line("line2").get_by_role("button", name="Show surrounding lines").click()
        web.page.locator(".context .message").first.wait_for()
        documents = search_documents(web.port, index, "line2", "--context=2")
        for client, messages in (
            ("page", web.page.locator(".context .message").all_text_contents()),
            ("command", [document["message"] for document in documents]),
        ):
            key = f"{client}: {' '.join(constant_fields)} {alternating_field}"
            expected[key], actual[key] = [f"line{number}" for number in expected_numbers], messages
    return expected, actual
