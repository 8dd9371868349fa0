// Promise 8: once `wait_for_copies` has succeeded, no fetch passes that version over.
#include <algorithm>
#include <optional>

#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

constexpr std::size_t kCopies = 3;

class SavedStateCheck {
 public:
  SavedStateCheck(const History& history, Findings& findings)
      : history_(history), findings_(findings) {
    for (const auto& [worker, lives] : history_.workers()) {
      for (const Life* life : lives) machines_.insert(life->summary.machine);
    }
  }

  void run() {
    for (const auto& [worker, lives] : history_.workers()) {
      for (const Life* life : lives) {
        for (const Fetched& fetched : life->fetched) check_fetched(*life, fetched);
      }
      check_resumed(*lives.back());
      check_saving(*lives.back());
    }
  }

 private:
  // Whether as many disks as it had copies may have been lost since `life` published the version.
  [[nodiscard]] bool may_be_lost(const Life& life, Stamp version) const {
    // It was published after the one before it was recorded.
    const auto published = std::ranges::lower_bound(life.published, version, {}, &Published::stamp);
    const Micros since =
        published == life.published.begin() ? life.summary.opening_at : published[-1].time;
    std::set<Word> lost = history_.circumstances().lost_machines;
    for (const DiskLost& loss : history_.disks_lost()) {
      if (history_.clocks().convert(loss.time, loss.machine, life.summary.machine).to >= since)
        lost.insert(loss.machine);
    }
    return lost.size() >= std::min(kCopies, machines_.size());
  }

  // The last version that was saved before the fetch began, unless it may have been lost.
  [[nodiscard]] std::optional<Stamp> owed_to(const Life& asker, const Fetched& fetched) const {
    const auto lives = history_.lives_of(fetched.subject);
    for (auto life = lives.rbegin(); life != lives.rend(); ++life) {
      const Life& subject = **life;
      const Micros asked =
          history_.clocks()
              .convert(fetched.asked, asker.summary.machine, subject.summary.machine)
              .from;
      const auto after = std::ranges::lower_bound(subject.copied, asked, {}, &Copied::time);
      if (after == subject.copied.begin()) continue;
      return may_be_lost(subject, after[-1].stamp) ? std::nullopt : std::optional(after[-1].stamp);
    }
    return std::nullopt;
  }

  void check_fetched(const Life& asker, const Fetched& fetched) {
    const auto& retired_at = history_.circumstances().retired_at;
    if (retired_at.contains(fetched.subject) && retired_at.at(fetched.subject) <= fetched.answered)
      return;
    const std::optional<Stamp> saved = owed_to(asker, fetched);
    if (!saved) return;
    const auto expect = [&](bool holds, Rule rule) {
      findings_.expect(holds, rule,
                       "worker {} fetched {} of {} from {}, with {} newer and out_of_reach {}, "
                       "though {} was saved",
                       asker.summary.worker, fetched.stamp, fetched.subject, fetched.asked,
                       fetched.newer, fetched.out_of_reach, *saved);
    };
    const bool is_honest =
        std::max(fetched.stamp, fetched.newer) >= *saved || fetched.out_of_reach != 0;
    expect(is_honest, Rule::saved_state_is_never_denied);
    if (history_.sound(fetched.asked, asker.summary.worker, fetched.subject) ||
        history_.settled(fetched.asked)) {
      expect(fetched.stamp >= *saved, Rule::copied_state_survives);
    }
  }

  // Otherwise a fleet that said "out of reach" for ever would pass.
  void check_resumed(const Life& last) {
    const LifeSummary& summary = last.summary;
    if (summary.resumes == 0 || summary.load_ended_at == 0 ||
        !history_.settled(summary.load_ended_at)) {
      return;
    }
    findings_.expect(summary.has_resumed != 0, Rule::saved_state_is_resumed,
                     "worker {} ({}) never got a sure answer about its own state", summary.worker,
                     summary.incarnation);
  }

  // A machine saves nothing for a while after a boot or a move. One that never did again would keep
  // promise 8 by never making it.
  void check_saving(const Life& last) {
    const LifeSummary& summary = last.summary;
    if (summary.closed_at == 0 || !history_.settled(summary.load_ended_at) ||
        history_.circumstances().retired_at.contains(summary.worker)) {
      return;
    }
    const auto later =
        std::ranges::upper_bound(last.published, summary.load_ended_at, {}, &Published::time);
    if (later == last.published.begin()) return;
    findings_.expect(!last.copied.empty() && last.copied.back().time >= later[-1].time,
                     Rule::saving_goes_on, "worker {} ({}) had nothing saved after {}",
                     summary.worker, summary.incarnation, later[-1].time);
  }

  const History& history_;
  Findings& findings_;
  std::set<Word> machines_;
};

}  // namespace

void check_saved_state(const History& history, Findings& findings) {
  SavedStateCheck(history, findings).run();
}

}  // namespace hearsay::chaos
