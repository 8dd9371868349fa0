#include "protocol/membership/enrolment.hpp"

#include "fuzz/targets.hpp"

namespace hearsay::fuzz {
namespace {

std::vector<std::byte> harmed_body(const Buffer& record, Reader& script) {
  const Bytes body = record.bytes().subspan(kRecordHeaderBytes);
  std::vector<std::byte> bytes(body.begin(), body.end());
  for (int left = script.byte() % 8; left != 0; --left) scribble(bytes, script);
  if (script.byte() % 4 == 1) bytes.resize(script.byte() % bytes.size());
  return bytes;
}

}  // namespace

void enrolment(Bytes input) {
  Reader script(input);
  Buffer asked;
  put_enrolment(asked, {.machine = {.name = "m7",
                                    .address = "host.example:7400",
                                    .listen = "[::1]:7400",
                                    .metrics = "127.0.0.1:9400",
                                    .zone = "east"},
                        .fleet_id = 7});
  const std::vector<std::byte> question = harmed_body(asked, script);
  Reader in(question);
  if (const Result<Enrolment> taken = take_enrolment(in, Levels().newest); taken && in.ok()) {
    Buffer again;
    put_enrolment(again, *taken);
    Reader back(again.bytes().subspan(kRecordHeaderBytes));
    if (take_enrolment(back, Levels().newest) != *taken)
      sim::violate("garbled", "an enrolment that was taken does not read back");
  }

  Buffer answered;
  put_welcome(answered, Welcome{"settings", "record"});
  const std::vector<std::byte> answer = harmed_body(answered, script);
  Reader welcome(answer);
  static_cast<void>(take_welcome(welcome));
}

}  // namespace hearsay::fuzz
