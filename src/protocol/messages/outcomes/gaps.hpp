// Keeps the gaps of one queue until their senders have the outcomes.
//
// They come from the worker's ring, and the worker takes no letter while that is full. So a full
// table slows the reader to the pace at which senders learn. One that has stopped learning must not
// stop the reader for good, so its oldest gaps are merged into one `unknown`, which is always true.
// So are those of any sender, once others' messages have waited `time_to_learn` for it in all.
#pragma once

#include "protocol/messages/outcomes/outcome_table.hpp"

namespace hearsay {

class Gaps {
 public:
  struct Senders {
    std::function<Time(WorkerId)> round_trip;  // Of word to its machine and back.
    std::function<bool(WorkerId)> is_worth_waiting_for;
    std::function<bool(WorkerId)> is_held_up;  // It has a message unread.
  };

  Gaps(Context& context, const Mailbox& mailbox);

  // The first `most` of the sender's gaps that end after `settled`, of all that were logged by now,
  // in the order of their starts. They may overlap. It forgets the earlier ones.
  std::vector<FateRange> after(WorkerId sender, Mark settled, std::size_t most);
  [[nodiscard]] bool has_logged() const { return log_.written.load() != taken_; }
  // Call each turn in which it `has_logged`. Returns whether it made room in the worker's ring.
  bool advance(const Senders& senders);
  // The contact is about to be taken back.
  void forget(WorkerId sender) { table_.remove_through(sender, kLastMark); }
  [[nodiscard]] OutcomeTable& table() { return table_; }
  // Call each tick.
  void trim();

 private:
  // Where the ring ends. Its start is `taken_`.
  std::uint64_t look_at_ring();
  // Nothing if it makes no sense, or nobody needs it any more.
  [[nodiscard]] std::optional<FateRange> logged(std::uint64_t index) const;
  bool keep(const FateRange& gap);
  void forget_through(WorkerId sender, Mark last);
  void note_progress(WorkerId sender);
  [[nodiscard]] bool is_learning(const FateRange& oldest, const Senders& senders) const;
  bool make_room(const FateRange& gap, std::size_t wanted, const Senders& senders);
  void merge_oldest(WorkerId sender);
  void time_bystanders(WorkerId culprit, const Senders& senders);
  [[nodiscard]] bool have_bystanders_waited() const {
    return bystanders_held_for_ >= context_.tuning.residents.time_to_learn;
  }

  Context& context_;
  const Mailbox& mailbox_;
  GapLog& log_;
  OutcomeTable table_;
  std::uint64_t taken_;
  // By sender, in milliseconds modulo 2^32: when it last learnt of a gap, or got its only one.
  std::vector<std::uint32_t> progress_at_;
  Time merge_at_ = kEndOfTime;  // Set while the ring has gaps that the table has no room for.
  // For how long the reader has been stopped with a bystander's message unread, as of that look.
  Time bystanders_held_for_ = 0;
  Time looked_at_ = kLongAgo;
};

}  // namespace hearsay
