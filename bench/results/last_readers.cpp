#include "bench/results/last_readers.hpp"

#include "bench/load/diary.hpp"
#include "bench/results/summary.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

// How long after a restart the answer about the lost incarnation must stay right.
constexpr Duration kAfterRestart = 3s;

}  // namespace

LastReaderJudge::LastReaderJudge(const Report& report, const Roster& roster)
    : report_(report), roster_(roster) {
  for (const Note& note : report.notes) {
    if (note.kind == Note::Kind::read) reads_[note.subject].push_back(note);
    if (note.kind == Note::Kind::reader_answer) answers_[note.subject].push_back(note);
  }
  for (auto& [subject, notes] : reads_) {
    std::ranges::stable_sort(notes, {}, &Note::time);
    std::ranges::stable_sort(answers_[subject], {}, &Note::time);
  }
}

void LastReaderJudge::judge_kill(WorkerId victim, RunTime killed, LastReaders& score) const {
  if (!reads_.contains(victim)) return;
  const Incarnation first = std::ranges::min(reads_.at(victim), {}, &Note::stamp).stamp.incarnation;
  judge({victim, killed, RunTime::max(), RunTime::max(), first}, score);
}

LastReaders LastReaderJudge::judge_outage(std::size_t index) const {
  const Outage& outage = report_.outages[index];
  const RunTime next =
      index + 1 < report_.outages.size() ? report_.outages[index + 1].began : Outage::kNoEnd;
  LastReaders score;
  for (const WorkerId worker : roster_.stranded) {
    if (!reads_.contains(worker)) continue;
    Loss loss{worker, outage.began, outage.began + 1s, std::min(outage.ended + kAfterRestart, next),
              0};
    Incarnation newest = 0;
    for (const auto* notes : {&reads_.at(worker), &answers_.at(worker)}) {
      for (const Note& note : *notes) {
        if (note.time <= loss.at) {
          loss.incarnation = std::max(loss.incarnation, note.stamp.incarnation);
        }
        if (note.time <= loss.right_until) newest = std::max(newest, note.stamp.incarnation);
      }
    }
    // A worker that was only cut off sends on after the heal, and has new readers.
    if (newest == loss.incarnation) loss.right_until = outage.ended;
    if (loss.right_until >= loss.read_by) judge(loss, score);
  }
  return score;
}

void LastReaderJudge::judge(const Loss& loss, LastReaders& score) const {
  // A reader that is itself dead, stopped or cut off may be left out of the answer, or not yet.
  std::map<WorkerId, std::uint64_t> last_read_by;
  std::uint64_t last_healthy = 0;
  bool any_read = false;
  for (const Note& read : reads_.at(loss.subject)) {
    if (read.stamp.incarnation != loss.incarnation || read.time > loss.right_until) continue;
    last_read_by[read.who] = read.stamp.event;
    if (read.time > loss.read_by) continue;
    any_read = true;
    const bool healthy = !roster_.faulted[read.who] &&
                         std::ranges::count(report_.absent, report_.plan.machine_of[read.who]) == 0;
    if (healthy) last_healthy = std::max(last_healthy, read.stamp.event);
  }
  if (!any_read) return;

  bool right_after_a_second = false;
  std::optional<RunTime> right_since;
  for (const Note& answer : answers_.at(loss.subject)) {
    if (answer.stamp.incarnation != loss.incarnation || answer.time > loss.right_until) continue;
    const auto read = last_read_by.find(answer.who);
    const bool right =
        answer.stamp.event > 0 && read != last_read_by.end() && read->second >= last_healthy;
    if (answer.time <= loss.at + 1s) right_after_a_second = right;
    right_since = right ? std::optional(right_since.value_or(answer.time)) : std::nullopt;
  }
  ++score.asked;
  score.named += right_after_a_second ? 1 : 0;
  score.delay_max_ms =
      std::max(score.delay_max_ms, right_since ? to_ms(*right_since - loss.at) : kNeverMs);
}

void drop_needless_reads(Report& report, const Roster& roster) {
  const Duration stretch = last_stretch(report.plan);
  std::erase_if(report.notes, [&](const Note& note) {
    const auto near = [&](const Outage& outage) {
      return note.time >= outage.began - stretch && note.time <= outage.ended + kAfterRestart;
    };
    return note.kind == Note::Kind::read && roster.fault_of(note.subject) == nullptr &&
           std::ranges::none_of(report.outages, near);
  });
}

}  // namespace hearsay::bench
