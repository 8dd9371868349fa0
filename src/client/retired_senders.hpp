// What a reader has in hand from retired senders whose contacts have moved on: to their columns'
// next owners, or back to the agent. It is kept in the mailbox for a successor's `left_unsettled`.
#pragma once

#include <map>

#include "client/send_buffer.hpp"

namespace hearsay {

class RetiredSenders {
 public:
  RetiredSenders(const Mailbox& mailbox, const SpareMemory& spare)
      : port_(*mailbox.port), table_(mailbox.unsettled), allocate_(spare.allocate) {}

  // What earlier readers have left here.
  [[nodiscard]] std::vector<UnsettledRange> inherited() const;
  [[nodiscard]] bool empty() const { return places_.empty(); }
  // Extends the sender's range, if it has one. With no place or memory left, it is left out.
  void add(UnsettledRange range);
  // The sender's messages are settled up to there, or with nothing, all of them.
  void settle(WorkerId sender, std::optional<Mark> through);

 private:
  [[nodiscard]] UnsettledRegister::Ref at(std::size_t place) const {
    return {table_[place], port_.worker_redo};
  }
  [[nodiscard]] std::size_t allocated() const {
    return std::min<std::size_t>(port_.unsettled_places, table_.size());
  }

  PortHeader& port_;
  std::span<UnsettledRegister> table_;
  decltype(SpareMemory::allocate) allocate_;
  std::map<WorkerId, std::size_t> places_;  // Those of this reader, by public id.
};

}  // namespace hearsay
