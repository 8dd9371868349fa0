// What each incarnation of a counter has resumed from and saved, and the checks of fail-over.
#pragma once

#include <hearsay/worker.hpp>
#include <map>

#include "sim/checks/tally.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

// A counter's state: a bit for each item that it has counted. Any number of zeros may follow.
class Items {
 public:
  void add(std::size_t item);
  // Adds the bits of that part of a state.
  void merge(std::size_t offset, Bytes bits);
  [[nodiscard]] bool has(std::size_t item) const;
  // One of `others` that this lacks.
  [[nodiscard]] std::optional<std::size_t> lacked_of(const Items& others) const;
  [[nodiscard]] Bytes bytes() const { return bits_; }

 private:
  std::vector<std::byte> bits_;
};

// Of a log's records, in their order.
struct Digest {
  std::size_t records = 0;
  std::uint64_t sum = 0;

  void add(Bytes record);
  bool operator==(const Digest&) const = default;
};

class Books {
 public:
  struct Career {
    WorkerId worker = 0;
    Incarnation incarnation = 0;
    bool is_open = true;
    std::optional<Items> resumed = {};
    Items saved = {};
  };

  std::size_t new_item(WorkerId worker) { return items_[worker]++; }
  Career& opened(WorkerId worker, Incarnation incarnation);
  void resumed(Career& career, Items items);
  void saved(Career& career, Items items);

  // All that any of its incarnations knows as saved.
  [[nodiscard]] Items saved_of(WorkerId worker);

  void committed(WorkerId worker, Stamp stamp, Digest digest) {
    commits_[{worker, stamp}] = digest;
  }
  // A read of a log has ended well. `least` was saved before it began.
  void read(WorkerId worker, Stamp stamp, Digest digest, const Items& items, const Items& least);

  void sent(const MessageId& id, std::size_t item) { messages_[id] = item; }
  void received(WorkerId reader, std::size_t item);
  void told(const Outcome& outcome);

  Tally tally;

 private:
  static void require_carried(const Career& earlier, const Career& later);

  std::map<WorkerId, std::size_t> items_;
  std::map<WorkerId, std::map<Incarnation, Career>> careers_;
  std::map<std::pair<WorkerId, Stamp>, Digest> commits_;
  std::map<MessageId, std::size_t> messages_;  // Their items.
  std::map<WorkerId, Items> received_;
  std::map<WorkerId, Items> denied_;  // Their senders were told `not_delivered`.
};

}  // namespace hearsay::sim
