// Machines as an operator lists them: "HOST[:PORT] [name=N] [zone=Z] [listen=A] [metrics=A]".
#pragma once

#include "fleet/address.hpp"
#include "fleet/fleet.hpp"

namespace hearsay::cli {

struct HostDefaults {
  std::uint16_t port = kDefaultPort;
  std::uint16_t metrics_port = 0;  // 0 for no metrics.
};

// Fills in the port of `address` and `listen`, and chooses `listen` if it is empty.
// Fails with `bad_config`.
Result<MachineEntry> complete_machine(MachineEntry machine, const HostDefaults& defaults);

// One machine a line, without ids. A machine listed by host name is named after it; others are
// named m0, m1, ... Fails with `bad_config`, naming `source`, the line and the cause.
Result<std::vector<MachineEntry>> parse_hosts(std::string_view text, const std::string& source,
                                              const HostDefaults& defaults);

}  // namespace hearsay::cli
