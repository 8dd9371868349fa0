#include "protocol/gossip/beats.hpp"

namespace hearsay {
namespace {

// Less is the same beat, which has come by a shorter way.
constexpr Time kLeastRise = kTick / 2;
// A beat is made at a tick and then only looks older, unless its machine's clock runs ahead.
constexpr Time kUsualClockError = 3 * kMillisecond;
// Along whole lines of the grid, no beat takes this long to arrive.
constexpr Time kLateArrival = 7 * kTick;
constexpr Time kHurryGap = 5 * kMillisecond;
constexpr Time kPassedOnFor = kMostTransit + kHeardWithin;
constexpr std::size_t kMostGroups = 256;
constexpr std::size_t kGroupsRemembered = 6;

}  // namespace

bool Beats::is_overdue(MachineId machine) const {
  const auto [at, transit] = latest(machine);
  return context_.now - at - transit >
         context_.tuning.answers.beat_overdue + context_.policy.claims.period(kTick);
}

Time Beats::tick_of(Time instant) const {
  return (instant + context_.clock_shift - kUsualClockError) / kTick;
}

// Moves the machines to the group for their time.
void Beats::gather(std::vector<Group>& groups, const Group& more) const {
  const auto key = [&](const Group& one) {
    return std::tuple(tick_of(one.dating.at), one.dating.transit / kTransitUnit, one.dimension);
  };
  std::erase_if(groups, [&](Group& one) {
    return (one.machines -= more.machines).empty() || context_.now - one.dating.at > kPassedOnFor;
  });
  if (const auto same = std::ranges::find(groups, key(more), key); same != groups.end()) {
    same->dating.at = std::min(same->dating.at, more.dating.at);
    same->machines |= more.machines;
    return;
  }
  const auto is_older = [&](const Group& one) { return one.dating.at < more.dating.at; };
  groups.insert(std::ranges::find_if(groups, is_older), more);
  if (groups.size() > kMostGroups) groups.pop_back();
}

void Beats::note(MachineId machine, Dating beat, unsigned dimension) {
  if (beat.at < latest(machine).at + kLeastRise) return;
  single_.dating = beat;
  single_.dimension = dimension;
  single_.machines.clear();
  single_.machines.add(machine);
  note(single_);
}

void Beats::note(Group& group) {
  // Most of a group has come by other links already, and this finds that out a word at a time.
  for (const std::vector<Group>* groups : {&arrived_, &ready_}) {
    for (const Group& known : *groups) {
      if (group.dating.at < known.dating.at + kLeastRise) group.machines -= known.machines;
    }
  }
  group.machines.for_each([&](MachineId machine) {
    Dating& latest = entry_for(latest_, machine);
    if (group.dating.at < latest.at + kLeastRise) return group.machines.remove(machine);
    latest = group.dating;
  });
  if (!group.machines.empty()) gather(arrived_, group);
}

// A machine that is short of CPU hears all beats late, and can afford no more frames.
void Beats::hurry(MachineId machine) {
  if (context_.policy.starved) return;
  hurried_.add(machine);
  hurry_at_ = std::min(hurry_at_, hurried_at_ + context_.policy.claims.period(kHurryGap));
}

void Beats::take_group(Group& group, Link& link) {
  (group.machines &= rolls_.held()) -= rolls_.book_of(link).unmatched;
  group.machines.remove(context_.self);
  note(group);
  const auto [at, transit] = group.dating;
  if (context_.now - at - transit > kLateArrival && at > context_.awake_since)
    group.machines.for_each([&](MachineId machine) { hurry(machine); });
}

MachineBits Beats::on_beats(Link& link, Reader& in) {
  MachineBits risen;
  std::vector<MachineBits> read;
  const bool is_its_turn = in.below(2) != 0;
  while (!in.empty()) {
    Group group{Dating::take(in, link, context_.now), link.dimension, {}};
    const std::size_t reference = in.below(link.beats.read.size() + 1);
    group.machines = MachineBits::take(in);
    if (!in.ok()) break;
    if (reference != 0) group.machines ^= link.beats.read[reference - 1];
    if (is_its_turn && read.size() < kGroupsRemembered) read.push_back(group.machines);
    take_group(group, link);
    risen |= group.machines;
  }
  if (is_its_turn) link.beats.read = std::move(read);
  return risen;
}

void Beats::put(Link& link, const MachineBits& machines, bool is_its_turn) {
  if (machines.empty() || !context_.ready()) return;
  std::vector<MachineBits> sent;
  const std::vector<MachineBits>& before = link.beats.sent;
  const auto put_group = [&](Dating dating, MachineBits& part) {
    std::size_t reference = 0;
    for (std::size_t index = 0, least = part.size(); index < before.size(); ++index) {
      const std::size_t distance = part.distance_to(before[index]);
      if (distance >= least) continue;
      least = distance;
      reference = index + 1;
    }
    if (is_its_turn && sent.size() < kGroupsRemembered) sent.push_back(part);
    if (reference != 0) part ^= before[reference - 1];
    dating.put(link.control);
    link.control.varint(reference);
    part.put(link.control);
  };
  std::size_t size = rolls_.put_offers(link, &machines);
  size += put_record(link.control, Record::beats, [&] {
    link.control.byte(is_its_turn ? 1 : 0);
    for (MachineBits part; const Group& group : ready_) {
      (part = group.machines) &= machines;
      if (!part.empty())
        put_group({context_.view.earliest(group.dating.at), group.dating.transit}, part);
    }
  });
  context_.count_knowledge(&Metrics::bulletin_bytes, size);
  if (is_its_turn) link.beats.sent = std::move(sent);
  link.send_by(context_.now);
}

void Beats::make_ready(unsigned held_back) {
  MachineBits news;
  std::erase_if(arrived_, [&](Group& group) {
    if ((held_back >> group.dimension & 1) != 0) return false;
    group.dimension = kNoDimension;
    gather(ready_, group);
    news |= group.machines;
    return true;
  });
  for (Link* link : links_.neighbours()) link->beats.news |= news;
}

void Beats::take_turns(unsigned dimensions) {
  // Some machines of a line take their turn a moment sooner. If that made a difference, no two
  // turns would be alike.
  make_ready(dimensions);
  for (Link* link : links_.neighbours()) {
    if ((dimensions >> link->dimension & 1) == 0 || link->kernel_full) continue;
    put(*link, link->beats.news, true);
    link->beats.news.clear();
  }
}

// It hears nothing of the machines that are gone, so it asks for none of their rolls.
void Beats::greet(Link& link) {
  MachineBits living;
  for (const Group& group : ready_) {
    if (context_.now - group.dating.at - group.dating.transit <
        context_.tuning.answers.beat_overdue)
      living |= group.machines;
  }
  put(link, living, false);
}

void Beats::update() {
  const bool has_new_links = std::exchange(neighbours_version_, links_.neighbours_version()) !=
                             links_.neighbours_version();
  if (!has_new_links && context_.now < hurry_at_) return;
  make_ready(0);
  for (Link* link : links_.neighbours()) {
    if (!std::exchange(link->beats.is_begun, true)) greet(*link);
    if (!link->kernel_full) put(*link, hurried_, false);
  }
  hurried_.clear();
  hurried_at_ = context_.now;
  hurry_at_ = kEndOfTime;
}

}  // namespace hearsay
