#include "bench/results/score.hpp"

#include <hearsay/answers.hpp>

#include "bench/results/summary.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;
using Kind = Note::Kind;
using Notes = std::vector<Note>;

class Judge {
 public:
  explicit Judge(const Report& report) : report_(report), roster_(report.plan) {
    for (const HostRecord& host : report.hosts) {
      const Duration error(static_cast<std::int64_t>(host.clock_error_ms * 1e6));
      clock_margin_ = std::max(clock_margin_, 2 * error);
    }
    Notes in_order = report.notes;
    std::ranges::stable_sort(in_order, {}, &Note::time);
    for (const Note& note : in_order) {
      by_kind_[note.kind].push_back(note);
      if (note.kind == Kind::stamp_sent) sends_[note.who].push_back(note);
      if (note.kind == Kind::cell_known) cells_[{note.who, note.subject}].push_back(note);
    }
  }

  Score judge() {
    for (const Note& answer : by_kind_[Kind::freshest_answer]) judge_freshest(answer);
    for (const Note& answer : by_kind_[Kind::cell_answer]) judge_cell(answer);
    for (const Note& flag : by_kind_[Kind::blamed])
      score_.false_flags += excused(flag) || was_held_up(flag) ? 0 : 1;
    for (const Note& flag : by_kind_[Kind::unheard]) score_.unheard_flags += excused(flag) ? 0 : 1;
    for (const Note& began : by_kind_[Kind::fault_began]) {
      const Fault* fault = roster_.fault_of(began.subject);
      if (fault == nullptr || machine_in_trouble(began.subject)) continue;
      if (fault->kind == Fault::Kind::kill) {
        last_readers_.judge_kill(began.subject, began.time, score_.kills);
      }
      if (fault->lasts > silence()) judge_flag(began);
    }
    for (std::size_t index = 0; index < report_.outages.size(); ++index) judge_outage(index);
    time_calls();
    return score_;
  }

 private:
  [[nodiscard]] Duration silence() const {
    return std::chrono::milliseconds(report_.plan.silence_ms);
  }

  Freshness& freshness_of(WorkerId worker) {
    return roster_.is_quiet(worker) ? score_.quiet : score_.busy;
  }

  [[nodiscard]] bool machine_in_trouble(WorkerId worker) const {
    const MachineId machine = report_.plan.machine_of[worker];
    return report_.plan.fails(machine) || std::ranges::count(report_.absent, machine) > 0;
  }

  // The first note of this kind about this subject at or after `from`.
  std::optional<RunTime> time_of(Kind kind, WorkerId subject, RunTime from = RunTime::min()) {
    for (const Note& note : by_kind_[kind]) {
      if (note.subject == subject && note.time >= from) return note.time;
    }
    return std::nullopt;
  }

  // What `owner` knew of `subject` is never lower later, so its next record is a ceiling.
  void check_ceiling(WorkerId owner, const Note& answer) {
    const Notes& records = cells_[{owner, answer.subject}];
    const auto next =
        std::ranges::upper_bound(records, answer.time + clock_margin_, {}, &Note::time);
    if (next != records.end() && answer.stamp > next->stamp) ++score_.overstated;
  }

  // No worker could know a higher stamp before the subject had sent one, so this errs on the high
  // side, by about a message's wait.
  void judge_freshest(const Note& answer) {
    const Notes& sends = sends_[answer.subject];
    if (sends.empty()) return;
    const auto higher = std::ranges::upper_bound(sends, answer.stamp, {}, &Note::stamp);
    freshness_of(answer.subject)
        .freshest_lags.record(higher == sends.end() ? 0s : answer.time - higher->time);
    check_ceiling(answer.subject, answer);
  }

  // The owner rose above the answer some time after its last record that was not above it.
  void judge_cell(const Note& answer) {
    const Notes& records = cells_[{answer.who, answer.subject}];
    if (records.empty() || machine_in_trouble(answer.who)) return;
    Freshness& freshness = freshness_of(answer.who);
    ++freshness.cells_checked;
    check_ceiling(answer.who, answer);
    const auto higher = std::ranges::upper_bound(records, answer.stamp, {}, &Note::stamp);
    if (higher == records.end()) return;
    const RunTime rose = (higher == records.begin() ? higher : std::prev(higher))->time;
    freshness.stalest_row_ms = std::max(freshness.stalest_row_ms, to_ms(answer.time - rose));
  }

  bool excused(const Note& flag) {
    if (machine_in_trouble(flag.subject)) return true;
    const Fault* fault = roster_.fault_of(flag.subject);
    if (fault == nullptr || (fault->kind == Fault::Kind::pause && fault->lasts < silence())) {
      return false;
    }
    const auto began = time_of(Kind::fault_began, flag.subject);
    const auto ended = time_of(Kind::fault_ended, flag.subject);
    return began && flag.time >= *began - clock_margin_ && (!ended || flag.time <= *ended + 1s);
  }

  // A stall is stated as of a report, which can be a second old when the question is put. The host
  // may hold up the dashboard too, before it has noted the answer.
  bool was_held_up(const Note& flag) {
    const RunTime asked_at = flag.time - Duration(flag.stamp.event);
    return flag.value == static_cast<std::uint64_t>(Cause::stalled) &&
           std::ranges::any_of(by_kind_[Kind::held_up], [&](const Note& held) {
             return held.subject == flag.subject && asked_at <= held.time + 1s + clock_margin_ &&
                    flag.time >= held.time - Duration(held.value) - clock_margin_;
           });
  }

  void judge_flag(const Note& began) {
    const double delay_ms = flag_delay_ms(began.subject, began.time, RunTime::max());
    score_.flag_delay_max_ms = std::max(score_.flag_delay_max_ms, delay_ms);
  }

  double flag_delay_ms(WorkerId subject, RunTime from, RunTime until) {
    // It may have been in the list already, for its machine's sake.
    auto flagged = time_of(Kind::flagged, subject, from - clock_margin_);
    if (const auto blamed = time_of(Kind::blamed, subject, from - clock_margin_))
      flagged = std::min(flagged.value_or(*blamed), *blamed);
    if (flagged && *flagged <= until) return to_ms(*flagged - from);
    ++score_.missed_flags;
    return kNeverMs;
  }

  void judge_outage(std::size_t index) {
    const Outage& outage = report_.outages[index];
    OutageScore& score = score_.outages.emplace_back();
    const RunTime run_end = std::chrono::seconds(report_.plan.total_seconds());
    const RunTime first_question = std::chrono::seconds(report_.plan.warmup);
    if (outage.began < first_question || outage.began + silence() + 1s > run_end) return;
    // Its machines are gone one at a time, and only for a moment.
    if (outage.kind == Outage::Kind::rolling) return;
    score.last_readers = last_readers_.judge_outage(index);
    if (outage.ended < outage.began + silence() + 1s) return;
    for (const WorkerId worker : roster_.stranded) {
      score.flag_delay_max_ms = std::max(score.flag_delay_max_ms.value_or(0),
                                         flag_delay_ms(worker, outage.began, outage.ended));
    }
  }

  void time_calls() {
    std::map<Call, std::vector<std::uint64_t>> times;
    for (const Note& note : by_kind_[Kind::call_time]) {
      times[static_cast<Call>(note.subject)].push_back(note.value);
    }
    for (auto& [call, values] : times) {
      std::ranges::sort(values);
      score_.median_call_ns[call] = static_cast<double>(values[values.size() / 2]);
    }
  }

  const Report& report_;
  Roster roster_;
  LastReaderJudge last_readers_{report_, roster_};
  Duration clock_margin_{};
  std::map<Kind, Notes> by_kind_;  // Here and below, in order of time.
  std::map<WorkerId, Notes> sends_;
  std::map<std::pair<WorkerId, WorkerId>, Notes> cells_;
  Score score_;
};

}  // namespace

Score score_answers(const Report& report) { return Judge(report).judge(); }

}  // namespace hearsay::bench
