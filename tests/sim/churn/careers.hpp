// What each incarnation in a run of churn has known, read and been told, and the checks against
// that.
//
// Rows are compared by column, since a column's numbers only rise, whoever owns it.
#pragma once

#include <map>

#include "client/endpoint.hpp"
#include "sim/checks/tally.hpp"
#include "sim/world/computer.hpp"

namespace hearsay::sim {

inline std::string label_of(const MessageId& id) {
  return fmt::format("message {} from {:#x} to {:#x}", id.number, id.sender, id.receiver);
}

class Careers {
 public:
  explicit Careers(Tally& tally) : tally_(tally) {}

  // A process of that worker is opening or open.
  void shows_life(WorkerId worker, Time now) { alive_at_[worker] = now; }
  void opened(const Endpoint& endpoint, const Computer& computer);
  // Call before the endpoint is closed or destroyed.
  void ended(const Endpoint& endpoint);
  // Call after each batch of calls.
  void follow_row(const Endpoint& endpoint, std::size_t columns);
  void sent(const Endpoint& sender, const MessageId& id);
  void received(const Endpoint& reader, const MessageId& id);
  void told(const Endpoint& sender, const Outcome& outcome);
  void require_outcomes(const Endpoint& sender);

  void check_claim(WorkerId knower, Incarnation incarnation, WorkerId subject, Stamp stamp);
  void check_presence(const Presence& presence);
  void check_silent(const Silent& silent, const View& view, Time threshold, Time now);

 private:
  using Stamps = std::vector<Stamp>;  // By column.
  struct Career {
    const Endpoint* endpoint = nullptr;  // Null once it has ended.
    std::size_t computer = 0;
    Stamp last_event = {};
    Stamps row = {};
    std::set<MessageId> untold = {};
  };
  struct LastRead {
    MessageId id;
    Incarnation reader = 0;
  };

  Career& of(const Endpoint& endpoint) {
    return careers_.at({endpoint.public_id(), endpoint.incarnation()});
  }
  // Null unless that incarnation is open, and its agent has not ended it.
  [[nodiscard]] const Endpoint* running(WorkerId worker, Incarnation incarnation) const;

  Tally& tally_;
  std::map<std::pair<WorkerId, Incarnation>, Career> careers_;
  std::map<MessageId, Stamps> carried_;  // Until it is received.
  // By the reader's computer, the reader and the sender.
  std::map<std::tuple<std::size_t, WorkerId, WorkerId>, LastRead> last_reads_;
  std::map<WorkerId, Time> alive_at_;
};

}  // namespace hearsay::sim
