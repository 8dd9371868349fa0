#include "check/verdict.hpp"

#include <algorithm>
#include <hearsay/worker.hpp>

namespace hearsay::chaos {
namespace {

Word total(std::span<const Life> lives, Word LifeSummary::*field) {
  Word sum = 0;
  for (const Life& life : lives) sum += life.summary.*field;
  return sum;
}

Word most(std::span<const Life> lives, Word LifeSummary::*field) {
  Word highest = 0;
  for (const Life& life : lives) highest = std::max(highest, life.summary.*field);
  return highest;
}

double most_mib(std::span<const Life> lives, Word LifeSummary::*field) {
  return static_cast<double>(most(lives, field)) / (1 << 20);
}

}  // namespace

Findings judge(std::span<const Life> lives, const Circumstances& circumstances) {
  Findings findings;
  for (const Life& life : lives) findings.add(life.findings);
  const History history(lives, circumstances);
  for (const Life& life : lives) {
    if (life.summary.incarnation == 0) continue;
    findings.expect(history.clocks().covers(life.summary.machine), Rule::clocks_were_measured,
                    "machine {} never learnt its clock's offset", life.summary.machine);
  }
  check_delivery(history, findings);
  check_expiry(history, findings);
  check_freshness(history, findings);
  check_isolation(history, findings);
  check_knowledge(history, findings);
  check_liveness(history, findings);
  check_requests(history, findings);
  check_saved_state(history, findings);
  check_state(history, findings);
  findings.expect(total(lives, &LifeSummary::delivered) > 0, Rule::progress,
                  "the record holds no delivered message");
  return findings;
}

std::string report(std::span<const Life> lives, const Findings& findings) {
  using S = LifeSummary;
  const auto opened =
      std::ranges::count_if(lives, [](const Life& life) { return life.summary.incarnation != 0; });
  std::string text = fmt::format(
      "{} incarnations: {} sent, {} refused, {} received ({} exact)\n"
      "outcomes: {} delivered, {} not delivered, {} unknown\n"
      "peak resident memory: worker {:.1f} MiB, agent {:.1f} MiB\n",
      opened, total(lives, &S::sent), total(lives, &S::refused), total(lives, &S::received),
      total(lives, &S::exact), total(lives, &S::delivered), total(lives, &S::not_delivered),
      total(lives, &S::unknown), most_mib(lives, &S::worker_peak_bytes),
      most_mib(lives, &S::agent_peak_bytes));
  text += Clocks(lives, 0).summary();
  for (std::size_t rule = 0; rule < kRuleNames.size(); ++rule) {
    const Tally& tally = findings.tallies[rule];
    text += fmt::format("  {:<26}{:>11} checked  {}\n", kRuleNames[rule], tally.checked,
                        tally.violated == 0 ? "held" : fmt::format("{} VIOLATED", tally.violated));
    for (const std::string& example : tally.examples) text += fmt::format("      {}\n", example);
  }
  const std::size_t broken = findings.violated().size();
  return text + (broken == 0 ? "PASS\n" : fmt::format("FAIL: {} rules violated\n", broken));
}

std::string describe(std::span<const Life> lives, const std::set<Word>& workers) {
  constexpr std::array kCalls{"no call", "open", "send", "receive", "tick", "outcomes", "close"};
  std::multimap<std::pair<Word, Micros>, std::string> texts;
  for (const Life& life : lives) {
    const LifeSummary& summary = life.summary;
    if (summary.opening_at == 0 || !workers.contains(summary.worker)) continue;
    std::string text =
        fmt::format("worker {} ({}) on machine {}: {} events, {} in {}{}\n", summary.worker,
                    summary.incarnation, summary.machine, summary.last_event,
                    summary.closed_at != 0 ? "closed" : "ended",
                    kCalls.at(static_cast<Word>(summary.unfinished.call)),
                    summary.earlier_outcomes_lost != 0 ? ", earlier outcomes lost" : "");
    for (const Span& span : life.active)
      text += fmt::format("  active {} to {}\n", span.from, span.to);
    for (const auto& [peer, before, last] : life.sent) {
      if (workers.contains(peer))
        text += fmt::format("  sent {} {} messages\n", peer, last - before);
    }
    for (const auto& [told, last_sent_at, told_by, first_sent_at] : life.told) {
      if (!workers.contains(told.peer)) continue;
      text += fmt::format("  told of {}: {} to {} {}\n", told.peer, told.first, told.last,
                          name(static_cast<Fate>(told.fate)));
    }
    for (const ReadRun& run : life.read) {
      if (!workers.contains(run.sender)) continue;
      text += fmt::format("  read from {}: {}#{} to {}, confirmed {}\n", run.sender,
                          run.incarnation, run.first, run.last, run.confirmed);
    }
    texts.emplace(std::pair(summary.worker, summary.opening_at), text);
  }
  std::string all;
  for (const auto& [start, text] : texts) all += text;
  return all;
}

}  // namespace hearsay::chaos
