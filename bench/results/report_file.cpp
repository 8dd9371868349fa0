#include "bench/results/report_file.hpp"

#include <nlohmann/json.hpp>

#include "bench/load/failure.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

// For each band that is used: its number, its messages, and its microseconds in each stage.
void to_json(nlohmann::json& out, const WaitTable& table) {
  out = nlohmann::json::array();
  for (std::size_t index = 0; index < kWaitBands; ++index) {
    const WaitTable::Band& band = table.bands[index];
    if (band.messages < 1) continue;
    nlohmann::json& row = out.emplace_back(nlohmann::json{index, std::llround(band.messages)});
    for (const double seconds : band.seconds) row.push_back(std::llround(seconds * 1e6));
  }
}

void from_json(const nlohmann::json& in, WaitTable& table) {
  for (const nlohmann::json& row : in) {
    WaitTable::Band& band = table.bands.at(row.at(0).get<std::size_t>());
    band.messages = row.at(1).get<double>();
    for (std::size_t stage = 0; stage < kWaitStages; ++stage)
      band.seconds[stage] = row.at(2 + stage).get<double>() / 1e6;
  }
}

}  // namespace hearsay

namespace hearsay::bench {

using nlohmann::json;

constexpr int kFormat = 2;

// The first bucket that is used, then the counts up to the last.
template <unsigned Bits>
void to_json(json& out, const Histogram<Bits>& histogram) {
  std::span<const std::uint64_t> used = histogram.counts;
  while (!used.empty() && used.back() == 0) used = used.first(used.size() - 1);
  const auto first = std::ranges::find_if(used, std::identity{});
  out = json::array({first - used.begin()});
  std::copy(first, used.end(), std::back_inserter(out));
}

template <unsigned Bits>
void from_json(const json& in, Histogram<Bits>& histogram) {
  const auto first = in.at(0).get<std::size_t>();
  for (std::size_t index = 1; index < in.size(); ++index) {
    histogram.counts.at(first + index - 1) = in[index].get<std::uint64_t>();
  }
}

// Tallies and notes are arrays, since names would make up most of a file.
void to_json(json& out, const Tally& tally) {
  out = {tally.sent, tally.refused, tally.failed, tally.received, tally.waits};
}

void from_json(const json& in, Tally& tally) {
  tally = {in.at(0), in.at(1), in.at(2), in.at(3), in.at(4).get<CoarseHistogram>()};
}

void to_json(json& out, const WaitSplit::Band& band) {
  out = {band.messages, band.late_ns, band.rest_ns};
}

void from_json(const json& in, WaitSplit::Band& band) { band = {in.at(0), in.at(1), in.at(2)}; }

void to_json(json& out, const Note& note) {
  out = {note.kind,        note.who,  note.subject, note.time.count(), note.stamp.incarnation,
         note.stamp.event, note.value};
}

void from_json(const json& in, Note& note) {
  note = {in.at(0), in.at(1), in.at(2), RunTime(in.at(3).get<std::int64_t>()), {in.at(4), in.at(5)},
          in.at(6)};
}

void to_json(json& out, const Outage& outage) {
  out = {outage.kind, outage.began.count(), outage.ended.count()};
}

void from_json(const json& in, Outage& outage) {
  outage = {in.at(0), RunTime(in.at(1).get<std::int64_t>()), RunTime(in.at(2).get<std::int64_t>())};
}

// Calls `visit(name, field)` for the fields of a plan that are written as they are.
template <class SomePlan, class Visit>
void visit_plain_fields(SomePlan& plan, Visit visit) {
  visit("test", plan.test);
  visit("machines", plan.machines);
  visit("seed", plan.seed);
  visit("warmup", plan.warmup);
  visit("seconds", plan.seconds);
  visit("windows", plan.windows);
  visit("rate", plan.rate);
  visit("pattern", plan.pattern);
  visit("burst", plan.burst);
  visit("reply_share", plan.reply_share);
  visit("quiet_share", plan.quiet_share);
  visit("quiet_rate", plan.quiet_rate);
  visit("tick", plan.tick);
  visit("tick_rate", plan.tick_rate);
  visit("peak", plan.peak);
  visit("peak_from", plan.peak_from);
  visit("send_slack_us", plan.send_slack_us);
  visit("fan_in", plan.fan_in);
  visit("collectors", plan.collectors);
  visit("clock_share", plan.clock_share);
  visit("clock_ms", plan.clock_ms);
  visit("chains", plan.chains);
  visit("chain_rate", plan.chain_rate);
  visit("senders", plan.senders);
  visit("receivers", plan.receivers);
  visit("threads", plan.threads);
  visit("backlog", plan.backlog);
  visit("failing", plan.failing);
  visit("outages", plan.outages);
  visit("churn", plan.churn);
  visit("upgrade_batch", plan.upgrade_batch);
  visit("replace", plan.replace);
  visit("newcomers", plan.newcomers);
  visit("queries", plan.queries);
  visit("alternate_queries", plan.alternate_queries);
  visit("publish", plan.publish);
  visit("alternate_publish", plan.alternate_publish);
  visit("query_rate", plan.query_rate);
  visit("silence_ms", plan.silence_ms);
}

void to_json(json& out, const Plan& plan) {
  visit_plain_fields(plan, [&](const char* name, const auto& field) { out[name] = field; });
  if (plan.payload) out["payload"] = *plan.payload;
  out["workers"] = plan.workers();
  Plan dealt;
  place_workers(dealt, static_cast<std::uint32_t>(plan.workers()), plan.machines);
  if (plan.machine_of != dealt.machine_of) out["machine_of"] = plan.machine_of;
}

void from_json(const json& in, Plan& plan) {
  visit_plain_fields(plan, [&](const char* name, auto& field) { field = in.value(name, field); });
  if (in.contains("payload")) plan.payload = in["payload"].get<std::uint32_t>();
  const auto workers = in.at("workers").get<std::uint32_t>();
  if (plan.machines == 0 || plan.machines > kMaxMachines || workers > kMaxWorkers) {
    throw Failure("its fleet has an impossible size");
  }
  place_workers(plan, workers, plan.machines);
  if (in.contains("machine_of")) in["machine_of"].get_to(plan.machine_of);
  validate(plan);
}

// What has defaults may be missing from the results of an earlier release.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Second, healthy, faulted)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Books, delivered, received, unknown, stamps_checked, failed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WaitSplit, by_wait, by_rest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AgentFigures, counters, gauges, waits)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Usage, seconds, agents, workers, askers, busy,
                                                stolen, agents_queued, workers_queued, switches,
                                                segments_in, segments_out, segments_resent, figures,
                                                agents_in_kernel, workers_in_kernel, idle,
                                                awaiting_disk)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostRecord, machines, name, worker_library_mib,
                                                cores, startup_s, clock_error_ms, generator_cpu_us,
                                                worker_peak_mib, agent_peak_mib, crashes, windows,
                                                settling_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReceiverRecord, worker, windows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Loss, receiver, window, count, from)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Report, plan, run, tracks, absent, hosts, receivers,
                                                losses, timeline, tenths, chains, outages,
                                                violations, books, notes, split)

namespace {

bool fits_its_plan(const Report& report) {
  const Plan& plan = report.plan;
  const auto is_machine = [&](MachineId machine) { return machine < plan.machines; };
  const auto host_fits = [&](const HostRecord& host) {
    return !host.machines.empty() && std::ranges::all_of(host.machines, is_machine) &&
           host.windows.size() == plan.windows;
  };
  const auto receiver_fits = [&](const ReceiverRecord& receiver) {
    return receiver.worker < plan.workers() && receiver.windows.size() == plan.windows;
  };
  const auto loss_fits = [&](const Loss& loss) {
    return loss.receiver < plan.workers() && loss.window < plan.windows && is_machine(loss.from);
  };
  const auto note_fits = [&](const Note& note) {
    return note.who < plan.workers() &&
           (note.subject < plan.workers() || note.kind == Note::Kind::call_time);
  };
  const auto outage_fits = [&](const Outage& outage) {
    return static_cast<std::size_t>(outage.kind) < kOutageNames.size() &&
           outage.began >= RunTime(0) && outage.began <= outage.ended &&
           outage.ended <= Outage::kNoEnd;
  };
  return std::ranges::all_of(report.outages, outage_fits) && !report.hosts.empty() &&
         report.chains.size() == plan.chains.size() &&
         report.timeline.size() == plan.total_seconds() &&
         std::ranges::all_of(report.absent, is_machine) &&
         std::ranges::all_of(report.hosts, host_fits) &&
         std::ranges::all_of(report.receivers, receiver_fits) &&
         std::ranges::all_of(report.losses, loss_fits) &&
         std::ranges::all_of(report.notes, note_fits);
}

}  // namespace

std::string format_report(const Report& report) {
  json out = report;
  out["format"] = kFormat;
  return out.dump() + '\n';
}

Report parse_report(std::string_view text) {
  try {
    const json in = json::parse(text);
    if (in.at("format") != kFormat) throw Failure("its format is another version's");
    auto report = in.get<Report>();
    if (!fits_its_plan(report)) throw Failure("its parts do not fit its plan");
    return report;
  } catch (const std::exception& error) {
    throw Failure(std::string("not a host's result: ") + error.what());
  }
}

std::uint64_t fingerprint(const Plan& plan) { return std::hash<std::string>{}(json(plan).dump()); }

}  // namespace hearsay::bench
