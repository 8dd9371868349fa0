#include "protocol/record/record_carrier.hpp"

#include "protocol/record/given_record.hpp"
#include "protocol/record/keeper.hpp"
#include "protocol/record/link_tidings.hpp"
#include "protocol/record/lost_changes.hpp"

namespace hearsay {
namespace {

// A word goes in pieces, since the small lane always has room for one of these in the end.
constexpr std::size_t kWordPieceBytes = 4 << 10;
constexpr Time kLongestUsualBoot = 3 * kSecond;
constexpr Time kLongestHandOver = 200 * kMillisecond;

}  // namespace

RecordCarrier::RecordCarrier(Context& context, Links& links, const Routes& routes,
                             Reservation& reservation, consensus::StoredRecord stored)
    : context_(context),
      links_(links),
      routes_(routes),
      reservation_(reservation),
      keeper_(std::make_unique<consensus::Keeper>(static_cast<Surroundings&>(*this),
                                                  std::move(stored))) {
  reservation_.awaits_record = [this] { return keeper_->is_catching_up() || is_in_doubt(); };
  follow();
  keeper_->listen([this](const RecordNews&) { follow(); });
}

RecordCarrier::~RecordCarrier() = default;

RecordService& RecordCarrier::service() const { return *keeper_; }
bool RecordCarrier::is_replaced() const { return keeper_->is_replaced(); }
bool RecordCarrier::is_due() const { return keeper_->is_due(); }
void RecordCarrier::on_open(const Link& link) { keeper_->on_open(link.id, link.peer); }
void RecordCarrier::on_close(const Link& link) { keeper_->on_close(link.id); }

// A machine that has an era is past such doubt, so its record settles the matter.
bool RecordCarrier::is_in_doubt() const {
  return !context_.ready() && keeper_->current().entry < context_.vouched_entry &&
         keeper_->doubts_fleets_size();
}

// The next agent makes the run folder afresh, since a mailbox may have the same state as the disk.
void RecordCarrier::stay_out(Error reason) {
  context_.view.header->superseded.store(1);
  context_.failure = std::move(reason);
  stays_out_ = true;
}

// Only then can this run folder have its mailbox.
bool RecordCarrier::has_lived_here(const WorkerEntry& worker) const {
  const auto is_here = [&](const auto& stored) {
    const Home home = stored.load();
    return home.since_ms != 0 && home.machine == context_.self;
  };
  return worker.machine == context_.self ||
         (worker.id < context_.view.column_count() &&
          std::ranges::any_of(context_.view.column(worker.id).homes, is_here));
}

// A run folder can outlast its disk, and then only the fleet in force has its founding's moves.
void RecordCarrier::follow_founding(const FleetRecord& record) {
  RecordInventory& own = inventory().live();
  if (record.entry != 0 && own.has_founding != 0 && own.founding != record.origin.lineage) {
    for (const WorkerEntry& worker : context_.fleet.workers) {
      const RecordedWorker* same = record.workers.find(worker.name);
      if (same != nullptr && !same->retired && consensus::could_outrank(worker.moves, *same) &&
          has_lived_here(worker))
        return stay_out(consensus::disk_that_outranks(worker.name));
    }
  }
  if (record.entry != 0) {
    own.founding = record.origin.lineage;
    own.has_founding = 1;
  }
  if (own.has_founding != 0) context_.founding = own.founding;
}

void RecordCarrier::update() {
  keeper_->update();
  if (const std::optional<Error>& conflict = keeper_->conflict()) stay_out(*conflict);
  context_.may_lack_members =
      context_.furthest_entry == 0 || is_in_doubt() ||
      (!context_.ready() && context_.now - context_.started_at > kLongestUsualBoot);
  context_.needs_third_disk = keeper_->hears_only_doubtful_disks();
}

bool RecordCarrier::hand_over() {
  hand_over_until_ = std::min(hand_over_until_, context_.now + kLongestHandOver);
  return keeper_->flush() || context_.now >= hand_over_until_;
}

void RecordCarrier::follow() {
  const FleetRecord& record = keeper_->current();
  context_.furthest_entry = std::max(record.entry, inventory().live().entry);
  inventory().live().rested =
      std::min(std::max(inventory().live().rested, record.rested), context_.furthest_entry);
  follow_founding(record);
  context_.branch = record.branch();
  MachineList uncounted;
  for (const RecordedMachine& machine : record.machines) {
    if (machine.is_uncounted && !machine.retired) uncounted.insert(machine.id);
  }
  if (!std::ranges::includes(context_.uncounted, uncounted)) uncounted_at_ = context_.now;
  context_.uncounted = std::move(uncounted);
  context_.metrics.record_entry = record.entry;
  context_.metrics.record_seated = record.witnesses.count(context_.self);
  // So that a boot reserves an era which the record can admit.
  const RecordedMachine* self = record.machines.find(context_.self);
  reservation_.is_newcomer = self != nullptr && self->joined && self->admitted == 0 &&
                             self->workers == 0 && !self->may_keep_strays;
  if (self != nullptr && self->life.epoch != 0)
    reservation_.remember(self->id, {.epoch = self->life.epoch, .copy = self->life.copy});
}

void RecordCarrier::tick() {
  std::erase_if(outboxes_,
                [&](const auto& one) { return one.second.sent == 0 && !in_reach(one.first); });
  if (context_.now - context_.tuning.state.disk_timeout > storing_since_)
    context_.voteless[context_.self] = true;
  if (context_.now / kTick % 4 != 0) return;
  Metrics& metrics = context_.metrics;
  metrics.record_can_change = keeper_->hears_enough_witnesses() ? 1 : 0;
  metrics.record_life_admitted = keeper_->is_named() ? 1 : 0;
  metrics.record_witnesses_in_doubt = keeper_->witnesses_in_doubt().size();
  metrics.record_rivals = keeper_->rivals();
}

// A pulse from before the record came has counted every machine of the file.
bool RecordCarrier::hears_most() const {
  const Pulse pulse = context_.view.header->pulse.live();
  return pulse.hears_most && pulse.beat > std::max(uncounted_at_, context_.started_at);
}

bool RecordCarrier::may_keep_strays(const MachineEntry& machine) const {
  return !machine.written_off && !reservation_.floors().accounted_for().contains(machine.id);
}

std::optional<Identity> RecordCarrier::in_reach(MachineId machine) const {
  if (!context_.ready()) return std::nullopt;
  if (machine == context_.self) return context_.identity;
  if (routes_.hops(machine) == 0) return std::nullopt;
  return routes_.identity(machine);
}

// As at a boot. No set names the new life, and the marks' terms may be those of a lost history.
void RecordCarrier::on_new_life() {
  for (std::size_t subject = 0; subject < context_.view.column_count(); ++subject)
    context_.view.set_mark(subject).store({});
}

void RecordCarrier::store(const StoreJob& job, Stores::Then then) {
  // With this record on its disk, the next agent would take the old copies for that founding's.
  if (stays_out_) return;
  storing_since_ = context_.now;
  context_.stores.store(job, [this, then = std::move(then)](const Result<>& result) {
    storing_since_ = kEndOfTime;
    context_.voteless[context_.self] = !result;
    then(result);
    keeper_->wake();
  });
}

void RecordCarrier::tell(LinkId id, const consensus::Tidings& tidings) {
  Link* link = links_.find(id);
  if (link == nullptr) return;
  consensus::Tidings told = tidings;
  if (auto* position = std::get_if<consensus::Position>(&told))
    position->vouches = context_.ready() && keeper_->vouches_for_size();
  put_tidings(links_, *link, told, context_.now);
}

void RecordCarrier::on_tidings(const Link& link, Reader& in) {
  Link& source = *links_.find(link.id);
  std::optional<consensus::Tidings> tidings =
      consensus::take_tidings(source, in.rest(), context_.now);
  if (const auto* position = tidings ? std::get_if<consensus::Position>(&*tidings) : nullptr) {
    source.founding = position->origin.lineage;
    source.branch = position->branch();
    // Its greeting may have named an entry that no disk has any more.
    if (position->vouches)
      context_.vouched_entry = std::min(context_.vouched_entry, position->entry);
  }
  if (!tidings || !keeper_->on_tidings(link.id, std::move(*tidings))) in.fail();
}

void RecordCarrier::send(MachineId machine, const consensus::Word& word) {
  if (!in_reach(machine)) return;
  Packed bytes = std::make_shared<const consensus::Blob>(encode(word));
  if (const Packed last = last_word_.lock(); last && *last == *bytes) bytes = last;
  last_word_ = bytes;
  auto& [words, sent] = outboxes_[machine];
  if (!words.empty() && *words.front() == *bytes) return;
  const auto unsent = words.begin() + (sent != 0 ? 1 : 0);
  const auto is_of_its_kind = [&](const Packed& other) { return other->front() == bytes->front(); };
  words.erase(std::remove_if(unsent, words.end(), is_of_its_kind), words.end());
  words.push_back(std::move(bytes));
  wake_session(machine);
}

bool RecordCarrier::fill(Session& session) {
  const auto found = outboxes_.find(session.peer);
  if (found == outboxes_.end()) return false;
  Outbox& outbox = found->second;
  Lane& lane = session.small();
  while (!outbox.words.empty()) {
    if (!session.has_room(lane)) return true;
    const Bytes rest = Bytes(*outbox.words.front()).subspan(outbox.sent);
    const bool is_last = rest.size() <= kWordPieceBytes;
    put_record(lane.out, Record::record_word, [&] {
      lane.out.byte(is_last ? 1 : 0);
      lane.out.append(is_last ? rest : rest.first(kWordPieceBytes));
    });
    outbox.sent = is_last ? 0 : outbox.sent + kWordPieceBytes;
    if (is_last) outbox.words.erase(outbox.words.begin());
  }
  outboxes_.erase(found);
  return false;
}

void RecordCarrier::on_word(MachineId from, Reader& in) {
  const bool is_last = in.below(2) != 0;
  Buffer& bytes = partial_words_[from];
  bytes.append(in.rest());
  if (bytes.size() > consensus::kMostSnapshotBytes) in.fail();
  if (!is_last || !in.ok()) return;
  std::optional<consensus::Word> word = consensus::decode_word(bytes.bytes());
  partial_words_.erase(from);
  word ? keeper_->on_word(from, std::move(*word)) : in.fail();
}

void RecordCarrier::on_reset(MachineId machine) {
  partial_words_.erase(machine);
  if (const auto found = outboxes_.find(machine); found != outboxes_.end()) {
    found->second.sent = 0;
    wake_session(machine);
  }
}

}  // namespace hearsay
