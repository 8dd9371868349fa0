#include "bench/results/brief.hpp"

#include <fmt/format.h>

namespace hearsay::bench {
namespace {

using Pointers = std::initializer_list<std::pair<const char*, const char*>>;

std::string shown(const Summary& value) {
  if (value == kInfiniteMs) return "never";
  if (!value.is_number_float()) return value.dump();
  const auto number = value.get<double>();
  return number < 1000 ? fmt::format("{:.3g}", number) : fmt::format("{:.0f}", number);
}

// Each pair is a short name and a JSON pointer. Figures that the run lacks are left out.
std::string pick(const Summary& figures, Pointers wanted) {
  std::vector<std::string> words;
  for (const auto& [name, path] : wanted) {
    const Summary::json_pointer pointer(path);
    if (figures.contains(pointer)) words.push_back(name + ('=' + shown(figures[pointer])));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

}  // namespace

std::string format_brief(const Summary& summary) {
  std::string line = pick(summary, {{"per_s", "/messages_per_s"},
                                    {"gb_per_s", "/gigabytes_per_s"},
                                    {"rtt_p10_us", "/rtt_p10_us"},
                                    {"rtt_p50_us", "/rtt_p50_us"},
                                    {"rtt_p90_us", "/rtt_p90_us"},
                                    {"rtt_p99_us", "/rtt_p99_us"},
                                    {"p50", "/p50_ms"},
                                    {"p99", "/p99_ms"},
                                    {"max", "/max_ms"},
                                    {"worst_receiver", "/worst_receiver_p99_ms"},
                                    {"worst_second", "/worst_second_p99_ms"},
                                    {"cpu_us", "/cpu_us_per_message"},
                                    {"agent_us", "/agent_cpu_us_per_message"},
                                    {"busy", "/busy_cores/median"},
                                    {"stolen", "/stolen_cores/median"},
                                    {"frames", "/frames_per_machine_s"},
                                    {"hops", "/hops_per_message"},
                                    {"bytes", "/knowledge_bytes_per_hop"},
                                    {"exact", "/exact_share"},
                                    {"worst_window", "/worst_window_p99_ms"},
                                    {"restarts", "/restarts"},
                                    {"move_max", "/move_max_ms"},
                                    {"new_machine_max", "/new_machine_max_ms"},
                                    {"p99_without", "/publish_effect/without/p99_ms"},
                                    {"p99_with", "/publish_effect/with/p99_ms"},
                                    {"fetch_p50", "/fetch_p50_ms"},
                                    {"fetch_p99", "/fetch_p99_ms"},
                                    {"copies_p99", "/copies_p99_ms"},
                                    {"snapshot_max", "/snapshot_max_ms"},
                                    {"snapshot_states", "/snapshot_least_states"},
                                    {"refused", "/refused"},
                                    {"failed", "/failed"},
                                    {"at_last_deadline", "/failed_by_cause/last_deadline"},
                                    {"lost", "/lost"},
                                    {"false_flags", "/false_flags"},
                                    {"usable", "/usable_polls_share"},
                                    {"usable_freshest", "/usable_freshest_share"},
                                    {"violations", "/violations"},
                                    {"crashes", "/crashes"},
                                    {"complete", "/complete"}});
  for (const Summary& chain : summary.value("chains", Summary::array())) {
    line += fmt::format(" | chain of {}: {}", chain["hops"].dump(),
                        pick(chain, {{"p50", "/p50_ms"}, {"p99", "/p99_ms"}}));
  }
  for (const Summary& outage : summary.value("outages", Summary::array())) {
    line += fmt::format(" | {}: {}", outage["kind"].get<std::string>(),
                        pick(outage, {{"from", "/began_s"},
                                      {"until", "/ended_s"},
                                      {"p99_before", "/healthy/p99_ms_before"},
                                      {"p99", "/healthy/p99_ms"},
                                      {"worst_second", "/healthy/worst_second_p99_ms"},
                                      {"worst_second_after", "/healthy/worst_second_after_p99_ms"},
                                      {"own_lost", "/own/lost"},
                                      {"normal_s", "/back_to_normal_s"}}));
  }
  return line + '\n';
}

}  // namespace hearsay::bench
