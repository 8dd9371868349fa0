#include "bench/lone_agent/script/scripted_rows.hpp"

#include "protocol/holders/cue.hpp"

namespace hearsay::lone {
namespace {

using Form = RowReport::Form;
constexpr std::size_t kTicksPerCut = 8;
constexpr WorkerId kLandmarkSource = 0;

}  // namespace

RowOwner ScriptedRows::present_owner(WorkerId id) const {
  const ScriptedWorker& worker = cast_.workers[id];
  return {id, worker.life.incarnation, worker.event, row_version(1, ticks_), cast_.context.now};
}

void ScriptedRows::publish(MachineId machine, Form form, std::uint64_t landmark) {
  cast_.speak_as(machine);
  const std::uint64_t sequence = ++reporters_[machine].sequence;
  for (Link* link : neighbours_.subscribed_to(machine)) {
    put_record(link->control, Record::row_report, [&] {
      put_report_head(cast_.context, link->control, sequence, form, owners_);
      if (landmark != 0) link->control.fixed(landmark);
      if (form == Form::landmark) link->report_writer.write_row(knowledge_.common(), link->control);
    });
  }
}

void ScriptedRows::offer_landmark() {
  spread_ = std::exchange(offered_, knowledge_.common_version());
  if (offered_ == spread_) return;
  owners_ = {reported_[kLandmarkSource] = present_owner(kLandmarkSource)};
  publish(cast_.workers[kLandmarkSource].life.machine, Form::landmark, offered_);
}

void ScriptedRows::cut(MachineId machine) {
  const Time now = cast_.context.now;
  const AnswerTuning& tuning = cast_.context.tuning.answers;
  const std::vector<WorkerId>& workers = cast_.machines[machine].workers;
  Schedule& schedule = reporters_[machine];
  const bool are_all_due = schedule.passed != spread_ &&
                           (!cast_.is_loaded || is_new_period(schedule.passed_at, now,
                                                              tuning.report_gap_for_all, machine));
  if (are_all_due) schedule = {schedule.sequence, spread_, now, now};
  owners_.clear();
  for (const WorkerId id : workers) {
    if (are_all_due || reported_[id].incarnation != cast_.workers[id].life.incarnation)
      owners_.push_back(reported_[id] = present_owner(id));
  }
  if (!owners_.empty()) return publish(machine, Form::passed_landmark, spread_);
  if (cast_.is_loaded || workers.empty() || now - schedule.listed_at < tuning.inventory_gap) return;
  schedule.listed_at = now;
  for (const WorkerId id : workers) owners_.emplace_back(reported_[id]).as_of = now;
  publish(machine, Form::inventory, 0);
}

void ScriptedRows::tick() {
  if (cast_.options.fault == Fault::no_rows) return;
  const std::size_t turn = ++ticks_ % kTicksPerCut;
  if (turn == 0) offer_landmark();
  for (std::size_t machine = turn; spread_ != 0 && machine < reporters_.size();
       machine += kTicksPerCut)
    cut(static_cast<MachineId>(machine));
}

void ScriptedRows::put_repair(const Ask& ask, Lane& lane) const {
  if (cast_.options.fault == Fault::no_rows) return;
  if (cast_.workers[ask.key].life.machine != cast_.context.self)
    return put_owners(cast_.context, lane.out, {});
  const RowOwner owner = present_owner(ask.key);
  put_owners(cast_.context, lane.out, {&owner, 1});
  if (owner.version != ask.held) lane.writer.write_row(knowledge_.common(), lane.out);
}

}  // namespace hearsay::lone
