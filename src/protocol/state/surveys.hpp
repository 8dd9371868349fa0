// Asks every machine which versions it keeps of some workers.
//
// Copies can be anywhere: on stand-ins, or where an earlier fleet file put them. A survey finds
// them with no table of all copies. It costs one question to each machine however many workers it
// is about, and one runs at a time, so those who ask meanwhile share the next.
#pragma once

#include "protocol/state/leaver_proof.hpp"
#include "protocol/state/pledges.hpp"
#include "protocol/state/survey_wire.hpp"

namespace hearsay {

struct Survey {
  struct Sighting {
    Stamp stamp;
    std::uint32_t length = 0;
    MachineId machine = 0;
    bool is_synced = false;
  };

  std::uint64_t number = 0;
  Time began_at = 0;
  std::map<WorkerId, std::vector<Sighting>> sightings;  // Of each subject, newest first.
  // No saved version can have been missed: either every machine answered, or fewer than a version
  // has copies are unaccounted for. Those are out of reach, or may have lost what they had. Most
  // must have answered too, since a machine that is cut off may have been replaced by a clone. So
  // must most witnesses: they change one at a time, so they are what two fleet files have in
  // common.
  bool is_conclusive = false;
  // It would be, but for machines that have yet to rule out a clone, or have only just caught up.
  bool is_nearly_conclusive = false;
  bool awaits_scans = false;  // It may be, once some machines have read their disks.
  // Set if, by this machine's pledge, all that it may have lost is on machines that answered.
  std::optional<Pledge> pledge;
  // Set if it can have missed nothing, since all that are unaccounted for are leavers.
  std::optional<LeaverProof> leavers;
  bool have_most_answered = false;
  bool knows_of_clone = false;  // Some machine knows of a later boot of this one.
  // The absent retired machines, if nothing else keeps it from being conclusive.
  std::vector<MachineId> awaited_retired;
  // As in `Membership`, if most of this file's witnesses answered. Or else the earlier machines, if
  // most of this file's answered and most of those did not.
  MachineList rivals;
  // How many machines are missed that may never have started, if no other member is.
  std::size_t awaited_unstarted = 0;
  // The other members that answered.
  MachineList caught_up;
  MachineList catching_up;
  MachineList forgetful;        // Those that have lost part of their incarnation record.
  bool are_files_alike = true;  // Every machine that answered has this one's fleet file.
  // And the rest are too few to vouch under another, even with the original of a clone.
  bool is_file_settled = false;
  bool are_machines_agreed = false;  // And the same holds with the originals of two.
  // The members that have it on disk that this machine, which is retired, no longer matters.
  std::size_t done_with_retired = 0;
  std::size_t debtors = 0;  // Machines that have a version which this one should and does not.
};

class SurveyUser {
 public:
  virtual ~SurveyUser() = default;
  virtual void on_survey(const Survey& survey) = 0;
  // False only if the witnesses would know of a start of that machine, and none has told of one.
  [[nodiscard]] virtual bool may_have_run(MachineId machine) const = 0;
};

class Surveys final : Requester {
 public:
  Surveys(Context& context, Requests& requests, const Placement& placement, Membership& membership,
          Floors& floors, SurveyUser& user)
      : context_(context),
        requests_(requests),
        kind_(requests.enrol(*this)),
        placement_(placement),
        membership_(membership),
        floors_(floors),
        user_(user) {}

  // These return the number of a survey that has not yet begun. It, or a later one, will answer.
  std::uint64_t request(WorkerId subject);
  std::uint64_t request_debtors(std::uint64_t setbacks);
  // Whether some version may have one of its copies only on that retired machine.
  [[nodiscard]] bool is_unaccounted_for(const MachineEntry& machine) const {
    return machine.retired && !floors_.accounted_for().contains(machine.id);
  }
  // Call each turn, and `tick` each tick.
  void serve();
  void tick();

  void on_answer(MachineId machine, Reader& in);

 private:
  enum class Standing : std::uint8_t {
    unasked,
    asked,
    caught_up,
    in_doubt,
    catching_up,
    blind,
    away
  };

  Written write(const Request& request, Session& session) override;
  void on_timeout(const Request& request) override { settle(request.machine, Standing::away); }
  void begin();
  void settle(MachineId machine, Standing standing);
  void finish();
  [[nodiscard]] Standing standing_of(MachineId machine) const {
    return machine < standings_.size() ? standings_[machine] : Standing::away;
  }
  // This machine's floors may be seconds behind the witnesses'.
  [[nodiscard]] bool may_have_run(MachineId machine) const {
    return user_.may_have_run(machine) || strangers_.contains(machine);
  }
  [[nodiscard]] std::size_t count_strangers() const;
  [[nodiscard]] bool would_witnesses_remember() const;
  void judge(Survey& survey) const;
  void note_pledge(Pledge pledge, bool is_inherited);
  [[nodiscard]] bool does_pledge_cover(std::span<const MachineId> missing) const;

  Context& context_;
  Requests& requests_;
  Requests::Kind kind_;
  const Placement& placement_;
  Membership& membership_;
  Floors& floors_;
  SurveyUser& user_;

  std::optional<Survey> next_;
  bool next_asks_for_debts_ = false;
  std::uint64_t setbacks_ = 0;
  std::optional<Survey> running_;
  SurveyQuestion question_;
  std::uint64_t numbers_ = 0;
  Time began_at_ = 0;
  std::uint64_t digest_ = 0;         // Of the fleet file at that time.
  std::vector<Standing> standings_;  // By machine.
  std::size_t most_machines_ = 0;    // In any fleet file that an answer came from.
  std::size_t fewest_copies_ = 0;    // That a save takes under any of those files.
  MachineList want_no_more_;         // Copies than this machine's file does.
  MachineList strangers_;            // Named by answers, and perhaps not in this machine's file.
  WitnessSets witness_sets_;         // Likewise named by answers.
  std::vector<bool> is_boot_known_;  // By machine.
  bool is_any_scanning_ = false;
  MachineList retired_at_start_;
  std::optional<Pledge> pledge_;  // What every answer so far has of this machine's.
  std::map<MachineId, LeaverAnswer> leaver_answers_;
  bool is_pledge_inherited_ = false;
  bool has_copy_moved_ = false;
  bool is_any_copy_lacking_ = false;
};

}  // namespace hearsay
