#!/bin/bash
# Expected to fail: journal/bugs/requests-refused-without-failures.md
# A worker sends an urgent message and a request in turn, and learns of failures by flush alone.
# None fails, so none may be refused. CONTROL=1 reads the outcomes too.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <thread>
using namespace hearsay; using namespace std;
int main(int, char** v) {
  auto server = Worker::open({.fleet = "fleet.toml", .name = "w0"}).value(), asker = Worker::open({.fleet = "fleet.toml", .name = "w1"}).value();
  jthread serving([&](stop_token stop) { while (!stop.stop_requested()) if (auto m = server->receive(Clock::now() + 50ms)) {
    if (m->is_request) server->reply(m->id, {}, kNever);
    server->confirm(m->id); } });
  for (int i = 0; i < 5000; ++i) {
    asker->send(0, {}, kNever, {.urgent = true});
    const auto reply = asker->request(0, {}, Clock::now() + 10s);
    if (!asker->flush(Clock::now() + 10s)) return 99;
    if (!reply) { printf("round %d: %s\n", i, reply.error().message().c_str()); return 1; }
    if (*v[1]) asker->outcomes(); } }
E
init --machines 1 --workers 2; agents 1
./p "$CONTROL"
