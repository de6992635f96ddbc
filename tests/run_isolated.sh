#!/usr/bin/env bash
# Usage: run_isolated.sh COMMAND... Runs COMMAND in a new network namespace that has only loopback, so that its ports
# and packet filters affect no other process. Needs root and iproute2.
exec unshare --net bash -c 'ip link set lo up && exec "$@"' run_isolated "$@"
