"""One bulk of 60 MB (about 200 KB with gzip) from a `create_doc` key does not exhaust a node's memory.

Trigger: an update has 30 unknown members, each with a million JSON values.

With --control the update has one such member.
"""

from guards_support import IS_CONTROL, check_isolation, run_check


def send_unknown_update_members(_: object) -> tuple[str, str, bytes]:
    values = b",".join([b"[" * 200 + b"0" + b"]" * 200] * 5000)
    members = b",".join(b'"k%d":[%s]' % (number, values) for number in range(1 if IS_CONTROL else 30))
    return "POST", "/acme-logs/_bulk", b'{"update":{"_id":"1"}}\n{"doc":{},' + members + b"}\n"


run_check(lambda: check_isolation([send_unknown_update_members], ["create_doc"]))
