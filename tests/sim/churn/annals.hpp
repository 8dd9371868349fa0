// What truly happened in a run of churn, by public id, and the checks against that.
#pragma once

#include <map>
#include <set>

#include "sim/churn/careers.hpp"

namespace hearsay::sim {

class Annals {
 public:
  void opened(const std::string& name, const Endpoint& endpoint, Moves moves, std::size_t computer);
  // Call with 1 as it is cut off, and with -1 as that ends.
  void cut(std::size_t computer, int by);
  void sent(const MessageId& id) { messages_.try_emplace(id); }
  // A payload is its message's id as the sender had it, but for the number.
  void received(const Message& message, const Endpoint& endpoint);
  void told(const Outcome& outcome);
  void known(WorkerId subject, Stamp stamp) const;
  void saved(WorkerId worker, Stamp version, Time published_at);
  // A state is its worker's id. `least` was saved before the fetch began.
  void fetched(WorkerId subject, const State& state, Stamp least);

  [[nodiscard]] bool is_cut_off(std::size_t computer) const {
    return cuts_.contains(computer) && cuts_.at(computer).standing != 0;
  }
  [[nodiscard]] Stamp saved_of(WorkerId worker) const;
  // Of that version.
  [[nodiscard]] Time published_at(WorkerId worker) const { return saved_.at(worker).second; }
  [[nodiscard]] bool was_received(const MessageId& id) const {
    return messages_.at(id).is_received;
  }
  // Of every worker that has ever opened.
  [[nodiscard]] const std::map<WorkerId, std::string>& names() const { return names_; }

  Tally tally;
  Careers careers{tally};

 private:
  struct Sent {
    bool is_received = false;
    bool is_denied = false;  // Its sender was told `not_delivered`.
  };
  struct Draw {
    std::size_t computer = 0;
    std::uint64_t opening = 0;  // As `openings_` counts.
  };
  struct Cuts {
    int standing = 0;
    std::uint64_t last_opening = 0;  // Before one last began or ended.
  };
  struct Stay {
    WorkerId worker = 0;
    std::map<Incarnation, Draw> computers = {};  // Where each was drawn.
  };

  std::map<WorkerId, std::string> names_;
  std::map<std::pair<StoredWorker, Incarnation>, Stay> stays_;  // By where each begins.
  std::uint64_t openings_ = 0;
  std::map<std::size_t, Cuts> cuts_;  // By computer.
  std::map<MessageId, Sent> messages_;
  std::map<WorkerId, std::pair<Stamp, Time>> saved_;
};

}  // namespace hearsay::sim
