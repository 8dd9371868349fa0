#include "record/chamber.hpp"

#include "base/error.hpp"

namespace hearsay::sim {

using namespace consensus;

Member::Member(Chamber& chamber, MachineId machine)
    : index(chamber.members.size()),
      disk(chamber.timeline.random),
      chamber_(chamber),
      machine_(machine),
      alarm_(chamber.timeline, [this] { step(); }) {
  chamber.chronicle.add_disk(machine, disk);
}

const RecordTuning& Member::tuning() const { return chamber_.tuning; }
Time Member::now() const { return chamber_.timeline.now(); }
std::uint64_t Member::random() { return chamber_.timeline.random.next(); }
const Fleet& Member::file() const { return own_file ? *own_file : chamber_.file; }

void Member::start() {
  if (runs()) return;
  chamber_.timeline.trace("c{} starts as m{}", index, machine_);
  if (!inventory_) {
    inventory_ = std::make_unique<Latch<RecordInventory>>();
    identity_ = {.epoch = ++chamber_.last_epoch, .copy = random()};
  }
  const auto stored = load_record_file(disk.record().fleet_record.bytes(), file().id);
  if (!stored && chamber_.is_honest) violate("malformed", "{}", stored.error().message());
  StoredRecord found = stored.value_or(StoredRecord());
  found.has_strays |= has_strays;
  keeper = std::make_unique<Keeper>(*this, std::move(found));
  if (!has_joinable_file && !file().is_joinable()) keeper->note_novelty();
  const auto notice = [this](const RecordNews&) {
    if (chamber_.is_honest) chamber_.chronicle.notice(record());
  };
  keeper->listen(notice);
  notice({});
  chamber_.relink();
  wake();
}

void Member::kill() {
  chamber_.timeline.trace("c{} ends", index);
  if (interrupt_store_) std::exchange(interrupt_store_, {})();
  ++deaths_;
  keeper.reset();
  asked.clear();
  chamber_.relink();
}

void Member::lose_power() {
  kill();
  inventory_.reset();
  disk.lose_unsynced();
}

void Member::wake() { alarm_.ring_by(now() + 20 * kMicrosecond); }

void Member::step() {
  if (!runs()) return;
  keeper->update();
  std::erase_if(asked,
                [&](const auto& one) { return chamber_.chronicle.notice_answer(*keeper, one); });
  if (keeper->is_replaced()) return lose_power();
  keeper->is_due() ? wake() : alarm_.ring_by(now() + 25 * kMillisecond);
}

std::optional<Identity> Member::in_reach(MachineId machine) const {
  if (machine == machine_) return identity_;
  std::optional<Identity> latest;
  for (const Member& other : chamber_.members) {
    if (other.machine_ == machine && other.runs() && chamber_.passes(*this, other))
      latest = std::max(latest.value_or(Identity()), other.identity_);
  }
  return overlooked.contains(machine) ? std::nullopt : latest;
}

void Member::send(MachineId machine, const Word& word) {
  Random& chance = chamber_.timeline.random;
  const auto bytes = std::make_shared<const Blob>(encode(word));
  chamber_.bytes_sent += bytes->size();
  const auto strikes = [&] { return chance.below(100) < chamber_.loss_percent; };
  for (Member& other : chamber_.members) {
    const bool is_meant = machine == machine_ ? &other == this : other.machine_ == machine;
    if (!is_meant || !chamber_.passes(*this, other)) continue;
    for (int copies = strikes() ? 0 : strikes() ? 2 : 1; copies != 0; --copies) {
      const Time delay = other.lag + chance.spread(50 * kMicrosecond, chamber_.longest_delay);
      chamber_.timeline.after(delay, [this, &other, bytes] {
        const std::optional<Word> read = decode_word(*bytes);
        if (!read && chamber_.is_honest) violate("malformed", "a word cannot be read");
        if (read && other.runs()) other.keeper->on_word(machine_, *read);
        other.wake();
      });
    }
  }
}

void Member::tell(LinkId link, const Tidings& tidings) {
  chamber_.carry(*this, link, encode(tidings));
}

void Member::store(const StoreJob& job, Stores::Then then) {
  if (interrupt_store_) violate("host", "one file was stored twice at once");
  chamber_.bytes_stored += job.bytes.size();
  const auto bytes = std::make_shared<const Blob>(blob_of(job.bytes));
  const auto kept = [job, bytes] { return StoreJob{job.file, job.appends, *bytes}; };
  interrupt_store_ = [this, kept] {
    if (random() % 2 == 0) disk.store_without_sync(kept());
  };
  const Time latency =
      least_disk_latency + chamber_.timeline.random.spread(disk_latency / 8, disk_latency);
  chamber_.timeline.after(latency, [this, kept, then = std::move(then), deaths = deaths_] {
    if (deaths != deaths_) return;
    is_disk_failing ? interrupt_store_() : disk.store_and_sync(kept());
    interrupt_store_ = {};
    then(is_disk_failing ? fail(Errc::io, "the disk refused") : Result<>());
    keeper->wake();
    wake();
  });
}

Chamber::Chamber(Fleet fleet, std::uint64_t seed, const RecordTuning& the_tuning)
    : timeline(seed), file(std::move(fleet)), tuning(the_tuning) {
  for (const MachineEntry& machine : file.machines) members.emplace_back(*this, machine.id).start();
}

Member& Chamber::clone(const Member& original) {
  Member& copy = members.emplace_back(*this, original.self());
  copy.disk.restore(original.disk.record());
  return copy;
}

Chamber::Pair Chamber::pair_of(const Member& a, const Member& b) {
  return std::minmax(a.index, b.index);
}

void Chamber::cut(const Member& a, const Member& b, bool only_link) {
  if (&a != &b) cuts_[pair_of(a, b)] = only_link;
  relink();
}

void Chamber::isolate(const std::vector<std::size_t>& indices) {
  for (const Member& other : members) {
    if (std::ranges::count(indices, other.index) != 0) continue;
    for (const std::size_t index : indices) cuts_[pair_of(members[index], other)] = false;
  }
  relink();
}

void Chamber::heal() {
  cuts_.clear();
  relink();
}

bool Chamber::passes(const Member& a, const Member& b) const {
  const auto found = cuts_.find(pair_of(a, b));
  return found == cuts_.end() || found->second;
}

void Chamber::relink() {
  std::set<Pair> wanted;
  for (const Member& a : members) {
    for (const Member& b : members) {
      if (a.self() < b.self() && a.runs() && b.runs() && !cuts_.contains(pair_of(a, b)))
        wanted.insert(pair_of(a, b));
    }
  }
  std::erase_if(wires_, [&](const auto& wire) {
    if (wanted.erase(wire.second.ends) != 0) return false;
    for (const std::size_t end : {wire.second.ends.first, wire.second.ends.second}) {
      if (members[end].runs()) members[end].keeper->on_close(wire.first);
    }
    return true;
  });
  for (const auto& [a, b] : wanted) {
    wires_[++last_link_] = {{a, b}};
    members[a].keeper->on_open(last_link_, members[b].self());
    members[b].keeper->on_open(last_link_, members[a].self());
  }
}

void Chamber::carry(const Member& from, LinkId link, Blob bytes) {
  bytes_sent += bytes.size();
  Wire& wire = wires_.at(link);
  Member& to = members[wire.ends.first + wire.ends.second - from.index];
  wire.busy_until = std::max(
      wire.busy_until, timeline.now() + timeline.random.spread(50 * kMicrosecond, longest_delay));
  timeline.at(wire.busy_until, [this, &to, link, bytes = std::move(bytes)] {
    if (!wires_.contains(link)) return;
    const std::optional<Tidings> read = decode_tidings(bytes);
    const bool is_taken = read && to.keeper->on_tidings(link, *read);
    if (!is_taken && is_honest) violate("malformed", "tidings were refused");
    to.wake();
  });
}

bool Chamber::run_until(const std::function<bool()>& done, Time limit) {
  return timeline.run_until(done, limit, kMillisecond);
}

bool Chamber::is_settled() const {
  const auto first = std::ranges::find_if(members, &Member::runs);
  return std::ranges::all_of(members, [&](const Member& one) {
    return !one.runs() || (one.keeper->is_named() && !one.keeper->has_regressed() &&
                           one.record().mark == first->record().mark);
  });
}

ChangeOutcome Chamber::propose(std::size_t index, RecordChange change) {
  std::optional<ChangeOutcome> outcome;
  members[index].keeper->propose(std::move(change), timeline.now() + 5 * kSecond,
                                 [&](const ChangeOutcome& given) { outcome = given; });
  members[index].wake();
  run_until([&] { return outcome.has_value(); });
  if (!outcome) violate("no outcome", "a proposal outlived its deadline");
  return *outcome;
}

bool Chamber::confirms_latest(std::size_t index) {
  Member& member = members[index];
  const auto question = member.keeper->ask_if_latest(timeline.now() + 5 * kSecond);
  member.asked.push_back({question, chronicle.latest()});
  member.wake();
  return run_until([&] { return member.keeper->is_confirmed(question); }, 5 * kSecond);
}

}  // namespace hearsay::sim
