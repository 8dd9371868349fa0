#include "protocol/record/proposer.hpp"

namespace hearsay::consensus {

void Proposer::begin() {
  if (std::exchange(highest_after_, record_.entry) != record_.entry) {
    highest_ = {};
    defeats_ = 0;
    yield_until_ = kLongAgo;
  }
  highest_ = {highest_.round + 1, world_.random()};
  round_ = std::make_unique<Round>(
      Round{.bid = {record_.entry + 1, record_.mark, highest_},
            .witnesses = record_.entry == 0 ? electors_for(world_) : record_.witnesses,
            .founders = record_.entry == 0 ? founders_for(world_) : MachineList(),
            .phase_began_at = world_.now()});
  begin_at_ = world_.now() + world_.tuning().entry_gap;
  send_bid();
}

void Proposer::send_bid() {
  round_->sent_at = world_.now();
  const Word word = round_->bid;
  for (const MachineId witness : round_->witnesses) {
    // A clone may have voted where the named life can now be reached.
    const auto voice = round_->voices.find(witness);
    if (voice == round_->voices.end() ||
        (record_.entry != 0 && !record_.is_named(witness, voice->second.life)))
      world_.send(witness, word);
  }
}

void Proposer::on_vote(MachineId witness, Vote vote) {
  if (!round_ || vote.ballot != round_->bid.ballot || !round_->witnesses.contains(witness) ||
      vote.has_accepted == round_->bid.value.empty())
    return;
  if (vote.accepted == Ballot() && !vote.value.empty() && !round_->voices.contains(witness)) {
    const MachineEntry* drafter = world_.file().machine(witness);
    round_->drafts[std::exchange(vote.value, {})] += drafter != nullptr && drafter->witness ? 1 : 0;
  }
  if (Voice& voice = round_->voices[witness]; !record_.is_named(witness, voice.life))
    voice = vote.voice;
  round_->has_strays |= vote.has_strays;
  if (vote.accepted > round_->accepted) {
    round_->accepted = vote.accepted;
    round_->value = std::move(vote.value);
  }
}

void Proposer::on_outbid(const Outbid& outbid) {
  if (!round_ || outbid.ballot != round_->bid.ballot) return;
  highest_ = std::max(highest_, outbid.promised);
  round_.reset();
  // Longer each time, so that the rival can finish however slow the disks are.
  constexpr unsigned kMostDoublings = 6;
  const Time longest = kRetryGap / 2 << std::min(defeats_++, kMostDoublings);
  yield_until_ = world_.now() + static_cast<Time>(world_.random() % longest);
}

bool Proposer::has_quorum() const {
  if (record_.entry == 0) return round_->voices.size() == round_->witnesses.size();
  return are_enough(record_, round_->voices, docket_.written_off(), round_->adds_machine);
}

FoundFleet Proposer::founding() {
  FoundFleet change{world_.random(), world_.file().machines, world_.file().workers};
  change.witnesses = round_->founders;
  merge_drafts(change, std::exchange(round_->drafts, {}));
  for (const MachineEntry& machine : change.machines) {
    if (round_->has_strays && world_.may_keep_strays(machine))
      change.stray_keepers.insert(machine.id);
  }
  return change;
}

bool Proposer::is_backed(const RecordChange& change) const {
  return consensus::is_backed(record_, round_->voices, docket_.written_off(), change);
}

// A change that needs more of them holds up the others only for a moment.
bool Proposer::awaits_promises() const {
  if (record_.entry == 0 || !round_->bid.value.empty() || !round_->value.empty()) return false;
  const auto is_ready = std::bind_front(&Proposer::is_backed, this);
  return docket_.has_any(std::not_fn(is_ready)) &&
         (world_.now() - round_->phase_began_at < kRetryGap || !docket_.has_any(is_ready));
}

void Proposer::end_phase() {
  const Time now = world_.now();
  phase_times_ = {phase_times_[1], now - std::exchange(round_->phase_began_at, now)};
}

void Proposer::choose_value() {
  std::optional<RecordEntry> entry = decode_entry(round_->value);
  if (!entry) {
    entry = {round_->bid.entry, round_->bid.follows, world_.random()};
    if (record_.entry == 0) {
      // While the record lists no machine, none can be behind. An older agent reads this alike,
      // and so stops with the advice to upgrade it.
      for (Level level = record_.level; level < world_.tuning().levels.founding;)
        entry->proposals.push_back({.change = RaiseLevel{++level}});
      entry->proposals.push_back({.change = founding()});
    }
    if (record_.level >= kLevel9 && !are_most_named(record_, round_->voices))
      entry->proposals.push_back({.change = MarkSeam()});
    // At once, since until then each entry may need every witness.
    for (const auto& [witness, voice] : round_->voices) {
      if (!record_.is_named(witness, voice.life))
        entry->proposals.push_back({.change = AdmitLife{witness, voice.life, voice.disk}});
    }
    docket_.fill(entry->proposals, std::bind_front(&Proposer::is_backed, this));
  }
  round_->adds_machine = std::ranges::any_of(entry->proposals, [](const Proposal& proposal) {
    return std::holds_alternative<AddMachine>(proposal.change);
  });
  // Another file's founding may name other witnesses, and each of those must have it too.
  for (const Proposal& proposal : entry->proposals) {
    const auto* founding = std::get_if<FoundFleet>(&proposal.change);
    if (founding == nullptr || record_.entry != 0) continue;
    for (const MachineId witness : founding->witnesses) {
      const MachineEntry* listed = world_.file().machine(witness);
      if (listed == nullptr || !listed->written_off) round_->witnesses.insert(witness);
    }
  }
  round_->bid.value = encode(*entry);
  round_->value = Blob();
  round_->voices.clear();
}

void Proposer::ask_again_if_stuck() {
  constexpr Time kWarningGap = 60 * kSecond;
  const MachineList written_off = docket_.written_off();
  const auto has_answered = [&](MachineId id) {
    return round_->voices.contains(id) || written_off.contains(id) ||
           record_.machines.find(id)->written_off;
  };
  if (record_.entry == 0 || !std::ranges::all_of(record_.witnesses, has_answered)) return;
  // An empty disk may have been changed for the real one since it voted.
  round_->voices.clear();
  if (world_.now() - warned_at_ < kWarningGap) return;
  warned_at_ = world_.now();
  world_.warn(
      "the fleet record cannot change, since most witnesses have empty disks or are written off: "
      "bring their disks back, or run hearsay fleet recover");
}

std::optional<Blob> Proposer::update(bool leads, Time rival_due_at) {
  // Defeats from a spell that has ended say nothing of a live rival.
  if (!leads) defeats_ = 0;
  const bool is_founding = record_.entry == 0;
  if (round_ && (!leads || round_->bid.entry != record_.entry + 1 ||
                 (is_founding && (round_->founders != founders_for(world_) ||
                                  round_->electors != electors_for(world_)))))
    round_.reset();
  if (!round_) {
    const bool yields = (highest_after_ == record_.entry && world_.now() < yield_until_) ||
                        world_.now() < rival_due_at;
    if (leads && !yields && (is_founding || !docket_.is_empty()) && world_.now() >= begin_at_)
      begin();
  } else if (!has_quorum() || awaits_promises()) {
    if (world_.now() - round_->sent_at < kRetryGap) return std::nullopt;
    if (!has_quorum()) ask_again_if_stuck();
    send_bid();
  } else if (round_->bid.value.empty()) {
    end_phase();
    choose_value();
    send_bid();
  } else {
    end_phase();
    return std::move(std::exchange(round_, nullptr)->bid.value);
  }
  return std::nullopt;
}

}  // namespace hearsay::consensus
