// What a machine that joins says to a member, and is answered. It is all that their link carries.
#pragma once

#include "base/levels.hpp"
#include "protocol/common/wire.hpp"

namespace hearsay {

// Each is one whole record. Only the machine's name, addresses and zone count.
void put_enrolment(Buffer& out, const MachineEntry& machine);
// Fails with `incompatible` or `bad_config`.
Result<MachineEntry> take_enrolment(Reader& in, Level level);

// Until the fleet has a record, it is the member's whole file alone.
struct Welcome {
  std::string fleet_file;  // The member's settings, and no machine but the new one.
  std::string record;      // A snapshot that has the new machine.
};
void put_welcome(Buffer& out, const Result<Welcome>& welcome);
Result<Welcome> take_welcome(Reader& in);

}  // namespace hearsay
