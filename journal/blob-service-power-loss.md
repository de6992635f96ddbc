# The blob service under power loss

An independent model's test of the operator's tools left this lead untried. No power was cut here either: the order of system calls was read from
`strace -f -y -e trace=mkdir,fsync,fdatasync,rename,unlink,writev`, for a creation, an overwrite and a deletion.

| Operation | Calls before the response |
|---|---|
| Put | `fdatasync` of the staged file, `rename` into `objects/`, `fsync` of `objects/`, `unlink` of the replaced file |
| Delete | `unlink`, `fsync` of `objects/` |

That order is safe. A replaced file that returns has a lower number and loses, and a later deletion's `fsync` covers its `unlink`. A staged name that returns is removed at the start.

The trace showed one gap. The start synchronized the data directory, but not the parents that it or `dunlin dev` had just created, so POSIX did not promise
that the directory itself survives. The start now synchronizes every ancestor. No automated test covers that.
