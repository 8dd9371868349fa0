#include "bench/lone_agent/checks.hpp"

#include <fmt/format.h>

namespace hearsay::lone {
namespace {

void expect_none(Faults& faults, std::uint64_t count, std::string_view what) {
  if (count != 0) faults.push_back(fmt::format("{}: {}", what, count));
}

void expect_all(Faults& faults, std::uint64_t count, std::uint64_t all, std::string_view what) {
  if (count != all || all == 0) faults.push_back(fmt::format("{}: {} of {}", what, count, all));
}

}  // namespace

Faults check_start(const Options& options, const Scene& scene) {
  Faults faults;
  const auto open = std::ranges::count_if(scene.board().workers,
                                          [](const auto& worker) { return worker.binding != 0; });
  expect_all(faults, open, options.workers_each, "real workers that are open");
  const Coverage coverage = scene.observer().coverage();
  expect_all(faults, coverage.machines_heard, options.machines, "machines that are heard");
  if (!coverage.reliable) faults.emplace_back("the agent's answers are not reliable");
  if (scene.read().metrics.record_life_admitted == 0)
    faults.emplace_back("the fleet record has not admitted the agent");
  return faults;
}

Faults check_hearing(const Options& options, const Scene& scene) {
  const std::chrono::seconds limit(options.silence);
  const auto is_unheard = [&](const Presence& worker) {
    return worker.report_age >= limit && !options.is_real(worker.worker);
  };
  Faults faults;
  const Silent silent = scene.observer().silent(limit);
  expect_none(faults, std::ranges::count_if(silent.workers, is_unheard),
              "scripted workers that went unheard");
  return faults;
}

Faults check_messages(const Options& options, const Reading& warm, const Reading& reading) {
  const MessageCounts& real = reading.real;
  const MessageCounts& scripted = reading.script.messages;
  Faults faults;
  const std::uint64_t sent = scripted.sent.get();
  const std::uint64_t least = sent - (options.paused.empty() ? 0 : reading.script.overtaken.get());
  expect_all(faults, real.received.get(), std::clamp(real.received.get(), least, sent),
             "messages that reached real workers");
  expect_all(faults, scripted.received.get(), real.sent.get(),
             "messages that reached scripted workers");
  expect_all(faults, real.delivered.get(), real.sent.get(), "messages that ended as delivered");
  expect_none(faults, real.failed.get(), "messages that failed");
  expect_none(faults, real.wrong.get() + scripted.wrong.get(),
              "messages that were damaged or without their knowledge");
  expect_none(faults, real.misplaced.get() + scripted.misplaced.get(),
              "messages that came twice, out of order or after a gap");
  expect_none(faults, reading.metrics.malformed_input, "records that the agent found malformed");
  // A pause fills send buffers and links.
  if (!options.paused.empty()) return faults;
  expect_none(faults, real.refused.get(), "sends that were refused");
  expect_none(faults, reading.metrics.bases_missed + reading.metrics.messages_turned_away,
              "messages that the agent turned away");
  // A relay may drop or repeat a segment.
  const std::uint64_t given = reading.script.relays_sent.get() - warm.metrics.segments_dropped;
  if (const std::uint64_t passed = reading.script.relays_received.get(); passed <= given * 99 / 100)
    expect_all(faults, passed, given, "segments that the agent relayed");
  return faults;
}

Faults check_answers(const Options& options, const Scene& scene) {
  Observer& observer = scene.observer();
  std::size_t lives = 0;
  std::size_t rows = 0;
  std::size_t claims = 0;
  std::size_t holders = 0;
  for (const Freshest& freshest : observer.freshest_all()) {
    const WorkerId id = freshest.subject;
    if (options.is_real(id)) continue;
    const Truth truth = scene.board().truths[id].load();
    lives += observer.presence(id).incarnation == truth.incarnation;
    const Claim known = observer.knows(id, options.real_worker(0));
    rows += known.incarnation == truth.incarnation && known.stamp.known();
    if (truth.last_event == 0) continue;
    ++claims;
    holders += freshest.coverage.reliable && freshest.holders.count != 0 &&
               freshest.holders[0].worker == truth.last_reader &&
               freshest.holders[0].stamp == Stamp{truth.incarnation, truth.last_event};
  }
  const std::size_t scripted = options.workers() - options.workers_each;
  Faults faults;
  expect_all(faults, lives, scripted, "incarnations that the agent knows");
  expect_all(faults, rows, scripted, "rows that the agent knows");
  expect_all(faults, holders, claims, "best holders that the agent knows");
  return faults;
}

Faults check_bound([[maybe_unused]] const Scene& scene) {
  Faults faults;
// A sanitizer's own memory counts as the process's.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  const std::uint64_t bound = scene.fleet().settings.agent_memory;
  expect_none(faults, std::max(scene.agent_peak_bytes(), bound) - bound,
              "bytes by which the agent passed its bound");
#endif
  return faults;
}

}  // namespace hearsay::lone
