// Asks every machine what its workers hold of some subjects, and answers such questions.
//
// Whoever answers keeps nothing, so nothing has to be repaired. A canvass that every machine with a
// living worker has answered gives its subjects new floors. Any other only adds facts.
#pragma once

#include <deque>
#include <list>

#include "protocol/holders/covers.hpp"
#include "protocol/holders/own_claims.hpp"
#include "protocol/holders/tables.hpp"

namespace hearsay {

class Canvasses {
 public:
  struct Subject {
    WorkerId id = 0;
    bool is_first = false;  // As in `CanvassQuestion`.
  };

  Canvasses(Context& context, const Roster& roster, Sessions& sessions, const OriginClocks& clocks,
            Tables& tables, OwnClaims& own, Covers& covers)
      : context_(context),
        roster_(roster),
        sessions_(sessions),
        clocks_(clocks),
        tables_(tables),
        own_(own),
        covers_(covers) {
    for (Seqlock<ExactCanvass>& place : context.view.header->exact_canvasses)
      place.edit([](ExactCanvass& shown) { shown = {}; });
  }

  [[nodiscard]] bool has_room() const {
    return std::ranges::count(rounds_, nullptr, &Round::shown) < kMostRounds;
  }
  // For an exact one: it would end no other that machines in reach may still answer.
  [[nodiscard]] bool has_room_to_show() const;
  [[nodiscard]] bool is_idle() const { return rounds_.empty(); }
  // Adds what this machine's workers hold to the standings, which proves nothing.
  void take_own_claims(WorkerId subject);
  // If so, a further canvass gives it floors only if it is exact.
  [[nodiscard]] bool is_asking_about(WorkerId subject) const;
  // The same, with a first question.
  [[nodiscard]] bool is_recalling(WorkerId subject) const;
  // Its result is good for `lasts`. Returns how many machines it asks.
  std::size_t begin(std::span<const Subject> subjects, Time lasts, bool is_exact);
  // Of those that this machine has completed. `version` rises with each change.
  [[nodiscard]] const Cover& cover() const { return cover_; }
  [[nodiscard]] std::uint32_t cover_version() const { return cover_version_; }

  void tick();
  // As in `SessionUser`.
  bool fill(Session& session);
  void on_question(Session& session, Reader& in);
  void on_answer(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

  // Once a canvass has begun or its questions have come, and before any is answered.
  std::function<void()> before_answers;
  // Before the answer is made, so that nothing falls between the two.
  std::function<void(MachineId asker, const CanvassQuestion&)> on_asked;
  std::function<void(WorkerId subject)> on_canvassed;
  std::function<void(WorkerId subject, Time at)> on_heard;
  // A first question is over, and most machines have said what their tables have.
  std::function<void(WorkerId subject, Time asked_at)> on_recalled;

 private:
  static constexpr int kMostRounds = 6;

  struct Round {
    std::uint64_t number = 0;
    Time began_at = 0;
    Time lasts = 0;
    Seqlock<ExactCanvass>* shown = nullptr;
    bool is_repeat = false;
    Time longest_transit = 0;
    std::vector<CanvassQuestion> questions;  // Those that it gives floors, in order of subject.
    Buffer record;
    MachineMask expected;  // They had living workers when it began.
    MachineMask asked;
    MachineMask unwritten;
    MachineMask answered;
  };
  // The rest of a question, which waits for room in its session.
  struct Owed {
    MachineId machine = 0;
    std::uint64_t number = 0;
    Time since = 0;
    std::vector<std::byte> questions;
  };

  CanvassQuestion prepare(Subject subject, bool is_exact, Findings* findings);
  Seqlock<ExactCanvass>& show(std::span<const Subject> subjects);
  Round& open(std::span<const Subject> subjects, Time lasts, Seqlock<ExactCanvass>* shown);
  void repeat(const Round& first, Seqlock<ExactCanvass>& shown);
  void ask(Round& round, MachineId machine);
  void take(const Round* round, const Extract& extract);
  bool write_answers(Session& session, std::uint64_t number, Reader& in);
  void put_answer(const CanvassQuestion& question, Buffer& out);
  [[nodiscard]] bool is_over(Round& round);
  void finish(const Round& round);
  void conclude(const Round& round, const CanvassQuestion& question);
  void show_unanswered(const Round& round, bool has_ended) const;

  Context& context_;
  const Roster& roster_;
  Sessions& sessions_;
  const OriginClocks& clocks_;
  Tables& tables_;
  OwnClaims& own_;
  Covers& covers_;
  std::list<Round> rounds_;
  std::uint64_t next_number_ = 0;
  std::size_t next_shown_ = 0;
  Cover cover_{.edition = context_.random() >> 36, .machines = {}};
  std::uint32_t cover_version_ = 0;
  std::deque<Owed> owed_;
  std::size_t owed_bytes_ = 0;
  Extract extract_;
};

}  // namespace hearsay
