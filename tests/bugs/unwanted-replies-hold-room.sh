#!/bin/bash
# Expected to fail: journal/bugs/unwanted-replies-hold-room.md
# Three askers stop calling the library while large replies are owed to them. Once their deadlines
# have passed, another asker must get a large reply. CONTROL=1 has them take their replies.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
using namespace hearsay; using namespace std;
int main(int, char** v) { vector<unique_ptr<Worker>> w;
  for (int i = 0; i < 5; ++i) w.push_back(Worker::open({.fleet = "fleet.toml", .name = "w" + to_string(i)}).value());
  const vector<byte> large(w[0]->max_urgent_bytes());
  const auto serve = [&](Duration span) { for (const auto end = Clock::now() + span; Clock::now() < end;) {
    if (auto m = w[0]->receive(Clock::now() + 10ms)) w[0]->reply(m->id, large, Clock::now() + 50ms), w[0]->confirm(m->id);
    for (int i = 2; *v[1] && i < 5; ++i) w[i]->try_receive(); } };
  for (int i = 2; i < 5; ++i) { for (int n = 0; n < 16; ++n) w[i]->try_request(0, {}, Clock::now() + 1s).value(); serve(2s); }
  const MessageId id = w[1]->try_request(0, {}, Clock::now() + 2s).value();
  serve(1s);
  const auto reply = w[1]->wait_for_reply(id);
  puts(reply ? "the reply came" : reply.error().message().c_str());
  return !reply; }
E
init --machines 3 --workers 5; agents 3
./p "$CONTROL"
