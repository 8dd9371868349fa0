#include "bench/results/summary.hpp"

#include <fmt/format.h>

#include "bench/results/churn.hpp"
#include "bench/results/fetching.hpp"
#include "bench/results/outages.hpp"
#include "bench/results/score.hpp"
#include "bench/results/stretch.hpp"
#include "bench/results/time_table.hpp"
#include "hearsay/answers.hpp"

namespace hearsay::bench {
namespace {

Note find_note(const Report& report, Note::Kind kind) {
  const auto note = std::ranges::find(report.notes, kind, &Note::kind);
  return note == report.notes.end() ? Note{} : *note;
}

void add_plan(Summary& out, const Plan& plan) {
  out["test"] = kTestNames.at(static_cast<std::size_t>(plan.test));
  out["workers"] = plan.founders();
  out["machines"] = plan.machines;
  if (plan.open_loop()) {
    out["rate"] = plan.rate;
    out["pattern"] = kPatternNames.at(static_cast<std::size_t>(plan.pattern));
  }
  if (plan.payload) out["payload"] = *plan.payload;
  out["seconds"] = plan.seconds;
  out["seed"] = plan.seed;
}

void add_hosts(Summary& out, const Report& report) {
  const auto highest = [&](double HostRecord::*field) {
    return rounded(std::ranges::max(report.hosts, {}, field).*field);
  };
  std::uint32_t crashes = 0;
  double generator_us = 0;
  for (const HostRecord& host : report.hosts) {
    crashes += host.crashes;
    generator_us += host.generator_cpu_us / static_cast<double>(report.hosts.size());
  }
  if (generator_us > 0) out["generator_cpu_us_per_message"] = rounded(generator_us);
  // The kernel's own peak is approximate, and may be below a sample.
  const double library_mib = highest(&HostRecord::worker_library_mib);
  out["worker_peak_mib"] = std::max(highest(&HostRecord::worker_peak_mib), library_mib);
  out["worker_library_mib"] = library_mib;
  out["agent_peak_mib"] = highest(&HostRecord::agent_peak_mib);
  out["startup_s"] = highest(&HostRecord::startup_s);
  out["clock_error_ms"] = highest(&HostRecord::clock_error_ms);
  out["hosts"] = report.hosts.size();
  out["cores_per_host"] = report.hosts.front().cores;
  out["crashes"] = crashes;

  std::vector<MachineId> missing;
  bool complete = report.absent.empty();
  for (MachineId machine = 0; machine < report.plan.machines; ++machine) {
    if (report.covers(machine)) continue;
    missing.push_back(machine);
    complete = complete && report.plan.fails(machine);
  }
  out["complete"] = complete;
  out["machines_absent"] = report.absent;
  out["machines_missing"] = missing;
}

// With no answer to judge, no figure may look good.
double if_judged(std::uint64_t count, double ms) { return count == 0 ? kInfiniteMs : rounded(ms); }

void add_freshness(Summary& out, const Freshness& freshness) {
  const FineHistogram& lags = freshness.freshest_lags;
  out["freshest_lag_p50_ms"] = rounded(lags.quantile_ms(0.5));
  out["freshest_lag_p99_ms"] = if_judged(lags.total(), lags.quantile_ms(0.99));
  out["freshest_lag_max_ms"] = if_judged(lags.total(), lags.quantile_ms(1));
  out["stalest_row_ms"] = if_judged(freshness.cells_checked, freshness.stalest_row_ms);
  out["stalest_first_row_ms"] = rounded(freshness.stalest_first_row_ms);
  if (const Note& cell = freshness.stalest_cell; freshness.stalest_row_ms > 0) {
    Summary& row = out["stalest_row"];
    row = {{"owner", cell.who}, {"subject", cell.subject}, {"was_empty", !cell.stamp.known()}};
    for (const auto& [second, ms] : freshness.stalest_row_ms_by_second)
      row["ms_by_second"][std::to_string(second)] = std::llround(ms);
  }
  out["answers_checked"] = lags.total() + freshness.cells_checked;
}

void add_last_readers(Summary& out, const LastReaders& readers) {
  out["last_reader_share"] = rounded(readers.named / std::max<double>(1, readers.asked));
  out["last_reader_delay_max_ms"] = if_judged(readers.asked, readers.delay_max_ms);
  out["kills"] = readers.asked;
}

void add_polls(Summary& out, const Report& report, Call call, const char* name) {
  double polls = 0;
  double usable = 0;
  for (const Note& note : report.notes) {
    if (note.subject != static_cast<WorkerId>(call)) continue;
    if (note.kind == Note::Kind::polls) polls += static_cast<double>(note.value);
    if (note.kind == Note::Kind::usable_polls) usable += static_cast<double>(note.value);
  }
  if (polls > 0) out[name] = usable / polls;
}

// By reason and second: how many, and a worker that one of them was about.
void add_unusable_polls(Summary& out, const Report& report) {
  for (const Note& note : report.notes) {
    if (note.kind != Note::Kind::unusable_polls) continue;
    const auto doubt = static_cast<Doubt>(note.stamp.event);
    const char* call = static_cast<Call>(note.subject) == Call::silent ? "silent" : "freshest";
    const std::string reason(doubt == Doubt::none ? "unheard_in_reach" : hearsay::name(doubt));
    out["unusable_polls"][call][reason][std::to_string(note.time / std::chrono::seconds(1))] = {
        {"polls", note.value}, {"worker", note.who}};
  }
}

void add_score(Summary& out, const Score& score, const Plan& plan) {
  add_freshness(out, score.busy);
  if (plan.quiet_share > 0) add_freshness(out["quiet"], score.quiet);
  if (plan.quiet_share > 0 && plan.quiet_rate == 0) {
    // Nobody hears from a worker that sends nothing, so there is no holder to lag behind.
    for (const char* name : {"p50", "p99", "max"}) {
      out["quiet"].erase(fmt::format("freshest_lag_{}_ms", name));
    }
  }
  if (!plan.alternate_queries) {
    add_last_readers(out, score.kills);
    out["flag_delay_max_ms"] = rounded(score.flag_delay_max_ms);
  }
  out["false_flags"] = score.false_flags;
  out["unheard_flags"] = score.unheard_flags;
  out["missed_flags"] = score.missed_flags;
  out["unseen_faults"] = score.unseen_faults;
  for (std::size_t index = 0; const auto& [last_readers, flag_delay_ms] : score.outages) {
    Summary& outage = out["outages"][index++];
    if (last_readers.asked > 0) add_last_readers(outage, last_readers);
    if (flag_delay_ms) outage["flag_delay_max_ms"] = rounded(*flag_delay_ms);
  }
  constexpr std::array kCallNames{"knows_ns", "knows_pair_ns", "freshest_ns", "freshest_all_ns",
                                  "silent_ns"};
  for (const auto& [call, ns] : score.median_call_ns) {
    out[kCallNames.at(static_cast<std::size_t>(call))] = ns;
  }
}

void add_backlog(Summary& out, const Report& report) {
  const Note full = find_note(report, Note::Kind::backlog_full);
  const Note drained = find_note(report, Note::Kind::backlog_drained);
  const double fill_from = report.plan.warmup + to_seconds(kBacklogBaseline);
  const auto per_s = [](std::uint64_t count, double seconds) {
    return seconds > 0 ? std::round(static_cast<double>(count) / seconds) : 0;
  };
  out["messages"] = report.plan.backlog;
  out["backlog_peak"] = full.value;
  out["backlog_drained"] = drained.value;
  out["fill_per_s"] = per_s(full.value, to_seconds(full.time) - fill_from);
  out["drain_per_s"] = per_s(drained.value, to_seconds(drained.time - full.time));

  const auto p99_ms = [&](double from, double to) {
    const Second sum = sum_seconds(report, static_cast<std::size_t>(from),
                                   static_cast<std::size_t>(std::ceil(to)));
    return tally_quantile_ms(report.plan, sum.healthy, 0.99);
  };
  out["others_p99_ms_before"] = p99_ms(report.plan.warmup, fill_from);
  out["others_p99_ms_filling"] = p99_ms(fill_from, to_seconds(full.time));
  out["others_p99_ms_draining"] = p99_ms(to_seconds(full.time), to_seconds(drained.time));
}

void add_chains(Summary& out, const Report& report) {
  for (std::size_t kind = 0; const Tally& tally : report.chains) {
    out["chains"].push_back({{"hops", report.plan.chains[kind++]},
                             {"started", tally.sent},
                             {"unfinished", tally.never()},
                             {"p50_ms", tally_quantile_ms(report.plan, tally, 0.5)},
                             {"p99_ms", tally_quantile_ms(report.plan, tally, 0.99)}});
  }
}

void add_test(Summary& out, const Report& report) {
  const Plan& plan = report.plan;
  if (plan.test == Workload::stream) {
    std::uint64_t streamed = 0;
    for (const Note& note : report.notes)
      streamed += note.kind == Note::Kind::streamed ? note.value : 0;
    const std::uint64_t per_s = streamed / (plan.windows * plan.seconds);
    out["messages_per_s"] = per_s;
    out["gigabytes_per_s"] = rounded(static_cast<double>(per_s * plan.payload.value_or(0)) / 1e9);
  } else if (plan.test == Workload::pingpong) {
    FineHistogram trips;
    for (const ReceiverRecord& receiver : report.receivers) {
      for (const FineHistogram& window : receiver.windows) trips += window;
    }
    const std::uint64_t never = trips.total() == 0 ? 1 : 0;
    for (const int percent : {10, 50, 90, 99}) {
      out[fmt::format("rtt_p{}_us", percent)] =
          rounded(1000 * trips.quantile_ms(percent / 100.0, never));
    }
  } else if (plan.test == Workload::backlog) {
    add_backlog(out, report);
  }
}

// The books can be compared only if every sender and receiver of a healthy channel kept them.
bool books_disagree(const Report& report, const Summary& summary) {
  return report.tracks && summary["complete"] == true && summary["crashes"] == 0 &&
         report.books.unknown == 0 && report.books.delivered != report.books.received;
}

void add_violations(Summary& out, const Report& report, std::uint64_t overstated_answers) {
  ViolationCounts counts = report.violations;
  counts[static_cast<std::size_t>(Violation::overstated)] += overstated_answers;
  counts[static_cast<std::size_t>(Violation::outcome)] += books_disagree(report, out) ? 1 : 0;
  out["violations"] = std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
  for (std::size_t kind = 0; kind < counts.size(); ++kind) {
    if (counts[kind] > 0) out["violations_by_kind"][kViolationNames[kind]] = counts[kind];
  }
  out["stamps_checked"] = report.books.stamps_checked;
}

Summary timeline_of(const Report& report) {
  Summary out{{"warmup_s", report.plan.warmup}};
  for (Second second : report.timeline) {
    // A failure is read seconds after its message went missing, and must not be late twice.
    out["failed"].push_back(std::exchange(second.healthy.failed, 0));
    second.faulted.failed = 0;
    out["p99_ms"].push_back(tally_quantile_ms(report.plan, second.healthy, 0.99));
    out["p9999_ms"].push_back(tally_quantile_ms(report.plan, second.healthy, 0.9999));
    out["lost"].push_back(second.healthy.never());
    if (report.plan.failing.empty()) continue;
    out["faulted_p99_ms"].push_back(tally_quantile_ms(report.plan, second.faulted, 0.99));
    out["faulted_lost"].push_back(second.faulted.never());
  }
  return out;
}

void add_lines(std::string& text, const std::string& prefix, const Summary& figures) {
  for (const auto& [name, value] : figures.items()) {
    if (value.is_structured() && (value.empty() || name == "timeline" || name == "time")) continue;
    if (name == "windows" || name == "outages" || name == "chains") {
      for (std::size_t index = 0; index < value.size(); ++index) {
        add_lines(text, fmt::format("{} {}: ", name.substr(0, name.size() - 1), index + 1),
                  value[index]);
      }
    } else if (name == "slowest_hosts" || name == "per_host") {
      for (const Summary& host : value) text += fmt::format("{:<38} {}\n", name, host.dump());
    } else if (name == "agent_metrics") {
      add_lines(text, "agents: ", value);
    } else {
      const std::string shown = value.is_string() ? value.get<std::string>() : value.dump();
      text += fmt::format("{:<38} {}\n", prefix + name, value == kInfiniteMs ? "never" : shown);
    }
  }
}

}  // namespace

double rounded(double value) { return std::min(std::round(value * 1000) / 1000, kInfiniteMs); }

Summary summarise(const Report& report, bool per_host) {
  const Plan& plan = report.plan;
  Summary out;
  add_plan(out, plan);
  out["violations"] = 0;  // Holds its place near the front.
  add_stretch(out, report, 0, plan.windows);
  const Tally whole_run = sum_seconds(report, 0, plan.total_seconds()).healthy;
  out["refused"] = whole_run.refused;
  out["failed"] = whole_run.failed;
  for (std::size_t cause = 0; cause < kFailureCauseNames.size(); ++cause) {
    if (const std::uint64_t count = report.books.failed[cause]; count > 0)
      out["failed_by_cause"][kFailureCauseNames[cause]] = count;
  }
  out["lost"] = whole_run.never();
  add_test(out, report);
  add_chains(out, report);
  if (!plan.failing.empty()) add_outages(out, report);
  const Score score = plan.queries ? score_answers(report) : Score{};
  if (plan.queries) add_score(out, score, plan);
  add_polls(out, report, Call::silent, "usable_polls_share");
  add_polls(out, report, Call::freshest, "usable_freshest_share");
  add_unusable_polls(out, report);
  if (plan.churn > 0 || plan.replace > 0) add_churn(out, report);
  if (plan.alternate_queries) out["query_effect"] = query_effect(report);
  if (plan.publish != 0) add_fetching(out, report);
  if (plan.alternate_publish) out["publish_effect"] = query_effect(report);
  add_hosts(out, report);
  add_violations(out, report, score.overstated);

  for (std::uint32_t window = 0; plan.windows > 1 && window < plan.windows; ++window) {
    add_stretch(out["windows"].emplace_back(), report, window, window + 1);
    out["worst_window_p99_ms"] = std::max(out.value("worst_window_p99_ms", 0.0),
                                          out["windows"].back()["p99_ms"].get<double>());
  }
  add_host_tables(out, report, per_host);
  if (report.tracks && plan.open_loop()) out["time"] = time_figures(report);
  if (plan.open_loop()) {
    const Summary timeline = timeline_of(report);
    const Summary& p99s = timeline["p99_ms"];
    out["worst_second_p99_ms"] = *std::max_element(p99s.begin() + plan.warmup, p99s.end());
    out["timeline"] = timeline;
  }
  return out;
}

bool clean(const Summary& summary) {
  return summary["complete"] == true && summary["violations"] == 0 && summary["lost"] == 0 &&
         summary["crashes"] == 0 &&
         summary.value("backlog_drained", 0.0) == summary.value("messages", 0.0);
}

std::string format_summary(const Summary& summary) {
  std::string text;
  add_lines(text, "", summary);
  if (summary.contains("time")) text += format_time_table(summary["time"]);
  return text;
}

}  // namespace hearsay::bench
