// Removes the files of logs that no head names.
//
// A file is first doomed: its pages stop counting, so no head can enter the store by them, and the
// replaced heads that a scan could still find are spoilt. It goes only once that is synced. So a
// start never trusts a head whose file has been removed, and perhaps made again with holes.
#pragma once

#include "protocol/state/log_gate.hpp"

namespace hearsay {

class LogRemoval {
 public:
  LogRemoval(const Context& context, Store& store, LogStore& logs, const LogGate& gate)
      : context_(context), store_(store), logs_(logs), gate_(gate) {}

  void tick();

 private:
  [[nodiscard]] std::multimap<RunKey, PageRange> named_pages() const;

  const Context& context_;
  Store& store_;
  LogStore& logs_;
  const LogGate& gate_;
  Time review_at_ = 0;
};

}  // namespace hearsay
