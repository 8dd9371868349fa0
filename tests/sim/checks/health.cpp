#include "sim/checks/health.hpp"

#include <numeric>

#include "protocol/common/topology.hpp"
#include "protocol/common/wire.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

constexpr std::size_t kAlone = std::numeric_limits<std::size_t>::max();

}  // namespace

bool Health::is_usable(const Computer& computer) {
  return serving_[computer.index()] && standing(computer).since() != kEndOfTime;
}

std::vector<std::size_t> Health::components(bool prompt) {
  const auto is_slow = [&](const Path& path) {
    return prompt && (path.extra_delay != 0 || path.throttle != 0 || path.bottleneck != nullptr);
  };
  const auto counts = [&](const Computer& one) {
    return is_usable(one) && !(prompt && pace(one).since() == kEndOfTime);
  };
  const auto is_cut = [&](const Computer& a, const Computer& b) {
    const Path& there = site_.network.path(a.station, b.station);
    const Path& back = site_.network.path(b.station, a.station);
    return there.cuts + there.dead_links + back.cuts + back.dead_links != 0 || is_slow(there) ||
           is_slow(back);
  };
  std::vector<std::size_t> component(site_.computers.size(), kAlone);
  for (const Computer& root : site_.computers) {
    if (!counts(root) || component[root.index()] != kAlone) continue;
    component[root.index()] = root.index();
    for (std::vector<const Computer*> pending{&root}; !pending.empty();) {
      const Computer& from = *pending.back();
      pending.pop_back();
      const Fleet layout{.machines = from.fleet.machines,
                         .planned_machines = from.agent()->fleet().planned_machines};
      const Topology topology(layout, from.machine(), from.tuning.network.shape);
      for (const Computer& to : site_.computers) {
        if (component[to.index()] != kAlone || !topology.is_neighbour(to.machine())) continue;
        if (!counts(to) || is_cut(from, to)) continue;
        component[to.index()] = root.index();
        pending.push_back(&to);
      }
    }
  }
  return component;
}

// A machine's copies can speak for it on any side, so they count as one.
std::vector<std::size_t> Health::sides() const {
  const auto can_reach = [&](const Computer& a, const Computer& b) {
    return a.station.powered && b.station.powered &&
           (a.machine() == b.machine() || site_.network.path(a.station, b.station).cuts == 0);
  };
  std::vector<std::size_t> side(site_.computers.size());
  std::iota(side.begin(), side.end(), 0);
  for (const Computer& a : site_.computers) {
    for (const Computer& b : site_.computers) {
      const std::size_t low = std::min(side[a.index()], side[b.index()]);
      const std::size_t high = std::max(side[a.index()], side[b.index()]);
      if (low != high && can_reach(a, b)) std::ranges::replace(side, high, low);
    }
  }
  return side;
}

void Health::survey() {
  const std::size_t count = site_.computers.size();
  serving_.resize(count);
  for (const Computer& computer : site_.computers) serving_[computer.index()] = computer.serving();

  const auto follow = [&](Time& since, bool holds) {
    since = holds ? std::min(since, site_.timeline.now()) : kEndOfTime;
  };
  off_since_.resize(count, kEndOfTime);
  deaf_since_.resize(count, kEndOfTime);
  for (const Computer& one : site_.computers) {
    follow(off_since_[one.index()], !one.station.powered);
    follow(deaf_since_[one.index()],
           std::ranges::all_of(site_.computers, [&](const Computer& other) {
             return &other == &one || !other.station.powered ||
                    site_.network.path(other.station, one.station).cuts != 0;
           }));
  }

  if (std::vector<std::size_t> now = sides(); now != sides_) {
    sides_ = std::move(now);
    sides_since_ = site_.timeline.now();
  }
  for (const bool prompt : {false, true}) {
    const std::vector<std::size_t> component = components(prompt);
    auto& since = prompt ? promptly_joined_since_ : joined_since_;
    since.resize(count);
    for (std::size_t a = 0; a < count; ++a) {
      since[a].resize(count, kEndOfTime);
      for (std::size_t b = 0; b < count; ++b)
        follow(since[a][b], component[a] != kAlone && component[a] == component[b]);
    }
  }
  // A computer of a large fleet may ask nothing for as long as a cut lasts.
  for (const Computer& one : site_.computers) note_if_outnumbered(one);
}

void Health::notice(const Computer& computer) {
  if (computer.view_file && !views_.contains(computer.view_file)) {
    views_.insert(computer.view_file);
    booted_.insert(computer.machine());
  }
  agent_starts_[computer.index()].insert(computer.agent_started_at);
  if (computer.agent() != nullptr) stepped_at_[computer.index()] = site_.timeline.now();
  if (serving_[computer.index()] != computer.serving()) survey();
}

void Health::backdate() {
  outnumbered_at_.clear();
  for (auto* table : {&joined_since_, &promptly_joined_since_}) {
    for (auto& row : *table)
      std::ranges::replace_if(
          row, [](Time since) { return since != kEndOfTime; }, -kRecovery);
  }
}

bool Health::joined(const Computer& a, const Computer& b, Time instant) {
  return std::max(joined_since_[a.index()][b.index()], speed_.since()) <= instant - kRecovery;
}

bool Health::in_view(const Lifetime& life, const Computer& from, Time instant) {
  return life.lively_since <= instant && joined(*life.computer, from, instant) &&
         placement(life.worker).since() <= instant - kRecovery;
}

bool Health::in_plain_sight(const Lifetime& life, Time instant) {
  const Computer& home = *life.computer;
  const auto count = std::ranges::count_if(site_.computers, [&](const Computer& other) {
    const MachineEntry* entry = home.in_force().machine(other.machine());
    return entry != nullptr && !entry->retired &&
           promptly_joined_since_[home.index()][other.index()] <= instant - kRecovery;
  });
  return life.lively_since <= instant && placement(life.worker).since() <= instant - kRecovery &&
         std::cmp_greater(2 * count, home.in_force().machines_in_service());
}

bool Health::has_left(const Lifetime& life) const {
  return life.is_forgotten || std::ranges::any_of(site_.computers, [&](const Computer& computer) {
           const WorkerEntry* entry = computer.fleet.worker(life.worker);
           return entry != nullptr && (entry->retired || entry->moves > life.stay);
         });
}

}  // namespace hearsay::sim
