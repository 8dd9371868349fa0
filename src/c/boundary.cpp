#include "c/boundary.hpp"

#include "base/version.hpp"
#include "c/answer.hpp"

namespace hearsay::c {
namespace {

// The sentence is made only when asked for, so that a refusal allocates nothing.
thread_local std::optional<Error> last_error;

template <class Enum, class CEnum>
const char* name_of(CEnum value) {
  return name(static_cast<Enum>(value)).data();  // Each name is a whole string literal.
}

template <class Enum, class CEnum>
constexpr bool same(Enum cpp, CEnum c) {
  return static_cast<int>(cpp) == static_cast<int>(c);
}

// Enumerators cross the boundary by value. One inserted on the C++ side would move the last.
static_assert(same(Errc::empty, HEARSAY_EMPTY) && same(Errc::unanswered, HEARSAY_UNANSWERED));
static_assert(same(Track::reply, HEARSAY_TRACK_REPLY) && same(From::urgent, HEARSAY_FROM_URGENT));
static_assert(same(kOrdinaryMessages, HEARSAY_ORDINARY_MESSAGES) &&
              same(kUrgentMessages, HEARSAY_URGENT_MESSAGES) && same(kReplies, HEARSAY_REPLIES));
static_assert(same(News::Verdict::cannot_tell, HEARSAY_CANNOT_TELL));
static_assert(same(Fate::unknown, HEARSAY_UNKNOWN));
static_assert(same(Confirm::manual, HEARSAY_CONFIRM_MANUAL) &&
              same(Confirm::individual, HEARSAY_CONFIRM_INDIVIDUAL));
static_assert(same(kMessages, HEARSAY_MESSAGES) && same(kOutcomes, HEARSAY_OUTCOMES) &&
              same(kRoom, HEARSAY_ROOM) && same(kFlush, HEARSAY_FLUSH) &&
              same(kWatchedOutcomes, HEARSAY_WATCHED_OUTCOMES));
static_assert(same(Cause::machine_unheard, HEARSAY_CAUSE_MACHINE_UNHEARD));
static_assert(same(Silence::state, HEARSAY_SILENCE_STATE));
static_assert(same(Change::Kind::closed, HEARSAY_OPTIONAL_CLOSED));
static_assert(same(Incident::Kind::machine_back, HEARSAY_INCIDENT_MACHINE_BACK));
static_assert(same(AgentState::running, HEARSAY_AGENT_RUNNING));
static_assert(same(StateObstacle::kept_as_log, HEARSAY_STATE_OBSTACLE_KEPT_AS_LOG));
static_assert(same(Holdup::starved_machine, HEARSAY_HOLDUP_STARVED_MACHINE));
static_assert(same(LinkState::suspect, HEARSAY_LINK_SUSPECT));
static_assert(same(Obstacle::outcomes_unread, HEARSAY_OBSTACLE_OUTCOMES_UNREAD));
static_assert(same(LogLevel::error, HEARSAY_LOG_ERROR));

}  // namespace

hearsay_code report(Error&& error) noexcept {
  return static_cast<hearsay_code>(last_error.emplace(std::move(error)).code);
}

hearsay_code report(const std::exception& exception) noexcept {
  try {
    return report(Error{Errc::io, exception.what()});
  } catch (const std::bad_alloc&) {
    return report(Error{Errc::io});
  }
}

}  // namespace hearsay::c

using namespace hearsay;
using namespace hearsay::c;

const char* hearsay_version() { return version(); }

void hearsay_free(const void* answer) {
  if (answer != nullptr) Answer::free(answer);
}

const char* hearsay_last_error() {
  if (!last_error) return "";
  try {
    if (last_error->detail.empty()) last_error->detail = last_error->message();
    return last_error->detail.c_str();
  } catch (const std::bad_alloc&) {
    return name_of<Errc>(last_error->code);
  }
}

bool hearsay_retryable(hearsay_code code) {
  return code != HEARSAY_OK && Error{static_cast<Errc>(code)}.retryable();
}

int hearsay_stamp_compare(hearsay_stamp a, hearsay_stamp b) {
  const auto order = Stamp{a.incarnation, a.event} <=> Stamp{b.incarnation, b.event};
  return static_cast<int>(std::is_gt(order)) - static_cast<int>(std::is_lt(order));
}

const char* hearsay_code_name(hearsay_code code) {
  return code == HEARSAY_OK ? "ok" : name_of<Errc>(code);
}
const char* hearsay_track_name(hearsay_track track) { return name_of<Track>(track); }
const char* hearsay_fate_name(hearsay_fate fate) { return name_of<Fate>(fate); }
const char* hearsay_doubt_name(hearsay_doubt doubt) { return name_of<Doubt>(doubt); }
const char* hearsay_cause_name(hearsay_cause cause) { return name_of<Cause>(cause); }
const char* hearsay_change_kind_name(hearsay_change_kind kind) {
  return name_of<Change::Kind>(kind);
}
const char* hearsay_state_obstacle_name(hearsay_state_obstacle obstacle) {
  return name_of<StateObstacle>(obstacle);
}
const char* hearsay_holdup_name(hearsay_holdup holdup) { return name_of<Holdup>(holdup); }
const char* hearsay_incident_kind_name(hearsay_incident_kind kind) {
  return name_of<Incident::Kind>(kind);
}
const char* hearsay_agent_state_name(hearsay_agent_state state) {
  return name_of<AgentState>(state);
}
const char* hearsay_link_state_name(hearsay_link_state state) { return name_of<LinkState>(state); }
const char* hearsay_obstacle_name(hearsay_obstacle obstacle) { return name_of<Obstacle>(obstacle); }
