#include "fleet/settings.hpp"

#include <array>

#include "base/error.hpp"
#include "fleet/text.hpp"
#include "fleet/units.hpp"

namespace hearsay {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kKiB = 1 << 10;
constexpr std::uint64_t kMiB = kKiB * kKiB;
constexpr std::uint64_t kGiB = kKiB * kMiB;
// A worker's memory holds a send buffer and a queue, each with room for a few of the largest.
constexpr std::uint64_t kMessagesInWorkerMemory = 8;

std::string show(std::uint64_t bytes) { return format_size(bytes); }
std::string show(Duration duration) { return format_duration(duration); }
std::string show(std::optional<Duration> duration) { return duration ? show(*duration) : ""; }
std::string show(std::optional<unsigned> percent) {
  return percent ? std::to_string(*percent) + '%' : "";
}
std::string show(std::optional<bool> flag) { return !flag ? "" : *flag ? "true" : "false"; }

Result<> set_joinable(Settings& settings, std::string_view text) {
  if (text != "true" && text != "false")
    return fail(Errc::bad_config, quote(text) + " is neither true nor false");
  settings.joinable = text == "true";
  return {};
}

Result<> set_agent_cpu(Settings& settings, std::string_view text) {
  const auto percent =
      text.ends_with('%') ? parse_number<unsigned>(trim(text.substr(0, text.size() - 1))) : 0;
  if (!percent || *percent < 1 || *percent > 100) {
    return fail(Errc::bad_config,
                quote(text) + " is not a share of one core: use a whole 1% to 100%");
  }
  settings.agent_cpu = percent;
  return {};
}

template <auto Member>
std::string get(const Settings& settings) {
  return show(settings.*Member);
}

template <class Field, class T>
Result<> assign(Field& field, const Result<T>& value, std::type_identity_t<T> least,
                std::type_identity_t<T> most) {
  if (!value) return fail(value.error());
  if (*value < least || *value > most) {
    return fail(Errc::bad_config,
                show(*value) + " is out of range: use " + show(least) + " to " + show(most));
  }
  field = *value;
  return {};
}

constexpr auto kFields = std::to_array<SettingField>({
    {"event_resolution",
     "Sends and receives in one such interval share an event; unset, it follows the fleet's size",
     true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.event_resolution, parse_duration(text), 0s, 1min);
     },
     get<&Settings::event_resolution>},
    {"delivery_timeout", "How long a message waits for an absent or unreachable receiver", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.delivery_timeout, parse_duration(text), 1ms, 24h);
     },
     get<&Settings::delivery_timeout>},
    {"queue_grace",
     "How long unread messages wait for their receiver's successor; unset, delivery_timeout", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.queue_grace, parse_duration(text), 0s, 24h);
     },
     get<&Settings::queue_grace>},
    {"silence_threshold", "How long a worker may show no life before it counts as silent", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.silence_threshold, parse_duration(text), 100ms, 24h);
     },
     get<&Settings::silence_threshold>},
    {"max_message_bytes", "The largest payload", false,
     [](Settings& settings, std::string_view text) {
       return assign(settings.max_message_bytes, parse_size(text), 1, 8 * kMiB);
     },
     get<&Settings::max_message_bytes>},
    {"max_state_bytes", "The largest state that a worker may publish", false,
     [](Settings& settings, std::string_view text) {
       return assign(settings.max_state_bytes, parse_size(text), 1, kMiB);
     },
     get<&Settings::max_state_bytes>},
    {"worker_memory", "The library's memory bound in each worker, shared mappings included", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.worker_memory, parse_size(text), 4 * kMiB, 4 * kGiB);
     },
     get<&Settings::worker_memory>},
    {"agent_memory", "The memory bound of each agent, shared mappings included", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.agent_memory, parse_size(text), 16 * kMiB, 1024 * kGiB);
     },
     get<&Settings::agent_memory>},
    {"agent_cpu", "The share of one core past which an agent makes messages wait; by default none",
     true, set_agent_cpu, get<&Settings::agent_cpu>},
    {"spill_quota", "The disk space that one worker's unread messages may take", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.spill_quota, parse_size(text), 0, kMiB * kGiB);
     },
     get<&Settings::spill_quota>},
    {"log_quota", "The longest that one worker's log may grow between rewrites", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.log_quota, parse_size(text), kMiB, kKiB * kGiB);
     },
     get<&Settings::log_quota>},
    {"remove_after", "How long a machine or worker that joined by itself may be away", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.remove_after, parse_duration(text), 5s, 87'600h);
     },
     get<&Settings::remove_after>},
    {"state_retention", "The same for such a worker with saved state; by default for ever", true,
     [](Settings& settings, std::string_view text) {
       return assign(settings.state_retention, parse_duration(text), 5s, 87'600h);
     },
     get<&Settings::state_retention>},
    {"joinable", "Whether new machines may join by themselves; unset, if the file lists three",
     true, set_joinable, get<&Settings::joinable>},
});

}  // namespace

std::span<const SettingField> setting_fields() { return kFields; }

Result<> check_settings(const Settings& settings) {
  // A version travels as one record, and sessions make room for no larger ones.
  if (settings.max_state_bytes > std::max(settings.max_message_bytes, Settings{}.max_state_bytes)) {
    return fail(Errc::bad_config, "max_state_bytes of " + show(settings.max_state_bytes) +
                                      " needs a max_message_bytes at least as large");
  }
  const std::uint64_t needed = settings.max_message_bytes * kMessagesInWorkerMemory;
  if (settings.worker_memory >= needed) return {};
  return fail(Errc::bad_config, "max_message_bytes of " + show(settings.max_message_bytes) +
                                    " needs a worker_memory of at least " + show(needed));
}

}  // namespace hearsay
