#include "protocol/epochs/reservation.hpp"

#include "base/assert.hpp"
#include "protocol/epochs/witnesses.hpp"

namespace hearsay {
namespace {

// A clock that is further behind the floor than this is wrong, and is not waited for.
constexpr std::uint64_t kMostErasToWait = 100;
constexpr Time kRetryInterval = 200 * kMillisecond;
// Witnesses still hear this machine's last boot for a moment after it lost power. If they hear
// another copy for longer than this, it is a running clone.
constexpr Time kCloneProvenAfter = 3 * kSecond;
constexpr Time kWarnAfter = 5 * kSecond;
constexpr Time kBackgroundStoreInterval = 2 * kSecond;

}  // namespace

Reservation::Reservation(MachineContext& context, Links& links, Floors floors,
                         HearsClone hears_clone)
    : context_(context),
      links_(links),
      floors_(std::move(floors)),
      hears_clone_(std::move(hears_clone)) {}

bool Reservation::is_witness(MachineId machine) const {
  if (const MachineList* borrowed = borrowed_.all()) return borrowed->contains(machine);
  const MachineEntry* entry = context_.fleet.machine(machine);
  return entry != nullptr && entry->witness;
}

void Reservation::begin(std::uint64_t least_era) {
  least_era_ = std::max(least_era_, least_era);
  if (std::exchange(wanted_, true)) return;
  warn_at_ = context_.now + kWarnAfter;
  clock_due_at_ = context_.now + kEraLength * static_cast<Time>(kMostErasToWait);
  if (is_witness(context_.self)) prepare_to_vote();
  if (step_ == Step::idle) start_gathering();
}

std::optional<SerialRange> Reservation::take_range() { return std::exchange(range_, std::nullopt); }

void Reservation::start_gathering() {
  step_ = Step::gathering;
  contact_peers();
}

void Reservation::prepare_to_vote() {
  if (std::exchange(gathers_all_, true)) return;
  end_errands();
  start_gathering();
}

void Reservation::end_errands() {
  step_ = Step::idle;
  for (const Peer& peer : std::exchange(peers_, {})) {
    if (Link* link = links_.find(peer.link)) links_.close(*link);
  }
}

// The list follows the fleet file, so a witness can be replaced while an agent waits for it.
void Reservation::contact_peers() {
  // Only an errand can bring it a record with other witnesses, as after a recovery.
  const bool is_stuck =
      wanted_ && !context_.ready() && context_.now - context_.started_at > kSecond;
  for (const MachineEntry& machine : context_.fleet.machines) {
    const bool witness = is_witness(machine.id);
    const bool asked =
        (step_ == Step::gathering || is_stuck) && context_.topology.is_neighbour(machine.id);
    if (machine.id == context_.self || !(witness || asked)) continue;
    auto peer = std::ranges::find(peers_, machine.id, &Peer::machine);
    if (peer == peers_.end()) peer = peers_.insert(peer, {.machine = machine.id});
    const bool done = peer->gathered && (!wanted_ || !witness || peer->recorded);
    if ((done && !is_stuck) || context_.now < peer->retry_at) continue;

    Link* link = links_.find(peer->link);
    if (link == nullptr) {
      link = links_.dial(machine.id, true);
      link->gathers_all = gathers_all_;
      peer->link = link->id;
    } else if (link->stage == Link::Stage::open && step_ == Step::asking && !done && witness) {
      put_record(link->control, Record::reserve, [&] { link->control.varint(proposal_); });
      links_.send_frame(*link);
      peer->retry_at = context_.now + kRetryInterval;
    }
  }
}

Reservation::Peer* Reservation::peer_on(const Link& link) {
  const auto found = std::ranges::find(peers_, link.id, &Peer::link);
  return found == peers_.end() ? nullptr : &*found;
}

void Reservation::remember(MachineId machine, const Identity& identity) {
  // Every machine learns this identity from the same link state, so the floor is not passed on.
  floors_.raise(machine, {era_of(identity.epoch), identity.copy});
  if (machine != context_.self) floors_.note_run(machine, identity.epoch);
}

void Reservation::on_open(Link& link) {
  link.floors_owed = true;
  if (!link.errand) return;
  put_owed(link);
  links_.send_frame(link);
}

Buffer Reservation::moves_beyond_file() const {
  Buffer moves;
  context_.stays.put_beyond(context_.fleet, moves);
  return moves;
}

void Reservation::put_owed(Link& link) {
  if (!std::exchange(link.floors_owed, false)) return;
  // First, so that a machine that boots has these before it may start any worker.
  if (const Buffer moves = moves_beyond_file(); !moves.empty())
    put_record(link.control, Record::moves, [&] { link.control.append(moves.bytes()); });
  put_record(link.control, Record::listed_moves, [&] {
    for (const auto [worker, moves] : context_.stays.listed.of(context_.self)) {
      link.control.varint(worker);
      link.control.varint(moves);
    }
  });
  if (context_.may_versions_lead) put_record(link.control, Record::versions_lead, [] {});
  borrowed_.put(link.control);
  put_floors(link);
}

void Reservation::put_floors(Link& link) {
  // A link's first second brings the link states, which imply most floors.
  const bool is_young = !link.errand && context_.now - link.since < kSecond;
  const bool gets_others = link.errand ? link.gathers_all && !link.dialled : !is_young;
  const auto is_wanted = [&](MachineId machine) {
    if (machine == link.peer || !gets_others) return machine == link.peer;
    // A first proposal spreads only by votes. One that is refused, as a clone's, must leave no
    // trace: the original would take it for a sign that the clone had run.
    if (link.errand) return machine != context_.self || context_.ready();
    const Identity heard = identity_of(machine);
    return floors_.of(machine).era != era_of(heard.epoch) ||
           floors_.of(machine).copy != heard.copy || floors_.last_run(machine) > heard.epoch;
  };
  put_record(link.control, Record::floors,
             [&] { floors_.put(link.control, link.floors_sent, is_wanted); });
  floors_rose_ |= is_young;
  if (!is_young) link.floors_sent = floors_.version();
}

void Reservation::on_close(const Link& link) {
  if (Peer* peer = peer_on(link)) {
    peer->gathered = true;
    peer->retry_at = context_.now + context_.jitter(kRetryInterval);
  }
}

void Reservation::on_listed_moves(MachineId machine, Reader& in) {
  ListedMoves::List beyond;
  while (!in.empty()) {
    const WorkerId worker = take_worker(in);
    const auto moves = in.below<Moves>(kMovesLimit);
    if (!in.ok() || (!beyond.empty() && worker <= beyond.back().worker)) return in.fail();
    const WorkerEntry* entry = context_.fleet.worker(worker);
    if (moves > (entry != nullptr ? entry->moves : 0)) beyond.push_back({worker, moves});
  }
  context_.stays.listed.set(machine, std::move(beyond));
}

void Reservation::on_record(Link& link, Record type, Reader& in) {
  if (type == Record::floors) {
    if (floors_.merge(in)) floors_rose_ = true;
    if (Peer* peer = peer_on(link)) peer->gathered = peer->has_answered = true;
  } else if (type == Record::moves) {
    context_.stays.merge(in);
  } else if (type == Record::listed_moves) {
    on_listed_moves(link.peer, in);
  } else if (type == Record::versions_lead) {
    context_.may_versions_lead = true;
  } else if (type == Record::write_offs) {
    borrowed_.take(in);
  } else if (type == Record::reserve && link.errand) {
    if (const std::uint64_t era = in.below(kEraLimit); in.ok()) vote(link, era);
  } else if (type == Record::verdict && link.errand) {
    on_verdict(link, in);
  } else {
    in.fail();
  }
  advance();
}

void Reservation::answer(Link& link, std::uint64_t era, Verdict verdict) {
  // A peer that asks and never reads must not grow this queue.
  if (link.control.size() > 4096) return;
  put_record(link.control, Record::verdict, [&] {
    link.control.varint(era);
    link.control.byte(static_cast<unsigned>(verdict));
    link.control.varint(floors_.of(link.peer).era);
  });
  links_.send_frame(link);
}

// Even an agent that is no witness votes, since the asker's newer fleet file may make it one.
void Reservation::vote(Link& link, std::uint64_t era) {
  if (!has_gathered_) return prepare_to_vote();
  const std::uint64_t copy = link.identity.copy;
  if (hears_clone_(link.peer, copy)) return answer(link, era, Verdict::in_use);
  if (floors_.raise(link.peer, {era, copy})) floors_rose_ = true;
  if (const Floor floor = floors_.of(link.peer); floor.era != era || floor.copy != copy) {
    return answer(link, era, Verdict::too_low);
  }
  if (floors_.saved_version() == floors_.version()) return answer(link, era, Verdict::recorded);
  const auto earlier = std::ranges::find(pending_votes_, link.id, &PendingVote::link);
  if (earlier == pending_votes_.end()) {
    pending_votes_.push_back({link.id, era, floors_.version()});
  } else if (earlier->era != era) {
    *earlier = {link.id, era, floors_.version()};
  }
  store();
}

void Reservation::on_verdict(Link& link, Reader& in) {
  const std::uint64_t era = in.varint();
  const auto verdict = static_cast<Verdict>(in.byte());
  const std::uint64_t floor = in.below(kEraLimit);
  Peer* peer = peer_on(link);
  if (!in.ok() || peer == nullptr || step_ != Step::asking || era != proposal_) return;
  if (verdict == Verdict::recorded) {
    peer->recorded = true;
  } else if (verdict == Verdict::too_low) {
    floors_.raise(context_.self, {floor, 0});
    propose();
  } else if (!context_.ready()) {
    if (context_.now - clone_last_heard_ > kSecond) clone_first_heard_ = context_.now;
    clone_last_heard_ = context_.now;
    if (context_.now - clone_first_heard_ < kCloneProvenAfter) return;
    context_.failure = Error{Errc::superseded, "another copy of this machine is running: " +
                                                   context_.machine_name(link.peer) + " hears it"};
  }
}

// Otherwise starts that keep failing would each store a higher era, until the clock looked wrong
// and was no longer waited for.
bool Reservation::awaits_clock() const {
  const std::uint64_t clock = era_at(context_.host.wall_clock());
  return own_floor() > clock && own_floor() <= clock + kMostErasToWait &&
         context_.now < clock_due_at_;
}

void Reservation::propose() {
  const std::uint64_t floor = std::max(own_floor() + 1, least_era_) - 1;
  const std::uint64_t clock = era_at(context_.host.wall_clock());
  // The random step makes it unlikely that two copies of one disk propose the same era.
  const bool clock_is_behind = floor > clock + kMostErasToWait;
  proposal_ = std::max(floor + 1, clock) +
              context_.random() % (clock_is_behind ? 256 : context_.tuning.epochs.random_eras);
  // The clock is a floor for the next start only once it has passed this era.
  usable_at_ =
      context_.now + kEraLength * (clock_is_behind ? 1 : static_cast<Time>(proposal_ + 1 - clock));
  if (proposal_ >= kEraLimit) {
    context_.failure = Error{Errc::io, "this machine has used up its incarnation numbers"};
    return;
  }
  floors_.propose(context_.self, {proposal_, context_.identity.copy});
  proposal_version_ = floors_.version();
  for (Peer& peer : peers_) {
    peer.recorded = false;
    peer.retry_at = 0;
  }
  step_ = Step::storing;
  store();
}

void Reservation::store() {
  if (storing_version_ != 0) return;
  storing_version_ = tried_version_ = floors_.version();
  stored_at_ = context_.now;
  Buffer record;
  floors_.save(record, context_.fleet.id);
  context_.stores.store({.file = StoredFile::incarnations, .bytes = record.bytes()},
                        [this](const Result<>& result) { on_stored(result); });
}

void Reservation::on_stored(const Result<>& result) {
  HEARSAY_ASSERT(storing_version_ != 0);
  const std::uint64_t version = std::exchange(storing_version_, 0);
  context_.is_record_failing = !result;
  if (!result) {
    // After a failed sync the file cannot be trusted, so no vote is sent. A peer that asks again
    // causes the whole record to be written anew.
    pending_votes_.clear();
    if (step_ == Step::storing && !context_.ready()) context_.failure = result.error();
    context_.warn(result.error().message());
    return;
  }
  floors_.note_saved(version);
  std::erase_if(pending_votes_, [&](const PendingVote& pending) {
    Link* link = links_.find(pending.link);
    if (link == nullptr) return true;
    if (pending.floors_version > version) return false;
    answer(*link, pending.era, Verdict::recorded);
    return true;
  });
  if (!pending_votes_.empty() || (step_ == Step::storing && version < proposal_version_)) store();
  advance();
}

std::vector<MachineId> Reservation::waiting_for() const {
  std::vector<MachineId> missing;
  for (const Peer& peer : peers_) {
    if (wanted_ && is_witness(peer.machine) && !peer.recorded) missing.push_back(peer.machine);
  }
  return missing;
}

// Two majorities of the witnesses overlap, and so cannot both record one era, unless they overlap
// only in a witness that was cloned and voted for itself twice. The two copies then have no other
// voter in common. So a witness takes only the share of the era that stands for one of its voters.
SerialRange Reservation::won_range() const {
  std::uint64_t others = 0;
  std::optional<std::uint64_t> share;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!is_witness(context_.self) || !is_witness(machine.id) || machine.id == context_.self)
      continue;
    const auto peer = std::ranges::find(peers_, machine.id, &Peer::machine);
    if (!share && peer != peers_.end() && peer->recorded) share = others;
    ++others;
  }
  SerialRange range =
      share_of(proposal_, share.value_or(0), std::max<std::uint64_t>(others, 1), context_.random());
  range.renew_at = range.first + std::min((range.end - range.first) / 2,
                                          context_.tuning.epochs.starts_before_renewal);
  return range;
}

// The last machine of two or three needs an era to write off the others. They count as empty disks
// that would vote for anything, which only a file that rules out other machines can justify.
bool Reservation::has_enough_votes() const {
  std::size_t witnesses = 0;
  std::size_t votes = is_witness(context_.self) ? 1 : 0;
  for (const MachineEntry& machine : context_.fleet.machines) witnesses += is_witness(machine.id);
  for (const Peer& peer : peers_) votes += peer.recorded && is_witness(peer.machine);
  if (2 * votes > witnesses) return true;
  return witnesses <= 3 && is_witness(context_.self) &&
         context_.first_listed == std::vector{context_.self} &&
         std::ranges::all_of(context_.fleet.machines, [&](const MachineEntry& machine) {
           return machine.id == context_.self || (machine.retired && !machine.witness) ||
                  std::ranges::count(context_.given_up, machine.id) != 0;
         });
}

void Reservation::advance() {
  if (step_ == Step::gathering && std::ranges::all_of(peers_, &Peer::gathered)) {
    has_gathered_ = gathers_all_;
    if (!wanted_) end_errands();
    if (wanted_ && !awaits_clock()) propose();
  }
  const auto has_answered = [&](MachineId witness) {
    const auto peer = std::ranges::find(peers_, witness, &Peer::machine);
    return peer != peers_.end() && peer->has_answered;
  };
  // A worker that has moved here outranks all that it was, so it need not wait for a dead peer.
  const bool is_for_arrival = is_newcomer || (context_.ready() && own_floor() < least_era_);
  if (step_ == Step::gathering && is_for_arrival && wanted_ && !awaits_clock() &&
      Witnesses(context_.fleet).are_most(has_answered))
    propose();
  if (step_ == Step::storing && floors_.saved_version() >= proposal_version_) {
    step_ = Step::asking;
    contact_peers();
  }
  if (step_ != Step::asking) return;
  // A peer has since reported a higher era for this machine, or this era from another copy.
  if (const Floor own = floors_.of(context_.self);
      own.era > proposal_ || own.copy != context_.identity.copy)
    return propose();

  const bool clone_gone =
      clone_last_heard_ == 0 || context_.now - clone_last_heard_ > 2 * kRetryInterval;
  if (has_enough_votes() && context_.now >= usable_at_ && clone_gone && !awaits_record()) {
    range_ = won_range();
    wanted_ = false;
    end_errands();
  }
}

void Reservation::share_write_offs() {
  if (!borrowed_.update()) return;
  floors_rose_ = true;
  links_.for_each_errand([&](Link& link) { on_open(link); });
}

void Reservation::tick() {
  share_write_offs();
  if (is_witness(context_.self)) prepare_to_vote();
  if (step_ != Step::idle) contact_peers();
  advance();
  if (wanted_ && context_.ready() && context_.now >= warn_at_) {
    warn_at_ = context_.now + 12 * kWarnAfter;
    context_.warn(
        "a worker needs new incarnation numbers, or soon will, and too few witnesses answer to "
        "record them: once it has none, it cannot start until they do");
  }
  context_.is_record_failing |=
      storing_version_ != 0 && context_.now - stored_at_ > context_.tuning.state.disk_timeout;
  const bool is_urgent = context_.ready() && tried_version_ < floors_.urgent_version();
  if (floors_.saved_version() != floors_.version() &&
      (is_urgent || context_.now - stored_at_ > kBackgroundStoreInterval)) {
    store();
  }
  if (std::exchange(stays_version_, context_.stays.version()) != context_.stays.version()) {
    const auto listed = context_.stays.listed.of(context_.self);
    floors_rose_ |= !moves_beyond_file().empty() || !std::ranges::equal(listed, told_listed_);
    told_listed_ = {listed.begin(), listed.end()};
  }
  floors_rose_ |= context_.may_versions_lead && !std::exchange(has_told_of_lead_, true);
  if (floors_rose_ && context_.now - floors_spread_at_ > kSecond) {
    for (Link* link : links_.neighbours()) link->floors_owed = true;
    floors_rose_ = false;
    floors_spread_at_ = context_.now;
  }
}

}  // namespace hearsay
