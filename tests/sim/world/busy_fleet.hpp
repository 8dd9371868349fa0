// A fleet of small virtual machines in which every worker sends to every other, and the waits
// between those that no fault touches.
#pragma once

#include "sim/world/load.hpp"

namespace hearsay::sim {

class BusyFleet {
 public:
  struct Options {
    std::size_t machines = 64;
    std::size_t workers_each = 1;
    std::size_t zones = 1;  // Machines are dealt to them in turn.
    std::size_t cores = 2;
    std::size_t rate = 1000;  // Messages a second from each machine.
    // Each message stands for so many of the reference load, in bytes and in CPU.
    std::size_t weight = 1;
    std::size_t slowness = 0;  // The agents' CPU time, in percent of the usual. At 0 it is free.
    std::size_t measured = 0;  // If not 0, of the time that their code really takes.
    std::size_t halved = 0;    // The machines whose agents have half a core. They count as healthy.
    std::size_t stalling = 0;  // The machines whose hosts take half of their time.
    std::size_t stall_ms = 100;       // Their longest stall.
    std::size_t slow_tunnels = 0;     // Those whose packets wait 10 to 80 ms, either way.
    std::size_t faulty_percent = 20;  // Drawn at random.
    std::size_t faulty_zones = 0;     // If not 0, all the machines of so many zones instead.
    std::size_t round_trip_us = 2500;
    std::size_t start_ms = 30;  // From the end of an upgraded agent to the start of the next.
    std::size_t seed = 1;
    Tuning tuning;
  };
  // Of messages between healthy workers, but for the others'.
  struct Result : Load::Result {
    std::vector<Time> other_waits;  // Sorted.
    std::size_t others_refused = 0;
    std::size_t others_failed = 0;
    std::size_t polls = 0;  // Of healthy machines' views.
    std::size_t unreliable_polls = 0;
  };

  // Returns once the fleet has started and settled.
  explicit BusyFleet(const Options& options);

  // `factor` multiplies the rate.
  Result run(Time duration, double factor = 1);

  // Between the faulty machines and the others. Each is 1 to cut that way, or -1 to mend it.
  void change_cuts(int to_faulty, int from_faulty);
  void cut_power();
  void restore_power();
  // These restart agents, as an upgrade does: of the next tenth of the machines, or the faulty.
  void upgrade_batch();
  void upgrade_faulty();
  // By the fleet file, in a fleet of one worker a machine. Theirs do not count as healthy.
  void add_machines(std::size_t count);

  Rig rig;
  std::vector<bool> faulty;  // By machine.

 private:
  [[nodiscard]] bool is_healthy(WorkerId worker) const {
    const std::size_t machine = worker % faulty.size();
    return !faulty[machine] && !troubled_[machine];
  }
  void equip(Computer& computer) const;
  void limit_cpu(Computer& computer, bool is_halved) const;
  void place(const Computer& from, const Computer& to);
  void stall(Computer& computer, Time longest, Time mean_run);
  void upgrade(Computer& computer);
  void shake_tunnel(const Computer& computer);
  void send(WorkerId sender, Result& result);
  void receive(WorkerId worker, Result& result);

  Options options_;
  Random random_;
  std::size_t batches_ = 0;
  std::vector<bool> troubled_;       // It stalls for half of the time, or has a slow tunnel.
  std::vector<WorkerId> receivers_;  // Each as often as its weight.
  std::vector<std::unique_ptr<WorkerProcess>> starting_;
  std::vector<std::byte> payload_;
};

}  // namespace hearsay::sim
