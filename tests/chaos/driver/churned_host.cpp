#include "driver/churned_host.hpp"

#include <csignal>

#include "bench/run/fleets.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {

ChurnedHost::ChurnedHost(HostOptions options, bench::Plan plan, Micros from)
    : options_(std::move(options)), fleet_(test::must(load_fleet(options_.fleet))), from_(from) {
  Host& host = machines.emplace_back(options_);
  self_ = fleet_.machine(options_.machine)->id;
  host.agent().may_fail = true;  // Its disk may be full.
  // Whatever stopped the last supervisor counts as a reboot, which shared memory does not survive.
  host.reboot(Disk::kept);
  if (from == 0) return;
  if (fleet_.workers.empty() || fleet_.workers.back().id + 1 != fleet_.workers.size() ||
      fleet_.machines.back().id + 1U != fleet_.machines.size())
    throw std::runtime_error("churn needs workers, and ids from 0 with no gaps");
  plan.warmup = 0;
  plan.seed = options_.load.seed;
  plan.machines = static_cast<std::uint32_t>(fleet_.machines.size());
  for (const WorkerEntry& worker : fleet_.workers) plan.machine_of.push_back(worker.machine);
  bench::plan_churn(plan);
  bench::validate(plan);
  schedule(plan);
}

void ChurnedHost::at(bench::RunTime time, std::function<void()> action) {
  agenda_.emplace(from_ + time / std::chrono::microseconds(1), std::move(action));
}

void ChurnedHost::schedule(const bench::Plan& plan) {
  const bench::Roster roster(plan);
  for (const bench::Fault& fault : roster.faults) {
    if (plan.machine_of[fault.victim] == self_) at(fault.at, [this, fault] { restart(fault); });
    if (fault.moves_to != self_) continue;
    at(fault.at, [this, worker = fault.victim] {
      machines.front().lodge(worker, bench::worker_name(fleet_, worker), false);
    });
  }
  for (const bench::Replacement& one : roster.replacements) {
    if (one.machine != self_) continue;
    at(one.at, [this, one] { replace(one.is_sudden); });
    if (!one.is_sudden)
      at(one.at + bench::Replacement::kNotice, [this] { machines.front().leave(); });
  }
  if (const auto time = roster.upgrade_of(plan, self_))
    at(*time, [this] { machines.front().agent().end(SIGTERM); });
}

void ChurnedHost::note_reassigned(WorkerId worker, bool retires) {
  machines.front().journal().write(Reassigned{wall_now(), self_, worker, retires ? 1U : 0U});
}

void ChurnedHost::end_worker(WorkerId worker, int signal) {
  machines.front().workers().at(worker).end(signal);
}

void ChurnedHost::restart(const bench::Fault& fault) {
  Host& host = machines.front();
  const bool closes = fault.kind == bench::Fault::Kind::close;
  const bool retires = closes && fault.newcomer;
  if (fault.moves_to || fault.newcomer) {
    note_reassigned(fault.victim, retires);
    host.unplace(fault.victim);
  }
  end_worker(fault.victim, retires ? SIGUSR2 : closes ? SIGTERM : SIGKILL);
  if (!fault.newcomer) return;
  // Newcomers may get each other's ids, but no others.
  note_reassigned(*fault.newcomer);
  host.lodge(*fault.newcomer, bench::worker_name(fleet_, *fault.newcomer), false);
}

void ChurnedHost::replace(bool is_sudden) {
  Host& old = machines.front();
  if (is_sudden) {
    old.retire();
    old.reboot(Disk::wiped);
  }
  const JoinOptions join = bench::options_to_replace(fleet_, self_, {});
  HostOptions options = options_;
  options.machine = bench::replacement_name(fleet_.machines[self_]);
  for (const auto& [flag, value] : {std::pair<const char*, std::string>("--join", join.through),
                                    {"--key", join.key_file},
                                    {"--state-dir", join.state_dir},
                                    {"--run-dir", join.run_dir},
                                    {"--zone", join.zone},
                                    {"--address", join.address},
                                    {"--listen", join.listen}}) {
    if (!value.empty()) options.join.insert(options.join.end(), {flag, value});
  }
  Host& successor = machines.emplace_back(options);
  successor.reboot(Disk::kept);
  for (const WorkerEntry& worker : fleet_.workers) {
    if (worker.machine != self_) continue;
    note_reassigned(worker.id);
    old.unplace(worker.id);
    end_worker(worker.id, SIGTERM);
    successor.lodge(worker.id, worker.name, is_sudden);
  }
}

void ChurnedHost::step() {
  while (!agenda_.empty() && agenda_.begin()->first <= wall_now())
    agenda_.extract(agenda_.begin()).mapped()();
  for (Host& host : machines) host.tend();
}

void ChurnedHost::finish() {
  if (Host& old = machines.front(); machines.size() > 1 && old.agent().running())
    old.journal().write(Broke{wall_now(), Role::agent, self_, 0});
  for (Host& host : machines) host.reboot(Disk::kept);
}

}  // namespace hearsay::chaos
