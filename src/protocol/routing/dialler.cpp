#include "protocol/routing/dialler.hpp"

namespace hearsay {
namespace {

constexpr Time kLongestPause = 800 * kMillisecond;
constexpr Time kRivalAfter = 500 * kMillisecond;
constexpr Time kRedialAfter = 200 * kMillisecond;
// Without these limits, a big cut would turn the grid back into a mesh.
constexpr std::size_t kMaxExtraLinks = 4;
constexpr Time kReachGap = kSecond;
constexpr Time kExtraLinkLife = 4 * kSecond;
// A relay carries about 20 MB a second at the reference load.
constexpr Time kWeighEvery = 500 * kMillisecond;
constexpr std::size_t kHeavyBytes = 2 << 20;
constexpr std::size_t kMaxShortcuts = 2;

}  // namespace

void Dialler::try_dial(MachineId machine) {
  Attempt& attempt = entry_for(attempts_, machine);
  // A connection can die without a word, so a silent one gets a rival well before it is closed.
  const Link* current = links_.neighbour(machine);
  if (current != nullptr &&
      current->health.silent_for(context_.now) < kRivalAfter * context_.strain())
    return;
  if (attempt.link != 0 && (current == nullptr || attempt.link != current->id)) return;
  if (context_.now < attempt.next_at) return;
  if (const Link* link = links_.dial(machine, false)) attempt.link = link->id;
}

// The system repeats an unanswered dial only once a second, so a link that heals just as the way
// round it fails would come too late to keep workers from being flagged. Starting afresh sooner is
// safe while there is a way round, even for a machine that is just slow to answer.
void Dialler::hasten(MachineId machine) {
  Attempt& attempt = entry_for(attempts_, machine);
  const Link* current = links_.neighbour(machine);
  if (current != nullptr && current->state == LinkState::up && current->clock.is_known())
    attempt.round_trip = current->clock.round_trip();
  if (!attempt.round_trip || context_.slowdown != 1) return;
  if (routes_.hops(machine) != 0) attempt.hasty_until = context_.now + kSecond;
  if (attempt.link == 0 || context_.now >= attempt.hasty_until) return;
  Link* dial = links_.find(attempt.link);
  if (dial == nullptr || dial->stage != Link::Stage::dialling ||
      context_.now - dial->since < kRedialAfter + 4 * *attempt.round_trip) {
    return;
  }
  links_.close(*dial);
  attempt.next_at = context_.now;
  attempt.pause = 0;
}

void Dialler::on_close(const Link& link) {
  if (link.errand || (!link.dialled && link.sent_at == 0)) return;
  Attempt& attempt = entry_for(attempts_, link.peer);
  if (attempt.link == link.id) attempt.link = 0;
  const bool lasted = link.sent_at - link.since > kSecond;
  // A machine that is there must not go unheard because its links keep breaking.
  const bool is_there = link.sent_at != 0 || context_.now < attempt.hasty_until;
  const Time longest = is_there ? kLongestPause / 4 : kLongestPause;
  attempt.pause = lasted ? 2 * kTick : std::clamp(2 * attempt.pause, 2 * kTick, longest);
  attempt.next_at = context_.now + context_.jitter(attempt.pause);
}

void Dialler::tick() {
  for (const MachineId machine : context_.topology.neighbours()) {
    hasten(machine);
    try_dial(machine);
  }
  if (context_.now - weighed_at_ >= kWeighEvery) cut_short();
  if (context_.now < next_reach_at_) return;
  if (next_reach_at_ != 0) reach_out();
  next_reach_at_ = context_.now + context_.jitter(kReachGap);
}

// Those that have a link keep it while they stay heavy.
void Dialler::cut_short() {
  weighed_at_ = context_.now;
  std::size_t shortcuts = 0;
  std::vector<MachineId> wanted;
  for (std::size_t index = 0; index < attempts_.size(); ++index) {
    Attempt& attempt = attempts_[index];
    const auto machine = static_cast<MachineId>(index);
    const bool heavy = std::exchange(attempt.sent, 0) >= kHeavyBytes;
    if (heavy) attempt.heavy_at = context_.now;
    if (attempt.link != 0 && !context_.topology.is_neighbour(machine)) ++shortcuts;
    if (heavy && attempt.link == 0 && routes_.hops(machine) > 1) wanted.push_back(machine);
  }
  if (!wanted.empty() && shortcuts < kMaxShortcuts)
    try_dial(wanted[context_.random() % wanted.size()]);
}

// One extra link to the far side joins the two sides for every machine.
void Dialler::reach_out() {
  std::size_t extra = 0;
  bool closed_one = false;
  std::vector<MachineId> unreached;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.retired || machine.id == context_.self) continue;
    if (context_.topology.is_neighbour(machine.id)) continue;
    Link* link = links_.find(entry_for(attempts_, machine.id).link);
    if (link == nullptr) {
      if (routes_.hops(machine.id) == 0) unreached.push_back(machine.id);
    } else if (!closed_one && link->stage == Link::Stage::open &&
               context_.now - std::max(link->since, attempts_[machine.id].heavy_at) >
                   kExtraLinkLife &&
               routes_.is_redundant(*link)) {
      links_.close(*link);
      closed_one = true;
    } else {
      ++extra;
    }
  }
  const std::optional<MachineId> missed = std::exchange(missed_, std::nullopt);
  if (unreached.empty() || extra >= kMaxExtraLinks) return;
  // Few dial when few are missing, or a machine that returns would be mobbed.
  const std::size_t machines = context_.fleet.machines.size();
  if (context_.random() % machines >= 8 * unreached.size()) return;
  const bool for_messages = missed && context_.random() % 2 == 0 && routes_.hops(*missed) == 0;
  try_dial(for_messages ? *missed : unreached[context_.random() % unreached.size()]);
}

}  // namespace hearsay
