// The fates of one worker's messages that its channels' rings of outcomes have no room for yet.
//
// Without it, a channel whose sender is busy or gone would learn nothing more. What only its
// receiver's mailbox knew could be lost with that, and the channel could not move on to a
// successor. It lies in the mailbox, so it outlasts the agent. Entries are only added, until all
// are recorded.
#pragma once

#include <functional>
#include <map>

#include "protocol/common/context.hpp"

namespace hearsay {

class FateLog {
 public:
  // Of a channel that has entries: its ring goes up to `recorded`, and they up to `last`.
  struct Span {
    Mark recorded;
    Mark last;
  };
  // Adds a run that starts after a mark to the channel's ring. False if that is full.
  using Record = std::function<bool(Mark after, Fate fate)>;

  FateLog(const Context& context, const Mailbox& mailbox) : context_(context), mailbox_(mailbox) {}
  // Takes over what the last agent left.
  void take_over();

  [[nodiscard]] bool empty() const { return queues_.empty(); }
  [[nodiscard]] const Span* find(WorkerId receiver) const {
    if (queues_.empty()) return nullptr;
    const auto found = queues_.find(receiver);
    return found != queues_.end() ? &found->second.span : nullptr;
  }
  // Gives the fate to the messages after `settled`, up to `last`. False if the log is full. Even
  // then it takes a few more that it `must`.
  bool add(WorkerId receiver, Mark settled, Mark last, Fate fate, bool must);
  // Visits each channel that has entries. A visit may `drain` that one, and must then store its
  // state.
  void for_each_channel(const std::function<void(WorkerId receiver)>& visit);
  // Records what the channel's ring has room for, and returns whether that was anything.
  bool drain(WorkerId receiver, const Record& record);

 private:
  struct Entry {
    Incarnation incarnation;
    std::atomic<std::uint64_t> number_and_fate;  // One word, so that a run can grow.
    WorkerId receiver;
  };
  struct Queue {
    Span span;
    Fate last_fate = Fate::unknown;
    std::uint32_t head = 0;
    std::uint32_t tail = 0;
  };
  static constexpr std::size_t kPlaces = kFateLogBytes / sizeof(Entry);

  [[nodiscard]] Entry& entry(std::size_t index) const {
    return reinterpret_cast<Entry*>(mailbox_.fate_log.data())[index];
  }
  [[nodiscard]] std::pair<Mark, Fate> read(std::size_t index) const;
  bool allocate(std::size_t count);
  void clear();
  void link(WorkerId receiver, Mark settled, Mark last, Fate fate);

  const Context& context_;
  const Mailbox& mailbox_;
  std::map<WorkerId, Queue> queues_;
  std::vector<std::uint32_t> next_;  // For each entry, the next of its channel.
  std::size_t allocated_ = 0;        // In bytes.
};

}  // namespace hearsay
