// Lists what a run's knowledge is about to teach a receiver that has asked for names.
//
// The list is made before the merge, since it counts against the room in the queue, and a run that
// is turned away must teach nothing. Its letter is staged before the merge too. So if the agent
// dies in between, the next one finds what was taught, and names it in the next letter.
#pragma once

#include "protocol/residents/resident.hpp"

namespace hearsay {

class NamedNews {
 public:
  // `row` may be null. Call it after the receiver's own events have been absorbed.
  void list(const Port& receiver, WorkerId sender, const CodedRow* row, std::span<const Cell> cells,
            Row& scratch) {
    entries_.clear();
    is_cut_ = false;
    if (receiver.mailbox.header->wants_names.load(std::memory_order_relaxed) == 0 ||
        receiver.track() != Track::ordinary)
      return;
    compare(receiver, sender, row != nullptr ? row->decode(scratch) : nullptr, cells);
    if (receiver.inbox.state().staged != Staged::none) add_unnamed(receiver, sender);
  }
  [[nodiscard]] bool empty() const { return entries_.empty() && !is_cut_; }
  // The payload with the list behind it. Valid until the next call.
  Bytes attach(Bytes payload, Incarnation sender, const Geometry& geometry);

 private:
  void compare(const Port& receiver, WorkerId sender, const Row* row, std::span<const Cell> cells);

  void add_unnamed(const Port& receiver, WorkerId sender);

  std::vector<News::Entry> entries_;
  bool is_cut_ = false;
  Buffer body_;
};

}  // namespace hearsay
