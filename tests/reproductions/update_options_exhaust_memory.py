"""One bulk of 60 MB (about 200 KB with gzip) from a `create_doc` key ends the node that receives it.

Cause: `Action::read_update` (dunlin-api/src/write/action.rs) builds a JSON tree for every unknown member
of an update, each with its own limit of 1,048,576 values, and keeps all of them before it refuses the
first. That happens before the item is authorized. `POST /{index}/_update/{id}` does it on an I/O thread.

With --control the update has one such member.
"""

# Expected failure: depends on timing

from guards_support import IS_CONTROL, check_isolation, run_check


def send_unknown_update_members(_: object) -> tuple[str, str, bytes]:
    values = b",".join([b"[" * 200 + b"0" + b"]" * 200] * 5000)
    members = b",".join(b'"k%d":[%s]' % (number, values) for number in range(1 if IS_CONTROL else 30))
    return "POST", "/acme-logs/_bulk", b'{"update":{"_id":"1"}}\n{"doc":{},' + members + b"}\n"


run_check(lambda: check_isolation([send_unknown_update_members], ["create_doc"]))
