// The words for the API's enumerations and errors.
#include <hearsay/worker.hpp>

namespace hearsay {
namespace {

struct ErrorText {
  std::string_view name;
  std::string_view meaning;
};

constexpr auto kErrors = std::to_array<ErrorText>({
    {"ok", "no error"},
    {"empty", "no message is waiting"},
    {"no_room", "the channel has used its share of the send buffer"},
    {"outcomes_unread", "the channel has too many unread failures; read the outcomes first"},
    {"timed_out", "the deadline passed"},
    {"no_agent", "this machine's agent is not running"},
    {"name_in_use", "another process has this name open"},
    {"too_large", "the payload is over max_message_bytes"},
    {"unknown_worker", "the fleet has no such worker"},
    {"invalid_argument", "an argument is invalid"},
    {"undelivered", "a message was not delivered; the outcomes say which"},
    {"closed", "the worker is closed"},
    {"forked", "the handle belongs to the parent of this process"},
    {"evicted", "the worker was moved or retired, or its shared memory was removed"},
    {"bad_config", "the fleet file or key file is wrong"},
    {"incompatible", "a file has a format that this version does not read"},
    {"superseded", "another copy of this machine is running"},
    {"io", "the system refused an operation"},
    {"out_of_reach", "the machines that keep that state are out of reach"},
    {"unsettled",
     "the last message is not settled: add `confirm` after its work, or `reject` if that fails. To "
     "have several messages at once, open the worker with the confirm mode `individual`"},
});
static_assert(kErrors.size() == static_cast<std::size_t>(Errc::unsettled) + 1);

// Values may come from shared memory, so one out of range is possible.
template <class Enum>
std::string_view pick(Enum value, std::initializer_list<std::string_view> names) {
  const auto index = static_cast<std::size_t>(value);
  return index < names.size() ? names.begin()[index] : "invalid";
}

ErrorText text_of(Errc code) {
  const auto index = static_cast<std::size_t>(code);
  return index < kErrors.size() ? kErrors[index] : ErrorText{"invalid", "an invalid error code"};
}

}  // namespace

std::string_view name(Errc code) { return text_of(code).name; }

std::string Error::message() const {
  return detail.empty() ? std::string(text_of(code).meaning) : detail;
}

std::string_view name(Cause cause) {
  return pick(cause, {"none", "never_started", "closed", "crashed", "stalled", "machine_unheard"});
}

std::string_view name(Change::Kind kind) {
  return pick(kind, {"went_silent", "came_back", "started", "restarted", "missed", "closed"});
}

std::string_view name(Holdup holdup) {
  return pick(holdup, {"reader", "room", "window", "route", "starved_machine"});
}

std::string_view name(Incident::Kind kind) {
  return pick(kind, {"crashed", "closed", "stalled", "resumed", "restarted", "machine_lost",
                     "machine_back"});
}

std::string_view name(Fate fate) { return pick(fate, {"delivered", "not_delivered", "unknown"}); }

std::string_view name(AgentState state) { return pick(state, {"stopped", "waiting", "running"}); }

std::string_view name(LinkState state) {
  return pick(state, {"down", "connecting", "up", "suspect"});
}

std::string_view name(Obstacle obstacle) {
  return pick(obstacle, {"receiver_not_running", "receiver_unreachable", "receiver_full",
                         "receiver_stopping", "outcomes_unread"});
}

std::uint64_t Status::metric(std::string_view name) const {
  for (const Metric& entry : metrics) {
    if (entry.name == name) return entry.value;
  }
  return 0;
}

}  // namespace hearsay
