// Rules on what this machine's processes apply for: that a worker join here, or retire.
//
// A join never evicts a worker that is heard to run elsewhere, and moves none that its machine
// could not release, unless it takes over. So one that is refused has changed nothing.
#pragma once

#include "ipc/applications.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/record/record_service.hpp"
#include "protocol/state/retirements.hpp"

namespace hearsay {

class Registrar {
 public:
  Registrar(Context& context, RecordService& record, const Roster& roster, Retirements& retirements)
      : context_(context), record_(record), roster_(roster), retirements_(retirements) {}

  Result<> open();
  // Call in each turn, before the record's own work.
  void update();

 private:
  // Nothing if the record is already as the form wishes.
  using Step = Result<std::optional<RecordChange>>;

  void take_up(ApplicationPlace& place, const ApplicationForm& form);
  void ask_again(const ApplicationPlace& place);
  [[nodiscard]] Step step_for(const ApplicationForm& form) const;
  [[nodiscard]] Step add(const ApplicationForm& form) const;
  [[nodiscard]] Step give_up_id(const RecordedWorker& worker) const;
  [[nodiscard]] Step move(const RecordedWorker& worker, bool takes_over) const;
  [[nodiscard]] Step retire(const RecordedWorker* worker, Incarnation incarnation) const;
  [[nodiscard]] Step enter_group(const RecordedWorker* worker, const std::string& group) const;
  [[nodiscard]] Step leave_group(const RecordedWorker* worker, Incarnation incarnation) const;
  [[nodiscard]] Step finalize() const;
  [[nodiscard]] Result<> check_is_current(const RecordedWorker* worker,
                                          Incarnation incarnation) const;
  void end_drains();
  [[nodiscard]] Result<> check_room() const;

  Context& context_;
  RecordService& record_;
  const Roster& roster_;
  Retirements& retirements_;
  ApplicationBoard* board_ = nullptr;
  std::uint64_t posted_ = 0;
  std::array<std::uint64_t, std::tuple_size_v<decltype(ApplicationBoard::places)>> taken_{};
  std::size_t arrivals_ = 0;  // Those that are proposed.
  std::size_t returns_ = 0;   // Likewise, the ends of drains.
  // A worker that was placed by the first of these entries has had the time to start.
  EntryNumber old_entry_ = 0;
  EntryNumber sampled_entry_ = 0;
  Time sampled_at_ = kLongAgo;
};

}  // namespace hearsay
