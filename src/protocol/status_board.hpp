// Writes what `Queries::status` returns into the view.
#pragma once

#include <map>

#include "protocol/liveness/roster.hpp"
#include "protocol/network.hpp"
#include "protocol/residents/pass.hpp"

namespace hearsay {

// What the board has from a look at every open channel.
struct ChannelSurvey {
  decltype(StatusBoard::stuck) stuck{};
  std::array<StuckTotal, kObstacles> stuck_totals{};
  decltype(StatusBoard::fed_backlogs) fed_backlogs{};
  std::map<WorkerId, std::uint32_t> stuck_of_sender;  // By public id.
};

class StatusWriter {
 public:
  StatusWriter(Context& context, const Network& network, const Residents& residents,
               const Roster& roster)
      : context_(context), network_(network), residents_(residents), roster_(roster) {}

  // If the channels take longer than this turn, it shows them as they last were until `serve` is
  // through them.
  void publish();
  // Call each turn, and by `next_due`.
  void serve();
  [[nodiscard]] Time next_due() const { return pass_.next_due(); }

 private:
  bool survey_some();
  void write() const;

  Context& context_;
  const Network& network_;
  const Residents& residents_;
  const Roster& roster_;
  Pass pass_{context_, residents_, Service::status, {63, 2 * kSecond}};
  ChannelSurvey next_;
  ChannelSurvey last_;
};

}  // namespace hearsay
