// The fates of one worker's messages that its channels' rings of outcomes have no room for yet.
//
// Without it, a channel whose sender is busy or gone would learn nothing more. What only its
// receiver's mailbox knew could be lost with that, and the channel could not move on to a
// successor. It lies in the mailbox, so it outlasts the agent. The place of an entry that has been
// recorded is used again, so only their marks give the order of a channel's entries.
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
  // Failures can come far faster than a worker reads them. Unless it then stops sending, the log
  // fills, and the channel cannot move on to a successor until all the rest have been read.
  [[nodiscard]] bool is_far_behind(WorkerId receiver) const {
    if (queues_.empty()) return false;
    const auto found = queues_.find(receiver);
    return found != queues_.end() &&
           found->second.count >= std::min(kFarBehind, context_.plan.logged_fates / 4 * 3);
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
    std::atomic<WorkerId> receiver;              // Written last, and nobody's meanwhile.
  };
  struct Queue {
    Span span;
    Fate last_fate = Fate::unknown;
    std::uint32_t head = 0;
    std::uint32_t tail = 0;
    std::uint32_t count = 0;
  };
  static constexpr std::size_t kPlaces = kFateLogBytes / sizeof(Entry);
  // The rest is for the one more that each channel `must` have.
  static constexpr std::size_t kMostLogged = 35'000;
  static_assert(kMostLogged + kMaxWorkers <= kPlaces);
  static constexpr std::size_t kFarBehind = 1024;
  static constexpr std::uint32_t kNoEntry = 0xffffffff;

  [[nodiscard]] Entry& entry(std::size_t index) const {
    return reinterpret_cast<Entry*>(mailbox_.fate_log.data())[index];
  }
  [[nodiscard]] std::pair<Mark, Fate> read(std::size_t index) const;
  bool allocate(std::size_t count);
  void clear();
  // Returns the entry that followed it.
  std::uint32_t free_entry(std::uint32_t index) {
    return std::exchange(next_[index], std::exchange(first_free_, index));
  }
  void link(std::uint32_t index, WorkerId receiver, Mark settled, Mark last, Fate fate);

  const Context& context_;
  const Mailbox& mailbox_;
  std::map<WorkerId, Queue> queues_;
  std::vector<std::uint32_t> next_;      // For each entry, the next of its channel.
  std::uint32_t first_free_ = kNoEntry;  // The others follow through `next_`.
  std::size_t allocated_ = 0;            // In bytes.
};

}  // namespace hearsay
