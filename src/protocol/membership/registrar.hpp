// Rules on what this machine's processes apply for: that a worker join here, or retire.
//
// No join evicts a worker that is heard to run elsewhere, or is about to. Unless it takes over, it
// moves none that its machine could not release. So one that is refused has changed nothing.
#pragma once

#include "ipc/applications.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/membership/applicants.hpp"
#include "protocol/record/record_service.hpp"
#include "protocol/state/retirements.hpp"

namespace hearsay {

class Registrar {
 public:
  Registrar(Context& context, RecordService& record, const Routes& routes, const Roster& roster,
            Retirements& retirements)
      : context_(context),
        record_(record),
        routes_(routes),
        roster_(roster),
        retirements_(retirements) {}

  Result<> open();
  // Call in each turn, before the record's own work.
  void update();

 private:
  // Nothing if the record is already as the form wishes. `timed_out` if it is too soon to say.
  using Step = Result<std::optional<RecordChange>>;
  using Rule = std::function<void(const Result<>&)>;

  void grant_once_lasting(EntryNumber entry, Time deadline, const Rule& rule);
  [[nodiscard]] EntryNumber entry_that_fulfils(const ApplicationForm& form) const;
  void take_up(ApplicationPlace& place, const ApplicationForm& form, Step step);
  [[nodiscard]] Step step_for(const ApplicationForm& form);
  [[nodiscard]] Step add(const ApplicationForm& form) const;
  void follow_touch();
  // Whether this agent would have heard that machine by now, if it ran and were not cut off.
  [[nodiscard]] bool would_have_heard(MachineId machine) const;
  [[nodiscard]] Result<> check_has_gone(const RecordedMachine& home) const;
  [[nodiscard]] bool is_about_to_start(const RecordedWorker& worker) const;
  [[nodiscard]] Step move(const RecordedWorker& worker, const ApplicationForm& form) const;
  [[nodiscard]] Step retire(const RecordedWorker* worker, const ApplicationForm& form) const;
  [[nodiscard]] bool is_first_incarnation(const RecordedWorker& worker) const;
  [[nodiscard]] Result<> check_write_off(const std::string& name) const;
  [[nodiscard]] Result<> check_is_only_founding() const;
  [[nodiscard]] Result<> check_may_lack_entries() const;
  [[nodiscard]] Step enter_group(const RecordedWorker* worker, const std::string& group) const;
  [[nodiscard]] Step leave_group(const RecordedWorker* worker, const ApplicationForm& form) const;
  [[nodiscard]] Step finalize(Time began);
  void ask_levels();
  [[nodiscard]] Result<> check_is_current(const RecordedWorker* worker,
                                          const ApplicationForm& form) const;
  [[nodiscard]] Result<> check_warrant(const ApplicationForm& form, std::string_view deed) const;
  [[nodiscard]] bool only_sends(WorkerId worker) const;
  [[nodiscard]] Step give_up_room(const RecordedWorker* worker, const ApplicationForm& form) const;
  [[nodiscard]] Step expect_absence();
  void end_absence();
  void end_drains();
  [[nodiscard]] Result<> check_room() const;

  Context& context_;
  RecordService& record_;
  const Routes& routes_;
  const Roster& roster_;
  Retirements& retirements_;
  Applicants applicants_{context_, record_, roster_};
  ApplicationBoard* board_ = nullptr;
  std::uint64_t posted_ = 0;
  std::array<std::uint64_t, std::tuple_size_v<decltype(ApplicationBoard::places)>> taken_{};
  std::size_t arrivals_ = 0;  // Those that are proposed.
  std::size_t returns_ = 0;   // Likewise, the ends of drains.
  // A worker that was placed by the first of these entries has had the time to start.
  EntryNumber old_entry_ = 0;
  EntryNumber sampled_entry_ = 0;
  Time sampled_at_ = kLongAgo;
  Time reviewed_at_ = kLongAgo;
  Time listening_since_ = kEndOfTime;  // In touch, but for moments.
  Time in_touch_at_ = kLongAgo;
  Time in_touch_since_ = kEndOfTime;  // With enough witnesses.
  Time touch_followed_at_ = kLongAgo;
  Time stops_by_ = kLongAgo;         // Until then, its word that it may stay away stands.
  Time levels_asked_at_ = kLongAgo;  // When it proposed the last `AskLevels` that was made.
  bool is_any_put_off_ = false;
  bool is_asking_levels_ = false;
};

}  // namespace hearsay
