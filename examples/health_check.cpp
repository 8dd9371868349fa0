// A health check for a monitoring system. It needs no worker name.
//
//   example_health_check fleet.toml [MACHINE]
//
// Exits with 0 if every worker shows life, 2 if some are silent, and 3 if it cannot tell.
#include <hearsay/observer.hpp>
#include <iostream>
#include <map>

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  enum { kHealthy = 0, kCritical = 2, kUnknown = 3 };

  if (argc != 2 && argc != 3) {
    std::cerr << "usage: " << argv[0] << " FLEET_FILE [MACHINE]\n";
    return kUnknown;
  }
  const auto observer = hearsay::Observer::open({.fleet = argv[1],
                                                 .machine = argc == 3 ? argv[2] : "",
                                                 .timeout = 1s,
                                                 .awaits_holders = false});
  if (!observer) {
    std::cout << "UNKNOWN: " << observer.error().message() << '\n';
    return kUnknown;
  }

  const hearsay::Silent silent = (*observer)->silent(1s);
  // A machine that is cut off would otherwise accuse the whole fleet.
  if (!silent.coverage.reliable) {
    std::cout << "UNKNOWN: this machine's view is stale or partial: it hears "
              << silent.coverage.machines_heard << " of " << silent.coverage.machines
              << " machines\n";
    return kUnknown;
  }

  std::map<hearsay::WorkerId, hearsay::Member> members;
  for (const hearsay::Member& member : (*observer)->members()) members[member.id] = member;
  if (silent.workers.empty()) {
    std::cout << "OK: all " << members.size() << " workers show life\n";
    return kHealthy;
  }
  std::cout << "CRITICAL: " << silent.workers.size() << " of " << members.size()
            << " workers are silent\n";
  for (const hearsay::Presence& presence : silent.workers) {
    const hearsay::Member& member = members[presence.worker];
    std::cout << member.name << " on " << member.machine_name << ": " << name(presence.cause);
    if (presence.silent_for != hearsay::kUnknownAge)
      std::cout << " for " << presence.silent_for / 1ms << " ms";
    std::cout << '\n';
  }
  return kCritical;
}
