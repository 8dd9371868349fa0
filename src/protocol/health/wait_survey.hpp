// Asks every machine how long its messages have lately waited, and where, when a client here wants
// to know. That costs one question and one answer for each machine, and nothing while nobody asks.
#pragma once

#include "protocol/health/recent_waits.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/sessions/requests.hpp"

namespace hearsay {

class WaitSurvey final : Requester {
 public:
  WaitSurvey(Context& context, const Roster& roster, Requests& requests, const RecentWaits& recent)
      : context_(context),
        roster_(roster),
        requests_(requests),
        recent_(recent),
        questions_(requests.enrol(*this)),
        answers_(requests.enrol(*this)) {}

  // Returns false unless a client asks for a survey by that id.
  bool take_ask(AskId id);
  void on_record(MachineId machine, Record type, Reader& in);
  void tick();

 private:
  struct Evidence {
    std::array<float, kWaitBands> messages{};
    std::array<std::uint16_t, kWaitBands> seconds{};
    ByStage<float> weights{};
  };
  // The survey that is under way.
  struct Draft {
    FleetWaits survey;
    std::map<WaitPlace, Evidence> places;
  };

  Written write(const Request& request, Session& session) override;
  void put_answer(Buffer& out) const;
  void take_answer(MachineId machine, Reader& in);
  // As in `FleetWaits::answer_of`.
  unsigned place_of(std::string_view version);
  void end();

  Context& context_;
  const Roster& roster_;
  Requests& requests_;
  const RecentWaits& recent_;
  Requests::Kind questions_;
  Requests::Kind answers_;
  Time began_at_ = kLongAgo;
  std::unique_ptr<Draft> draft_;
};

}  // namespace hearsay
