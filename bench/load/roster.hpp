// The part that the seed gives each worker. Every host works out the same roster from the plan.
#pragma once

#include "bench/load/plan.hpp"

namespace hearsay::bench {

// Something that `--queries` or `--churn` does to a worker. None suffers two.
struct Fault {
  enum class Kind : std::uint8_t {
    kill,
    pause,
    routine_kill,  // Too many for their last readers to be judged.
    close,
  };
  [[nodiscard]] bool ends_victim() const { return kind != Kind::pause; }

  Kind kind = Kind::kill;
  WorkerId victim = 0;
  RunTime at{};
  Duration lasts{};  // Until the victim is started again, or resumed.
  std::optional<MachineId> moves_to = {};
  std::optional<WorkerId> newcomer = {};  // It takes the victim's place for good.
};

// A new machine takes that one's workers, and its place on its host.
struct Replacement {
  // From when its workers are told to close, until the old one is told to leave.
  static constexpr std::chrono::seconds kNotice{3};

  MachineId machine = 0;
  RunTime at{};
  bool is_sudden = false;  // The old one stops without a word. Otherwise it leaves.
};

struct Roster {
  explicit Roster(const Plan& plan);

  [[nodiscard]] bool is_quiet(WorkerId worker) const { return weight[worker] == 0; }
  // Null unless the worker is a victim.
  [[nodiscard]] const Fault* fault_of(WorkerId worker) const;

  // When its agent restarts, if it does. Each batch goes in the middle of its share of the windows.
  [[nodiscard]] std::optional<RunTime> upgrade_of(const Plan& plan, MachineId machine) const;
  [[nodiscard]] bool replaces(MachineId machine) const {
    return std::ranges::binary_search(replacements, machine, {}, &Replacement::machine);
  }

  // How often a worker is drawn as a receiver. At 0 it is quiet, and has only the quiet rate.
  std::vector<std::uint8_t> weight;
  std::vector<WorkerId> lottery;  // Each worker, as many times as its weight.
  std::vector<WorkerId> quiet;
  std::vector<WorkerId> collectors;  // The receivers of `Plan::fan_in`.
  // Victims, and the workers of failing machines. Their messages are counted apart.
  std::vector<bool> faulted;
  // By machine. An agent's trace is of all its workers, so the table of stages leaves out those
  // that have or get one which is faulted, unless all do.
  std::vector<bool> counts_in_stages;

  // The ends of the stream, the ping-pong and the backlog. A stream's further senders follow the
  // source, and its further receivers come before the sink.
  WorkerId source = 0;
  WorkerId sink = 0;

  std::vector<Fault> faults;       // In order of victim.
  std::vector<WorkerId> watched;   // Their records are what `knows(p, q)` is checked against.
  std::vector<WorkerId> traced;    // The watched workers that `freshest` is checked on too.
  std::vector<WorkerId> stranded;  // Workers of a failing machine whose last readers are judged.
  MachineId asking_machine = 0;
  std::vector<Replacement> replacements;  // In order of machine.
};

}  // namespace hearsay::bench
