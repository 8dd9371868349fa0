// What this machine has vouched for in each worker's set. It is in shared memory, so it outlasts
// the agent. It need not outlast the machine's life, after which every answer is doubtful anyway.
#pragma once

#include "protocol/common/context.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay {

class Marks {
 public:
  explicit Marks(const Context& context) : context_(context) {}

  [[nodiscard]] SetMark of(WorkerId subject) const {
    return subject < context_.view.column_count() ? context_.view.set_mark(subject).load()
                                                  : SetMark{};
  }
  // Whether this machine, if it is a named member, may still give receipts in that term.
  [[nodiscard]] bool is_open(WorkerId subject, EntryNumber term) const {
    const SetMark mark = as_of(subject, term);
    return mark.is_whole != 0 && mark.is_sealed == 0 && mark.term == term;
  }
  // Whether a later set than that term's may count on this machine.
  [[nodiscard]] bool is_promised_beyond(WorkerId subject, EntryNumber term) const {
    const SetMark mark = as_of(subject, term);
    return mark.is_promised != 0 || mark.term > term;
  }

  // The subject must have a column for these three.
  // Call before a receipt is given. False if none may be.
  bool vouch(WorkerId subject, EntryNumber term) {
    if (!is_open(subject, term)) return false;
    context_.view.set_mark(subject).store(as_of(subject, term));
    return true;
  }
  void seal(WorkerId subject, EntryNumber term) {
    SetMark mark = as_of(subject, term);
    if (mark.term != term) return;
    mark.is_sealed = 1;
    context_.view.set_mark(subject).store(mark);
  }
  // All that was saved up to the end of that term is synced here.
  void promise(WorkerId subject, EntryNumber term) {
    HEARSAY_ASSERT(of(subject).term <= term);
    context_.view.set_mark(subject).store({term, 1, 1, 1});
  }

  // Call before a copy goes. One that only cannot be read is still told of, so is not lost.
  void doubt(WorkerId subject, EntryNumber term = 0) {
    if (subject >= context_.view.column_count()) return;
    SetMark mark = as_of(subject, term);
    mark.is_whole = 0;
    context_.view.set_mark(subject).store(mark);
  }
  // A term that the record has passed without giving it is one of a lost history.
  void forget_between(WorkerId subject, EntryNumber term, EntryNumber entry) {
    if (of(subject).term > term && of(subject).term <= entry)
      context_.view.set_mark(subject).store({});
  }
  void doubt_all() {
    for (std::size_t subject = 0; subject < context_.view.column_count(); ++subject)
      doubt(static_cast<WorkerId>(subject));
  }

 private:
  // A seal or a promise ends with its term.
  [[nodiscard]] SetMark as_of(WorkerId subject, EntryNumber term) const {
    const SetMark mark = of(subject);
    return mark.term < term ? SetMark{.term = term, .is_whole = mark.is_whole} : mark;
  }

  const Context& context_;
};

}  // namespace hearsay
