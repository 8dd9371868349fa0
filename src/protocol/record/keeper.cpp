#include "protocol/record/keeper.hpp"

#include "base/error.hpp"
#include "protocol/record/lost_changes.hpp"

namespace hearsay::consensus {
namespace {

constexpr Time kUpdateGap = 5 * kMillisecond;

template <class... Calls>
struct Overloads : Calls... {
  using Calls::operator()...;
};
template <class... Calls>
Overloads(Calls...) -> Overloads<Calls...>;

}  // namespace

Keeper::Keeper(Surroundings& world, StoredRecord stored)
    : world_(world),
      history_(std::exchange(stored.record, {}), world.tuning().tail_bytes),
      pledge_(std::exchange(stored.pledge, {})),
      file_(world, stored, history_.record(), pledge_) {}

bool Keeper::has_regressed() const { return current().entry < world_.inventory().live().entry; }

bool Keeper::is_replaced() const {
  const RecordedMachine* self = current().machines.find(world_.self());
  return self != nullptr && is_ready() && self->life > life();
}

void Keeper::propose(RecordChange change, Time deadline, Done done) {
  petitions_.add(std::move(change), deadline, std::move(done));
  wake();
}

RecordService::Question Keeper::ask_if_latest(Time deadline) {
  wake();
  return questions_.ask(deadline);
}

bool Keeper::hears_enough_witnesses() const {
  return !may_be_a_branch() && are_enough(current(), expected_voices(current(), world_));
}

bool Keeper::hears_enough_other_witnesses(const MachineList& unfit) const {
  Voices voices = expected_voices(current(), world_);
  voices.erase(world_.self());
  for (const MachineId machine : unfit) voices.erase(machine);
  return are_enough(current(), voices);
}

MachineList Keeper::witnesses_in_doubt() const {
  const bool is_founded = current().entry != 0;
  MachineList witnesses = is_founded ? current().witnesses : founders_for(world_);
  std::erase_if(witnesses, [&](MachineId id) {
    return is_founded ? is_heard_named(*current().machines.find(id), world_)
                      : world_.in_reach(id).has_value();
  });
  for (const MachineId machine : unmet_founders()) witnesses.insert(machine);
  return witnesses;
}

Result<> Keeper::recover() {
  if (current().entry == 0) return fail(Errc::no_agent, "this machine has no fleet record yet");
  if (spreading_.is_behind())
    return fail(Errc::no_agent, "this machine is still catching up with the fleet record");
  const RecordedMachine* self = current().machines.find(world_.self());
  if (self == nullptr || self->retired)
    return fail(Errc::invalid_argument, "this machine is not in service in the fleet record");
  must_recover_ = true;
  wake();
  return {};
}

void Keeper::begin_new_lineage() {
  std::vector<MachineEntry> in_reach;
  for (const MachineEntry& machine : current().machines) {
    if (machine.id == world_.self() || world_.in_reach(machine.id)) in_reach.push_back(machine);
  }
  choose_witnesses(in_reach);
  MachineList witnesses;
  for (const MachineEntry& machine : in_reach) {
    if (machine.witness) witnesses.insert(machine.id);
  }
  FleetRecord record = current();
  begin_lineage(record, world_.random(), witnesses);
  replace(std::move(record));
}

bool Keeper::is_catching_up() const {
  return spreading_.is_behind() || spreading_.has_heard_of_record();
}

bool Keeper::may_be_outgrown() const {
  const FleetRecord& record = current();
  return record.entry != 0 && record.witnesses.size() < kSetSize &&
         std::ranges::none_of(record.witnesses, [&](MachineId id) {
           return is_heard_named(*record.machines.find(id), world_);
         });
}

MachineList Keeper::unmet_founders() const {
  // A recovery is the operator's word that the others are gone.
  if (!may_be_outgrown() || (current().entry > kLineageSpan && current().entry % kLineageSpan == 1))
    return {};
  MachineList founders;
  for (const MachineId machine : world_.first_listed()) founders.insert(machine);
  std::erase_if(founders, [&](MachineId id) {
    const RecordedMachine* known = current().machines.find(id);
    return current().witnesses.contains(id) || id == world_.self() ||
           (known != nullptr && known->retired) || spreading_.is_level_with(id);
  });
  return founders;
}

bool Keeper::may_be_a_branch() const {
  const bool is_early = world_.now() - started_at_ < world_.tuning().founding_wait;
  if (current().entry == 0) return is_early && founders_for(world_).size() < kSetSize;
  return (current().witnesses.size() < kSetSize && rivals() != 0) ||
         (is_early && may_be_outgrown()) || !unmet_founders().empty();
}

bool Keeper::leads() const {
  if (!is_ready() || may_be_a_branch()) return false;
  if (current().entry != 0) {
    return !docket_.is_empty() &&
           are_enough(current(), expected_voices(current(), world_), docket_.written_off());
  }
  const auto first = std::ranges::find(world_.file().machines, true, &MachineEntry::witness);
  if (first == world_.file().machines.end() || is_catching_up()) return false;
  // Files may disagree on the first witness, so that none would lead.
  return (first->id == world_.self() ||
          (world_.self() < first->id && *founders_for(world_).begin() == world_.self())) &&
         witnesses_in_doubt().empty();
}

void Keeper::on_word(MachineId from, Word word) {
  if (!is_ready()) return;
  wake();
  std::visit(Overloads{[&](Petition& petition) { docket_.on_petition(from, std::move(petition)); },
                       [&](Bid& bid) {
                         if (bid.entry != 1 || !is_catching_up())
                           acceptor_.on_bid(from, std::move(bid));
                       },
                       [&](Vote& vote) { proposer_.on_vote(from, std::move(vote)); },
                       [&](const Outbid& outbid) { proposer_.on_outbid(outbid); },
                       [&](const Query& query) {
                         if (!may_be_a_branch()) acceptor_.on_query(from, query);
                       },
                       [&](const Reply& reply) { questions_.on_reply(from, reply); }},
             word);
}

void Keeper::on_open(LinkId link, MachineId machine) {
  spreading_.on_open(link, machine);
  drafts_.on_open(link, machine);
}

void Keeper::on_close(LinkId link) {
  spreading_.on_close(link);
  drafts_.on_close(link);
}

bool Keeper::on_tidings(LinkId link, Tidings tidings) {
  wake();
  if (const auto* drafted = std::get_if<Drafted>(&tidings)) drafts_.on_drafted(link, *drafted);
  return spreading_.on_tidings(link, std::move(tidings));
}

void Keeper::announce(const RecordNews& news) {
  // What an earlier life had, and is missing once this one is admitted, was lost with every disk.
  RecordInventory inventory = world_.inventory().live();
  if (!has_regressed() || (is_named() && inventory.renewals_then != inventory.renewals)) {
    inventory.entry = current().entry;
    inventory.renewals_then = inventory.renewals;
    world_.inventory().store(inventory);
  }
  // By place, since a listener may add another.
  for (std::size_t place = 0, count = listeners_.size(); place < count; ++place)
    listeners_[place](news);
}

void Keeper::advance(const RecordEntry& entry, Bytes bytes) {
  if (!is_next(current(), entry.number, entry.follows)) return;
  const AppliedEntry applied = history_.advance(entry, bytes);
  file_.note_entry(bytes);
  announce(applied.news);
  petitions_.on_entry(entry, applied);
}

void Keeper::replace(FleetRecord record) {
  if (current().entry != 0 &&
      (record.lineage != current().lineage || has_gone_back(current(), record))) {
    std::vector<RecordChange> lost = lost_changes(current(), record);
    if (!lost.empty()) {
      world_.warn(
          "the fleet record was recovered without " + std::to_string(lost.size()) +
          " of the machines, workers and moves that this machine knew: it proposes them again");
    }
    for (RecordChange& change : lost) propose(std::move(change), kEndOfTime, {});
  }
  history_.replace(std::move(record));
  file_.note_new_record();
  announce({.is_all_new = true});
  petitions_.on_jump();
}

void Keeper::take_arrival() {
  auto [record, entries] = spreading_.take_arrival();
  if (record && spreading_.is_ahead({record->entry, record->lineage})) replace(std::move(*record));
  for (const auto& [entry, bytes] : entries) advance(entry, bytes);
}

// What the record needs of this agent for its own sake.
std::optional<RecordChange> Keeper::next_chore() {
  const FleetRecord& record = current();
  const RecordedMachine* self = record.machines.find(world_.self());
  // Its sets must not answer for themselves either.
  if (is_named() && may_be_a_branch()) file_.begin_new_life();
  if (is_named() && self->disk != file_.disk() &&
      (self->lacks_disk() || record.witnesses.contains(self->id)))
    file_.begin_new_life();
  if (!is_named() && self != nullptr && !is_replaced())
    return AdmitLife{world_.self(), life(), file_.disk()};
  if (acceptor_.is_left_waiting()) return NoChange();
  if (world_.now() - seats_seen_at_ < kRetryGap && record.seated != record.entry) return {};
  seats_seen_at_ = world_.now();
  if (!record.witnesses.contains(world_.self())) return {};
  seats_.watch();
  if (leader_of(record, world_) != world_.self()) return {};
  if (const std::optional<ChangeWitness> change = seats_.next_change()) return *change;
  // Only the witnesses before are sure to have that entry, and one of them may be about to go.
  if (record.seated == record.entry && record.entry != 1) return NoChange();
  return {};
}

void Keeper::update() {
  if (!std::exchange(is_due_, false) && world_.now() - updated_at_ < kUpdateGap) return;
  updated_at_ = world_.now();
  take_arrival();
  if (std::exchange(must_recover_, false)) begin_new_lineage();
  if (drafts_.update()) announce({});
  docket_.prune();
  if (const std::optional<Blob> decided = proposer_.update(leads())) {
    if (const std::optional<RecordEntry> entry = decode_entry(*decided)) advance(*entry, *decided);
    wake();
  }
  if (is_ready() && current().entry != 0 && !has_chore_) {
    if (std::optional<RecordChange> chore = next_chore()) {
      has_chore_ = true;
      propose(std::move(*chore), world_.now() + 8 * kRetryGap,
              [this](const ChangeOutcome&) { has_chore_ = false; });
    }
  }
  acceptor_.update();
  if (!petitions_.is_empty()) petitions_.update(is_ready());
  if (is_ready()) questions_.update();
  spreading_.update();
  file_.update();
}

}  // namespace hearsay::consensus
