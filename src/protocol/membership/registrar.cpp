#include "protocol/membership/registrar.hpp"

#include <fmt/chrono.h>

#include "fleet/namesakes.hpp"
#include "ipc/desks.hpp"
#include "protocol/membership/boot_room.hpp"
#include "protocol/membership/restoring.hpp"
#include "protocol/membership/rulings.hpp"
#include "protocol/record/write_offs.hpp"
#include "protocol/routing/routes.hpp"

namespace hearsay {
namespace {

// A machine may be unheard for so long while its agent restarts, and its workers run on.
constexpr Time kTakeOverAfter = 5 * kSecond;

void give_ruling(ApplicationPlace& place, std::uint64_t checksum, const Result<>& ruling) {
  if (place.asked.load() != checksum) return;
  place.refusal = ruling ? Errc{} : ruling.error().code;
  place.reason = decltype(place.reason)(ruling ? "" : ruling.error().detail);
  place.answered.store(checksum);
}

Time posted_at(const ApplicationForm& form) { return form.until - ApplicationBoard::kLease; }

std::optional<RecordChange> no_change() { return std::nullopt; }

bool is_meant(const RecordedWorker* worker, const ApplicationForm& form) {
  return worker != nullptr && !worker->retired &&
         (form.worker == ApplicationForm::kByName || form.worker == worker->public_id());
}

}  // namespace

Result<> Registrar::open() {
  const StateGeometry& geometry = context_.plan.geometry.state;
  return context_.host.map_state(geometry.desks_bytes()).map([&](std::byte* memory) {
    board_ = &Desks{memory, geometry}.header().applications;
  });
}

Result<> Registrar::check_room() const {
  const std::size_t workers =
      record_.current().machines.find(context_.self)->workers + arrivals_ + 1;
  const std::size_t for_logs = context_.logs_in_use.bytes_at(context_.now);
  return check_running(context_.census, workers, context_.plan.geometry, for_logs).and_then([&] {
    return check_boot_room(context_.fleet, context_.self, workers);
  });
}

Registrar::Step Registrar::add(const ApplicationForm& form) const {
  const FleetRecord& record = record_.current();
  AddWorker addition{{.joined = true,
                      .name = form.name.text(),
                      .machine = context_.self,
                      .group = GroupName(form.group.text())},
                     true};
  mark_joiner(addition.worker, record.entry / kLineageSpan, record.lineage, record.level);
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

Result<> Registrar::check_warrant(const ApplicationForm& form, std::string_view deed) const {
  if (context_.fleet.access.worker_group.empty() || context_.host.has_warrant(form.warrant()))
    return {};
  return fail(Errc::io, fmt::format("only the agent's user and root may {}", deed));
}

// Routes can outlast the start of a cut. What is proposed then may be decided once that has ended.
void Registrar::follow_touch() {
  touch_followed_at_ = context_.now;
  const MachineList& witnesses = record_.current().witnesses;
  const auto heard = std::ranges::count_if(witnesses, [&](MachineId one) {
    return roster_.heard_at(one) != 0 &&
           context_.now - roster_.heard_at(one) - roster_.transit(one) <
               context_.tuning.answers.late_news;
  });
  const bool is_in_touch =
      context_.ready() && 2 * heard >= std::ssize(witnesses) && record_.hears_enough_witnesses();
  in_touch_since_ = is_in_touch ? std::min(in_touch_since_, context_.now) : kEndOfTime;
  if (is_in_touch && context_.now - std::exchange(in_touch_at_, context_.now) > kHeardWithin)
    listening_since_ = context_.now;
}

// An agent that has just started, woken or been reconnected hears the witnesses before the others.
// It owes any machine as long a hearing as a settled agent gives. That will do if the link states
// also show that the machine has gone.
bool Registrar::would_have_heard(MachineId machine) const {
  const Time hearing = routes_.is_deserted(machine) ? kHeardWithin : kLeastListening;
  return roster_.as_of() == context_.now && in_touch_since_ <= context_.now - hearing;
}

Result<> Registrar::check_has_gone(const RecordedMachine& home) const {
  if (!would_have_heard(home.id)) {
    if (!record_.hears_enough_witnesses()) return ruling_on({});
    return fail(Errc::no_agent,
                fmt::format("the agent cannot tell yet whether machine {} runs", home.name));
  }
  const Time patience = std::min(kTakeOverAfter, context_.fleet.settings.delivery_timeout.count());
  if (std::max(roster_.heard_at(home.id) + roster_.transit(home.id), listening_since_) <=
      context_.now - patience)
    return {};
  return fail(Errc::no_agent,
              fmt::format("machine {} has not been unheard for {} ms yet, and may only be "
                          "restarting its agent",
                          home.name, patience / kMillisecond));
}

// For one that has not started in its present stay.
bool Registrar::is_about_to_start(const RecordedWorker& worker) const {
  return (worker.is_awaited || worker.revision > old_entry_) &&
         roster_.is_reachable(worker.machine) &&
         !record_.current().machines.find(worker.machine)->written_off;
}

Registrar::Step Registrar::move(const RecordedWorker& worker, const ApplicationForm& form) const {
  const FleetRecord& record = record_.current();
  const RecordedMachine& home =
      *record.machines.find(record.is_held(worker) ? *worker.held_by : worker.machine);
  const bool takes_over = form.wish == ApplicationForm::Wish::take_over;
  const bool is_heard = home.id == context_.self || roster_.is_reachable(home.id);
  const Life life = worker.id < context_.columns ? context_.view.life(worker.id) : Life();
  if (!home.written_off && !is_heard && !takes_over) {
    return fail(Errc::no_agent,
                fmt::format("it may still be open on machine {}, which is unheard: reconnect "
                            "that, or once it is off, open with take_over",
                            home.name));
  }
  if (!home.written_off && !is_heard) {
    if (const Result<> gone = check_has_gone(home); !gone) return fail(gone.error());
  }
  const bool has_started =
      life.incarnation != 0 && !context_.stays.is_over(worker.id, life.incarnation);
  if (!has_started && is_about_to_start(worker)) {
    return fail(Errc::timed_out,
                "it is about to start on machine " + record.machines.find(worker.machine)->name);
  }
  if (!home.written_off && is_heard) {
    const bool runs = has_started && life.phase == Phase::running;
    // A worker or a machine that has just died, or been cut off, still counts as heard.
    const Time heard_for = roster_.heard_at(home.id) + roster_.transit(home.id) - posted_at(form);
    if (runs && (!takes_over || heard_for > ApplicationBoard::kRulingTime / 2))
      return fail(Errc::name_in_use, "it is already running on machine " + home.name);
    if (runs || heard_for < 0)
      return fail(Errc::timed_out, "it may still be open on machine " + home.name);
  }
  if (!worker.joined && is_heard) {
    const Result<> allowed =
        check_warrant(form, "move a fleet file's worker from a machine that is heard");
    if (!allowed) return fail(allowed.error());
  }
  EditWorker edit{worker.revision, worker.as_listed(), takes_over && !is_heard, true};
  edit.worker.machine = context_.self;
  // A recovery may have lost an era that it has run in.
  edit.worker.moves = moves_after(worker.moves, era_of(life.incarnation));
  return check_room().map([&] { return std::optional<RecordChange>(std::move(edit)); });
}

Result<> Registrar::check_is_current(const RecordedWorker* worker,
                                     const ApplicationForm& form) const {
  const bool is_here = is_meant(worker, form) && worker->machine == context_.self;
  const Latch<Permit>* place = is_here ? context_.view.permit(worker->id) : nullptr;
  // The permit keeps its last incarnation while the worker is away, and after it has come back.
  if (const Permit permit = place != nullptr ? place->load() : Permit();
      permit.hosted && permit.stay == worker->moves && permit.incarnation == form.incarnation)
    return {};
  return fail(Errc::evicted, "it has moved, retired or started again");
}

Registrar::Step Registrar::retire(const RecordedWorker* worker, const ApplicationForm& form) const {
  if (!is_meant(worker, form)) return std::nullopt;
  if (const Result<> current = check_is_current(worker, form); !current)
    return fail(current.error());
  // Otherwise a take-over during any outage of its machine would be a way to delete its state.
  if (!worker->joined && worker->moves != 0) {
    const Result<> allowed = check_warrant(form, "retire a fleet file's worker that has moved");
    if (!allowed) return fail(allowed.error());
  }
  return RetireWorker{worker->id, worker->revision, worker->set.term};
}

// False if it cannot tell: a boot forgets the count of restarts.
bool Registrar::is_first_incarnation(const RecordedWorker& worker) const {
  const EntryNumber admitted = record_.current().machines.find(context_.self)->admitted;
  return worker.moves == worker.first_moves && !worker.is_restored && record_.is_named() &&
         admitted <= worker.added && context_.view.permit(worker.id)->load().restarts == 0;
}

Result<> Registrar::check_write_off(const std::string& name) const {
  const RecordedMachine* machine = record_.current().machines.find(name);
  if (machine == nullptr || machine->written_off) return {};
  const std::optional<std::string> loss = loss_by_write_off(record_.current(), machine->id);
  return loss ? fail(Errc::bad_config, *loss) : Result<>();
}

// Entries do not say which founding is the later. Each boot in that one is after any that the
// earlier still has of a machine which has gone over.
Result<> Registrar::check_is_only_founding() const {
  if (!record_.has_met_another_founding()) return {};
  std::uint64_t first = kEpochLimit;
  for (const RecordedMachine& machine : record_.current().machines) {
    if (machine.life.epoch != 0) first = std::min(first, machine.life.epoch);
  }
  return fail(Errc::superseded,
              fmt::format("the fleet was founded twice, and the oldest boot in this machine's "
                          "history was at {:%F %T} UTC",
                          fmt::gmtime(start_of_era(era_of(first)) / kSecond)));
}

// A machine that is heard has shown its history: it follows this one, or is a rival.
Result<> Registrar::check_may_lack_entries() const {
  const auto may_have_more = [&](const RecordedMachine& one) {
    return record_.current().may_lack_entries_of(one) && one.id != context_.self &&
           !roster_.is_reachable(one.id);
  };
  if (std::ranges::any_of(record_.current().machines, may_have_more)) return {};
  return fail(Errc::bad_config, "no machine can have a later record");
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
                                       const ApplicationForm& form) const {
  if (const Result<> current = check_is_current(worker, form); !current)
    return fail(current.error());
  if (worker->group.empty()) return fail(Errc::invalid_argument, "it is in none");
  if (worker->drainer == form.incarnation) return std::nullopt;
  EditWorker edit{worker->revision, worker->as_listed()};
  edit.worker.drainer = form.incarnation;
  return edit;
}

Registrar::Step Registrar::give_up_room(const RecordedWorker* worker,
                                        const ApplicationForm& form) const {
  if (!check_is_current(worker, form)) return std::nullopt;
  return hand_back(record_.current(), *worker, form.group.text(), context_.is_joinable);
}

Registrar::Step Registrar::expect_absence() {
  constexpr Time kLongestStop = 120 * kSecond;
  if (!record_.is_named()) return fail(Errc::no_agent, "this machine has yet to be admitted");
  const RecordedMachine& self = *record_.current().machines.find(context_.self);
  stops_by_ = context_.now + kLongestStop;
  if (self.may_stay_away) return std::nullopt;
  return ExpectAbsence{{self.id, self.admitted}, true};
}

// The machine has come back, or was not stopped after all.
void Registrar::end_absence() {
  const RecordedMachine* self = record_.current().machines.find(context_.self);
  if (context_.now < stops_by_ || !record_.is_named() || !self->may_stay_away) return;
  stops_by_ = context_.now + ApplicationBoard::kRulingTime;
  record_.propose(ExpectAbsence{{self->id, self->admitted}, false}, stops_by_, {});
}

bool Registrar::only_sends(WorkerId worker) const {
  const Result<std::byte*> memory = context_.host.map_mailbox(worker, sizeof(MailboxHeader));
  return memory && Mailbox(*memory, context_.plan.geometry).header->only_sends.load() != 0;
}

// A worker is back in its group once it has started again. Its `open` does not ask for that: a
// restart must need no witnesses, and a leave that timed out may be decided after the restart.
void Registrar::end_drains() {
  if (returns_ != 0 || !check_can_propose(record_) || !record_.hears_enough_witnesses()) return;
  const ViewHeader& view = *context_.view.header;
  for (const Latch<Permit>& latch : std::span(view.permits).first(view.residents.load())) {
    const Permit permit = latch.load();
    const RecordedWorker* worker = record_.current().workers.find(WorkerId{permit.worker});
    if (worker == nullptr || worker->retired || worker->drainer == 0 ||
        worker->drainer >= permit.incarnation || only_sends(worker->id))
      continue;
    EditWorker edit{worker->revision, worker->as_listed()};
    edit.worker.drainer = 0;
    ++returns_;
    record_.propose(std::move(edit), context_.now + ApplicationBoard::kRulingTime,
                    [this](const ChangeOutcome&) { --returns_; });
  }
}

void Registrar::ask_levels() {
  if (std::exchange(is_asking_levels_, true)) return;
  record_.propose(AskLevels(), context_.now + 5 * kSecond,
                  [this, at = context_.now](const ChangeOutcome& outcome) {
                    is_asking_levels_ = false;
                    if (outcome.kind == ChangeOutcome::Kind::made) levels_asked_at_ = at;
                  });
}

// What a machine said before the command began counts for nothing: it may have gone back since.
Registrar::Step Registrar::finalize(Time began) {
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
  if (levels_asked_at_ < began) {
    ask_levels();
    return fail(ruling_on({}).error());
  }
  // The level rises a step at a time. None is taken unless the last could be.
  const RaiseLevel raise{static_cast<Level>(record.level + 1)};
  const RaiseLevel last{std::max(raise.level, context_.tuning.record.levels.newest)};
  FleetRecord before_last = record;
  before_last.level = last.level - 1;
  if (const std::optional<ChangeRefusal> refusal = refusal_of(before_last, last))
    return fail(ruling_on({.kind = ChangeOutcome::Kind::refused, .refusal = *refusal}).error());
  return raise;
}

Registrar::Step Registrar::step_for(const ApplicationForm& form) {
  using Wish = ApplicationForm::Wish;
  if (form.wish > ApplicationForm::kLastWish)
    return fail(Errc::incompatible, "the agent is older than this library: upgrade it");
  if (form.wish == Wish::may_write_off) return check_write_off(form.group.text()).map(no_change);
  if (form.wish == Wish::may_recover)
    return check_is_only_founding()
        .and_then([&] { return check_may_lack_entries(); })
        .map(no_change);
  if (const Result<> able = check_can_propose(record_); !able) return fail(able.error());
  if (form.wish == Wish::finalize)
    return check_warrant(form, "finalize").and_then([&] { return finalize(form.began); });
  if (form.wish == Wish::discard) {
    return check_warrant(form, "discard saved state")
        .and_then([&] { return retirements_.discard_unclaimed(); })
        .map(no_change);
  }
  const std::string name = form.name.text();
  const RecordedWorker* worker = record_.current().workers.find(name);
  if (form.wish == Wish::expect_absence)
    return check_warrant(form, "announce a stop").and_then([&] { return expect_absence(); });
  if (form.wish == Wish::recognise) {
    if (worker == nullptr) return fail(Errc::unknown_worker);
    return check_was(record_.current(), *worker, form.worker, form.incarnation).map(no_change);
  }
  if (form.wish == Wish::hand_back)
    return check_warrant(form, "hand a worker back").and_then([&] {
      return give_up_room(worker, form);
    });
  if (form.wish == Wish::retire) return retire(worker, form);
  if (form.wish == Wish::leave_group) return leave_group(worker, form);
  if (form.wish == Wish::enter_group) return enter_group(worker, form.group.text());
  const RecordedMachine* self = record_.current().machines.find(context_.self);
  if (self == nullptr) return fail(Errc::no_agent, "the fleet has not yet taken up this machine");
  if (self->retired) return fail(Errc::evicted, "this machine is leaving the fleet");
  if (worker == nullptr || (worker->retired && worker->joined)) return add(form);
  if (worker->retired)
    return fail(Errc::unknown_worker, "it is retired, and a fleet file's names are not reused");
  if (worker->machine == context_.self) return std::nullopt;
  return move(*worker, form);
}

// Until the next is decided, an entry may be on the disks only as votes. After a power loss, those
// come back into force only with every witness.
void Registrar::grant_once_lasting(EntryNumber entry, Time deadline, const Rule& rule) {
  if (entry <= 1 || record_.current().entry > entry) return rule({});
  record_.propose(NoChange(), deadline,
                  [rule](const ChangeOutcome& outcome) { rule(ruling_on(outcome)); });
}

// For a form that is fulfilled already, as by an earlier one whose ruling came too late.
EntryNumber Registrar::entry_that_fulfils(const ApplicationForm& form) const {
  if (form.wish == ApplicationForm::Wish::recognise) return 0;
  if (form.wish == ApplicationForm::Wish::finalize)
    return levels_asked_at_ >= form.began ? record_.current().entry : 0;
  const RecordedWorker* worker = record_.current().workers.find(form.name.text());
  return worker != nullptr ? worker->revision : 0;
}

void Registrar::take_up(ApplicationPlace& place, const ApplicationForm& form, Step step) {
  const Rule rule = [this, &place, checksum = form.checksum()](const Result<>& ruling) {
    give_ruling(place, checksum, ruling);
    context_.host.wake_desks();
  };
  const Time deadline = context_.now + ApplicationBoard::kRulingTime;
  if (!step) return rule(fail(step.error()));
  if (!*step) return grant_once_lasting(entry_that_fulfils(form), deadline, rule);
  if (!record_.hears_enough_witnesses()) return rule(ruling_on({}));
  const std::size_t arrives = form.wish <= ApplicationForm::Wish::take_over ? 1 : 0;
  arrivals_ += arrives;
  const auto* raise = std::get_if<RaiseLevel>(&**step);
  const bool only_prepares =
      std::holds_alternative<AddMachine>(**step) ||
      (raise != nullptr && raise->level < context_.tuning.record.levels.newest);
  const auto done = [=, this](const ChangeOutcome& outcome) {
    arrivals_ -= arrives;
    if (outcome.kind != ChangeOutcome::Kind::made) return rule(ruling_on(outcome));
    // The applicant asks again.
    if (only_prepares) return rule(fail(Errc::no_agent, "only the first step has been taken yet"));
    grant_once_lasting(record_.current().entry, deadline, rule);
  };
  if (form.wish != ApplicationForm::Wish::retire)
    return record_.propose(std::move(**step), deadline, done);
  // Any member of the group can open any name, so that gives no right to what others have saved.
  // What is kept does not show who has, since a rewrite drops the earlier incarnations' versions.
  const auto allowed = std::make_shared<Result<>>();
  const auto consents = [=, this](const RecordedWorker& worker, const auto& found) {
    if (!retire(&worker, form)) return false;
    if (found.oldest != 0 && (found.oldest != form.incarnation || !is_first_incarnation(worker)))
      *allowed = check_warrant(form, "delete state that another incarnation may have saved");
    return allowed->has_value();
  };
  const auto end = [=](const ChangeOutcome& outcome) { *allowed ? done(outcome) : rule(*allowed); };
  if (!retirements_.begin(*record_.current().workers.find(form.name.text()), deadline, consents,
                          end))
    rule(fail(Errc::no_agent, "the machines with its state cannot be asked now"));
}

void Registrar::update() {
  if (context_.now - touch_followed_at_ >= kTick) follow_touch();
  // Below level 9 no machine says that an applicant has gone, so it is given longer.
  if (context_.now - sampled_at_ >= (context_.level >= kLevel9 ? kSecond / 3 : 2 * kSecond)) {
    sampled_at_ = context_.now;
    old_entry_ = std::exchange(sampled_entry_, record_.current().entry);
  }
  if (context_.now - reviewed_at_ >= kSecond / 3) {
    reviewed_at_ = context_.now;
    applicants_.review(*board_);
    end_drains();
    end_absence();
  }
  const std::uint64_t posted = board_->posted.load();
  if (!std::exchange(is_any_put_off_, false) && posted_ == posted) return;
  posted_ = posted;
  for (std::size_t index = 0; index < taken_.size(); ++index) {
    ApplicationPlace& place = board_->places[index];
    const std::uint64_t asked = place.asked.load();
    if (std::exchange(taken_[index], asked) == asked || place.answered.load() == asked) continue;
    const ApplicationForm form = place.form;
    if (form.checksum() != asked || context_.now >= form.until) continue;
    Step step = step_for(form);
    if (!step && step.error().code == Errc::timed_out) {
      if (std::abs(context_.now - posted_at(form)) < ApplicationBoard::kRulingTime) {
        taken_[index] = 0;
        is_any_put_off_ = true;
        continue;
      }
      step.error().code = Errc::no_agent;
    }
    take_up(place, form, std::move(step));
  }
}

}  // namespace hearsay
