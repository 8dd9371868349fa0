#include "protocol/record/petitions.hpp"

#include "protocol/record/quorum.hpp"

namespace hearsay::consensus {

void Petitions::add(RecordChange change, Time deadline, RecordService::Done done) {
  if (pending_.empty()) stalled_since_ = world_.now();
  Proposal proposal{next_tag_++, std::move(change)};
  const Blob bytes = encode(proposal);
  const bool is_valid =
      !std::holds_alternative<FoundFleet>(proposal.change) && decode_proposal(bytes).has_value();
  pending_[proposal.tag] = {std::move(proposal.change), deadline, std::move(done),
                            is_valid ? bytes.size() : 0};
  next_deadline_ = std::min(next_deadline_, is_valid ? deadline : kLongAgo);
  has_more_ = true;
}

void Petitions::on_entry(const RecordEntry& entry, const AppliedEntry& applied) {
  for (std::size_t place = 0; place < entry.proposals.size(); ++place) {
    const auto found = pending_.extract(entry.proposals[place].tag);
    if (found.empty()) continue;
    stalled_since_ = world_.now();
    has_more_ |= !pending_.empty() && !pending_.rbegin()->second.was_sent;
    const std::optional<ChangeRefusal>& refusal = applied.refusals[place];
    if (!found.mapped().done) continue;
    found.mapped().done(refusal ? ChangeOutcome{ChangeOutcome::Kind::refused, *refusal}
                                : ChangeOutcome{ChangeOutcome::Kind::made});
  }
}

void Petitions::finish_if(const ChangeOutcome& outcome,
                          const std::function<bool(const Pending&)>& is_over) {
  std::vector<RecordService::Done> finished;
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto one = next++;
    if (is_over(one->second)) finished.push_back(std::move(pending_.extract(one).mapped().done));
  }
  for (const RecordService::Done& done : finished) {
    if (done) done(outcome);
  }
}

void Petitions::on_jump() { finish_if({}, &Pending::was_sent); }

MachineList Petitions::written_off() const {
  MachineList witnesses;
  for (const auto& [tag, pending] : pending_) {
    const auto* edit = std::get_if<EditMachine>(&pending.change);
    if (edit != nullptr && edit->machine.written_off &&
        record_.witnesses.contains(edit->machine.id) &&
        record_.machines.find(edit->machine.id)->name == edit->machine.name)
      witnesses.insert(edit->machine.id);
  }
  return witnesses;
}

// An entry that two of three had accepted, and that needs the third, would hold up all others.
void Petitions::refuse_what_would_stick() {
  const auto refuse_growth = [&](std::string reason, bool spares_lost) {
    finish_if(
        {ChangeOutcome::Kind::refused, {ChangeRefusal::Cause::out_of_reach, std::move(reason)}},
        [&](const Pending& one) {
          const auto* added = std::get_if<AddMachine>(&one.change);
          return !one.was_sent && added != nullptr && !(spares_lost && added->is_lost);
        });
  };
  if (const RecordedMachine* claimant = seat_claimant(record_)) {
    refuse_growth("a new machine needs the retired machine " + claimant->name +
                      " to be started once more: if it is gone, run `hearsay fleet write-off " +
                      claimant->name + "`",
                  true);
  }
  const Voices voices = expected_voices(record_, world_);
  if (are_enough(record_, voices) && !are_enough(record_, voices, written_off(), true))
    refuse_growth("a new machine needs all three witnesses", false);
}

// A witness that is heard may still be slow, so each gets its turn, and twice as long as the last.
std::optional<MachineId> Petitions::choose_leader() {
  // Write-offs can make up for absent witnesses only if they all reach one leader.
  if (!are_enough(record_, expected_voices(record_, world_))) stalled_since_ = world_.now();
  const auto turns = static_cast<std::uint64_t>((world_.now() - stalled_since_) / (2 * kRetryGap));
  return leader_of(record_, world_, std::bit_width(turns));
}

void Petitions::send(MachineId leader, std::uint64_t below_tag) {
  Petition petition{record_.lineage, record_.entry, written_off()};
  std::size_t bytes = 0;
  for (auto& [tag, pending] : pending_) {
    if (tag >= below_tag || bytes >= world_.tuning().piece_bytes ||
        petition.proposals.size() == kMostProposals)
      break;
    bytes += pending.bytes;
    pending.was_sent = true;
    petition.proposals.push_back({tag, pending.change});
  }
  world_.send(leader, std::move(petition));
  has_more_ = below_tag != next_tag_;
  sent_at_ = world_.now();
  sent_to_ = leader;
}

void Petitions::update(bool may_send) {
  const Time now = world_.now();
  const std::uint64_t checked_below = next_tag_;  // The callbacks may add more.
  if (now >= next_deadline_) {
    finish_if({ChangeOutcome::Kind::refused,
               {ChangeRefusal::Cause::invalid, "an id, a text or a list is over its limit"}},
              [](const Pending& one) { return one.bytes == 0; });
    finish_if({}, [&](const Pending& one) { return now >= one.deadline; });
    next_deadline_ = kEndOfTime;
    for (const auto& [tag, one] : pending_)
      next_deadline_ = std::min(next_deadline_, one.bytes != 0 ? one.deadline : kLongAgo);
  }
  const std::optional<MachineId> leader = choose_leader();
  if (pending_.empty() || !may_send || !leader) return;
  const bool is_news = has_more_ || *leader != sent_to_;
  if (now - sent_at_ < (is_news ? world_.tuning().entry_gap / 2 : kRetryGap)) return;
  refuse_what_would_stick();
  send(*leader, checked_below);
}

}  // namespace hearsay::consensus
