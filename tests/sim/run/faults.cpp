// Choosing and undoing faults, and those of the network and of programs.
#include "sim/run/faults.hpp"

namespace hearsay::sim {

Faults::Faults(Cluster& cluster)
    : cluster_(cluster),
      timeline_(cluster.site.timeline),
      random_(timeline_.random),
      network_(cluster.site.network),
      health_(cluster.judge.health) {
  cluster.on_log = std::bind_front(&Faults::read_log, this);
}

void Faults::begin() {
  const Scenario& scenario = cluster_.scenario;
  if (scenario.faults.empty()) return;
  // Faults come in clusters, so that one often lands on the recovery from another.
  const Time gap = random_.one_in(4) ? random_.spread(100 * kMicrosecond, 50 * kMillisecond)
                                     : random_.between(0, 2 * scenario.fault_gap);
  timeline_.after(gap, [this] {
    if (healed_) return;
    static constexpr std::array kStrikes{
#define HEARSAY_STRIKE(name, weight) &Faults::name,
        HEARSAY_FAULTS(HEARSAY_STRIKE)
#undef HEARSAY_STRIKE
    };
    const Fault fault = random_.pick(cluster_.scenario.faults);
    timeline_.trace("FAULT {}", name(fault));
    ++cluster_.judge.tally.faults;
    (this->*kStrikes[static_cast<std::size_t>(fault)])();
    health_.survey();
    begin();
  });
}

void Faults::heal() {
  timeline_.trace("HEAL");
  healed_ = true;
  healed_at_ = timeline_.now();
  while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
  // A turn that began while its agent was starved could last for many more seconds.
  for (Computer& computer : cluster_.site.computers) {
    if (computer.processor.busy_until() <= healed_at_) continue;
    timeline_.trace("c{} ends a turn {:.3f} early", computer.index(),
                    seconds(computer.processor.busy_until() - healed_at_));
    computer.processor.abandon_turn();
    computer.wake_agent();
  }
  for (Program& program : cluster_.programs) program.heal();
  health_.survey();
}

void Faults::undo_after(Time delay, std::function<void()> undo) {
  undos_.emplace(++undo_count_, std::move(undo));
  timeline_.after(delay, [this, id = undo_count_] {
    if (const auto pending = undos_.extract(id)) {
      pending.mapped()();
      health_.survey();
    }
  });
}

void Faults::raise(int& count, Time duration) {
  ++count;
  undo_after(duration, [&count] { --count; });
}

void Faults::spoil(Peace& peace, Time duration) {
  peace.disturb();
  undo_after(duration, [this, &peace] { peace.restore(timeline_.now()); });
}

Computer& Faults::any_computer() {
  auto& computers = cluster_.site.computers;
  if (!random_.one_in(3)) last_struck_ = random_.below(computers.size());
  while (cluster_.scrapped(computers[last_struck_])) last_struck_ = random_.below(computers.size());
  return computers[last_struck_];
}

Program& Faults::any_program() { return random_.pick(cluster_.programs); }

void Faults::cut(const Computer& from, const Computer& to, Time duration) {
  if (&from == &to) return;
  ++network_.path(from.station, to.station).cuts;
  undo_after(duration, [this, &from, &to] { --network_.path(from.station, to.station).cuts; });
}

void Faults::reset_links() {
  const Computer& computer = any_computer();
  timeline_.trace("links of c{} are reset", computer.index());
  const bool again = timeline_.now() - std::exchange(reset_at_, timeline_.now()) < kSecond / 4;
  const std::uint64_t rarity = random_.pick({1, 3});
  for (const LinkId link : computer.station.links) {
    const Station* peer = network_.peer_station(link);
    if (!random_.one_in(rarity) || peer == nullptr) continue;
    network_.reset(link);
    // One reset is no excuse, but links that break as fast as they are made are a cut.
    if (again) cut(computer, cluster_.site.computers[peer->index], 0);
  }
}

void Faults::black_hole() {
  const Computer& computer = any_computer();
  if (computer.station.links.empty()) return;
  const LinkId link = random_.pick(computer.station.links);
  const Station* peer = network_.peer_station(link);
  if (peer == nullptr) return;
  timeline_.trace("link {} between c{} and c{} goes dead", link, computer.index(), peer->index);
  network_.swallow(link);
  // Until the agents can have noticed and replaced it, it is as good as a cut.
  const auto count = [this, &computer, peer](int step) {
    network_.path(computer.station, *peer).dead_links += step;
  };
  count(1);
  undo_after(600 * kMillisecond, [count] { count(-1); });
}

void Faults::cut_pair() {
  const Computer& from = any_computer();
  const Computer& to = random_.pick(cluster_.site.computers);
  const Time duration = any_duration();
  const bool both_ways = random_.one_in(2);
  timeline_.trace("c{} {} c{} is cut for {:.3f}", from.index(), both_ways ? "<->" : "->",
                  to.index(), seconds(duration));
  cut(from, to, duration);
  if (both_ways) cut(to, from, duration);
}

void Faults::isolate() {
  const Computer& victim = any_computer();
  const Time duration = any_duration();
  const auto [mute, deaf] = random_.pick<std::pair<bool, bool>>(
      {{true, true}, {true, true}, {true, false}, {false, true}});
  timeline_.trace("c{} is{}{} for {:.3f}", victim.index(), mute ? " mute" : "", deaf ? " deaf" : "",
                  seconds(duration));
  for (const Computer& other : cluster_.site.computers) {
    if (mute) cut(victim, other, duration);
    if (deaf) cut(other, victim, duration);
  }
}

void Faults::partition() {
  std::array<std::vector<const Computer*>, 2> sides;
  std::vector<std::size_t> first;
  for (const Computer& computer : cluster_.site.computers) {
    const std::size_t side = random_.below(2);
    sides[side].push_back(&computer);
    if (side == 0) first.push_back(computer.index());
  }
  const Time duration = any_duration();
  const bool both_ways = !random_.one_in(4);
  timeline_.trace("[{}] {} the rest is cut for {:.3f}", fmt::join(first, " "),
                  both_ways ? "<->" : "->", seconds(duration));
  for (const Computer* a : sides[0]) {
    for (const Computer* b : sides[1]) {
      cut(*a, *b, duration);
      if (both_ways) cut(*b, *a, duration);
    }
  }
}

void Faults::slow_link() {
  const Computer& from = any_computer();
  const Computer& to = random_.pick(cluster_.site.computers);
  const Time duration = any_duration();
  Path& path = network_.path(from.station, to.station);
  if (random_.one_in(2)) {
    path.extra_delay = random_.spread(10 * kMillisecond, 2 * kSecond);
  } else {
    path.throttle = random_.spread(50'000, 1'000'000);
  }
  timeline_.trace("c{} -> c{} takes {:.3f} more, at {} bytes/s, for {:.3f}", from.index(),
                  to.index(), seconds(path.extra_delay), path.throttle, seconds(duration));
  spoil(health_.speed(), duration);
  undo_after(duration, [this, &from, &to] {
    Path& healed = network_.path(from.station, to.station);
    healed.extra_delay = healed.throttle = 0;
  });
}

// On the way to one machine. TCP makes that a stall of each link by itself, of a timeout or
// several.
void Faults::lose_packets() {
  const Computer& victim = any_computer();
  const Time duration = any_duration();
  timeline_.trace("c{} loses packets for {:.3f}", victim.index(), seconds(duration));
  for (const Computer& other : cluster_.site.computers) {
    for (Time at = 0, stall = 0; &other != &victim; at += stall + random_.between(0, kSecond / 5)) {
      stall = random_.pick<Time>({200, 200, 600, 1400}) * kMillisecond;
      if (at + stall > duration) break;
      timeline_.after(at, [this, &other, &victim, stall] {
        if (healed_) return;
        network_.path(other.station, victim.station).held = true;
        undo_after(stall,
                   [this, &other, &victim] { network_.release(other.station, victim.station); });
      });
    }
  }
  spoil(health_.pace(victim), duration);
  spoil(health_.speed(), duration);
}

void Faults::bottleneck() {
  const auto is_near = [sides = random_.next()](const Station& station) {
    return (sides >> station.index % 64 & 1) != 0;
  };
  const Time duration = any_duration();
  const std::int64_t rate = random_.spread(100'000, 10'000'000);
  timeline_.trace("two halves share {} bytes/s for {:.3f}", rate, seconds(duration));
  network_.divide(is_near, Bottleneck(rate, random_.spread(5 * kMillisecond, 200 * kMillisecond)));
  for (auto senders = random_.below(4); senders > 0; --senders) flood();
  spoil(health_.speed(), duration);
  undo_after(duration, [this, is_near] { network_.divide(is_near, std::nullopt); });
}

void Faults::kill_worker() { any_program().kill(random_.one_in(3) ? 0 : any_duration()); }

void Faults::close_worker() {
  Program& program = any_program();
  const Time patience = random_.one_in(4) ? 0 : any_duration();
  program.close(patience, random_.one_in(3) ? 0 : any_duration());
}

void Faults::drain_worker() {
  Program& program = any_program();
  program.drain(any_duration());
}

void Faults::pause_worker() {
  Program& program = any_program();
  const Time duration = random_.one_in(3) ? 300 * kMillisecond : any_duration();
  timeline_.trace("w{} pauses for {:.3f}", program.worker(), seconds(duration));
  program.pause(duration);
}

void Faults::busy_worker() {
  Program& program = any_program();
  program.be_busy(any_duration());
  burden(program.worker());
}

// Most often of a worker that is behind, where there is something to purge.
void Faults::purge() {
  Program* program = &any_program();
  for (Program& other : cluster_.programs) {
    if (other.unread() > program->unread() && !random_.one_in(4)) program = &other;
  }
  program->purge(random_.one_in(2) ? Purges::kAnySender : any_program().worker(),
                 random_.one_in(2) ? 0 : any_duration());
}

// A flood lasts as long as its sender is refused, so only the heal surely ends it.
void Faults::burden(WorkerId worker) {
  Peace& queue = health_.queue(worker);
  queue.disturb();
  undo_after(cluster_.scenario.duration,
             [this, &queue] { queue.restore(timeline_.now() + kRecovery); });
}

void Faults::stop_reading() {
  Program& program = any_program();
  const Time duration = random_.spread(200 * kMillisecond, 12 * kSecond);
  timeline_.trace("w{} stops reading for {:.3f}", program.worker(), seconds(duration));
  program.stop_reading(duration);
  burden(program.worker());
  for (auto senders = random_.below(3); senders > 0; --senders) {
    Program& sender = any_program();
    sender.flood(program.worker(), random_.spread(10, 400));
  }
}

void Faults::ignore_outcomes() {
  Program& program = any_program();
  program.ignore_outcomes(random_.spread(kSecond, 20 * kSecond));
}

void Faults::last_words() { any_program().say_last_words(); }

void Faults::flood() {
  Program& sender = any_program();
  const WorkerId peer = any_program().worker();
  sender.flood(peer, random_.spread(10, 200));
  burden(peer);
}

// Often enough to carry out of the sixteen bits in which rows keep recent events.
void Faults::tick_fast() {
  Program& program = any_program();
  program.tick_fast(random_.spread(1000, 140'000));
}

}  // namespace hearsay::sim
