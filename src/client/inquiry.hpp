// What the view says of one incarnation of a subject, and whether that proves an asker's answer.
//
// Tables are small and lazy, so a winner below the best event on record is reliable only if
// something proves it: its place in the table, the rows of all the rest, or the age of its event.
#pragma once

#include "client/finds.hpp"
#include "client/view_reader.hpp"

namespace hearsay {

// A reliable answer lacks nothing that a worker knew this long ago, unless its `feed_age` says so.
inline constexpr Time kMostLag = 2 * kSecond;

struct Evidence {
  Field field;
  Field left_out;  // They run, and so have places, but this asker must not be given them.
  Holding lost_reader;
  Lead lead;
  std::uint64_t ceiling = 0;  // The best event on record.
  std::uint64_t lost_floor = 0;
  Time lost_at = kLongAgo;
  bool has_unnoticed_loss = false;  // The agent has yet to see it.
  bool has_doubted = false;

  [[nodiscard]] bool has_lost_reader() const {
    return lost_reader.send_count > field.most(&Candidate::send_count);
  }
};

// Of one asker at one moment.
class Inquiry {
 public:
  // `asker` is `kMaxWorkers` for an observer.
  Inquiry(View view, std::size_t asker, std::span<const WorkerId> exclude, Time now,
          const WantRows& want_rows);

  // Whether it runs and is not excluded. That may be true of the asker.
  [[nodiscard]] bool can_be_asked(std::size_t p, Incarnation incarnation) const {
    return is_running(p, incarnation) && view_.is_member(p) && !is_excluded(p);
  }
  // Whether it runs and is not excluded, but only a newer fleet file than this machine's has it.
  // Nobody here can send to such a one, so it is not named, and no answer that it beats is
  // reliable.
  [[nodiscard]] bool is_unlisted(std::size_t p, Incarnation incarnation) const {
    return is_running(p, incarnation) && !view_.is_member(p) && !view_.is_retired(p) &&
           !is_excluded(p);
  }
  // `evidence.lead` must have been read before the generation, which may be torn.
  void read(const Generation& generation, const Preview& preview, Evidence& evidence) const;
  // Adds the holders that only the matrix shows, where they may matter. Returns whether the best
  // holder and the last reader in the field are then the true ones.
  [[nodiscard]] bool prove(WorkerId subject, Evidence& evidence) const;
  // Whether the rows show that nobody else knows a later incarnation than the field's, or any if
  // that is empty. The standings may have dropped one.
  [[nodiscard]] bool rules_out_others(WorkerId subject, Field& field) const;

 private:
  using Machines = std::span<const MachineId>;  // Those to search, or none for all.
  // That the workers of one boot of a machine need no rows, since an excerpt speaks for them.
  struct Cover {
    std::uint64_t machine_epoch = 0;  // 0 if none does.
    Incarnation newest = 0;           // Of the subject, that any of them knows.
  };
  // Who knows anything of 64 subjects, by the matrix. A pass over the rows serves all of them.
  struct Knowers {
    std::size_t block = SIZE_MAX;
    std::vector<std::pair<WorkerId, std::uint64_t>> masks;
  };
  struct Search {
    bool is_recent = true;   // Every row that could be named is, and none is unlisted.
    Incarnation newest = 0;  // Of the subject, in any of them.
  };

  [[nodiscard]] bool is_excluded(std::size_t p) const {
    return !exclude_.empty() && std::ranges::find(exclude_, p) != exclude_.end();
  }
  [[nodiscard]] bool is_running(std::size_t p, Incarnation incarnation) const {
    if (incarnation == 0 || p >= columns_) return false;
    const Vitals& vitals = view_.vitals(p);
    if (vitals.running.load() != incarnation) return false;
    const Time silence = as_of_ - view_.alive_at(p);
    return silence < threshold_ || silence - view_.transit(vitals.machine.load()) < threshold_;
  }
  void expect_lives(std::span<const Holding> holdings) const;
  bool enter(const Holding& held, Evidence& evidence) const;
  [[nodiscard]] bool was_just_lost(const Holding& lost) const;
  [[nodiscard]] bool is_refilling(const Evidence& evidence) const;
  [[nodiscard]] bool awaits_last_claims(WorkerId subject, Incarnation incarnation) const;
  [[nodiscard]] bool is_beaten_by_unlisted(const Evidence& evidence) const;
  void admit_lag(Field& field, Time most) const;
  bool make_up_for_left_out(WorkerId subject, Evidence& evidence) const;
  bool reach_floor(WorkerId subject, Field& field, std::uint64_t floor,
                   Machines machines = {}) const;
  Search search_matrix(WorkerId subject, Field& field, Machines machines = {}) const;
  [[nodiscard]] bool may_name(std::size_t p, Incarnation incarnation, WorkerId subject) const {
    return p != subject && p != asker_ && can_be_asked(p, incarnation);
  }
  Cover read_excerpt(WorkerId subject, MachineId machine, Finds& finds) const;
  void replace_outsider(WorkerId subject, Field& field) const;
  void find_outsider(WorkerId subject, MachineId winners, Field& field) const;

  View view_;
  std::size_t asker_;
  std::span<const WorkerId> exclude_;
  const WantRows& want_rows_;
  Time now_;
  Time as_of_;
  Time threshold_;
  Time claims_as_of_;
  bool has_doubts_;
  std::size_t columns_;
  bool has_machines_behind_;
  bool lacks_previews_;
  bool lacks_claims_ = false;  // Those of workers that count as alive, on an unheard machine.
  mutable Knowers knowers_;
};

}  // namespace hearsay
