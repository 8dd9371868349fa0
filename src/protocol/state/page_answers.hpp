// Gives other machines the pages of logs that they ask for, from this disk.
#pragma once

#include "protocol/state/log_store.hpp"
#include "protocol/state/log_wire.hpp"
#include "protocol/state/owed_answers.hpp"
#include "protocol/state/page_pace.hpp"

namespace hearsay {

class PageAnswers {
 public:
  PageAnswers(const Context& context, Sessions& sessions, Store& store, LogStore& logs)
      : context_(context), sessions_(sessions), store_(store), logs_(logs) {}

  void tick();

  // As in `SessionUser`.
  void on_ask(MachineId machine, Reader& in);
  bool fill(Session& session);
  void on_reset(MachineId machine) {
    owed_.forget(machine);
    paces_.erase(machine);
  }

 private:
  struct Owed {
    PageAsk ask;  // Its range loses what has been given.
    SharedStretch stretch = {};
    std::shared_ptr<std::optional<bool>> is_read = {};  // Well, once the disk has ended.
    bool is_long = false;                               // Part of a long copy, which others pass.
  };

  // Both return whether it is settled.
  bool answer(Session& session, Owed& owed, bool& lacks_room);
  bool give(Session& session, Owed& owed);
  [[nodiscard]] PagesGiven refusal(const PageAsk& ask, bool is_read) const;

  const Context& context_;
  Sessions& sessions_;
  Store& store_;
  LogStore& logs_;
  OwedAnswers<Owed> owed_;
  std::map<MachineId, PagePace> paces_;
};

}  // namespace hearsay
