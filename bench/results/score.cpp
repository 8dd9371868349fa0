#include "bench/results/score.hpp"

#include <hearsay/answers.hpp>

#include "bench/results/summary.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;
using Kind = Note::Kind;
using Notes = std::vector<Note>;

// An agent looks at its workers once a tick, and may write a report just before the next.
constexpr Duration kTick = 25ms;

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
    for (const Note& flag : by_kind_[Kind::blamed]) score_.false_flags += is_true(flag) ? 0 : 1;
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
    return report_.plan.fails(machine) || roster_.replaces(machine) ||
           std::ranges::count(report_.absent, machine) > 0;
  }

  // The first note of this kind about this subject, or null.
  const Note* first(Kind kind, WorkerId subject) {
    const auto found = std::ranges::find(by_kind_[kind], subject, &Note::subject);
    return found != by_kind_[kind].end() ? &*found : nullptr;
  }

  // The latest that its subject's fault can have lasted until.
  RunTime end_of(const Fault& fault) {
    const Note* end = first(fault.ends_victim() ? Kind::reopened : Kind::fault_ended, fault.victim);
    return end != nullptr ? end->time + end->span() + clock_margin_ : RunTime::max();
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
    const double stale_ms = to_ms(answer.time - rose);
    if (answer.value != 0) {
      freshness.stalest_first_row_ms = std::max(freshness.stalest_first_row_ms, stale_ms);
      return;
    }
    double& of_second = freshness.stalest_row_ms_by_second[answer.time / 1s];
    of_second = std::max(of_second, stale_ms);
    if (stale_ms <= freshness.stalest_row_ms) return;
    freshness.stalest_row_ms = stale_ms;
    freshness.stalest_cell = answer;
  }

  // The fault that had befallen the flag's subject by then, if it was to be listed for that.
  const Fault* fault_behind(const Note& flag) {
    const Fault* fault = roster_.fault_of(flag.subject);
    const Note* began = first(Kind::fault_began, flag.subject);
    if (fault == nullptr || began == nullptr || flag.time < began->time - clock_margin_)
      return nullptr;
    return fault->ends_victim() || fault->lasts >= silence() ? fault : nullptr;
  }

  bool excused(const Note& flag) {
    const Fault* fault = fault_behind(flag);
    return machine_in_trouble(flag.subject) ||
           (fault != nullptr && flag.time - 1s <= end_of(*fault));
  }

  // Workers run on through an outage of their agent alone. Of one that was not the benchmark's
  // doing, neither the kind nor the time is known for each machine.
  [[nodiscard]] bool may_have_ended_with_its_machine(const Note& flag) const {
    if (!machine_in_trouble(flag.subject)) return false;
    if (report_.outages.empty() || roster_.replaces(report_.plan.machine_of[flag.subject]) ||
        std::ranges::count(report_.absent, report_.plan.machine_of[flag.subject]) > 0) {
      return true;
    }
    return std::ranges::any_of(report_.outages, [&](const Outage& outage) {
      using enum Outage::Kind;
      return outage.kind == outside || ((outage.kind == kill || outage.kind == power) &&
                                        flag.time >= outage.began - clock_margin_);
    });
  }

  // An entry says what its worker's agent saw at a stated time, so it is judged as of then.
  bool is_true(const Note& flag) {
    if (may_have_ended_with_its_machine(flag)) return true;
    const auto cause = static_cast<Cause>(flag.value);
    if (cause == Cause::never_started) return flag.subject >= report_.plan.founders();
    const Fault* fault = fault_behind(flag);
    const bool in_fault = fault != nullptr && flag.as_of() - kTick <= end_of(*fault);
    if (cause == Cause::stalled) return in_fault || was_held_up(flag);
    const Note* successor = first(Kind::reopened, flag.subject);
    return in_fault && fault->ends_victim() &&
           cause == (fault->kind == Fault::Kind::close ? Cause::closed : Cause::crashed) &&
           (successor == nullptr || flag.stamp.incarnation < successor->stamp.incarnation);
  }

  bool was_held_up(const Note& flag) {
    return std::ranges::any_of(by_kind_[Kind::held_up], [&](const Note& held) {
      return held.subject == flag.subject && flag.as_of() - kTick <= held.time + clock_margin_ &&
             flag.time >= held.time - held.span() - clock_margin_;
    });
  }

  // Only a reliable answer must list a worker, and then each one must.
  void judge_flag(const Note& began) {
    const Note* ended = first(Kind::fault_ended, began.subject);
    const RunTime from = began.time + began.span() + silence() + clock_margin_;
    const RunTime until = ended != nullptr ? ended->time - clock_margin_ : RunTime::max();
    const bool missed = std::ranges::any_of(by_kind_[Kind::omitted], [&](const Note& answer) {
      return answer.subject == began.subject && answer.time - answer.span() >= from &&
             answer.time <= until;
    });
    const double delay_ms = flag_delay_ms(began.subject, began.time, RunTime::max());
    score_.missed_flags += missed ? 1 : 0;
    score_.unseen_faults += !missed && delay_ms == kNeverMs ? 1 : 0;
    score_.flag_delay_max_ms = std::max(score_.flag_delay_max_ms, delay_ms);
  }

  double flag_delay_ms(WorkerId subject, RunTime from, RunTime until) {
    for (const Note& flag : by_kind_[Kind::flagged]) {
      // It may have been in the list already, for its machine's sake.
      if (flag.subject == subject && std::max(flag.time, flag.as_of()) >= from - clock_margin_ &&
          flag.time <= until) {
        return to_ms(std::max(flag.time, from) - from);
      }
    }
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
      const double delay_ms = flag_delay_ms(worker, outage.began, outage.ended);
      score_.missed_flags += delay_ms == kNeverMs ? 1 : 0;
      score.flag_delay_max_ms = std::max(score.flag_delay_max_ms.value_or(0), delay_ms);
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
