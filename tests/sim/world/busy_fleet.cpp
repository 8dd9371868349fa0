#include "sim/world/busy_fleet.hpp"

#include <numeric>

namespace hearsay::sim {
namespace {

constexpr Time kStride = 500 * kMicrosecond;
constexpr Time kUsualStall = 100 * kMillisecond;
constexpr std::size_t kLargeMessage = 200'000;

Fleet zoned_fleet(const BusyFleet::Options& options) {
  Fleet fleet = make_fleet(options.machines, options.machines * options.workers_each);
  fleet.settings = {.max_message_bytes = 256 << 10};
  if (options.workers_each > 8) fleet.settings.agent_memory = 1 << 30;
  for (MachineEntry& machine : fleet.machines)
    machine.zone = fmt::format("z{}", machine.id % options.zones);
  return fleet;
}

}  // namespace

BusyFleet::BusyFleet(const Options& options)
    : rig(zoned_fleet(options)),
      faulty(options.machines),
      options_(options),
      random_(options.seed),
      troubled_(options.machines) {
  for (Computer& from : rig.computers) {
    equip(from);
    for (const Computer& to : rig.computers) place(from, to);
  }
  if (!rig.boot(20 * kSecond)) throw std::runtime_error("the fleet did not start");
  rig.run_for(4 * kSecond);

  std::vector<std::size_t> order(options.machines);
  std::iota(order.begin(), order.end(), 0);
  for (std::size_t left = order.size(); left > 1; --left)
    std::swap(order[left - 1], order[random_.below(left)]);
  for (std::size_t rank = 0; rank < order.size(); ++rank) {
    Computer& computer = rig.computers[order[rank]];
    faulty[order[rank]] = options.faulty_zones != 0
                              ? order[rank] % options.zones >= options.zones - options.faulty_zones
                              : order.size() - rank <= order.size() * options.faulty_percent / 100;
    troubled_[order[rank]] = rank < options.stalling + options.slow_tunnels;
    if (rank < options.stalling) {
      const Time longest = static_cast<Time>(options.stall_ms) * kMillisecond;
      stall(computer, longest, (30 * kMillisecond + longest) / 2);
    } else if (rank < options.stalling + options.slow_tunnels) {
      shake_tunnel(computer);
    } else if (options.stalling != 0) {
      rig.timeline.after(random_.between(0, 20 * kSecond),
                         [this, &computer] { stall(computer, kUsualStall, 20 * kSecond); });
    }
    limit_cpu(computer, rank < options.halved);
  }
  // As in the reference load, in which a machine has eight workers.
  for (std::size_t worker = 0; worker < rig.workers.size(); ++worker) {
    const std::size_t rank = order[worker % order.size()];
    const bool hot = worker < order.size() && rank < order.size() * 8 / 100;
    receivers_.insert(receivers_.end(),
                      hot ? 10 + 14 * std::min<std::size_t>(options.workers_each, 10) : 10, worker);
  }
}

void BusyFleet::equip(Computer& computer) const {
  computer.cores = options_.cores;
  computer.busy_cores = 0.4 * computer.cores;
  computer.tuning = options_.tuning;
}

void BusyFleet::limit_cpu(Computer& computer, bool is_halved) const {
  if (options_.slowness == 0) return;
  computer.processor.thousandths = is_halved ? 500 : 1000;
  computer.processor.measures = options_.measured != 0;
  computer.processor.slowness_percent = static_cast<Time>(options_.slowness);
  computer.processor.message_weight = static_cast<Time>(options_.weight);
}

void BusyFleet::place(const Computer& from, const Computer& to) {
  rig.network.path(from.station, to.station).delay =
      static_cast<Time>(options_.round_trip_us) * random_.between(350, 550);
}

void BusyFleet::add_machines(std::size_t count) {
  Fleet file = rig.computers.back().fleet;
  const std::size_t first = file.machines.size();
  for (std::size_t id = first; id < first + count; ++id) {
    file.machines.push_back(make_machine(id));
    file.machines.back().zone = fmt::format("z{}", id % options_.zones);
    file.workers.push_back(make_worker(id, id));
  }
  rig.computers.front().install(file);
  starting_.resize(first + count);
  rig.workers.resize(first + count);
  faulty.resize(first + count);
  troubled_.resize(first + count, true);
  for (std::size_t id = first; id < first + count; ++id) {
    Computer& computer = rig.add_computer(id, file);
    equip(computer);
    for (const Computer& other : rig.computers) {
      place(computer, other);
      place(other, computer);
    }
    limit_cpu(computer, false);
    if (!computer.start_agent()) throw std::runtime_error("an agent did not start");
    starting_[id] = std::make_unique<WorkerProcess>(computer, id);
    receivers_.insert(receivers_.end(), 10, id);
  }
}

void BusyFleet::stall(Computer& computer, Time longest, Time mean_run) {
  const Time span = random_.between(30 * kMillisecond, longest);
  computer.pause_agent(true);
  computer.processor.withheld += span * computer.cores;
  rig.timeline.after(span, [&computer] { computer.pause_agent(false); });
  rig.timeline.after(span + random_.between(mean_run / 2, 3 * mean_run / 2),
                     [=, this, &computer] { stall(computer, longest, mean_run); });
}

void BusyFleet::shake_tunnel(const Computer& computer) {
  const Time delay = random_.between(10 * kMillisecond, 80 * kMillisecond);
  for (const Computer& other : rig.computers) {
    rig.network.path(computer.station, other.station).extra_delay = delay;
    rig.network.path(other.station, computer.station).extra_delay = delay;
  }
  rig.timeline.after(100 * kMillisecond, [this, &computer] { shake_tunnel(computer); });
}

void BusyFleet::change_cuts(int to_faulty, int from_faulty) {
  for (const Computer& near : rig.computers) {
    for (const Computer& far : rig.computers) {
      if (faulty[near.index()] || !faulty[far.index()]) continue;
      rig.network.path(near.station, far.station).cuts += to_faulty;
      rig.network.path(far.station, near.station).cuts += from_faulty;
    }
  }
}

void BusyFleet::cut_power() {
  for (std::size_t worker = 0; worker < rig.workers.size(); ++worker) {
    if (!is_healthy(worker)) rig.workers[worker].reset();
  }
  for (Computer& computer : rig.computers) {
    if (faulty[computer.index()]) computer.power_off();
  }
}

void BusyFleet::restore_power() {
  for (Computer& computer : rig.computers) {
    if (!faulty[computer.index()]) continue;
    computer.power_on();
    if (!computer.start_agent()) throw std::runtime_error("an agent did not start");
  }
  starting_.resize(rig.workers.size());
  for (std::size_t worker = 0; worker < rig.workers.size(); ++worker) {
    if (is_healthy(worker)) continue;
    starting_[worker] = std::make_unique<WorkerProcess>(rig.computer_of(worker), worker);
  }
}

void BusyFleet::upgrade(Computer& computer) {
  if (computer.agent() == nullptr) return;
  computer.on_exit = [this, &computer](const std::optional<Error>&) {
    rig.timeline.after(static_cast<Time>(options_.start_ms) * kMillisecond, [&computer] {
      if (!computer.start_agent()) throw std::runtime_error("an agent did not start");
    });
  };
  computer.ask_agent_to_stop();
}

void BusyFleet::upgrade_batch() {
  for (std::size_t index = batches_++ % 10; index < rig.computers.size(); index += 10)
    upgrade(rig.computers[index]);
}

void BusyFleet::upgrade_faulty() {
  for (Computer& computer : rig.computers) {
    if (faulty[computer.index()]) upgrade(computer);
  }
}

void BusyFleet::send(WorkerId sender, Result& result) {
  const WorkerId receiver = random_.pick(receivers_);
  const bool large = random_.below(10'000) < options_.weight;
  payload_.resize(large ? kLargeMessage : options_.weight * random_.between(32, 440));
  const Time now = rig.timeline.now();
  std::memcpy(payload_.data(), &now, sizeof now);
  const bool taken = rig.send(sender, receiver, payload_).has_value();
  if (is_healthy(sender) && is_healthy(receiver)) {
    ++(taken ? result.sent : result.refused);
  } else if (!taken) {
    ++result.others_refused;
  }
}

void BusyFleet::receive(WorkerId worker, Result& result) {
  while (const auto message = rig.receive(worker)) {
    const Time wait = rig.timeline.now() - Reader(message->payload).fixed<Time>();
    const bool healthy = is_healthy(worker) && is_healthy(message->sender);
    (healthy ? result.waits : result.other_waits).push_back(wait);
  }
  for (const Outcome& outcome : rig.endpoint(worker).ledger().outcomes()) {
    if (outcome.fate == Fate::delivered) continue;
    const bool healthy = is_healthy(worker) && is_healthy(outcome.first.receiver);
    (healthy ? result.failed : result.others_failed) +=
        outcome.last.number - outcome.first.number + 1;
  }
}

BusyFleet::Result BusyFleet::run(Time duration, double factor) {
  Result result;
  const auto due = static_cast<Time>(factor * static_cast<double>(options_.rate * kStride) /
                                     static_cast<double>(options_.workers_each));
  const auto step = [&] {
    for (std::size_t worker = 0; worker < rig.workers.size(); ++worker) {
      if (worker < starting_.size() && starting_[worker] && starting_[worker]->try_open())
        rig.workers[worker] = std::move(starting_[worker]);
      if (!rig.workers[worker]) continue;
      for (Time count = (due + random_.between(0, kSecond - 1)) / kSecond; count > 0; --count)
        send(worker, result);
      receive(worker, result);
      if (worker >= faulty.size() || !is_healthy(worker)) continue;
      const Computer& computer = rig.computers[worker];
      ++result.polls;
      if (!computer.view()->header->pulse.load().is_reliable_in_view(computer.now()))
        ++result.unreliable_polls;
    }
    return false;
  };
  rig.run_until(step, duration, kStride);
  result.received = result.waits.size();
  std::ranges::sort(result.waits);
  std::ranges::sort(result.other_waits);
  return result;
}

}  // namespace hearsay::sim
