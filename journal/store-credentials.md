# Refreshing store credentials

## Problem

`object_store` 0.14.3 refreshes a temporary credential inside a request, under a write lock, from 5 minutes before its expiry, and does not fall back to the credential that is still valid.
A slow or failing token service therefore held up or failed every store request, ownership probes included, about once an hour and on all pods of a rollout together.

## Options

| Option | Verdict |
|---|---|
| The AWS SDK's providers | A large dependency, and a second reading of the `AWS_*` variables. |
| Providers of our own | Four protocols to maintain. |
| Poll the library's provider from a task, and serve its last result | Built. |

The library does not reveal the expiry. But it returns a cached credential only while that has over 5 minutes left, so the last result may be served for 5 minutes. The task polls every 5 s, which
is a cache hit until a refresh is due, and gives up an attempt after 20 s. After 5 minutes without a result, requests call the provider themselves and report its error.
If the token service issues a credential with under 5 minutes left and then fails, the store refuses that credential, when no valid one exists anyway.

## Result

With a mock provider that fails for 100 s and then hangs for 100 s, no request waits or fails (`credentials.rs`). Nothing was run against AWS.
