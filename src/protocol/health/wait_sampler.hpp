// The sending end of timing messages: picks about one a tick, and notes what keeps it from leaving.
#pragma once

#include "protocol/health/wait_samples.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/messages/channels/departures.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

class WaitSampler {
 public:
  WaitSampler(const Context& context, const Residents& residents, const Roster& roster,
              const Routes& routes, const Sessions& sessions, const Departures& departures)
      : context_(context),
        residents_(residents),
        roster_(roster),
        routes_(routes),
        sessions_(sessions),
        departures_(departures),
        random_(context.self + 1U) {}

  // The sender's outbox has just taken this many messages.
  void note_taken(Port& sender, std::uint64_t count) {
    while (count > to_skip_) pick(sender, count -= to_skip_ + 1);
    to_skip_ -= count;
  }
  // Call it after messages were written to the session.
  void fill(Session& session) {
    if (!held_.items.empty()) trace(session);
  }
  // Call it at the end of each turn.
  void follow() {
    held_.follow(context_.now, [this](WaitSample& sample) { return look_at(sample); });
  }
  void tick();

 private:
  void pick(Port& sender, std::uint64_t taken_since);
  void set_stride(double stride);
  [[nodiscard]] bool lacks_room(const Outbox& outbox, const Channel& channel) const;
  [[nodiscard]] WaitStage stage_of(const Outbox& outbox, const Channel& channel,
                                   const LifeRecord& receiver) const;
  void count_time(WaitSample& sample) const;
  // Returns whether the message has failed.
  bool look_at(WaitSample& sample) const;
  void trace(Session& session);

  const Context& context_;
  const Residents& residents_;
  const Roster& roster_;
  const Routes& routes_;
  const Sessions& sessions_;
  const Departures& departures_;
  std::minstd_rand random_;
  double stride_ = 1;  // Each message is picked with a chance of one in this, rounded down.
  std::uint64_t to_skip_ = 0;
  WaitSamples held_;
};

}  // namespace hearsay
