// Workers that join, move and retire by applying to their agents.
#pragma once

#include "ipc/desks.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim {

// The file has only w0, on m0, and the first five machines are the witnesses.
template <std::size_t MachineCount>
class JoinedAmong : public SavedAmong<MachineCount> {
 protected:
  using SavedAmong<MachineCount>::rig;
  using Wish = ApplicationForm::Wish;
  // The column of the first worker to join.
  static constexpr WorkerId kJoiner = 1;

  const FleetRecord& record_of(std::size_t machine) {
    return rig.computers[machine].agent()->record().current();
  }
  Machines members_of(WorkerId worker, std::size_t asker = 0) {
    const std::span members = record_of(asker).workers.find(worker)->set.members();
    return {members.begin(), members.end()};
  }
  Result<> apply(std::size_t machine, const ApplicationForm& form) {
    Computer& computer = rig.computers[machine];
    const Desks desks{computer.state_file->base(), computer.view()->header->geometry.state};
    const auto application = Application::post(desks.header().applications, form, computer.now());
    computer.wake_agent();
    std::optional<Result<>> ruling;
    rig.run_until([&] { return ruling || (ruling = application->take_ruling()); }, 2 * kSecond);
    return ruling.value();
  }
  ApplicationForm form_of(Wish wish, std::string_view name, WorkerId open) {
    return {.wish = wish,
            .name = FixedText<64>(name),
            .incarnation = rig.endpoint(open).incarnation(),
            .worker = rig.endpoint(open).public_id()};
  }
  // Says whether it opens.
  bool joins(std::size_t machine, const std::string& name) {
    const auto is_here = [&] { return apply(machine, {Wish::join, FixedText<64>(name)}); };
    for (int tries = 0; tries < 50 && !is_here(); ++tries) rig.run_for(20 * kMillisecond);
    const WorkerId column = record_of(machine).workers.find(name)->id;
    if (rig.workers.size() <= column) rig.workers.resize(column + 1);
    return this->opens_on(column, machine);
  }
  void close(WorkerId worker) {
    rig.endpoint(worker).begin_close();
    rig.endpoint(worker).finish_close();
    rig.workers[worker].reset();
  }
  void make(std::size_t machine, const RecordChange& change, Time pause = kSecond) {
    Computer& computer = rig.computers[machine];
    computer.agent()->use_record(
        [&](RecordService& record) { record.propose(change, computer.now() + kSecond, {}); });
    rig.run_for(pause);
  }
  void retire(std::size_t machine, WorkerId worker) {
    rig.workers[worker].reset();
    const RecordedWorker& entry = *record_of(machine).workers.find(worker);
    make(machine, RetireWorker{worker, entry.revision, entry.set.term});
  }
  void let_columns_rest() { rig.run_for(rig.computers[0].tuning.record.id_rest + 5 * kSecond); }
  void restart_agent(std::size_t machine, Time downtime = 0) {
    rig.computers[machine].kill_agent();
    if (downtime != 0) rig.run_for(downtime);
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
};

}  // namespace hearsay::sim
