#include "protocol/record/docket.hpp"

namespace hearsay::consensus {

void Docket::drop_decided(Petition& petition) const {
  const FleetRecord& record = history_.record();
  if (petition.lineage != record.lineage) petition.proposals.clear();
  if (petition.basis >= record.entry) return;
  std::erase_if(petition.proposals,
                [&](const Proposal& one) { return history_.may_have(one.tag, petition.basis); });
  petition.basis = record.entry;
}

void Docket::on_petition(MachineId asker, Petition petition) {
  drop_decided(petition);
  Waiting& waiting = petitions_[asker];
  count_ -= waiting.petition.proposals.size();
  // The rest will be asked for again. Each machine keeps one, so that none can be crowded out.
  const std::size_t room = kMostProposals - std::min(count_, kMostProposals - 1);
  if (petition.proposals.size() > room) petition.proposals.resize(room);
  petition.proposals.shrink_to_fit();
  count_ += petition.proposals.size();
  waiting = {std::move(petition), world_.now()};
}

void Docket::prune() {
  count_ = 0;
  for (auto next = petitions_.begin(); next != petitions_.end();) {
    auto& [petition, since] = next->second;
    drop_decided(petition);
    const bool is_over = petition.proposals.empty() || world_.now() - since > 8 * kRetryGap;
    if (!is_over) count_ += petition.proposals.size();
    next = is_over ? petitions_.erase(next) : std::next(next);
  }
}

MachineList Docket::written_off() const {
  MachineList all;
  for (const auto& [asker, waiting] : petitions_)
    all.insert(waiting.petition.written_off.begin(), waiting.petition.written_off.end());
  return all;
}

bool Docket::has_any(const Test& test) const {
  return std::ranges::any_of(petitions_, [&](const auto& one) {
    return std::ranges::any_of(one.second.petition.proposals, test, &Proposal::change);
  });
}

void Docket::fill(std::vector<Proposal>& proposals, const Test& is_ready) {
  std::size_t bytes = 0;
  std::size_t count = 0;
  for (std::size_t left = petitions_.size(); left != 0; --left) {
    auto next = petitions_.upper_bound(last_served_);
    if (next == petitions_.end()) next = petitions_.begin();
    HEARSAY_ASSERT(next->second.petition.basis >= history_.record().entry);
    for (const Proposal& proposal : next->second.petition.proposals) {
      if (is_ready && !is_ready(proposal.change)) continue;
      if (bytes >= world_.tuning().piece_bytes || count++ == kMostProposals) return;
      bytes += encode(proposal).size();
      proposals.push_back(proposal);
      last_served_ = next->first;
    }
  }
}

}  // namespace hearsay::consensus
