#include "protocol/membership/enrolment.hpp"

#include "base/error.hpp"
#include "fleet/address.hpp"

namespace hearsay {
namespace {

constexpr std::array kEnrolledTexts{&MachineEntry::name, &MachineEntry::address,
                                    &MachineEntry::listen, &MachineEntry::metrics,
                                    &MachineEntry::zone};

Result<> check_spelling(const std::string& address) {
  return parse_address(address).and_then([&](const Address& parsed) {
    return parsed.to_string() == address ? Result<>() : fail(Errc::bad_config, "a bad address");
  });
}

}  // namespace

void put_enrolment(Buffer& out, const MachineEntry& machine) {
  put_record(out, Record::enrolment, [&] {
    out.fixed(Levels().oldest);
    out.fixed(Levels().newest);
    for (const auto text : kEnrolledTexts) out.sized(as_bytes(machine.*text));
    out.varint(machine.short_lived ? 1 : 0);
  });
}

Result<MachineEntry> take_enrolment(Reader& in, Level level) {
  if (const Result<> known =
          Levels{in.fixed<Level>(), in.fixed<Level>()}.check(level, "this agent");
      !known)
    return fail(known.error());
  MachineEntry machine{.joined = true};
  for (const auto text : kEnrolledTexts) machine.*text = as_text(in.sized());
  machine.short_lived = (in.varint() & 1) != 0;
  for (const Result<>& valid :
       {check_name(machine.name), check_spelling(machine.address), check_spelling(machine.listen),
        machine.metrics.empty() ? Result<>() : check_spelling(machine.metrics),
        machine.zone.empty() ? Result<>() : check_name(machine.zone)}) {
    if (!valid) return fail(valid.error());
  }
  return machine;
}

void put_welcome(Buffer& out, const Result<Welcome>& welcome) {
  put_record(out, Record::welcome, [&] {
    out.fixed(welcome ? Errc{} : welcome.error().code);
    out.sized(as_bytes(welcome ? welcome->fleet_file : welcome.error().detail));
    if (welcome) out.sized(as_bytes(welcome->record));
  });
}

Result<Welcome> take_welcome(Reader& in) {
  const auto refusal = in.fixed<Errc>();
  Welcome welcome{std::string(as_text(in.sized()))};
  if (refusal == Errc{}) welcome.record = as_text(in.sized());
  if (!in.ok() || refusal > Errc::io) return fail(Errc::incompatible, "its answer is malformed");
  if (refusal != Errc{}) return fail(refusal, welcome.fleet_file);
  return welcome;
}

}  // namespace hearsay
