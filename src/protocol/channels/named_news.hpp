// Lists what a run's knowledge is about to teach a receiver that has asked for names.
//
// The list is made before the merge, since it counts against the room in the queue, and a run that
// is turned away must teach nothing.
#pragma once

#include "protocol/residents/resident.hpp"

namespace hearsay {

class NamedNews {
 public:
  // `row` may be null. Call it after the receiver's own events have been absorbed.
  void list(const Resident& receiver, WorkerId sender, const Row* row,
            std::span<const Cell> cells) {
    entries_.clear();
    if (receiver.mailbox.header->wants_names.load(std::memory_order_relaxed))
      compare(receiver, sender, row, cells);
  }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  // The payload with the list behind it. Valid until the next call.
  Bytes attach(Bytes payload, Incarnation sender, const Geometry& geometry);

 private:
  void compare(const Resident& receiver, WorkerId sender, const Row* row,
               std::span<const Cell> cells);

  std::vector<News::Entry> entries_;
  Buffer body_;
};

}  // namespace hearsay
