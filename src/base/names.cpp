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
    {"unanswered", "the request was rejected, or its receiver was lost; it may have been handled"},
});
static_assert(kErrors.size() == static_cast<std::size_t>(Errc::unanswered) + 1);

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

std::string_view name(Doubt doubt) {
  return pick(doubt, {"none", "own_agent", "minority", "awaited", "excluded", "forgotten",
                      "unknown_worker", "keeper", "distance"});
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

std::string_view name(Track track) { return pick(track, {"ordinary", "urgent", "reply"}); }

std::string_view name(Fate fate) { return pick(fate, {"delivered", "not_delivered", "unknown"}); }

std::string_view name(AgentState state) { return pick(state, {"stopped", "waiting", "running"}); }

std::string_view name(LinkState state) {
  return pick(state, {"down", "connecting", "up", "suspect"});
}

std::string_view name(Obstacle obstacle) {
  return pick(obstacle, {"receiver_not_running", "receiver_unreachable", "receiver_full",
                         "receiver_stopping", "outcomes_unread"});
}

std::string_view name(StateObstacle obstacle) {
  return pick(obstacle,
              {"none", "no_record", "too_few_witnesses", "set_out_of_reach", "too_few_machines",
               "worker_not_recorded", "slow_machine", "log_damaged", "kept_as_log"});
}

std::string_view explain(StateObstacle obstacle) {
  return pick(
      obstacle,
      {"nothing is known to be in the way",
       // NOLINTNEXTLINE(bugprone-suspicious-missing-comma): one text on two lines.
       "a new fleet must start all of its witnesses once: start them, or retire those that "
       "will not run, give them up with `hearsay fleet write-off`, and copy that file to every "
       "machine; a fleet of one or two "
       "needs `hearsay fleet recover` unless it starts where `init` ran",
       "too few witnesses are in reach: start them or mend their disks, retire those that are "
       "gone for good and give them up with `hearsay fleet write-off`, or if most have lost their "
       "disks, run "
       "`hearsay fleet recover`; a joinable fleet of one or two needs that after a boot",
       "the machines that keep this state cannot be read: start them or mend their disks, "
       "or retire those that are gone for good and give them up with `hearsay fleet write-off`",
       "too few machines can take a copy: start them or mend their disks, or retire those "
       "that are gone for good",
       "the fleet record does not have this worker on this machine: see the agent's log",
       "a machine takes seconds over a copy: check its link and its disk",
       "every machine that keeps its log lacks pages of it: unless they can mend each other, mend "
       "one of them from a backup as its agent's log says, or use `hearsay log restore`",
       "the worker keeps its state in a log, which `open_log` and `read_log` read"});
}

std::uint64_t Status::metric(std::string_view name) const {
  for (const Metric& entry : metrics) {
    if (entry.name == name) return entry.value;
  }
  return 0;
}

}  // namespace hearsay
