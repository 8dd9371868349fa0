#!/bin/bash
# Expected to fail: journal/bugs/python-waits-count-as-refusals.md
# Expected: `refused` and hearsay_send_refusals_total count sends that were refused, in Python as in C++ (C24, P1, H18).
# Python sends 40,000 messages with the blocking `send` to a worker that starts 2 s late. All succeed. CONTROL=1: the same in C++.
source "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
init --machines 2 --workers 2 --delivery-timeout 30s; agents 2
build t <<'CPP'
#include <hearsay/hearsay.hpp>
#include <cstdio>
int main() { auto w = hearsay::Worker::open({.fleet = "fleet.toml", .name = "w0"}); std::string p(2000, 'x');
  for (int i = 0; i < 40000; ++i) if (!w || !(*w)->send(1, hearsay::as_bytes(p), hearsay::kNever)) return 99;
  printf("%lu\n", (*w)->stats().refused); }
CPP
(sleep 2; exec "$H" receive --as w1 --raw >/dev/null) & PIDS+=($!); disown
if [ -n "$CONTROL" ]; then n=$(./t); else n=$(python3 -c '
import hearsay
with hearsay.Worker("fleet.toml", "w0") as w:
    for i in range(40000): w.send(1, bytes(2000))
    print(w.stats().refused)'); fi || exit 99
echo "no send failed, and stats().refused is $n"; [ $n = 0 ]
