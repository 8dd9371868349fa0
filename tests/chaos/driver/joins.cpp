// What an autoscaler and a scheduler do: machines and workers come and go, and no file is edited.
#include <csignal>

#include "client/finder.hpp"
#include "driver/faults.hpp"

namespace hearsay::chaos {

using namespace std::chrono_literals;

MachineId Faults::any_host() {
  return joiners_.empty() || below(3) == 0 ? any_machine() : joiners_[below(joiners_.size())];
}

void Faults::learn_ids() {
  if (lodgers_.empty() || Clock::now() < learn_at_) return;
  learn_at_ = Clock::now() + 100ms;
  const auto agent = Finder::at(fleet_.fleet().run_dir / "").and_then([](const Finder& finder) {
    return finder.agent("");
  });
  for (auto& [key, lodger] : lodgers_) {
    const NameTable::Entry* entry = agent ? agent->names->worker(lodger.name) : nullptr;
    if (entry == nullptr || lodger.id) continue;
    lodger.id = entry->public_id();
    changed_workers_.insert(entry->public_id());
    log(fmt::format("{} has id {}", lodger.name, entry->public_id()));
  }
}

void Faults::move_lodger(WorkerId key, bool takes_over) {
  Lodger& lodger = lodgers_.at(key);
  const MachineId target = any_host();
  if (target == lodger.host) return;
  log(fmt::format("move {} from machine {} to {}", lodger.name, lodger.host, target));
  Host& old = fleet_.host(std::exchange(lodger.host, target));
  old.unplace(key);
  old.workers().at(key).end(below(2) == 0 ? SIGKILL : SIGTERM);
  // One that is still closing there would keep its old arguments.
  if (const auto stale = fleet_.host(target).workers().extract(key)) stale.mapped().end(SIGKILL);
  fleet_.host(target).lodge(key, lodger.name, takes_over);
}

void Faults::churn_workers() {
  if (lodgers_.size() < 4 + below(6)) {
    const auto key = static_cast<WorkerId>(fleet_.fleet().workers.size() + lodgers_made_++);
    const Lodger& lodger = lodgers_[key] = {fmt::format("lodger{}", key), any_host()};
    log(fmt::format("{} joins on machine {}", lodger.name, lodger.host));
    return fleet_.host(lodger.host).lodge(key, lodger.name, false);
  }
  const auto drawn =
      std::next(lodgers_.begin(), static_cast<std::ptrdiff_t>(below(lodgers_.size())));
  const auto& [key, lodger] = *drawn;
  Service& service = fleet_.host(lodger.host).workers().at(key);
  const std::size_t draw = below(5);
  if (draw == 0) return hurt(service, lodger.name);
  if (draw < 3 || !lodger.id) return move_lodger(key, false);
  log(lodger.name + " retires");
  retired_at_.try_emplace(*lodger.id, wall_now());
  fleet_.host(lodger.host).unplace(key);
  service.end(SIGUSR2);
  lodgers_.erase(drawn);
}

// It is refused while a worker is still closing, and is then run again.
void Faults::await_leaving(MachineId machine, const std::shared_ptr<Process>& command) {
  Host& host = fleet_.host(machine);
  // Its agent may be amid a restart until the order is given, and must not join again after it.
  const bool is_ordered = exists(os::RunFolder{host.run_folder()}.leave_order());
  if (is_ordered) host.retire();
  std::shared_ptr<Process> next = command;
  const bool is_idle = !command || command->poll();
  if (command && is_idle && (command->exit_code() == 0 || is_ordered)) {
    log(fmt::format("machine {} has {}left", machine, is_ordered ? "not " : ""));
    ++(is_ordered ? machines_stuck_ : machines_discarded_);
    in_upkeep_ = false;
    host.retire();
    return host.discard();
  }
  if (is_idle) {
    next = std::make_shared<Process>(
        std::vector<std::string>{sibling_program("hearsay"), "leave", "-f", host.run_folder(),
                                 "--timeout", "40s"},
        ProcessOptions{.log = fleet_.record() / "operator.log"});
  }
  planned_.emplace(Clock::now() + 20ms, [=, this] { await_leaving(machine, next); });
}

// A fleet removes no absent machine while a quarter are unheard, so a long run needs an operator.
void Faults::bury_the_dead() {
  if (burying_ && !burying_->poll()) return;
  if (burying_) burials_.erase(burials_.begin());
  burying_.reset();
  if (!burials_.empty() && burials_.begin()->first <= Clock::now())
    burying_.emplace(burials_.begin()->second,
                     ProcessOptions{.log = fleet_.record() / "operator.log"});
}

void Faults::churn_machines() {
  if (joiners_.size() < 2 + below(2)) {
    joiners_.push_back(fleet_.add_joiner());
    return log(fmt::format("machine {} joins", joiners_.back()));
  }
  if (in_upkeep_ || Clock::now() < next_loss_) return;
  const MachineId machine = joiners_.front();
  joiners_.erase(joiners_.begin());
  const bool is_sudden = below(2) == 0;
  log(fmt::format("machine {} {}", machine, is_sudden ? "dies for good" : "is to leave"));
  if (is_sudden) {
    // Its sets need a moment to be mended.
    next_loss_ = Clock::now() + 3s;
    fleet_.host(machine).retire();
    fleet_.host(machine).reboot(Disk::wiped);
    const std::string program = sibling_program("hearsay");
    const std::string name = LocalFleet::joiner_name(machine);
    const std::string file = fleet_.file_of(0);
    burials_.insert(
        {Clock::now() + 30s, {program, "fleet", "retire", "machine", name, "-f", file}});
    burials_.insert({Clock::now() + 30s, {program, "fleet", "write-off", name, "-f", file}});
  }
  for (const auto& [key, lodger] : lodgers_) {
    if (lodger.host == machine) move_lodger(key, is_sudden);
  }
  in_upkeep_ = !is_sudden;
  if (!is_sudden) await_leaving(machine, nullptr);
}

}  // namespace hearsay::chaos
