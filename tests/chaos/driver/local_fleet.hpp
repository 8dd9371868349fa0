// A whole fleet on this host. Each machine has its own copy of the fleet file and of the key file,
// and dials each other machine through a link of the proxy.
#pragma once

#include "check/history.hpp"
#include "driver/host.hpp"
#include "driver/proxy.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {

struct LocalFleetOptions {
  FleetPlan plan;
  LoadOptions load = {};
  std::optional<std::set<WorkerId>> recorded = {};  // As in `HostOptions`.
  std::filesystem::path record = {};                // By default a temporary folder.
  std::uint64_t program_bytes = 0;                  // As in `HostOptions`.
  std::uint64_t disk_bytes = 0;                     // Likewise.
  bool proxied = true;  // Otherwise machines dial the addresses of the master file.
};

// Nothing starts, restarts or wakes except inside `tend` and the calls that wait.
class LocalFleet {
 public:
  explicit LocalFleet(LocalFleetOptions options);

  void tend();
  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition,
                               Duration limit = std::chrono::seconds(60));

  // Sets what happens to bytes from one machine to another, whichever of them dialled.
  void set_link(MachineId from, MachineId to, const Conditions& conditions);
  void set_both_ways(MachineId one, MachineId other, const Conditions& conditions);
  // The same between one machine and all the others.
  void isolate(MachineId machine, const Conditions& conditions = {.blocked = true});
  [[nodiscard]] Traffic traffic(MachineId dialler, MachineId target) const;
  // Over all the links of one machine, both ways.
  [[nodiscard]] std::uint64_t bytes_moved(MachineId machine) const;
  // Mends every link, wakes every process and lets all start.
  void heal();

  // Changes the master file. A machine sees the change once it is published there.
  void edit(const std::function<void(Fleet&)>& change) { files_.edit(change); }
  void publish(MachineId machine);
  // Starts a machine that joins by itself, and is dialled past the proxy. Returns its place in
  // `hosts`.
  MachineId add_joiner();
  [[nodiscard]] static std::string joiner_name(MachineId place) {
    return "joined" + std::to_string(place);
  }
  std::string reserve_address() { return files_.reserve_address(); }

  // Ends the load, waits for the recording clients to close, and reads the record.
  std::vector<Life> finish();

  [[nodiscard]] Duration longest_proxy_stall() const { return proxy_.longest_stall(); }
  [[nodiscard]] const Fleet& fleet() const { return files_.fleet(); }
  [[nodiscard]] const std::filesystem::path& folder() const { return files_.folder(); }
  [[nodiscard]] const std::filesystem::path& record() const { return options_.record; }
  [[nodiscard]] std::filesystem::path file_of(MachineId machine) const;
  [[nodiscard]] std::filesystem::path key_file_of(MachineId machine) const;
  [[nodiscard]] Host& host(MachineId machine) { return hosts_.at(machine); }
  [[nodiscard]] std::map<MachineId, Host>& hosts() { return hosts_; }

 private:
  using Pair = std::pair<MachineId, MachineId>;
  struct Link {
    std::size_t id;
    std::string address;
  };

  void apply_conditions(Pair dialled);

  LocalFleetOptions options_;
  test::TempFleet files_;
  Proxy proxy_;
  std::map<Pair, Link> links_;  // By dialler and target.
  std::map<Pair, Conditions> conditions_;
  std::map<MachineId, Host> hosts_;
};

}  // namespace hearsay::chaos
