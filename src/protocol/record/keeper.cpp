#include "protocol/record/keeper.hpp"

#include "base/error.hpp"
#include "protocol/record/given_record.hpp"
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
      file_(world, std::move(stored), history_.record(), pledge_) {
  if (const MachineEntry* self = world.file().machine(world.self())) reuses_ = self->reuses;
  past_.follow_record();
}

bool Keeper::has_regressed() const { return current().entry < world_.inventory().live().entry; }

bool Keeper::is_replaced() const {
  const RecordedMachine* self = current().machines.find(world_.self());
  return self != nullptr && is_ready() && self->life > life() && self->reuses <= reuses_;
}

void Keeper::propose(RecordChange change, Time deadline, Done done) {
  if (auto* addition = std::get_if<AddMachine>(&change))
    addition->is_uncounted = current().level >= kLevel8 && !world_.hears_most();
  if (auto* edit = std::get_if<EditMachine>(&change))
    edit->loses_state &= current().level >= kLevel9;
  if (auto* edit = std::get_if<EditWorker>(&change)) edit->is_awaited &= current().level >= kLevel9;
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
  MachineList witnesses = is_founded ? current().witnesses : electors_for(world_);
  std::erase_if(witnesses, [&](MachineId id) {
    return is_founded ? is_heard_named(*current().machines.find(id), world_)
                      : world_.in_reach(id).has_value();
  });
  for (const MachineId machine : unmet_founders()) witnesses.insert(machine);
  return witnesses;
}

MachineList Keeper::witnesses_in_the_way() const {
  MachineList absent = witnesses_in_doubt();
  std::erase_if(absent, [&](MachineId id) {
    const RecordedMachine* machine = current().machines.find(id);
    return world_.in_reach(id) || (machine != nullptr && machine->written_off);
  });
  return absent.empty() ? witnesses_in_doubt() : absent;
}

bool Keeper::hears_only_doubtful_disks() const {
  if (!world_.is_joinable() || is_named()) return false;
  if (current().entry == 0) return !is_new_fleet_;
  return current().witnesses.size() >= kSetSize && !hears_named_witness();
}

bool Keeper::hears_named_witness() const {
  return std::ranges::any_of(current().witnesses, [&](MachineId id) {
    return is_heard_named(*current().machines.find(id), world_);
  });
}

Result<> Keeper::recover() {
  if (current().entry == 0) {
    if (is_catching_up() || founders_for(world_).size() >= kSetSize)
      return fail(Errc::no_agent, "this machine has no fleet record yet");
    is_new_fleet_ = true;
    wake();
    return {};
  }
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
  begin_lineage(record, world_.random(), witnesses, spreading_.rivals_met());
  replace(std::move(record));
}

bool Keeper::is_catching_up() const {
  return spreading_.is_behind() || spreading_.has_heard_of_record();
}

bool Keeper::may_be_outgrown() const {
  return current().entry != 0 && current().witnesses.size() < kSetSize && !hears_named_witness();
}

MachineList Keeper::referees() const {
  // A recovery is the operator's word that the others are gone.
  if (!may_be_outgrown() || (current().entry > kLineageSpan && current().entry % kLineageSpan == 1))
    return {};
  MachineList machines = current().witnesses;
  for (const MachineId id : world_.first_listed()) {
    const RecordedMachine* known = current().machines.find(id);
    if (known == nullptr || !known->retired) machines.insert(id);
  }
  // The file of one that joined lists no others.
  for (const RecordedMachine& machine : current().machines) {
    if (machines.size() >= kSetSize || !world_.is_joinable()) break;
    if (!machine.retired) machines.insert(machine.id);
  }
  return machines;
}

MachineList Keeper::unmet_founders() const {
  MachineList founders = referees();
  std::erase_if(founders, [&](MachineId id) {
    return current().witnesses.contains(id) || id == world_.self() || spreading_.is_level_with(id);
  });
  return founders;
}

bool Keeper::awaits_recovery() const {
  if (!world_.is_joinable() || (current().entry == 0 && is_new_fleet_)) return false;
  const MachineList disks = current().entry == 0 ? founders_for(world_) : referees();
  return disks.contains(world_.self()) && disks.size() < kSetSize;
}

bool Keeper::lacks_proof_of_novelty() const {
  return current().entry == 0 && began_with_small_file_ && !is_new_fleet_ && !file_.has_strays() &&
         pledge_.accepted == Ballot() && founders_for(world_).size() < kSetSize;
}

bool Keeper::doubts_fleets_size() const {
  if (awaits_recovery() || !unmet_founders().empty()) return true;
  // Of three disks, one has the latest record. Of two, only the other's file may show a growth.
  const MachineList machines = referees();
  return machines.size() < kSetSize && std::ranges::any_of(machines, [&](MachineId id) {
           return id != world_.self() && !current().witnesses.contains(id);
         });
}

bool Keeper::may_be_a_branch() const {
  if (awaits_recovery()) return true;
  const bool is_early = world_.now() - started_at_ < world_.tuning().founding_wait;
  if (current().entry != 0) {
    return (current().witnesses.size() < kSetSize && rivals() != 0) ||
           (is_early && may_be_outgrown()) || !unmet_founders().empty();
  }
  MachineList founders = founders_for(world_);
  if (founders.size() < kSetSize) return is_early && !is_new_fleet_;
  if (const MachineList* borrowed = world_.borrowed_witnesses()) {
    founders = *borrowed;
    for (const MachineEntry& machine : world_.file().machines) {
      if (founders.size() < kSetSize && world_.in_reach(machine.id)) founders.insert(machine.id);
    }
  }
  // The leader's file may be an older one, with fewer.
  std::erase_if(founders, [&](MachineId id) { return !world_.in_reach(id); });
  return founders.size() < kSetSize;
}

void Keeper::advise() {
  if (world_.now() < advise_at_) return;
  if (lacks_proof_of_novelty() && leads_founding()) {
    advise_at_ = world_.now() + 60 * kSecond;
    return world_.warn(
        "nothing is saved or fetched yet, since this machine cannot tell a first start from a lost "
        "disk: if the fleet is new, or has no machine that this file lacks, run hearsay fleet "
        "recover here");
  }
  const bool is_stuck =
      (is_ready() ? awaits_recovery() : doubts_fleets_size()) && !is_catching_up();
  advise_at_ = world_.now() + (is_stuck ? 60 : 3) * kSecond;
  if (!is_stuck) return;
  world_.warn(
      "this machine waits, since it cannot tell after a boot whether its fleet of one or two has "
      "grown: start the other machines, and if none is left to start, run hearsay fleet recover. "
      "If it is to stay so small, put `joinable = false` under [settings] in its files");
}

Time Keeper::phase_time() const {
  constexpr Time kLongest = 2 * kSecond;
  return std::min(std::max(file_.sync_time(), proposer_.phase_time()), kLongest);
}

bool Keeper::leads() const {
  if (!is_ready() || may_be_a_branch()) return false;
  if (current().entry != 0) {
    return !docket_.is_empty() &&
           are_enough(current(), expected_voices(current(), world_), docket_.written_off());
  }
  return leads_founding() && !lacks_proof_of_novelty();
}

bool Keeper::leads_founding() const {
  const auto first = std::ranges::find(world_.file().machines, true, &MachineEntry::witness);
  if (first == world_.file().machines.end() || is_catching_up()) return false;
  // The first witness may be waiting for a machine that only this file has written off.
  const bool knows_better = world_.now() - started_at_ > kSecond &&
                            std::ranges::any_of(world_.file().machines, &MachineEntry::written_off);
  // Files may disagree on the first witness, so that none would lead.
  return (first->id == world_.self() || knows_better ||
          (world_.self() < first->id && *founders_for(world_).begin() == world_.self())) &&
         witnesses_in_doubt().empty();
}

void Keeper::on_word(MachineId from, Word word) {
  if (!is_ready()) return;
  wake();
  std::visit(Overloads{[&](Petition& petition) { docket_.on_petition(from, std::move(petition)); },
                       [&](Bid& bid) {
                         if ((bid.entry != 1 || !is_catching_up()) && !may_be_a_branch())
                           acceptor_.on_bid(from, std::move(bid));
                       },
                       [&](Vote& vote) { proposer_.on_vote(from, std::move(vote)); },
                       [&](const Outbid& outbid) { proposer_.on_outbid(outbid); },
                       [&](const Query& query) {
                         if (!may_be_a_branch()) acceptor_.on_query(from, query);
                       },
                       [&](const Reply& reply) {
                         questions_.on_reply(from, reply);
                         spreading_.on_reply(from, reply);
                       }},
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
  past_.follow_record();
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
  if (FleetRecord old = history_.replace(std::move(record)); has_gone_back(old, current()))
    file_.keep_superseded(with_vote(std::move(old), pledge_));
  file_.note_new_record();
  announce({.is_all_new = true});
  petitions_.on_jump();
}

void Keeper::take_arrival() {
  auto [record, entries] = spreading_.take_arrival();
  if (record && outranks(position_of(*record), current())) {
    if (Result<> safe = check_may_follow(current(), *record, file_.are_copies_vouched_for());
        !safe) {
      conflict_ = std::move(safe.error());
      return;
    }
    replace(std::move(*record));
  }
  for (const auto& [entry, bytes] : entries) advance(entry, bytes);
}

bool Keeper::has_regressed_for_good() {
  if (!has_regressed()) return false;
  const Question asked = questions_.ask(world_.now() + kRetryGap);
  if (asked_if_lost_ == 0) asked_if_lost_ = asked;
  return is_confirmed(asked_if_lost_);
}

// What the record needs of this agent for its own sake.
std::optional<RecordChange> Keeper::next_chore() {
  const FleetRecord& record = current();
  const RecordedMachine* self = record.machines.find(world_.self());
  // Its sets must not answer for themselves either.
  if (is_named() && may_be_a_branch()) file_.begin_new_life();
  if (is_named() && has_regressed_for_good()) file_.begin_new_life();
  if (is_named() && (self->lacks_disk() ? 0 : self->disk) != file_.disk() &&
      (self->lacks_disk() || record.witnesses.contains(self->id)))
    return ReportDisk{{self->id, self->admitted}, file_.disk()};
  if (!is_named() && self != nullptr && self->life <= life() && self->reuses <= reuses_)
    return AdmitLife{world_.self(), life(), file_.disk()};
  if (self != nullptr && is_named() && self->may_claim_seat && safe_entry() >= record.seated)
    return YieldSeat{{self->id, self->admitted}};
  if (self != nullptr && self->is_uncounted && is_named() && world_.hears_most())
    return CountMachine{{self->id, self->admitted}};
  if (acceptor_.is_left_waiting(phase_time())) return NoChange();
  if (world_.now() - seats_seen_at_ < kRetryGap && record.seated != record.entry) return {};
  seats_seen_at_ = world_.now();
  if (!record.witnesses.contains(world_.self())) return {};
  seats_.watch();
  if (leader_of(record, world_) != world_.self()) return {};
  if (const std::optional<ChangeWitness> change = seats_.next_change()) return *change;
  if (const std::optional<Sideline> change = seats_.absent_witness()) return *change;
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
  if (const std::optional<Blob> decided =
          proposer_.update(leads(), acceptor_.rival_heard_at() + 3 * phase_time())) {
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
  past_.update();
  acceptor_.update();
  if (!petitions_.is_empty()) petitions_.update(is_ready());
  if (is_ready()) questions_.update();
  spreading_.update();
  if (is_ready()) spreading_.ask_if_level(unmet_founders());
  file_.update();
  advise();
}

}  // namespace hearsay::consensus
