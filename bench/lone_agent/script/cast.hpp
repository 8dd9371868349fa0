// The scripted machines and workers, and the one `Context` through which all of them speak.
#pragma once

#include "bench/lone_agent/board.hpp"
#include "bench/lone_agent/script/grid.hpp"
#include "protocol/common/context.hpp"

namespace hearsay::lone {

struct ScriptedMachine {
  Identity identity;
  std::uint64_t last_serial = 0;
  std::vector<WorkerId> workers;
};

struct ScriptedWorker {
  [[nodiscard]] bool runs() const { return life.phase == Phase::running; }
  [[nodiscard]] Stamp stamp() const { return {life.incarnation, event}; }

  Life life;  // A real worker's stays `never_started`.
  std::uint64_t event = 0;
  Time started_at = 0;
};

class Cast {
  std::shared_ptr<ViewHeader> view_ = make_shared_with_forks<ViewHeader>();

 public:
  Cast(const Options& the_options, const Fleet& fleet, Host& host, Board& the_board);

  // The product's parts and encoders take the speaker from the context.
  void speak_as(MachineId machine) {
    context.self = machine;
    context.identity = machines[machine].identity;
  }
  // Starts the worker's next incarnation, on the machine that `context.fleet` gives it.
  void start(WorkerId id);
  WorkerId draw_running_worker();
  // About how many messages it has sent, to anybody.
  [[nodiscard]] std::uint64_t send_count(WorkerId id) const {
    return 1 + static_cast<std::uint64_t>(options.rate *
                                          seconds_in(context.now - workers[id].started_at));
  }
  // True once in the run, if that is the fault to make.
  bool errs(Fault fault) { return options.fault == fault && !std::exchange(has_erred_, true); }

  const Options& options;
  Board& board;
  ScriptCounts& counts = board.script;
  Random random;
  Grid grid;
  Context context;
  // By id. The real machine's identity is its agent's, once that has been heard.
  std::vector<ScriptedMachine> machines;
  std::vector<ScriptedWorker> workers;
  bool is_loaded = false;

 private:
  bool has_erred_ = false;
};

}  // namespace hearsay::lone
