#include "protocol/answers/row_repairs.hpp"

namespace hearsay {
namespace {

constexpr double kMostRepairCost = 1 << 20;

bool contains(std::span<const std::uint64_t> list, std::uint64_t value) {
  return std::ranges::find(list, value) != list.end();
}

void add_once(std::vector<std::uint64_t>& list, std::uint64_t value) {
  if (list.size() < 4 * kMaxResidents && !contains(list, value)) list.push_back(value);
}

}  // namespace

void RowRepairs::keep(RowReport report) {
  for (RowReport& old : standing_) {
    std::erase_if(old.owners, [&](const RowOwner& owner) {
      return std::ranges::count(report.owners, owner.worker, &RowOwner::worker) != 0;
    });
  }
  std::erase_if(standing_, [](const RowReport& old) { return old.owners.empty(); });
  standing_.push_back(std::move(report));
}

void RowRepairs::put_inventory(Buffer& out, std::uint64_t sequence) const {
  for (const RowReport& report : standing_) out.varint(sequence - report.sequence);
}

bool RowRepairs::note_if_newest(MachineId machine, const Edition& edition) {
  Peer& peer = entry_for(peers_, machine);
  if (edition <= peer.newest) return false;
  if (!edition.is_of_same_run(peer.newest)) {
    peer.held.clear();
    peer.missing.clear();
    peer.wanted.clear();
  }
  peer.newest = edition;
  return true;
}

void RowRepairs::note_stored(MachineId machine) {
  add_once(peers_[machine].held, peers_[machine].newest.sequence);
}

void RowRepairs::forget_stored() {
  for (Peer& peer : peers_) peer.held.clear();
}

void RowRepairs::take_inventory(MachineId machine, Reader& in) {
  Peer& peer = peers_[machine];
  listed_.clear();
  while (!in.empty() && listed_.size() < kMaxResidents)
    listed_.push_back(peer.newest.sequence - in.varint());
  std::erase_if(peer.held, [&](std::uint64_t sequence) { return !contains(listed_, sequence); });
  std::erase_if(listed_, [&](std::uint64_t sequence) { return contains(peer.held, sequence); });
  // A busy worker may name the same landmark for ever, so its next report would be of no more use.
  const bool is_stuck = peer.lacks_landmark && peer.lacked_landmark;
  peer.lacked_landmark = std::exchange(peer.lacks_landmark, false);
  peer.wanted.clear();
  for (const std::uint64_t sequence : listed_) {
    // Repairs cost more than reports, so they get only what those leave.
    if (!(is_stuck || contains(peer.missing, sequence)) || !allowance_.has_plenty() ||
        !ask_budget_.allows(context_.now))
      continue;
    peer.wanted.push_back(sequence);
    ask_budget_.spend(context_.scarcity() / static_cast<double>(listed_.size()));
  }
  peer.missing = listed_;
  ask(machine);
}

void RowRepairs::ask(MachineId machine) {
  Peer& peer = entry_for(peers_, machine);
  std::erase_if(peer.wanted, [&](std::uint64_t sequence) { return contains(peer.held, sequence); });
  peer.must_ask = !peer.wanted.empty();
  if (peer.must_ask) sessions_.wake(machine, context_.now);
}

void RowRepairs::on_row_asks(Session& session, Reader& in) {
  Sequences& asked = entry_for(peers_, session.peer).asked;
  asked.clear();
  while (!in.empty()) add_once(asked, in.varint());
  std::uint64_t oldest_replaced = std::numeric_limits<std::uint64_t>::max();
  for (const std::uint64_t sequence : asked) {
    if (std::ranges::find(standing_, sequence, &RowReport::sequence) == standing_.end())
      oldest_replaced = std::min(oldest_replaced, sequence);
  }
  // The asker may lack the landmark that a replacement names.
  for (const RowReport& report : standing_) {
    if (report.form == RowReport::Form::passed_landmark && report.sequence > oldest_replaced)
      add_once(asked, report.sequence);
  }
  sessions_.wake(session.peer, context_.now);
}

bool RowRepairs::fill(Session& session) {
  Peer& peer = entry_for(peers_, session.peer);
  if (!peer.must_ask && peer.asked.empty()) return false;
  Lane& lane = session.small();
  if (!session.has_room(lane)) return true;
  if (std::exchange(peer.must_ask, false)) {
    put_record(lane.out, Record::row_asks, [&] {
      for (const std::uint64_t sequence : peer.wanted) lane.out.varint(sequence);
    });
  }
  // What the budget does not allow is asked for again.
  for (; !peer.asked.empty() && repair_budget_.allows(context_.now); peer.asked.pop_back()) {
    if (!session.has_room(lane)) return true;
    const auto found = std::ranges::find(standing_, peer.asked.back(), &RowReport::sequence);
    if (found == standing_.end()) continue;
    const std::size_t size =
        put_rows(context_, session, lane, found->sequence, found->owners, found->row.get());
    repair_budget_.spend(std::min(allowance_.cost(size), kMostRepairCost));
  }
  peer.asked.clear();
  return false;
}

void RowRepairs::on_rows(Session& session, Lane& lane, Reader& in) {
  const std::size_t size = in.rest().size();
  const Edition edition = Edition::take(in);
  take_owners(context_, in, edition.epoch, owners_);
  const Row* row = in.empty() ? nullptr : take_row(context_, lane.reader, in);
  if (!in.ok()) return;
  if (edition.sequence != 0 && row != nullptr) allowance_.spend_on_row(size);
  matrix_.store(owners_, row);
  Peer& peer = entry_for(peers_, session.peer);
  if (edition.sequence != 0 && edition.is_of_same_run(peer.newest))
    add_once(peer.held, edition.sequence);
}

}  // namespace hearsay
