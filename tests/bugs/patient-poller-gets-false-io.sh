#!/bin/bash
# Promise (include/hearsay/log.hpp): `next` "fails with `timed_out`, and may then be called again, or with `io` if the commit's pages are gone".
# Steps: three healthy machines, and a saved log of 1,000 bytes. A program opens it, and polls `next` without waiting, every 2.5 s. It never gets a
# record, and at last gets `io`: "the log's pages are not those that its head names". CONTROL=1 polls every 0.5 s.
# Cause (read): LogDesks::tick frees a desk's area 2 s after its last answer, but leaves that answer standing. The reader copies zeros, asks again, and
# returns. LogReader::try_next counts each as a refusal, and eight in a row are `io`.
# Not in CI: it needs idle cores.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(3); w = Writer(ms[0], "log"); assert w.save(1000)
sh(f"g++ -std=c++20 -w -x c++ - -o poll -I{PREFIX}/include -L{PREFIX}/lib -Wl,-rpath,{PREFIX}/lib -lhearsay-client", text=r'''
#include <hearsay/hearsay.hpp>
#include <iostream>
#include <thread>
int main(int, char** v) {
  auto observer = hearsay::Observer::open({.fleet = v[1]}).value();
  auto log = observer->read_log(atoi(v[2]), hearsay::kNever).value();
  for (int polls = 1; polls <= 30; ++polls) {
    auto record = log->next(hearsay::Deadline());
    if (record && !*record) return std::cout << "the log was read whole in " << polls << " calls", 0;
    if (record) continue;
    if (record.error().code != hearsay::Errc::timed_out) return std::cout << "call " << polls << " failed: " << record.error().message(), 1;
    std::this_thread::sleep_for(std::chrono::milliseconds(atoi(v[3])));
  }
  return std::cout << "30 calls did not read the log", 1;
}''')
done = sh(f"./poll {ms[1].run} {w.worker.id} {500 if CONTROL else 2500}", False); assert done.returncode in (0, 1), done
end(done.returncode, done.stdout)
END
