// Moves a machine to its place in a new layout of the grid, with no gap in any way.
//
// It makes the new links one by one, and tells nobody of them. Then it takes three steps, each of
// one link state: it offers them all, calls the old ones a last resort, and withdraws those.
// `ExtraLinks` closes them once they are idle. Machines hear of a new layout together, so they take
// the steps together, but nothing relies on that. journal/reshaping.md has the reasons.
#pragma once

#include "protocol/routing/dialler.hpp"

namespace hearsay {

class Reshaping {
 public:
  Reshaping(MachineContext& context, Links& links, Routes& routes, Dialler& dialler)
      : context_(context), links_(links), routes_(routes), dialler_(dialler) {}

  void tick();

 private:
  void prepare();
  void dial(const std::vector<MachineId>& gained);
  void change_over();
  void shun_old_links();
  void withdraw_old_links();

  MachineContext& context_;
  Links& links_;
  Routes& routes_;
  Dialler& dialler_;
  Time change_at_ = kEndOfTime;
  Time shun_at_ = kEndOfTime;
  Time withdraw_at_ = kEndOfTime;
  Time dial_at_ = 0;
};

}  // namespace hearsay
