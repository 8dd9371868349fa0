#!/bin/bash
# Rank 3, plain use. A10 and B8: `freshest_exact` asks every machine. Promise 7: overload costs time, and each gets a share.
#
# Steps: a file of 500 machines of 8 workers, with default settings, of which three run. A coordinator has 300 threads, and each asks
# `freshest_exact` about a worker of its own, again and again, with a deadline of 5 s. The machine answers 500 a second, which is a turn
# for each in 0.6 s. But some get 75 answers in 20 s, others none, and hundreds of calls time out.
#
# Cause (read): Clerk::canvass_soon drops what comes after 128 subjects (`kMostCanvassed`). Whoever was served asks again at once, and the
# others only after 250 ms. AskBoard::take goes through them from the lowest id.
#
# CONTROL=1 has 120 threads.
# Not in CI: it needs idle cores.
source "$(dirname "$0")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -B -u - <<'PY'
from pools_kit import *
a, b, c = found(3, 8, 497)
program = compiled(r"""
int main(int, char** v) { auto o = Observer::open({.fleet = v[1], .awaits_holders = false}).value(); int n = atoi(v[2]);
  std::vector<int> good(n), late(n); std::vector<std::thread> threads; auto end = Clock::now() + 20s;
  for (int i = 0; i < n; i++) threads.emplace_back([&, i] { while (Clock::now() < end) (o->freshest_exact(i, Clock::now() + 5s) ? good : late)[i]++; });
  for (auto& t : threads) t.join();
  for (int i = 0; i < n; i++) printf("%d %d\n", good[i], late[i]); }""")
good, late = zip(*[map(int, line.split()) for line in sh(f"{program} {a.run} {120 if CONTROL else 300}").splitlines()]); assert max(good) > 10
verdict(sum(late) > 10, f"of {len(good)} threads, the luckiest had {max(good)} answers in 20 s, and {good.count(0)} had none. {sum(late)} calls timed out after 5 s")
PY
