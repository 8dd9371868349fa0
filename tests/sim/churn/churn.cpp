// A run in which machines and workers come and go by themselves, amid faults.
#include <list>
#include <ranges>

#include "sim/checks/drop_watch.hpp"
#include "sim/checks/shape.hpp"
#include "sim/churn/estate.hpp"
#include "sim/churn/tenant.hpp"
#include "sim/churn/usurper.hpp"
#include "sim/run/simulation.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kFaultsEnd = 25 * kSecond;

class Churn {
 public:
  Churn(std::uint64_t seed, bool late_stays)
      : estate_(seed, late_stays, annals.tally), has_usurper_(seed % 4 == 1) {
    if (Random own(~seed); own.one_in(3)) strands_at_ = own.between(2 * kSecond, 10 * kSecond);
  }

  void run();

  Annals annals;

 private:
  [[nodiscard]] bool is_listed(WorkerId id) const;
  Time any_duration() { return random_.spread(20 * kMillisecond, 8 * kSecond); }
  Computer& any_computer();
  void step_tenants();
  void add_tenant(const std::string& name);
  void check_one_home(const Tenant& opened) const;
  void retire(Tenant& tenant);
  void run_short_jobs(Tenant& client, Time until, Tenant* job);
  void change_workers();
  void change_machines();
  void isolate(const Computer& computer);
  void strike();
  void strike_disk();
  void strand_messages();
  void note_who_is_heard();
  void check_removals();
  void check_drops(const Computer& computer);
  Complaint unsettled();
  void require_delivery();
  void require_saves();
  void require_answers();

  Estate estate_;
  Random& random_ = estate_.site.timeline.random;
  std::list<Tenant> tenants_;
  std::set<std::string> taken_over_;
  std::set<MachineId> cloned_;  // A copy can release a worker that the other still runs.
  std::set<WorkerId> retiring_;
  std::set<WorkerId> removed_;               // For their absence.
  std::map<std::size_t, Time> troubled_at_;  // By computer.
  std::map<WorkerId, Time> heard_at_;        // When each was last open on one that had no trouble.
  const bool has_usurper_;
  Usurper usurper_{estate_, tenants_, troubled_at_, annals.tally};
  DropWatch drops_;
  std::size_t names_used_ = 0;
  Time strands_at_ = kEndOfTime;
  const Tenant* spared_ = nullptr;

 public:
  Timeline& timeline = estate_.site.timeline;
};

bool Churn::is_listed(WorkerId id) const {
  const RecordedWorker* worker = estate_.record().workers.find(WorkerId{column_of(id)});
  return worker != nullptr && worker->public_id() == id && !worker->retired;
}

Computer& Churn::any_computer() {
  const std::vector<Computer*> staying = estate_.staying();
  return staying.empty() ? estate_.site.computers.back() : *random_.pick(staying);
}

void Churn::step_tenants() {
  usurper_.step(has_usurper_ && timeline.now() < kFaultsEnd);
  for (Tenant& tenant : tenants_) {
    // Its supervisor can tell when a machine is off for good.
    const RecordedWorker* worker = estate_.record().workers.find(tenant.name());
    const bool is_stuck = worker != nullptr && !worker->retired && !tenant.is_open() &&
                          !estate_.runs(worker->held_by.value_or(worker->machine)) &&
                          random_.one_in(50);
    if (!tenant.is_over() && (is_stuck || estate_.is_scrapped(tenant.computer()))) {
      if (is_stuck) taken_over_.insert(tenant.name());
      tenant.move_to(any_computer(), is_stuck);
    }
    tenant.step();
  }
  note_who_is_heard();
  check_removals();
  timeline.after(random_.between(5, 30) * kMillisecond, [this] { step_tenants(); });
}

void Churn::check_one_home(const Tenant& opened) const {
  for (const Tenant& other : tenants_) {
    if (&other != &opened && other.is_open() && opened.is_open() && other.id() == opened.id() &&
        !taken_over_.contains(opened.name()) && !usurper_.has_taken(opened.name()) &&
        !cloned_.contains(other.computer().machine()) &&
        !cloned_.contains(opened.computer().machine()))
      violate("two homes", "{} is open twice", opened.name());
  }
}

void Churn::add_tenant(const std::string& name) {
  Tenant& tenant = tenants_.emplace_back(name, any_computer(), annals,
                                         [this](WorkerId id) { return is_listed(id); });
  tenant.on_open = [this](const Tenant& opened) { check_one_home(opened); };
}

void Churn::retire(Tenant& tenant) {
  timeline.trace("{} retires", tenant.name());
  retiring_.insert(tenant.id().value_or(0));
  tenant.retire();
}

// One after another, so that columns are reused again and again while the client has their
// messages.
void Churn::run_short_jobs(Tenant& client, Time until, Tenant* job) {
  if (timeline.now() >= until || !client.is_open()) return;
  if (job == nullptr || job->is_over()) {
    add_tenant(fmt::format("t{}", ++names_used_));
    job = &tenants_.back();
  } else if (job->is_open()) {
    std::ignore = job->send(client.id().value_or(0));
    std::ignore = client.send(job->id().value_or(0));
    if (random_.one_in(2)) retire(*job);
  }
  timeline.after(100 * kMillisecond, [=, this, &client] { run_short_jobs(client, until, job); });
}

void Churn::change_workers() {
  std::vector<Tenant*> living;
  for (Tenant& tenant : tenants_) {
    if (!tenant.is_over()) living.push_back(&tenant);
  }
  if (living.size() < 3 + random_.below(8)) {
    // An old name may be gone, or may still be running.
    const bool is_new = tenants_.empty() || !random_.one_in(5);
    return add_tenant(is_new ? fmt::format("t{}", ++names_used_) : random_.pick(tenants_).name());
  }
  Tenant& tenant = *random_.pick(living);
  if (&tenant == spared_) return;
  switch (random_.below(9)) {
    case 0:
      return tenant.end(random_.one_in(2));
    case 1:
    case 2:
      return tenant.move_to(any_computer(), false);
    case 3:
      return tenant.abandon();
    case 4:
      (random_.one_in(2) ? tenant.reads_from : tenant.reads_outcomes_from) =
          timeline.now() + any_duration();
      return;
    default:
      if (!tenant.is_open()) return;
      if (!random_.one_in(20)) return retire(tenant);
      tenant.pauses_with_next = tenant.reads_outcomes_from = timeline.now() + 6 * kSecond;
      return run_short_jobs(tenant, tenant.pauses_with_next, nullptr);
  }
}

void Churn::change_machines() {
  const std::size_t count = estate_.staying().size();
  if (count < std::max<std::size_t>(estate_.least_machines, 1 + random_.below(9)))
    return estate_.add_machine();
  // Two that die together could take the record with them.
  if (estate_.unsettled() || count == estate_.least_machines) return;
  Computer& computer = any_computer();
  if (count >= 5 && !computer.given_record.empty() && random_.one_in(2) &&
      estate_.may_lose_disk_of(computer)) {
    timeline.trace("c{} dies for good", computer.index());
    return estate_.scrap(computer);
  }
  for (auto left = 1 + random_.below(std::min(count / 2, count - estate_.least_machines)); left > 0;
       --left) {
    Computer& leaver = any_computer();
    timeline.trace("c{} is to leave", leaver.index());
    estate_.order_to_leave(leaver);
  }
}

void Churn::isolate(const Computer& computer) {
  std::vector<const Computer*> others;
  others.reserve(estate_.site.computers.size());
  for (const Computer& other : estate_.site.computers) others.push_back(&other);
  const auto change = [this, &computer, others](int by) {
    annals.cut(computer.index(), by);
    for (const Computer* other : others) {
      estate_.site.network.path(computer.station, other->station).cuts += by;
      estate_.site.network.path(other->station, computer.station).cuts += by;
    }
  };
  change(1);
  timeline.after(any_duration(), [=] { change(-1); });
}

void Churn::strike_disk() {
  Computer& computer = any_computer();
  if (!computer.station.powered || !estate_.may_lose_disk_of(computer)) return;
  if (!random_.one_in(3)) return estate_.lose_disk(computer, any_duration());
  cloned_.insert(computer.machine());
  estate_.clone(computer, any_duration());
  if (random_.one_in(2)) isolate(computer);
}

// An agent dies with messages that are unsent or unanswered. Their senders go on elsewhere and
// retire. It stays down until their columns may have gone to others, and their reader stays too.
void Churn::strand_messages() {
  std::vector<Tenant*> open;
  for (Tenant& tenant : tenants_) {
    if (tenant.is_open() && tenant.computer().serving()) open.push_back(&tenant);
  }
  if (open.empty()) return;
  Tenant& reader = *random_.pick(open);
  Computer& computer = random_.pick(open)->computer();
  if (&computer == &reader.computer()) return;
  timeline.trace("c{} strands its messages for {}", computer.index(), reader.name());
  strands_at_ = timeline.now() + 5 * kSecond;
  spared_ = &reader;
  std::erase_if(open, [&](const Tenant* one) { return &one->computer() != &computer; });
  for (Tenant* sender : open) std::ignore = sender->send(reader.id().value_or(0));
  timeline.run_for(random_.spread(100 * kMicrosecond, 2 * kMillisecond));
  computer.kill_agent();
  for (Tenant* sender : open) {
    taken_over_.insert(sender->name());
    sender->move_to(reader.computer(), true);
    timeline.after(1500 * kMillisecond, [this, sender, &reader] {
      if (!sender->is_open()) return;
      std::ignore = sender->send(reader.id().value_or(0));
      retire(*sender);
    });
  }
  estate_.start_agent(computer, random_.between(3, 5) * kSecond);
}

void Churn::strike() {
  if (estate_.loses_disks && random_.one_in(2)) return strike_disk();
  Computer& computer = random_.pick(estate_.site.computers);
  if (!computer.station.powered) return;
  const auto kind = random_.below(4);
  timeline.trace("c{} is struck by fault {}", computer.index(), kind);
  switch (kind) {
    case 0:
      computer.kill_agent();
      return estate_.start_agent(computer, any_duration());
    case 1:
      estate_.cut_power(computer);
      return timeline.after(any_duration(), [this, &computer] { estate_.restore_power(computer); });
    case 2:
      computer.pause_agent(true);
      return timeline.after(any_duration(), [&computer] { computer.pause_agent(false); });
    default:
      return isolate(computer);
  }
}

void Churn::note_who_is_heard() {
  for (const Computer& computer : estate_.site.computers) {
    if (!computer.serving() || annals.is_cut_off(computer.index()) ||
        cloned_.contains(computer.machine()))
      troubled_at_[computer.index()] = timeline.now();
  }
  for (const Tenant& tenant : tenants_) {
    if (tenant.is_open() && timeline.now() - troubled_at_[tenant.computer().index()] > 2 * kSecond)
      heard_at_[tenant.id().value_or(0)] = timeline.now();
  }
}

void Churn::check_removals() {
  const Settings& settings = estate_.settings;
  for (const auto& [id, name] : annals.names()) {
    if (retiring_.contains(id) || is_listed(id) || !removed_.insert(id).second) continue;
    ++annals.tally.removals;
    const Time away = timeline.now() - heard_at_[id];
    if (annals.saved_of(id).known()) {
      const Time age = std::min(away, timeline.now() - annals.published_at(id));
      if (age < settings.state_retention.value_or(Duration::max()).count())
        violate("lost state", "{} was removed with its state after {:.3f} s", name, seconds(age));
    }
    if (away < settings.remove_after.count())
      violate("removed", "{} was away for only {:.3f} s", name, seconds(away));
  }
}

void Churn::check_drops(const Computer& computer) {
  for (const WorkerId column : drops_.after_step(computer)) {
    const RecordedWorker* worker = estate_.record().workers.find(column);
    if (worker == nullptr || worker->retired) continue;
    const Stamp saved = annals.saved_of(worker->public_id());
    if (!saved.known()) continue;
    const std::size_t lost = std::ranges::count_if(estate_.disks_lost_at, [&](Time at) {
      return at >= annals.published_at(worker->public_id());
    });
    const std::size_t disks = count_synced(estate_.site, column, saved);
    if (disks + lost < std::min(kSetSize, estate_.fewest_in_service))
      violate("dropped state", "c{} leaves {} on {} disks", computer.index(), worker->name, disks);
  }
}

Complaint Churn::unsettled() {
  if (Complaint complaint = estate_.unsettled()) return complaint;
  std::map<std::string, bool> is_open;
  for (const Tenant& tenant : tenants_) {
    if (!tenant.is_over())
      is_open[tenant.name()] |= tenant.is_open() && is_listed(tenant.id().value_or(0));
  }
  for (const Tenant& tenant : tenants_) {
    if (!tenant.is_over() && !is_open[tenant.name()]) return tenant.describe();
  }
  for (const RecordedWorker& worker : estate_.record().workers) {
    if (!worker.retired && !is_open.contains(worker.name) &&
        (worker.set.term == 0 || estate_.settings.state_retention))
      return worker.name + " is never removed";
  }
  return std::nullopt;
}

void Churn::require_delivery() {
  std::vector<MessageId> sent;
  for (Tenant& sender : tenants_) {
    for (const Tenant& receiver : tenants_) {
      if (!sender.is_open() || !receiver.is_open()) continue;
      const Result<MessageId> id = sender.send(receiver.id().value_or(0));
      if (!id) violate("progress", "{} cannot send to {}", sender.name(), receiver.name());
      sent.push_back(*id);
    }
  }
  timeline.run_for(kSecond);
  for (const MessageId& id : sent) {
    if (!annals.was_received(id))
      violate("progress", "nothing gets from {:#x} to {:#x}", id.sender, id.receiver);
  }
}

void Churn::require_saves() {
  const Time asked_at = timeline.now();
  for (const Tenant& tenant : tenants_) {
    const auto has_saved = [&] { return !tenant.is_open() || tenant.unsaved_since() > asked_at; };
    if (!timeline.run_until(has_saved, asked_at + 3 * kSecond - timeline.now(), 100 * kMillisecond))
      violate("unsaved state", "{} cannot save", tenant.name());
  }
}

// The fleet is calm, so every answer must be reliable, and have what was known two seconds before.
void Churn::require_answers() {
  std::map<WorkerId, Tenant*> open;
  for (Tenant& tenant : tenants_) {
    if (tenant.is_open()) open[tenant.id().value_or(0)] = &tenant;
  }
  std::map<std::pair<WorkerId, WorkerId>, Stamp> best;  // By asker and subject.
  for (const auto& [holder, tenant] : open) {
    for (const WorkerId asker : std::views::keys(open)) {
      for (const WorkerId subject : std::views::keys(open)) {
        if (holder != asker && holder != subject)
          best[{asker, subject}] = std::max(best[{asker, subject}], tenant->knows(subject));
      }
    }
  }
  timeline.run_for(2 * kSecond);
  for (const auto& [question, stamp] : best) {
    const auto [asker, subject] = question;
    const Freshest answer = open[asker]->freshest(subject);
    ++annals.tally.calm_answers;
    if (!answer.coverage.reliable)
      violate("unreliable", "{:#x} is in doubt about {:#x}: {}", asker, subject,
              name(answer.coverage.doubt));
    if ((answer.holders.count != 0 ? answer.holders.entries[0].stamp : Stamp{}) < stamp)
      violate("stale freshest", "{:#x} is not told the best holder of {:#x}", asker, subject);
  }
  for (const auto& [asker, tenant] : open) {
    tenant->require_outcomes();
    const Silent answer = tenant->silent();
    if (!answer.coverage.reliable) violate("unreliable", "{:#x} cannot tell who is silent", asker);
    for (const Presence& one : answer.workers) {
      if (open.contains(one.worker))
        violate("false flag", "{:#x} is told that {:#x} is silent", asker, one.worker);
    }
  }
}

void Churn::run() {
  const std::size_t founders = estate_.site.computers.size();
  estate_.before_power_loss = [this](const Computer& computer) {
    for (Tenant& tenant : tenants_) {
      if (&tenant.computer() == &computer) tenant.end(false);
    }
  };
  estate_.after_step = [this](const Computer& computer) { check_drops(computer); };
  step_tenants();
  const auto calm = random_.pick<std::uint64_t>({8, 25, estate_.loses_disks ? 15U : 1000U});
  while (timeline.now() < kFaultsEnd) {
    if (timeline.now() >= strands_at_) strand_messages();
    timeline.run_for(random_.spread(10, 500) * kMillisecond);
    random_.one_in(calm) ? strike() : random_.one_in(8) ? change_machines() : change_workers();
    check_removals();
  }
  timeline.run_for(9 * kSecond);
  for (Tenant& tenant : tenants_) tenant.is_quiet = true;
  const auto is_settled = [&] {
    estate_.write_off_the_dead();
    estate_.vouch_for_small_fleet();
    return !unsettled();
  };
  if (!timeline.run_until(is_settled, 40 * kSecond, 100 * kMillisecond))
    violate("progress", "{}", unsettled().value_or(""));
  timeline.run_for(estate_.settings.delivery_timeout.count() + 2 * kSecond);
  check_removals();
  require_delivery();
  require_saves();
  require_answers();
  require_one_shape(estate_.site, founders, annals.tally);
}

}  // namespace

Report simulate_churn(std::uint64_t seed, bool late_stays, bool tracing) {
  Churn churn(seed, late_stays);
  churn.timeline.tracing = tracing;
  return report_on(churn.timeline, churn.annals.tally, [&] { churn.run(); });
}

}  // namespace hearsay::sim
