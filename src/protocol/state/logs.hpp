// All that an agent does with the pages of logs. Their heads are the store's.
#pragma once

#include "protocol/state/log_progress.hpp"
#include "protocol/state/log_removal.hpp"
#include "protocol/state/page_answers.hpp"

namespace hearsay {

struct Logs {
  Logs(Context& context, Sessions& sessions, Placement& placement, Store& heads)
      : store(context, heads),
        pulls(context, sessions, placement, heads.pages(), store),
        answers(context, sessions, heads, store),
        gate(context, placement, heads, store, pulls),
        progress(context, sessions, placement, gate),
        removal(context, heads, store, gate) {}

  // Call each turn. Returns whether anything has changed at the gate.
  bool serve() {
    store.serve();
    bool has_changed = gate.serve();
    while (store.serve()) has_changed |= gate.serve();
    return has_changed;
  }
  void tick() {
    store.tick();
    pulls.tick();
    answers.tick();
    gate.tick();
    progress.tick();
    removal.tick();
  }
  void on_reset(MachineId machine) {
    pulls.on_reset(machine);
    answers.on_reset(machine);
  }

  LogStore store;
  PagePulls pulls;
  PageAnswers answers;
  LogGate gate;
  LogProgress progress;
  LogRemoval removal;
};

}  // namespace hearsay
