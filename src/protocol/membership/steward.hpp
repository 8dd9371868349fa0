// Stands between a machine's fleet file, the fleet record and the fleet that is in force.
//
// The machines and workers in force are the record's, and the file only proposes changes to those.
// Paths and settings are the file's. Until the fleet has a record, all of the file is in force.
#pragma once

#include "protocol/membership/file_changes.hpp"
#include "protocol/membership/fleet_in_force.hpp"
#include "protocol/membership/hand_edits.hpp"
#include "protocol/membership/verdicts.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay {

// The file's paths, settings and addresses, with the machines and workers of `members`. The machine
// `self` is always in it.
Fleet with_members(const Fleet& file, Fleet members, MachineId self);
Fleet members_of(const FleetRecord& record);

class Steward {
 public:
  Steward(Context& context, RecordService& record, Fleet file, std::uint64_t digest,
          Verdicts verdicts, FleetInForce::Follow follow);

  // Takes a changed file, or fails and changes nothing. The digest is that of its text.
  Result<> take_file(Fleet file, std::uint64_t digest);
  // Call in each turn, after the record's own work.
  void update();

  // Whether all that the file asks for is in force, or is refused.
  [[nodiscard]] bool has_judged_file() const { return !is_pending_ || is_before_record(); }
  // Whether a file was refused after it had been taken, or was contradicted and none has passed
  // since, or the record's fleet does not fit here.
  [[nodiscard]] bool is_refusing() const;
  // What the next agent must be given, if that has changed.
  std::optional<std::string> take_verdicts() { return verdicts_.take_news(); }

 private:
  void note_if_contradicted(const Fleet& file, std::uint64_t digest, const HandEdits& by_hand);
  [[nodiscard]] bool is_before_record() const;
  [[nodiscard]] bool is_record_usable() const;
  [[nodiscard]] Result<FileChanges> check(const Fleet& file, std::uint64_t digest,
                                          const HandEdits& by_hand) const;
  [[nodiscard]] Fleet wanted_fleet() const;
  [[nodiscard]] bool follow_entry(const RecordNews& news);
  void note_first_listed();
  void follow_record();
  [[nodiscard]] bool must_leave_to_witnesses(const std::vector<RecordChange>& changes) const;
  void put_off(std::string_view reason);
  void review_file();
  void list_moves();
  void note_taken_up();
  void explain_delay(const ChangeOutcome& outcome);

  Context& context_;
  RecordService& record_;
  FleetInForce in_force_;
  Fleet file_;              // Without workers once it is judged.
  std::uint64_t digest_;    // Of its text.
  bool is_pending_ = true;  // It is not yet judged.
  HandEdits by_hand_{file_};
  bool is_reload_ = false;
  bool has_refused_ = false;
  Verdicts verdicts_;
  bool is_last_given_ = true;  // Whether `file_` is.
  std::size_t proposals_ = 0;  // Those under way.
  Time review_at_ = 0;
  Time explain_at_ = 0;
  std::string put_off_for_;  // A new reason is told at once, since the last may no longer be true.
  Time remind_at_ = 0;       // Of that.
  std::string explained_;    // Why proposals last had to wait, if that named its cure.
  Time retry_at_ = kEndOfTime;  // Of following the record.
  bool is_behind_ = true;       // The record may have what is not in force.
};

}  // namespace hearsay
