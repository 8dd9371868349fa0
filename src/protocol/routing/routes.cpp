#include "protocol/routing/routes.hpp"

namespace hearsay {
namespace {

// In a storm of changes, these let many share one frame or one search.
constexpr Time kSpreadWithin = 10 * kMillisecond;
constexpr Time kSearchGap = 10 * kMillisecond;
constexpr Time kAdvertiseGap = 50 * kMillisecond;
constexpr int kMostDetoured = 2;
constexpr Time kProbation = kSecond;
constexpr std::size_t kLongQueue = 128 << 10;

}  // namespace

void Routes::owe_all(Link& link) {
  for (std::size_t origin = 0; origin < states_.size(); ++origin) {
    link.states_owed[origin] = states_[origin].sequence != 0;
  }
}

void Routes::spread(MachineId origin, const Link* from) {
  for (Link* link : links_.neighbours()) {
    link->states_owed[origin] = link != from;
    if (link != from) link->send_by(context_.now + kSpreadWithin);
  }
}

std::optional<MachineId> Routes::on_link_state(Link& link, Reader& in) {
  const MachineId origin = take_machine(in);
  const Identity identity = take_identity(in);
  const std::uint64_t sequence = in.varint();
  if (identity.epoch == 0 || sequence == 0) in.fail();
  if (!in.ok()) return std::nullopt;
  if (origin == context_.self) {
    return identity.epoch > context_.identity.epoch ? std::optional(origin) : std::nullopt;
  }
  State& state = entry_for(states_, origin);
  const auto order = std::tie(identity, sequence) <=> std::tie(state.identity, state.sequence);
  if (order <= 0) {
    link.states_owed[origin] = order < 0;
    return std::nullopt;
  }
  std::vector<MachineId> neighbours(in.below(kMaxNeighbours + 1));
  for (MachineId& neighbour : neighbours) neighbour = take_machine(in);
  if (!in.ok()) return std::nullopt;

  const bool restarted = identity != state.identity;
  state = {identity, sequence, std::move(neighbours)};
  graph_changed_ = true;
  spread(origin, &link);
  return restarted ? std::optional(origin) : std::nullopt;
}

void Routes::recall(MachineId machine, std::uint64_t epoch) {
  if (epoch <= identity(machine).epoch) return;
  entry_for(states_, machine) = {{.epoch = epoch}, 1, {}};
  graph_changed_ = true;
  spread(machine, nullptr);
}

void Routes::put_owed(Link& link) {
  if (link.states_owed.none()) return;
  for (std::size_t origin = 0; origin < states_.size(); ++origin) {
    if (!link.states_owed[origin]) continue;
    const State& state = states_[origin];
    put_record(link.control, Record::link_state, [&] {
      link.control.varint(origin);
      put_identity(link.control, state.identity);
      link.control.varint(state.sequence);
      link.control.varint(state.neighbours.size());
      for (const MachineId neighbour : state.neighbours) link.control.varint(neighbour);
    });
  }
  link.states_owed.reset();
}

// A late link is only avoided here, where that costs nothing to undo. The fleet is told of one
// that is down.
void Routes::judge_links() {
  judged_at_ = context_.now;
  const std::vector<Link*>& neighbours = links_.neighbours();
  Time total_answer_time = 0;
  for (const Link* link : neighbours) total_answer_time += link->health.answer_time();
  std::uint64_t usable = 0;
  const std::uint64_t was_poor = std::exchange(poor_, 0);
  suspect_ = 0;
  for (std::size_t place = 0; place < neighbours.size(); ++place) {
    Link& link = *neighbours[place];
    const LinkState state = link.health.state(context_.now);
    if (state == LinkState::suspect && link.state == LinkState::up) {
      ++context_.metrics.links_suspected;
    }
    link.state = state;
    const Time usual = total_answer_time / static_cast<Time>(neighbours.size());
    const bool slow = link.health.answer_time() > 3 * usual / 2 + 3 * kMillisecond;
    if (state != LinkState::down) usable |= bit_of(place);
    const bool poor =
        state != LinkState::up || slow || link.congested || link.small.size() > kLongQueue;
    // A machine that returns has a backlog to work off, and relays badly until it has.
    const bool unproven = context_.now - std::max(link.since, link.doubted_at) < kProbation;
    if (state == LinkState::down || (unproven && poor)) link.doubted_at = context_.now;
    if (state == LinkState::suspect || (unproven && state == LinkState::up)) {
      suspect_ |= bit_of(place);
    }
    if (poor) poor_ |= bit_of(place);
  }
  if (poor_ != was_poor) ++version_;
  if (usable != std::exchange(usable_, usable)) graph_changed_ = own_links_changed_ = true;
}

void Routes::advertise() {
  State& own = entry_for(states_, context_.self);
  own.identity = context_.identity;
  ++own.sequence;
  own.neighbours.clear();
  for_each_bit(usable_, [&](std::size_t place) {
    own.neighbours.push_back(links_.neighbours()[place]->peer);
  });
  spread(context_.self, nullptr);
  own_links_changed_ = false;
  advertised_at_ = context_.now;
}

void Routes::update() {
  const Time now = context_.now;
  const bool reordered = neighbours_version_ != links_.neighbours_version();
  neighbours_version_ = links_.neighbours_version();
  if (reordered) {
    own_links_changed_ = true;
    for (Link* link : links_.neighbours()) {
      if (!std::exchange(link->briefed, true)) owe_all(*link);
    }
  }
  if (reordered || now - judged_at_ >= 2 * kMillisecond) judge_links();
  if (own_links_changed_ && now - advertised_at_ >= kAdvertiseGap * context_.slowdown) advertise();
  // Many late links at once mean a slow machine or a slow fleet, and detours would add to its load.
  const std::uint64_t shunned = std::popcount(suspect_) <= kMostDetoured ? suspect_ : 0;
  const bool outdated = graph_changed_ || shunned != detoured_;
  if (reordered || (outdated && now - searched_at_ >= kSearchGap * context_.slowdown)) {
    if (reordered || graph_changed_) search(usable_, 0, paths_);
    detoured_ = shunned;
    if (shunned != 0) search(usable_ & ~shunned, shunned, detours_);
    graph_changed_ = false;
    searched_at_ = now;
    ++version_;
  }
}

void Routes::search(std::uint64_t usable, std::uint64_t shunned, std::vector<Path>& paths) const {
  paths.assign(states_.size(), {});
  for_each_bit(shunned, [&](std::size_t place) {
    entry_for(paths, links_.neighbours()[place]->peer).hops = 1;
  });
  std::vector<MachineId> frontier;
  frontier.reserve(states_.size());
  for_each_bit(usable, [&](std::size_t place) {
    const MachineId peer = links_.neighbours()[place]->peer;
    entry_for(paths, peer) = {std::uint64_t{1} << place, 1};
    frontier.push_back(peer);
  });
  for (std::size_t next = 0; next < frontier.size(); ++next) {
    const MachineId from = frontier[next];
    const Path path = paths[from];
    if (from >= states_.size() || path.hops == 255) continue;
    for (const MachineId to : states_[from].neighbours) {
      if (to == context_.self) continue;
      Path& onward = to < paths.size() ? paths[to] : entry_for(paths, to);
      if (onward.hops == 0) {
        onward.hops = path.hops + 1;
        frontier.push_back(to);
      }
      if (onward.hops == path.hops + 1) onward.first_hops |= path.first_hops;
    }
  }
}

std::uint64_t Routes::choices(MachineId machine) const {
  if (machine >= paths_.size()) return 0;
  const std::uint64_t all = paths_[machine].first_hops;
  if (const std::uint64_t good = all & ~suspect_ & ~poor_) return good;
  if ((all & ~suspect_) != 0) return all & ~suspect_;
  // The machine at the end of a detour's first link is no farther than this one, so it has its own
  // way there, and does not send the segment back.
  const bool has_detour = detoured_ != 0 && machine < detours_.size() &&
                          detours_[machine].hops == paths_[machine].hops + 1;
  return has_detour ? detours_[machine].first_hops : all;
}

Link* Routes::next_hop(MachineId machine) const {
  const std::uint64_t places = choices(machine);
  return places == 0 ? nullptr : links_.neighbours()[std::countr_zero(places)];
}

std::optional<std::size_t> Routes::last_hop(MachineId machine) const {
  // Only shortest paths will do: two machines on detours could each wait to hear from the other.
  const std::uint64_t all = machine < paths_.size() ? paths_[machine].first_hops : 0;
  if (all == 0) return std::nullopt;
  return 63 - std::countl_zero((all & ~poor_) != 0 ? all & ~poor_ : all);
}

bool Routes::is_redundant(const Link& link) const {
  const auto place = std::ranges::find(links_.neighbours(), &link) - links_.neighbours().begin();
  std::vector<Path> paths;
  search(usable_ & ~(std::uint64_t{1} << (place % 64)), 0, paths);
  return link.peer < paths.size() && paths[link.peer].hops != 0;
}

}  // namespace hearsay
