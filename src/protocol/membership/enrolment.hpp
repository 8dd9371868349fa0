// What a machine that joins says to a member, and is answered. It is all that their link carries.
#pragma once

#include "base/levels.hpp"
#include "protocol/common/wire.hpp"

namespace hearsay {

struct Enrolment {
  MachineEntry machine;  // Only its name, addresses, zone and `short_lived` count.
  // Of the fleet whose record its disk has. Such a machine proposes its own changes, by its file.
  std::optional<std::uint64_t> fleet_id = {};
  // It wants only the settings, to try whether it could start with them.
  bool is_trial = false;

  friend bool operator==(const Enrolment&, const Enrolment&) = default;
};

// Each is one whole record.
void put_enrolment(Buffer& out, const Enrolment& enrolment);
// Fails with `incompatible` or `bad_config`.
Result<Enrolment> take_enrolment(Reader& in, Level level);

// Until the fleet has a record, it is the member's whole file alone.
struct Welcome {
  std::string fleet_file;  // The member's settings, and no machine but the new one.
  std::string record;      // A snapshot that has the new machine.
};
void put_welcome(Buffer& out, const Result<Welcome>& welcome);
Result<Welcome> take_welcome(Reader& in);

}  // namespace hearsay
