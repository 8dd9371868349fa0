#include "protocol/liveness/absences.hpp"

#include "protocol/liveness/roster.hpp"
#include "protocol/routing/routes.hpp"

namespace hearsay {
namespace {

// The one timer that accuses, since nothing can prove a death. It is more than a beat's period, its
// wait for the link's turn, and a pause of 300 ms.
constexpr Time kMissed = 19 * kTick;
// A round trip varies by about a beat's period.
constexpr Time kRoundTripSlack = 4 * kTick;
// A stall of this agent's own counts as no more listening than this,
constexpr Time kMostListened = 4 * kTick;
// and after a long one, what it misses says more of itself than of others.
constexpr Time kUnfitFor = 2 * kSecond;
constexpr std::size_t kMostMissed = 256;

// The judges of one machine that are equally fit.
struct Bench {
  int missing = 0;
  int others = 0;

  [[nodiscard]] bool is_empty() const { return missing + others == 0; }
  [[nodiscard]] bool convicts() const { return missing > others; }
};

bool lists(MachineId machine, MachineId other, const Routes& routes) {
  return std::ranges::binary_search(routes.edges_of(machine), other, {}, &LinkStates::Edge::to);
}

}  // namespace

// A new agent goes on missing those that the last one did.
Absences::Absences(const Context& context) : context_(context), reviewed_at_(context.now) {
  ViewHeader& view = *context.view.header;
  const Pulse last = view.pulse.live();
  entry_for(entries_, context.self);
  if (last.beat == 0 || last.listened_until != 0) return;
  for (const MachineEntry& machine : context.fleet.machines) {
    const Time age = last.beat - view.beats[machine.id].load() - context.view.transit(machine.id);
    entry_for(entries_, machine.id).late_for = std::clamp<Time>(age - kWordLate, 0, kMissed);
  }
}

void Absences::put(Buffer& out) const {
  if (!misses_any()) return;
  const std::vector<MachineId>& misses = entries_[context_.self].misses;
  out.varint(misses.size());
  for (const MachineId machine : misses) out.varint(machine);
}

void Absences::take(MachineId machine, bool testifies, Reader* in) {
  Entry& entry = entry_for(entries_, machine);
  entry.testifies = testifies;
  entry.misses.resize(in != nullptr ? in->below(kMostMissed + 1) : 0);
  if (in == nullptr) return;
  for (MachineId& missed : entry.misses) missed = take_machine(*in);
  if (!in->ok()) entry.misses.clear();
  std::ranges::sort(entry.misses);
}

bool Absences::is_late(MachineId machine) const {
  return context_.now - entries_[machine].word_at > kWordLate;
}

// With no fault, TCP can hold a frame back for a round trip. That is the transit, or up to twice as
// much on a way that has grown longer.
bool Absences::is_overdue(MachineId machine) const {
  const Entry& entry = entries_[machine];
  const Time transit = context_.view.transit(machine);
  const Time held = std::min(2 * transit, std::max(transit, entry.round_trip) + kRoundTripSlack);
  return context_.now - entry.word_at >= kMissed + held;
}

bool Absences::names(MachineId judge, MachineId machine) const {
  return std::ranges::binary_search(entries_[judge].misses, machine);
}

// A proof must be later than what it rules out.
bool Absences::accuses(MachineId judge, MachineId machine) const {
  return names(judge, machine) && entries_[judge].word_at > entries_[machine].word_at + kWordLate;
}

// Others take this machine for its judge if either one's link state lists the other.
bool Absences::is_neighbour(MachineId machine, const Routes& routes) const {
  return context_.topology.is_neighbour(machine) || routes.is_listed_by(machine) ||
         lists(context_.self, machine, routes);
}

// It also speaks of machines that its own fleet lacks, since another's may have them.
void Absences::testify(const Roster& roster, const Routes& routes) {
  const Time now = context_.now;
  const Time listened = std::min(now - std::exchange(reviewed_at_, now), kMostListened);
  const bool has_stalled =
      context_.awake_since != context_.started_at && now - context_.awake_since < kUnfitFor;
  const bool is_unfit = has_stalled || context_.policy.starved;
  std::vector<MachineId>& misses = entries_[context_.self].misses;
  misses.clear();
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    Entry& entry = entries_[machine];
    const Time heard_at = roster.heard_at(machine);
    entry.word_at = heard_at != 0 ? heard_at + roster.transit(machine) : kLongAgo;
    if (const Link* link = roster.transit(machine) != 0 ? routes.next_hop(machine) : nullptr;
        link != nullptr && link->peer == machine && link->clock.is_known())
      entry.round_trip = link->clock.round_trip();
    entry.late_for = is_late(machine) ? entry.late_for + listened : 0;
    const bool is_missed = entry.late_for >= kMissed - kWordLate && is_overdue(machine) &&
                           is_neighbour(machine, routes);
    if ((is_missed || (is_unfit && machine == context_.self)) && misses.size() < kMostMissed)
      misses.push_back(machine);
  }
}

// Its neighbours hear it return before the others do, and take their word back. What most of them
// have said stays true of its own moment, whichever side of a cut this machine is on.
void Absences::remember_misses(MachineId machine, const Routes& routes) {
  const std::span<const LinkStates::Edge> edges = routes.edges_of(machine);
  std::size_t missing = 0;
  Time as_of = context_.now;
  for (const LinkStates::Edge edge : edges) {
    if (edge.to >= entries_.size() || is_late(edge.to) || names(edge.to, edge.to) ||
        !accuses(edge.to, machine))
      continue;
    ++missing;
    as_of = std::min(as_of, entries_[edge.to].word_at);
  }
  Time& missed_at = entries_[machine].missed_at;
  if (2 * missing > edges.size()) missed_at = std::max(missed_at, as_of);
}

// Whether a machine that is heard has a link to it, and does not miss it.
bool Absences::is_claimed(MachineId machine, const Routes& routes) {
  if (claimed_) return (*claimed_)[machine];
  claimed_.emplace();
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const auto judge = static_cast<MachineId>(index);
    if (is_late(judge) || !entries_[judge].testifies) continue;
    for (const LinkStates::Edge edge : routes.edges_of(judge)) {
      if (!names(judge, edge.to)) claimed_->set(edge.to);
    }
  }
  return (*claimed_)[machine];
}

// Its judges are the machines that its own last link state lists, but for those that are gone. The
// unfit decide only if there are no others, or a starved fleet would never see a loss.
bool Absences::is_given_up(MachineId machine, const Routes& routes) {
  Bench fit;
  Bench unfit;
  Bench earlier;  // They run a release that does not testify, and go by their links.
  for (const LinkStates::Edge edge : routes.edges_of(machine)) {
    if (edge.to >= entries_.size() || gone_[edge.to]) continue;
    if (!entries_[edge.to].testifies) {
      ++(lists(edge.to, machine, routes) ? earlier.others : earlier.missing);
      continue;
    }
    Bench& bench = names(edge.to, edge.to) ? unfit : fit;
    ++(accuses(edge.to, machine) ? bench.missing : bench.others);
  }
  // The trouble may be its one accuser's, so another judge must agree, however unfit.
  const bool is_alone = unfit.is_empty() && earlier.is_empty();
  if (!fit.is_empty())
    return fit.convicts() && (is_alone || fit.missing + unfit.missing + earlier.missing > 1);
  if (!unfit.is_empty()) return unfit.convicts();
  // Nobody will speak of it, and no judge could have missed it sooner.
  if (!is_overdue(machine)) return false;
  if (!earlier.is_empty()) return true;
  // A new agent has no link state of a machine that is starting beside it.
  if (routes.edges_of(machine).empty() && entries_[machine].late_for < kMissed - kWordLate &&
      context_.now - context_.started_at < kMissed)
    return false;
  // Its state here may be missing, or older than its links.
  return !is_claimed(machine, routes);
}

// All that are late begin as gone. One that may be there may also hear those behind it, so a lost
// zone is proven from its border.
void Absences::judge(const Routes& routes, std::span<const MachineId> machines) {
  claimed_.reset();
  suspects_.clear();
  gone_.set();
  gone_[context_.self] = false;
  for (const MachineId machine : machines) {
    gone_[machine] = is_late(machine);
    if (!gone_[machine]) continue;
    suspects_.push_back(machine);
    remember_misses(machine, routes);
  }
  evidence_.until = context_.now;
  const auto is_spared = [&](MachineId machine) {
    if (is_given_up(machine, routes)) return false;
    const Entry& entry = entries_[machine];
    gone_[machine] = entry.missed_at > entry.word_at + kWordLate;
    if (gone_[machine]) evidence_.until = std::min(evidence_.until, entry.missed_at);
    return true;
  };
  while (std::erase_if(suspects_, is_spared) != 0) {
  }
  for (const MachineId machine : machines) {
    if (!gone_[machine]) evidence_.until = std::min(evidence_.until, entries_[machine].word_at);
  }
}

void Absences::review(const Roster& roster, const Routes& routes,
                      std::span<const MachineId> machines) {
  const std::size_t listed = machines.empty() ? 0 : machines.back() + std::size_t{1};
  entries_.resize(std::max({entries_.size(), listed, routes.machine_limit()}));
  testify(roster, routes);
  judge(routes, machines);
}

}  // namespace hearsay
