// Asks other machines for their workers' rows, which come in no other way once a fleet is too large
// for `RowPiggyback`. So a machine pays for what is asked on it, and not for the fleet's size.
//
// A few rows that are asked about are pulled whole, whenever they grow old. For many, their
// machines are asked for lists, in which a busy worker only names a base. A machine that has room
// for every row keeps them all, with what is left.
#pragma once

#include <boost/container/flat_map.hpp>
#include <set>

#include "protocol/rows/row_answers.hpp"

namespace hearsay {

class RowPulls final : Repairable {
 public:
  RowPulls(Context& context, const Roster& roster, const Sessions& sessions, Matrix& matrix,
           Repairs& repairs, RowAnswers& answers);

  void note_interest(WorkerId worker);
  void tick();

 private:
  struct Interest {
    Time until = 0;
    bool is_repeated = false;
    Time pulled_at = 0;
    bool is_served = false;  // The last list had a recent base for it.
  };
  struct Origin {
    Time heard_at = 0;  // As of the last tick that had rows to pull.
    bool is_just_heard = false;
    bool is_due = false;  // For a list.
    std::uint64_t wanted = 0;
    std::array<Time, 2> listed_at{kLongAgo, kLongAgo};  // By the ask's key.
  };

  // These are asked for again and again, and each is as fresh as when it is written.
  [[nodiscard]] bool can_wait(const Ask& ask) const override {
    return ask.topic == Topic::row_list && ask.key == kSomeRows;
  }
  void put_repair(const Ask& ask, const Session& session, Lane& lane) override;
  void take_repair(const Source& source, const Ask& ask, Lane& lane, Reader& in) override;
  void take_versions();
  void take_whole(const Ask& ask, Lane& lane, Reader& in);
  void take_passed(std::uint64_t base);

  [[nodiscard]] bool keeps_all() const { return context_.columns <= tuning_.most_columns_kept; }
  [[nodiscard]] bool can_ask(MachineId machine) const;
  [[nodiscard]] bool has_ample_room() const;
  [[nodiscard]] bool are_many_asked_about() const;
  void note_who_is_heard();
  bool list(MachineId machine, WorkerId key, std::uint64_t argument);
  void pull(WorkerId worker);
  void pull_those_asked_about();
  void list_those_asked_about();
  void list_all();
  std::optional<WorkerId> pull_one_missed();

  Context& context_;
  const Roster& roster_;
  const Sessions& sessions_;
  Matrix& matrix_;
  Repairs& repairs_;
  RowAnswers& answers_;
  const AnswerTuning& tuning_ = context_.tuning.answers;
  boost::container::flat_map<WorkerId, Interest> interests_;
  std::vector<Origin> origins_;
  std::vector<std::pair<Time, WorkerId>> due_;
  std::size_t last_listed_ = 0;
  // The rows that were listed in a version that is not here. They are pulled in turn.
  std::set<WorkerId> missed_;
  WorkerId last_missed_ = 0;
  // By worker. Bases overtake a slow session, and may be dropped before each of its rows arrives.
  std::vector<bool> was_unreadable_;
  // The one that has the reserved place, and when its ask times out.
  std::optional<WorkerId> reserved_for_;
  Time reserved_until_ = 0;
  std::vector<RowOwner> owners_;
  Budget budget_{tuning_.pull_bytes_per_second, tuning_.pull_bytes_per_second / 2};
};

}  // namespace hearsay
