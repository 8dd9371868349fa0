#!/bin/bash
# Expected to fail: journal/bugs/hold-refuses-second-hand-version.md
# worker.hpp: `hold` refuses only a stamp that is above knows(q) "and cannot be a published version".
# w0 publishes at an event_resolution of 100 ms, and ends. w1 fetches that version and passes it to w2 in a message. The resolution is then set to 0.
# Expected: w2 can hold the version. CONTROL=1: the resolution stays.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <cstring>
#include <thread>
using namespace hearsay; using namespace std;
auto open(const char* n) { auto w = Worker::open({.fleet = "fleet.toml", .name = n}); if (!w) _Exit(99); return move(*w); }
int main(int, char** v) { auto subject = open("w0"), first = open("w1"), second = open("w2"); const auto soon = Clock::now() + 15s;
  for (int i = 0; i < 5; i++) if (auto version = subject->publish(as_bytes("state")); !version || !subject->wait_for_copies(*version, soon)) return 99;
  (void)subject->close(soon); auto state = first->fetch(0, soon); if (!state) return 99;
  if (!first->try_send(2, as_bytes(string_view((char*)&state->stamp, sizeof(Stamp))))) return 99;
  auto message = second->receive(soon); if (!message) return 99; Stamp stamp; memcpy(&stamp, message->payload.data(), sizeof stamp);
  if (system(v[1])) return 99;
  auto held = second->hold(0, stamp); printf("hold of a saved version: %s\n", held ? "accepted" : held.error().message().c_str()); return !held; }
E
init --machines 3 --workers 3 --event-resolution 100ms; agents 3; sed 's/^event_resolution.*/event_resolution = 0/' fleet.toml > new.toml; "$H" fleet check -f new.toml --after fleet.toml >/dev/null || exit 99
timeout 40 ./p "$([ -n "$CONTROL" ] || echo 'mv new.toml fleet.toml;') sleep 3"
