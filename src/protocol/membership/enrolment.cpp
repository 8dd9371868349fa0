#include "protocol/membership/enrolment.hpp"

#include "base/error.hpp"
#include "fleet/address.hpp"

namespace hearsay {
namespace {

constexpr std::array kEnrolledTexts{&MachineEntry::name, &MachineEntry::address,
                                    &MachineEntry::listen, &MachineEntry::metrics,
                                    &MachineEntry::zone};

constexpr std::uint64_t kIsShortLived = 1;
constexpr std::uint64_t kHasFleetId = 2;
constexpr std::uint64_t kIsTrial = 4;

Result<> check_spelling(const std::string& address) {
  return parse_address(address).and_then([&](const Address& parsed) {
    return parsed.to_string() == address ? Result<>() : fail(Errc::bad_config, "a bad address");
  });
}

}  // namespace

void put_enrolment(Buffer& out, const Enrolment& enrolment) {
  const MachineEntry& machine = enrolment.machine;
  put_record(out, Record::enrolment, [&] {
    out.fixed(Levels().oldest);
    out.fixed(Levels().newest);
    for (const auto text : kEnrolledTexts) out.sized(as_bytes(machine.*text));
    out.varint((machine.short_lived ? kIsShortLived : 0) | (enrolment.fleet_id ? kHasFleetId : 0) |
               (enrolment.is_trial ? kIsTrial : 0));
    if (enrolment.fleet_id) out.fixed(*enrolment.fleet_id);
  });
}

Result<Enrolment> take_enrolment(Reader& in, Level level) {
  if (const Result<> known =
          Levels{in.fixed<Level>(), in.fixed<Level>()}.check(level, "this agent");
      !known)
    return fail(known.error());
  Enrolment enrolment{.machine = {.joined = true}};
  MachineEntry& machine = enrolment.machine;
  for (const auto text : kEnrolledTexts) machine.*text = as_text(in.sized());
  const std::uint64_t flags = in.varint();
  machine.short_lived = (flags & kIsShortLived) != 0;
  enrolment.is_trial = (flags & kIsTrial) != 0;
  if ((flags & kHasFleetId) != 0) enrolment.fleet_id = in.fixed<std::uint64_t>();
  for (const Result<>& valid :
       {check_name(machine.name), check_spelling(machine.address), check_spelling(machine.listen),
        machine.metrics.empty() ? Result<>() : check_spelling(machine.metrics),
        machine.zone.empty() ? Result<>() : check_name(machine.zone)}) {
    if (!valid) return fail(valid.error());
  }
  return enrolment;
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
