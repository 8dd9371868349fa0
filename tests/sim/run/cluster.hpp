// A whole simulated deployment: its computers, their programs, and the supervisors of both.
#pragma once

#include <set>

#include "sim/run/program.hpp"
#include "sim/run/scenario.hpp"

namespace hearsay::sim {

class Cluster {
 public:
  Cluster(std::uint64_t seed, Scenario plan, bool tracing);

  // A computer with the newest fleet file and no agent.
  Computer& add_computer(MachineId machine);
  // Gives the computer a fleet file, and starts the programs that it calls for.
  void install(Computer& computer, const Fleet& file);
  // Starts its agent after the delay, and again whenever it ends.
  void start_agent(Computer& computer, Time delay);
  void cut_power(Computer& computer);
  void restore_power(Computer& computer);
  // For good.
  void scrap(Computer& computer);
  [[nodiscard]] bool scrapped(const Computer& computer) const {
    return scrapped_.contains(computer.index());
  }

  // Something has happened to the machine after which its agent may stop with this error.
  void excuse(MachineId machine, Errc code) { excuses_.emplace(machine, code); }
  // Its copies have outlasted both of its records, so its agent may ask whose they are.
  void note_records_lost(MachineId machine) { without_records_.insert(machine); }
  enum class Excuse : std::uint8_t { none, memory };
  // Describes an agent or a program that should be running and is not.
  [[nodiscard]] Complaint laggard(Excuse excuse) const;

  // Describes a mailbox that still holds a message, even one that no sender is left to ask about.
  [[nodiscard]] Complaint leftover() const;

  Scenario scenario;
  Site site;
  Judge judge;
  Orders orders;
  std::deque<Program> programs;
  Fleet fleet;                        // The newest file.
  std::size_t changes_under_way = 0;  // Files that the record has yet to take in full.
  // Each line that any agent logs.
  std::function<void(const Computer&, std::string_view)> on_log = [](auto&&...) {};
  std::function<void(Program&)> on_program = [](Program&) {};  // For each new one.

 private:
  void add_programs(Computer& computer, const Fleet& known);
  bool must_know_of_move(const Computer& computer, const Lifetime& higher);
  static bool lacks_memory(const Program& program);
  void on_exit(Computer& computer, const std::optional<Error>& failure);

  std::set<std::size_t> scrapped_;
  std::set<std::pair<MachineId, Errc>> excuses_;
  std::set<MachineId> without_records_;
};

}  // namespace hearsay::sim
