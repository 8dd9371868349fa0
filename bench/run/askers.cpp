#include "bench/run/askers.hpp"

#include <map>
#include <thread>

#include "bench/load/failure.hpp"
#include "bench/load/published.hpp"
#include "bench/load/random.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 10ms;
constexpr std::uint64_t kTurnsInSecond = 100;
constexpr std::uint64_t kAskerStream = 1U << 22;

// Calls `turn(count)` about every 10 ms, from the end of the warm-up to the end of the sending.
template <class Turn>
void take_turns(Stage& stage, Turn turn) {
  Board& board = stage.board;
  while (!board.started()) std::this_thread::sleep_for(100ms);
  // Uneven gaps, so that the questions do not keep in step with anything that they ask about.
  Random random(stage.plan.seed, kAskerStream);
  const Plan& plan = stage.plan;
  RunTime next = std::chrono::seconds(plan.warmup);
  for (std::uint64_t count = 0; next < board.end(); ++count) {
    const std::uint32_t window = *plan.window_of(static_cast<std::uint32_t>(next / 1s));
    if (!plan.asks_in(window)) {
      next = std::chrono::seconds(plan.warmup + (window + 1) * plan.seconds);
      continue;
    }
    std::this_thread::sleep_until(board.deadline(next));
    turn(count);
    next = std::max(board.now(), next + kTurn / 2 + Duration(random.below(kTurn.count())));
  }
}

template <class Ask>
Note time_calls(const Board& board, Call call, std::uint32_t count, Ask ask) {
  const RunTime began = board.now();
  for (std::uint32_t done = 0; done < count; ++done) ask();
  return {.kind = Note::Kind::call_time,
          .subject = static_cast<WorkerId>(call),
          .time = began,
          .value = static_cast<std::uint64_t>((board.now() - began).count()) / count};
}

class Polls {
 public:
  explicit Polls(Call call)
      : notes_{{.kind = Note::Kind::polls, .subject = static_cast<WorkerId>(call)},
               {.kind = Note::Kind::usable_polls, .subject = static_cast<WorkerId>(call)}} {}

  void count_usable() {
    ++notes_[0].value;
    ++notes_[1].value;
  }
  void count_unusable(Doubt doubt, WorkerId about, RunTime now) {
    ++notes_[0].value;
    const auto [place, is_new] = places_.try_emplace({now / 1s, doubt}, notes_.size());
    if (is_new) {
      notes_.push_back({.kind = Note::Kind::unusable_polls,
                        .subject = notes_[0].subject,
                        .time = now,
                        .stamp = {.event = static_cast<std::uint64_t>(doubt)}});
    }
    notes_[place->second].who = about;
    ++notes_[place->second].value;
  }
  [[nodiscard]] std::span<const Note> notes() const { return notes_; }

 private:
  std::vector<Note> notes_;
  std::map<std::pair<std::int64_t, Doubt>, std::size_t> places_;  // By second and reason.
};

class Coordinator {
 public:
  Coordinator(Stage& stage, Queries& queries)
      : stage_(stage), board_(stage.board), queries_(queries) {
    for (const Fault& fault : stage.roster.faults) {
      if (fault.kind != Fault::Kind::kill) continue;
      subjects_.push_back({fault.victim, fault.at, fault.at + 2s});
    }
    for (const WorkerId worker : stage.roster.stranded) subjects_.push_back({worker});
  }

  void turn(std::uint64_t count) {
    const auto& traced = stage_.roster.traced;
    ask_freshest(traced[count % traced.size()]);
    for (Subject& subject : subjects_) ask_last_readers(subject);
    if (count % (kTurnsInSecond / 2) == 0) ask_cells();
    ask_at_random(count % (kTurnsInSecond / 10) == 0);
    if (count % kTurnsInSecond == 0) {
      notes_.push_back(time_calls(board_, Call::freshest_all, 1,
                                  [&] { std::ignore = queries_.freshest_all(); }));
    }
    board_.write(notes_);
    notes_.clear();
  }

  void finish() { board_.write(polls_.notes()); }

 private:
  // A worker whose last reader is asked for, from one time to another.
  struct Subject {
    WorkerId worker = 0;
    RunTime from = RunTime::min();
    RunTime until = RunTime::max();
    Incarnation current = 0;
    Incarnation previous = 0;
    std::array<Note, 2> last_answers{};  // About those two.
  };

  void ask_freshest(WorkerId subject) {
    const Ranking holders = queries_.freshest(subject).holders;
    const Holder best = holders.empty() ? Holder{} : holders[0];
    notes_.push_back({Note::Kind::freshest_answer, best.worker, subject, board_.now(), best.stamp});
  }

  void ask_last_readers(Subject& subject) {
    const RunTime now = board_.now();
    if (now > subject.until) return;
    const Incarnation current = queries_.presence(subject.worker).incarnation;
    if (current != subject.current) subject.previous = std::exchange(subject.current, current);
    if (now < subject.from) return;
    ask_last_reader(subject, false);
    if (subject.previous != 0) ask_last_reader(subject, true);
  }

  void ask_last_reader(Subject& subject, bool previous) {
    const Ranking readers =
        queries_.freshest(subject.worker, {.previous_incarnation = previous}).readers;
    // If a restart became known between the two calls, the answer is about another incarnation.
    if (queries_.presence(subject.worker).incarnation != subject.current) return;
    // A reader of any other incarnation is no answer, even if it is the same worker.
    const Incarnation meant = previous ? subject.previous : subject.current;
    const Holder last =
        readers.empty() || readers[0].stamp.incarnation != meant ? Holder{} : readers[0];
    const Stamp read{meant, last.send_count};
    Note& answer = subject.last_answers[previous ? 1 : 0];
    if (answer.who == last.worker && answer.stamp == read) return;
    answer = {Note::Kind::reader_answer, last.worker, subject.worker, board_.now(), read};
    notes_.push_back(answer);
  }

  // A row is kept fresh only once it has been asked for, so the first answers are set apart.
  void ask_cells() {
    const bool is_first = std::exchange(cells_asked_at_, board_.now()) < board_.now() - 10s;
    for (const WorkerId owner : stage_.roster.watched) {
      for (const WorkerId subject : stage_.roster.watched) {
        const Stamp stamp = queries_.knows(owner, subject).stamp;
        notes_.push_back({Note::Kind::cell_answer, owner, subject, board_.now(), stamp, is_first});
      }
    }
  }

  void poll(WorkerId subject) {
    const Coverage coverage = queries_.freshest(subject).coverage;
    coverage.reliable_in_view ? polls_.count_usable()
                              : polls_.count_unusable(coverage.doubt, subject, board_.now());
  }

  // The bulk of the questions, a third of each kind.
  void ask_at_random(bool keep_times) {
    const auto count = std::max<std::uint32_t>(1, stage_.plan.query_rate / kTurnsInSecond / 3);
    const auto anyone = [&] { return static_cast<WorkerId>(random_.below(stage_.plan.workers())); };
    const std::array times{
        time_calls(board_, Call::knows, count, [&] { std::ignore = queries_.knows(anyone()); }),
        time_calls(board_, Call::knows_pair, count,
                   [&] { std::ignore = queries_.knows(anyone(), anyone()); }),
        time_calls(board_, Call::freshest, count, [&] { poll(anyone()); })};
    if (keep_times) notes_.insert(notes_.end(), times.begin(), times.end());
  }

  Stage& stage_;
  Board& board_;
  Queries& queries_;
  Random random_{stage_.plan.seed, kAskerStream + 1};
  Polls polls_{Call::freshest};
  std::vector<Subject> subjects_;
  RunTime cells_asked_at_ = RunTime::min();
  std::vector<Note> notes_;
};

// Makes one note of each run of answers that say the same of a worker.
class Spells {
 public:
  Spells(const Board& board, Note::Kind kind) : board_(board), kind_(kind) {}

  void add(const Presence& entry, RunTime answered_at, RunTime as_of) {
    Spell spell{.note = {.kind = kind_,
                         .subject = entry.worker,
                         .time = answered_at,
                         .stamp = {.incarnation = entry.incarnation}}};
    spell.note.set_as_of(as_of);
    if (kind_ == Note::Kind::blamed) spell.note.value = static_cast<std::uint64_t>(entry.cause);
    if (entry.cause == Cause::stalled) spell.stalled_at = answered_at - entry.silent_for;
    if (const auto last = before_.find(entry.worker);
        last != before_.end() && spell.continues(last->second)) {
      spell.note.time = before_.extract(last).mapped().note.time;
    }
    current_[entry.worker] = spell;
  }
  [[nodiscard]] bool has(WorkerId worker) const { return current_.contains(worker); }

  // Notes the runs to which nothing was added since the last call.
  void end_answer() {
    std::vector<Note> ended;
    ended.reserve(before_.size());
    for (const auto& [worker, spell] : before_) ended.push_back(spell.note);
    if (!ended.empty()) board_.write(ended);
    before_ = std::exchange(current_, {});
  }

 private:
  struct Spell {
    // A worker can run between two answers, and then stall again.
    [[nodiscard]] bool continues(const Spell& last) const {
      return note.value == last.note.value &&
             note.stamp.incarnation == last.note.stamp.incarnation &&
             std::chrono::abs(stalled_at - last.stalled_at) < 250ms;
    }

    Note note;
    RunTime stalled_at{};
  };

  const Board& board_;
  Note::Kind kind_;
  std::map<WorkerId, Spell> before_;
  std::map<WorkerId, Spell> current_;
};

}  // namespace

void play_coordinator(Stage& stage, Queries& queries) {
  Coordinator coordinator(stage, queries);
  take_turns(stage, [&](std::uint64_t count) { coordinator.turn(count); });
  coordinator.finish();
}

void play_collector(Stage& stage, Queries& queries) {
  constexpr Duration kPatience = 10s;
  constexpr Duration kSnapshotGap = 4s;
  Board& board = stage.board;
  Random random(stage.plan.seed, kAskerStream + 2);
  const auto is_whole = [&](const State& state) {
    if (state.stamp.known() && !is_state_of(state.bytes, state.worker, stage.plan.publish))
      board.violation(Violation::payload, "a fetched state is not what was published");
    return state.stamp.known();
  };
  const auto note_time = [&](Note::Kind kind, WorkerId subject, RunTime began) {
    board.write({.kind = kind,
                 .subject = subject,
                 .time = began,
                 .value = static_cast<std::uint64_t>((board.now() - began).count())});
  };
  RunTime next_snapshot = std::chrono::seconds(stage.plan.warmup) + 1s;
  take_turns(stage, [&](std::uint64_t) {
    const RunTime began = board.now();
    if (began < next_snapshot) {
      const bool of_backlog = stage.plan.test == Workload::backlog;
      const auto subject = of_backlog ? stage.roster.sink
                                      : static_cast<WorkerId>(random.below(stage.plan.workers()));
      const Result<State> state = queries.fetch(subject, Clock::now() + kPatience);
      // It has retired or has yet to join, or is too new to have published.
      if (!state && (state.error().code == Errc::unknown_worker
                         ? stage.faulted(subject)
                         : state.error().code == Errc::empty && subject >= stage.plan.founders()))
        return;
      return note_time(
          state && is_whole(*state) ? Note::Kind::fetch_time : Note::Kind::fetch_failed, subject,
          began);
    }
    next_snapshot = began + kSnapshotGap;
    const auto snapshot = must(queries.snapshot(Clock::now() + kPatience));
    std::uint64_t states = 0;
    while (const auto state = snapshot->next().value_or(std::nullopt))
      states += is_whole(*state) ? 1 : 0;
    note_time(Note::Kind::snapshot_time, 0, began);
    board.write({.kind = Note::Kind::snapshot_states, .time = began, .value = states});
  });
}

void play_dashboard(Stage& stage, Queries& queries) {
  const std::chrono::milliseconds threshold(stage.plan.silence_ms);
  Board& board = stage.board;
  Spells flagged(board, Note::Kind::flagged);
  Spells blamed(board, Note::Kind::blamed);
  Spells unheard(board, Note::Kind::unheard);
  Polls polls(Call::silent);
  take_turns(stage, [&](std::uint64_t count) {
    Silent silent;
    const Note timed =
        time_calls(board, Call::silent, 1, [&] { silent = queries.silent(threshold); });
    if (count % (kTurnsInSecond / 10) == 0) board.write(timed);
    const RunTime asked_at = timed.time;
    const RunTime answered_at = asked_at + timed.span();
    const bool reliable = silent.coverage.reliable_in_view;
    std::optional<WorkerId> wronged;

    for (const Presence& entry : silent.workers) {
      flagged.add(entry, answered_at, asked_at);
      if (entry.cause != Cause::machine_unheard) {
        const Duration age = entry.report_age != kUnknownAge ? entry.report_age : 0s;
        blamed.add(entry, answered_at, asked_at - age);
      } else if (reliable) {
        unheard.add(entry, answered_at, asked_at);
        const MachineId machine = stage.plan.machine_of.at(entry.worker);
        if (!stage.plan.fails(machine) && !stage.roster.replaces(machine) && !board.absent(machine))
          wronged = entry.worker;
      }
    }
    for (const Fault& fault : stage.roster.faults) {
      if (reliable && fault.lasts > threshold && asked_at > fault.at && !flagged.has(fault.victim))
        board.write({Note::Kind::omitted, 0, fault.victim, answered_at, {}, timed.value});
    }
    flagged.end_answer();
    blamed.end_answer();
    if (reliable) unheard.end_answer();
    if (reliable && !wronged) return polls.count_usable();
    polls.count_unusable(reliable ? Doubt::none : silent.coverage.doubt, wronged.value_or(0),
                         asked_at);
  });
  for (Spells* spells : {&flagged, &blamed, &unheard}) spells->end_answer();
  board.write(polls.notes());
}

}  // namespace hearsay::bench
