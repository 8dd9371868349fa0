#include "protocol/routing/dialler.hpp"

namespace hearsay {
namespace {

constexpr Time kLongestPause = 800 * kMillisecond;
constexpr Time kRivalAfter = 100 * kMillisecond;
constexpr Time kRedialAfter = 200 * kMillisecond;

}  // namespace

// The neighbours of a starved machine most likely share its host, and stall as it does.
Time Dialler::rival_after() const {
  return kRivalAfter + (context_.policy.messages.factor - 1) * kSecond / 2;
}

void Dialler::try_dial(MachineId machine) {
  Attempt& attempt = entry_for(attempts_, machine);
  // A connection can die without a word, so one that is down gets a rival well before it is closed.
  const Link* current = links_.neighbour(machine);
  if (current != nullptr && current->health.down_for(context_.now) < rival_after()) {
    // A rival would displace it, and lose what it has under way.
    Link* rival = link_to(machine);
    if (rival != nullptr && rival->stage == Link::Stage::dialling) links_.close(*rival);
    return;
  }
  if (attempt.link != 0 && (current == nullptr || attempt.link != current->id)) return;
  if (context_.now < attempt.next_at) return;
  if (const Link* link = links_.dial(machine, false)) attempt.link = link->id;
}

// Messages for the machine are about to time out. They must not, if the cut has just ended. A route
// outlasts the start of a cut by about half a second.
bool Dialler::is_last_chance(const Attempt& attempt) const {
  const Time left =
      attempt.routed_at + context_.fleet.settings.delivery_timeout.count() - context_.now;
  return left > 0 && left < 1200 * kMillisecond;
}

bool Dialler::is_hasty(const Attempt& attempt) const {
  return context_.now - attempt.routed_at < kSecond || is_last_chance(attempt);
}

// The system repeats an unanswered dial only once a second, so a link that heals just as the way
// round it fails would come too late to keep workers from being flagged. Starting afresh sooner is
// safe while there is a way round, even for a machine that is just slow to answer.
void Dialler::hasten(MachineId machine) {
  Attempt& attempt = entry_for(attempts_, machine);
  const Link* current = links_.neighbour(machine);
  if (current != nullptr && current->answers() && current->clock.is_known())
    attempt.round_trip = current->clock.round_trip();
  if (!attempt.round_trip || context_.policy.starved) return;
  if (routes_.hops(machine) != 0) attempt.routed_at = context_.now;
  if (!is_hasty(attempt)) return;
  const bool is_last = routes_.hops(machine) == 0 && is_last_chance(attempt);
  const Time patience = is_last ? kRedialAfter / 2 : kRedialAfter;
  if (is_last) attempt.next_at = std::min(attempt.next_at, context_.now + patience);
  if (attempt.link != 0) give_up(machine, patience + 4 * *attempt.round_trip);
}

bool Dialler::give_up(MachineId machine, Time timeout) {
  Link* dial = link_to(machine);
  if (dial == nullptr || dial->stage != Link::Stage::dialling) return true;
  if (context_.now - dial->since < timeout) return false;
  links_.close(*dial);
  attempts_[machine].next_at = context_.now;
  attempts_[machine].pause = 0;
  return true;
}

Time Dialler::longest_round_trip() const {
  Time longest = 0;
  for (const Attempt& attempt : attempts_)
    longest = std::max(longest, attempt.round_trip.value_or(0));
  return longest;
}

void Dialler::on_close(const Link& link) {
  if (link.errand || (!link.dialled && link.sent_at == 0)) return;
  Attempt& attempt = entry_for(attempts_, link.peer);
  if (attempt.link == link.id) attempt.link = 0;
  const bool lasted = link.sent_at - link.since > kSecond;
  // A machine that is there must not go unheard because its links keep breaking.
  const bool is_there = link.sent_at != 0 || is_hasty(attempt);
  const Time longest = is_there ? kLongestPause / 4 : kLongestPause;
  attempt.pause = lasted ? 2 * kTick : std::clamp(2 * attempt.pause, 2 * kTick, longest);
  attempt.next_at = context_.now + context_.jitter(attempt.pause);
}

void Dialler::start_afresh() {
  for (std::size_t machine = 0; machine < attempts_.size(); ++machine) {
    if (Link* link = links_.find(attempts_[machine].link)) links_.close(*link);
    // That may have been only its rival.
    if (Link* link = links_.neighbour(static_cast<MachineId>(machine))) links_.close(*link);
  }
  attempts_.clear();
}

void Dialler::tick() {
  for (const MachineId machine : context_.topology.neighbours()) {
    hasten(machine);
    try_dial(machine);
  }
}

Link* Dialler::link_to(MachineId machine) const {
  return is_dialling(machine) ? links_.find(attempts_[machine].link) : nullptr;
}

std::size_t Dialler::off_topology() const {
  std::size_t count = 0;
  for (std::size_t index = 0; index < attempts_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (is_dialling(machine) && !context_.topology.is_neighbour(machine)) ++count;
  }
  return count;
}

}  // namespace hearsay
