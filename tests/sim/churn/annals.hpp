// What truly happened in a run of churn, by public id, and the checks against that.
#pragma once

#include <map>
#include <set>

#include "client/endpoint.hpp"
#include "sim/checks/tally.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

class Annals {
 public:
  void opened(const std::string& name, const Endpoint& endpoint);
  void sent(const MessageId& id) { messages_.try_emplace(id); }
  // A payload is its message's id as the sender had it, but for the number.
  void received(const Message& message, WorkerId reader);
  void told(const Outcome& outcome);
  void known(WorkerId subject, Stamp stamp) const;
  void saved(WorkerId worker, Stamp version);
  // A state is its worker's id. `least` was saved before the fetch began.
  void fetched(WorkerId subject, const State& state, Stamp least);

  [[nodiscard]] Stamp saved_of(WorkerId worker) const;
  [[nodiscard]] bool was_received(const MessageId& id) const {
    return messages_.at(id).is_received;
  }
  // Of every worker that has ever opened.
  [[nodiscard]] const std::map<WorkerId, std::string>& names() const { return names_; }

  Tally tally;

 private:
  struct Sent {
    bool is_received = false;
    bool is_denied = false;  // Its sender was told `not_delivered`.
  };
  struct Stay {
    WorkerId worker = 0;
    Incarnation last = 0;
  };

  std::map<WorkerId, std::string> names_;
  std::map<std::pair<StoredWorker, std::uint64_t>, Stay> stays_;
  std::map<MessageId, Sent> messages_;
  std::map<WorkerId, Stamp> saved_;
};

}  // namespace hearsay::sim
