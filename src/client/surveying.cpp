#include "client/surveying.hpp"

#include "os/ask_board.hpp"
#include "os/ask_doors.hpp"
#include "os/clock.hpp"

namespace hearsay {
namespace {

void ask(const MappedView& mapped) {
  const os::RunFolder& folder = mapped.site().folder;
  if (const auto board = os::AskBoard::open(folder.ask_board())) {
    board->name(ask_for_survey(mapped.view().header->columns.load()), os::now());
  } else if (const auto doors = os::AskDoors::reach(folder.ask_doors())) {
    os::AskDoors::name(*doors, kAskedAboutWaits);
  }
}

}  // namespace

Result<FleetWaits> take_survey(const MappedView& mapped) {
  constexpr Time kPatience = 5 * kSecond;
  constexpr Time kLookEvery = 10 * kMillisecond;
  const Time asked_at = mapped.now();
  for (Time ask_at = asked_at; mapped.now() - asked_at < kPatience;
       os::sleep_until(os::now() + kLookEvery)) {
    if (const WaitBoard* board = wait_board(mapped.view())) {
      const FleetWaits survey = board->survey.copy();
      if (survey.began_at != 0 && survey.began_at >= asked_at - kSurveyGap) return survey;
    }
    if (mapped.now() < ask_at) continue;
    ask(mapped);
    ask_at = mapped.now() + kSurveyGap / 4;
  }
  const AgentState state = mapped.view().header->pulse.load().state;
  return mapped.site().no_agent(
      state == AgentState::waiting
          ? "cannot ask about waits until the witnesses have recorded its start"
          : "does not say how long messages wait: it is stalled, or of an earlier release");
}

}  // namespace hearsay
