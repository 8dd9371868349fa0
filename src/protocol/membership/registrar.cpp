#include "protocol/membership/registrar.hpp"

#include <fmt/core.h>

#include "ipc/desks.hpp"
#include "protocol/membership/rulings.hpp"

namespace hearsay {
namespace {

void give_ruling(ApplicationPlace& place, std::uint64_t checksum, const Result<>& ruling) {
  if (place.asked.load() != checksum) return;
  place.refusal = ruling ? Errc{} : ruling.error().code;
  place.reason = decltype(place.reason)(ruling ? "" : ruling.error().detail);
  place.answered.store(checksum);
}

}  // namespace

Result<> Registrar::open() {
  const StateGeometry& geometry = context_.plan.geometry.state;
  return context_.host.map_state(geometry.desks_bytes()).map([&](std::byte* memory) {
    board_ = &Desks{memory, geometry}.header().applications;
  });
}

Result<> Registrar::check_room() const {
  const std::size_t workers = record_.current().machines.find(context_.self)->workers;
  return check_running(context_.census, workers + arrivals_ + 1, context_.plan.geometry);
}

Registrar::Step Registrar::add(const ApplicationForm& form) const {
  const FleetRecord& record = record_.current();
  AddWorker addition{{.joined = true,
                      .name = form.name.text(),
                      .machine = context_.self,
                      .group = GroupName(form.group.text())},
                     true};
  const ViewHeader& view = *context_.view.header;
  for (const Latch<Permit>& permit : std::span(view.permits).first(view.residents.load())) {
    const RecordedWorker* last = record.workers.find(WorkerId{permit.load().worker});
    if (last != nullptr && last->retired) addition.avoided.push_back(last->id);
  }
  if (record.next_worker_id(addition.worker, addition.avoided) >= context_.plan.max_columns) {
    return fail(Errc::bad_config,
                fmt::format("worker_memory and agent_memory have room for only {} worker ids",
                            context_.plan.max_columns));
  }
  return check_room().map([&] { return std::optional<RecordChange>(std::move(addition)); });
}

// Its incarnations can count no further move. It is removed, as after an absence, to be added anew.
Registrar::Step Registrar::give_up_id(const RecordedWorker& worker) const {
  if (worker.set.term != 0) {
    return fail(Errc::bad_config,
                fmt::format("its id has no moves left: fetch its state, run `hearsay fleet retire "
                            "worker {}`, join, and publish that state",
                            worker.name));
  }
  return add({.name = FixedText<64>(worker.name)}).map([&](const auto&) {
    return std::optional<RecordChange>(RetireWorker{worker.id, worker.revision, 0});
  });
}

Registrar::Step Registrar::move(const RecordedWorker& worker, bool takes_over) const {
  const FleetRecord& record = record_.current();
  const RecordedMachine& home =
      *record.machines.find(record.is_held(worker) ? *worker.held_by : worker.machine);
  const bool is_heard = home.id == context_.self || roster_.is_reachable(home.id);
  if (!takes_over && !home.written_off) {
    if (!is_heard) {
      return fail(Errc::no_agent,
                  fmt::format("it may still be open on machine {}, which is unheard: reconnect "
                              "that, or once it is off, open with take_over",
                              home.name));
    }
    const Life life = worker.id < context_.columns ? context_.view.life(worker.id) : Life();
    const bool has_started =
        life.incarnation != 0 && !context_.stays.is_over(worker.id, life.incarnation);
    if (has_started ? life.phase == Phase::running : worker.revision > old_entry_)
      return fail(Errc::name_in_use, "it is already running on machine " + home.name);
  }
  if (worker.moves == kMaxMoves && worker.joined) return give_up_id(worker);
  EditWorker edit{worker.revision, worker.as_listed(), takes_over};
  edit.worker.machine = context_.self;
  ++edit.worker.moves;
  return check_room().map([&] { return std::optional<RecordChange>(std::move(edit)); });
}

Result<> Registrar::check_is_current(const RecordedWorker* worker, Incarnation incarnation) const {
  const bool is_here = worker != nullptr && !worker->retired && worker->machine == context_.self;
  const Latch<Permit>* permit = is_here ? context_.view.permit(worker->id) : nullptr;
  if (permit != nullptr && permit->load().incarnation == incarnation) return {};
  return fail(Errc::evicted, "it has moved, retired or started again");
}

Registrar::Step Registrar::retire(const RecordedWorker* worker, Incarnation incarnation) const {
  if (worker == nullptr || worker->retired) return std::nullopt;
  if (const Result<> current = check_is_current(worker, incarnation); !current)
    return fail(current.error());
  return RetireWorker{worker->id, worker->revision, worker->set.term};
}

// This comes before the open. If that is bound to fail, the worker must stay as it is.
Registrar::Step Registrar::enter_group(const RecordedWorker* worker,
                                       const std::string& group) const {
  if (worker == nullptr || worker->retired || worker->machine != context_.self)
    return fail(Errc::no_agent, "it is not on this machine");
  if (worker->group.text() == group) return std::nullopt;
  const Latch<Permit>* permit = context_.view.permit(worker->id);
  if (permit != nullptr && permit->load().phase == Phase::running)
    return fail(Errc::name_in_use, "it is already running");
  EditWorker edit{worker->revision, worker->as_listed()};
  edit.worker.group = GroupName(group);
  ++edit.worker.edits;
  return edit;
}

Registrar::Step Registrar::leave_group(const RecordedWorker* worker,
                                       Incarnation incarnation) const {
  if (const Result<> current = check_is_current(worker, incarnation); !current)
    return fail(current.error());
  if (worker->group.empty()) return fail(Errc::invalid_argument, "it is in none");
  if (worker->drainer == incarnation) return std::nullopt;
  EditWorker edit{worker->revision, worker->as_listed()};
  edit.worker.drainer = incarnation;
  return edit;
}

// A worker is back in its group once it has started again. Its `open` does not ask for that: a
// restart must need no witnesses, and a leave that timed out may be decided after the restart.
void Registrar::end_drains() {
  if (returns_ != 0 || !check_can_propose(record_) || !record_.hears_enough_witnesses()) return;
  const ViewHeader& view = *context_.view.header;
  for (const Latch<Permit>& latch : std::span(view.permits).first(view.residents.load())) {
    const Permit permit = latch.load();
    const RecordedWorker* worker = record_.current().workers.find(WorkerId{permit.worker});
    if (permit.phase != Phase::running || worker == nullptr || worker->retired ||
        worker->drainer == 0 || worker->drainer >= permit.incarnation)
      continue;
    EditWorker edit{worker->revision, worker->as_listed()};
    edit.worker.drainer = 0;
    ++returns_;
    record_.propose(std::move(edit), context_.now + ApplicationBoard::kRulingTime,
                    [this](const ChangeOutcome&) { --returns_; });
  }
}

// One that is unheard may have gone back to its earlier release.
Registrar::Step Registrar::finalize() const {
  const FleetRecord& record = record_.current();
  const auto is_ahead = [&](const RecordedMachine& one) {
    return !one.retired && one.newest_level > record.level;
  };
  if (context_.tuning.record.levels.newest == record.level &&
      std::ranges::none_of(record.machines, is_ahead))
    return std::nullopt;
  for (const RecordedMachine& machine : record.machines) {
    if (!machine.retired && machine.id != context_.self && !roster_.is_reachable(machine.id))
      return fail(Errc::no_agent,
                  "machine " + machine.name + " is unheard: start it, or retire it");
  }
  return RaiseLevel{static_cast<Level>(record.level + 1)};
}

Registrar::Step Registrar::step_for(const ApplicationForm& form) const {
  using Wish = ApplicationForm::Wish;
  if (form.wish > ApplicationForm::kLastWish)
    return fail(Errc::incompatible, "the agent is older than this library: upgrade it");
  if (const Result<> able = check_can_propose(record_); !able) return fail(able.error());
  if (form.wish == Wish::finalize) return finalize();
  const std::string name = form.name.text();
  const RecordedWorker* worker = record_.current().workers.find(name);
  if (form.wish == Wish::retire) return retire(worker, form.incarnation);
  if (form.wish == Wish::leave_group) return leave_group(worker, form.incarnation);
  if (form.wish == Wish::enter_group) return enter_group(worker, form.group.text());
  const RecordedMachine* self = record_.current().machines.find(context_.self);
  if (self == nullptr) return fail(Errc::no_agent, "the fleet has not yet taken up this machine");
  if (self->retired) return fail(Errc::evicted, "this machine is leaving the fleet");
  if (worker == nullptr || (worker->retired && worker->joined)) return add(form);
  if (worker->retired)
    return fail(Errc::unknown_worker, "it is retired, and a fleet file's names are not reused");
  if (worker->machine == context_.self) return std::nullopt;
  return move(*worker, form.wish == Wish::take_over);
}

void Registrar::ask_again(const ApplicationPlace& place) {
  taken_[static_cast<std::size_t>(&place - board_->places.data())] = 0;
  --posted_;
}

void Registrar::take_up(ApplicationPlace& place, const ApplicationForm& form) {
  const auto rule = [this, &place, checksum = form.checksum()](const Result<>& ruling) {
    give_ruling(place, checksum, ruling);
    context_.host.wake_desks();
  };
  Step step = step_for(form);
  if (!step || !*step) return rule(step.map([](const auto&) {}));
  if (!record_.hears_enough_witnesses()) return rule(ruling_on({}));
  const Time deadline = context_.now + ApplicationBoard::kRulingTime;
  if (form.wish == ApplicationForm::Wish::retire) {
    if (!retirements_.begin(
            *record_.current().workers.find(form.name.text()), deadline,
            [this, form](const RecordedWorker& worker, Stamp) {
              return retire(&worker, form.incarnation).has_value();
            },
            [rule](const ChangeOutcome& outcome) { rule(ruling_on(outcome)); }))
      rule(fail(Errc::no_agent, "the machines with its state cannot be asked now"));
    return;
  }
  const std::size_t arrives = form.wish <= ApplicationForm::Wish::take_over ? 1 : 0;
  arrivals_ += arrives;
  const bool has_next_step = std::holds_alternative<RetireWorker>(**step);
  record_.propose(std::move(**step), deadline, [=, this, &place](const ChangeOutcome& outcome) {
    arrivals_ -= arrives;
    if (has_next_step && ruling_on(outcome)) return ask_again(place);
    rule(ruling_on(outcome));
  });
}

void Registrar::update() {
  if (context_.now - sampled_at_ >= kSecond / 3) {
    sampled_at_ = context_.now;
    old_entry_ = std::exchange(sampled_entry_, record_.current().entry);
    end_drains();
  }
  if (const std::uint64_t posted = board_->posted.load(); std::exchange(posted_, posted) == posted)
    return;
  for (std::size_t index = 0; index < taken_.size(); ++index) {
    ApplicationPlace& place = board_->places[index];
    const std::uint64_t asked = place.asked.load();
    if (std::exchange(taken_[index], asked) == asked || place.answered.load() == asked) continue;
    const ApplicationForm form = place.form;
    if (form.checksum() == asked && context_.now < form.until) take_up(place, form);
  }
}

}  // namespace hearsay
