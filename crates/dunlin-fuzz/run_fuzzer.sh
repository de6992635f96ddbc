#!/usr/bin/env bash
# Usage: run_fuzzer.sh SECONDS [TARGET...]
# Runs each target (default: all) on one core for SECONDS. It needs only stable Rust and a C++ compiler.
# The corpus, the logs and failing inputs stay in target/fuzz/TARGET.
set -euo pipefail

# Cargo calls this script as the compiler of the workspace's crates, so only they are instrumented.
if [[ ${1:-} == *rustc ]]; then
    exec "$@" -C opt-level=2 -C passes=sancov-module -C llvm-args=-sanitizer-coverage-level=3 \
        -C llvm-args=-sanitizer-coverage-inline-8bit-counters -C llvm-args=-sanitizer-coverage-pc-table \
        -C llvm-args=-sanitizer-coverage-trace-compares
fi

seconds=${1:?usage: run_fuzzer.sh SECONDS [TARGET...]}
shift
crate=$(cd "$(dirname "$0")" && pwd)
cd "$crate/../.."
RUSTC_WORKSPACE_WRAPPER=$crate/run_fuzzer.sh cargo build --package dunlin-fuzz --features libfuzzer
mkdir -p target/fuzz
# Every short string literal of the parsers becomes a dictionary entry.
grep -rhoE '"[a-zA-Z_0-9.|~*+-]{2,32}"' crates/dunlin-{dsl,date,esql,pipeline}/src crates/dunlin-api/src/write | sort -u >target/fuzz/dictionary

exit_status=0
[ $# = 0 ] && set -- "$crate"/seeds/*.txt
for target in $(basename -s .txt "$@"); do
    directory=target/fuzz/$target
    mkdir -p "$directory/corpus"
    DUNLIN_FUZZ_TARGET=$target DUNLIN_FUZZ_CORPUS=$directory/corpus target/debug/dunlin-fuzz "$directory/corpus" \
        -max_total_time="$seconds" -max_len=4096 -timeout=20 -rss_limit_mb=2048 -dict=target/fuzz/dictionary \
        -artifact_prefix="$directory/" >"$directory/log" 2>&1 || exit_status=1
    echo "$target: $(grep -aE -m1 'panicked at|ERROR: libFuzzer|DONE' "$directory/log")"
done
exit $exit_status
