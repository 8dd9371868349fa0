#include "protocol/answers/row_reports.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

using Form = RowReport::Form;

// Sending a row takes CPU however few its bytes.
constexpr std::size_t kLeastRowCost = 64;
constexpr double kMostRepairCost = 1 << 20;
// A report that two inventories in turn find missing is asked for. By then a busy worker's has
// been replaced.
constexpr Time kInventoryGap = 30 * kTick;

bool is_offer(Form form) { return form == Form::landmark || form == Form::frontier; }
bool has_row(Form form) { return form == Form::row || is_offer(form); }

bool contains(std::span<const std::uint64_t> list, std::uint64_t value) {
  return std::ranges::find(list, value) != list.end();
}

void add_once(std::vector<std::uint64_t>& list, std::uint64_t value) {
  if (list.size() < 4 * kMaxResidents && !contains(list, value)) list.push_back(value);
}

void put_owners(Buffer& out, std::uint64_t epoch, std::span<const RowOwner> owners) {
  out.varint(owners.size());
  Incarnation previous = epoch << kEpochShift;
  for (const RowOwner& owner : owners) {
    out.varint(owner.worker);
    out.step(std::exchange(previous, owner.incarnation), owner.incarnation);
    out.varint(owner.own_event);
  }
}

}  // namespace

RowOwner owner_of(const Resident& resident) {
  const Incarnation incarnation = resident.grant().incarnation;
  const Stamp own = resident.row.row().get(resident.id);
  return {resident.id, incarnation, own.incarnation == incarnation ? own.event : 0};
}

void RowReports::start_head(std::uint64_t sequence, Form form) {
  head_.clear();
  head_.varint(context_.self);
  Edition::of(context_.identity, sequence).put(head_);
  head_.byte(static_cast<unsigned>(form));
}

void RowReports::take_owners(Reader& in, std::uint64_t epoch) {
  owners_.resize(in.below(kMaxResidents + 1));
  Incarnation previous = epoch << kEpochShift;
  for (RowOwner& owner : owners_) {
    owner = {take_worker(in), previous = in.step(previous), in.varint()};
    if (owner.incarnation == 0 || !context_.has_column(owner.worker)) in.fail();
  }
}

const Row* RowReports::take_row(DifferenceReader& reader, Reader& in) {
  const Row* row =
      in.ok() ? reader.read_row(in, context_.max_blocks(), context_.scratch_row) : nullptr;
  if (row == nullptr || !context_.has_columns_of(*row)) in.fail();
  return row;
}

// Each link has its own reference row, so the row may be written anew for each. Returns the least
// size.
std::size_t RowReports::pass_on(MachineId origin, Bytes head, const Row* row, const Link* from) {
  std::size_t least = 0;
  ++rows_passed_;
  subscriptions_.for_each_subscriber(origin, from, [&](Link& link) {
    const std::size_t size = put_record(link.control, Record::row_report, [&] {
      link.control.append(head);
      if (row != nullptr) link.report_writer.write_row(*row, rows_passed_, coded_, link.control);
    });
    context_.count_knowledge(&Metrics::other_row_bytes, size);
    least = least == 0 ? size : std::min(least, size);
  });
  return least;
}

bool RowReports::spend(Form form, std::size_t bytes) {
  return is_offer(form) ? allowance_.spend_on_landmark(bytes) : allowance_.spend_on_row(bytes);
}

// Keeps it if it is offered. Null if it is unknown.
const Landmark* RowReports::note_landmark(Form form, std::uint64_t name,
                                          std::span<const RowOwner> owners, SharedRow row) {
  if (form == Form::frontier) {
    landmarks_.add_frontier(name, std::move(row));
  } else if (form == Form::landmark && !owners.empty()) {
    landmarks_.add(name, owners.front().worker, std::move(row));
  }
  const Landmark* known = landmarks_.find(name);
  if (!is_offer(form) && known != nullptr && known->source == Landmark::kNobody) {
    passing_age_ += (context_.now - known->seen_at - passing_age_) / 64;
    passed_at_ = context_.now;
  }
  return known;
}

void RowReports::store(const RowReport& report) {
  if (report.form == Form::floor)
    return matrix_.store_floor(report.owners, report.landmark, *report.row);
  if (report.landmark != 0)
    return matrix_.store_landmark(report.owners, report.landmark, *report.row);
  matrix_.store(report.owners, report.row ? *report.row : nothing_);
}

double RowReports::publish(RowReport report) {
  report.sequence = ++sequence_;
  if (is_offer(report.form)) {
    const std::array unique{context_.identity.epoch, context_.identity.run, context_.identity.copy,
                            std::uint64_t{context_.self}, sequence_};
    report.landmark = XXH3_64bits(unique.data(), sizeof unique) | 1;
  }
  if (report.landmark != 0) note_landmark(report.form, report.landmark, report.owners, report.row);
  start_head(report.sequence, report.form);
  put_owners(head_, context_.identity.epoch, report.owners);
  if (report.landmark != 0) head_.fixed(report.landmark);
  const Row* row = has_row(report.form) ? report.row.get() : nullptr;
  const std::size_t size = pass_on(context_.self, head_.bytes(), row, nullptr);
  if (row != nullptr) spend(report.form, size);
  if (report.owners.empty()) return 0;
  store(report);
  if (report.form == Form::floor) return 0;

  for (RowReport& old : standing_) {
    std::erase_if(old.owners, [&](const RowOwner& owner) {
      return std::ranges::count(report.owners, owner.worker, &RowOwner::worker) != 0;
    });
  }
  std::erase_if(standing_, [](const RowReport& old) { return old.owners.empty(); });
  standing_.push_back(std::move(report));
  return allowance_.cost(size);
}

void RowReports::tick() {
  if (context_.now < inventory_at_) return;
  inventory_at_ = context_.now + kInventoryGap * context_.strain();
  start_head(++sequence_, Form::inventory);
  for (const RowReport& report : standing_) head_.varint(sequence_ - report.sequence);
  pass_on(context_.self, head_.bytes(), nullptr, nullptr);
}

void RowReports::take_inventory(MachineId machine, Reader& in) {
  Peer& peer = peers_[machine];
  listed_.clear();
  while (!in.empty() && listed_.size() < kMaxResidents)
    listed_.push_back(peer.newest.sequence - in.varint());
  std::erase_if(peer.held, [&](std::uint64_t sequence) { return !contains(listed_, sequence); });
  std::erase_if(listed_, [&](std::uint64_t sequence) { return contains(peer.held, sequence); });
  peer.to_ask.clear();
  for (const std::uint64_t sequence : listed_) {
    // Repairs cost more than reports, so they get only what those leave.
    if (!contains(peer.missing, sequence) || !allowance_.has_plenty() ||
        !ask_budget_.allows(context_.now))
      continue;
    peer.to_ask.push_back(sequence);
    ask_budget_.spend(static_cast<double>(context_.slowdown * context_.strain()) /
                      static_cast<double>(listed_.size()));
  }
  peer.missing = listed_;
  if (!peer.to_ask.empty()) sessions_.wake(machine, context_.now);
}

void RowReports::take_report(MachineId machine, Form form, std::uint64_t landmark, const Row* row) {
  if (form >= Form::landmark) {
    const Landmark* known = note_landmark(
        form, landmark, owners_, row != nullptr ? std::make_shared<const Row>(*row) : nullptr);
    if (known == nullptr || owners_.empty()) return;
    if (form == Form::floor) return matrix_.store_floor(owners_, landmark, *known->row);
    matrix_.store_landmark(owners_, landmark, *known->row);
  } else {
    matrix_.store(owners_, row != nullptr ? *row : nothing_);
  }
  add_once(peers_[machine].held, peers_[machine].newest.sequence);
}

void RowReports::on_report(Link& link, Reader& in) {
  const Bytes whole = in.rest();
  const MachineId machine = take_machine(in);
  const Edition edition = Edition::take(in);
  const auto form = static_cast<Form>(in.below(static_cast<unsigned>(Form::floor) + 1));
  if (form != Form::inventory) take_owners(in, edition.epoch);
  const auto landmark = form >= Form::landmark ? in.fixed<std::uint64_t>() : 0;
  const Bytes head = has_row(form) ? whole.first(whole.size() - in.rest().size()) : whole;
  // Every row is read, new or not, since the next is a difference from it.
  const Row* row = has_row(form) ? take_row(link.report_reader, in) : nullptr;
  if (!in.ok() || machine == context_.self) return;

  Peer& peer = entry_for(peers_, machine);
  if (edition <= peer.newest) return;
  if (!edition.is_of_same_run(peer.newest)) {
    peer.held.clear();
    peer.missing.clear();
  }
  peer.newest = edition;
  const bool may_pass = row == nullptr || spend(form, whole.size());
  form == Form::inventory ? take_inventory(machine, in) : take_report(machine, form, landmark, row);
  if (in.ok() && may_pass) pass_on(machine, head, row, &link);
}

std::size_t RowReports::put_rows(Session& session, Lane& lane, std::uint64_t sequence,
                                 std::span<const RowOwner> owners, const Row& row) {
  const std::size_t size = put_record(lane.out, Record::rows, [&] {
    Edition::of(context_.identity, sequence).put(lane.out);
    put_owners(lane.out, context_.identity.epoch, owners);
    if (row.blocks() != 0) lane.writer.write_row(row, lane.out);
  });
  context_.count_knowledge(&Metrics::other_row_bytes, size * session.hops);
  return size;
}

void RowReports::on_rows(Session& session, Lane& lane, Reader& in) {
  const std::size_t size = in.rest().size();
  const Edition edition = Edition::take(in);
  take_owners(in, edition.epoch);
  // Workers that know only of themselves come with no row.
  const Row* row = in.empty() ? &nothing_ : take_row(lane.reader, in);
  if (!in.ok()) return;
  if (edition.sequence != 0 && row != &nothing_) allowance_.spend_on_row(size);
  matrix_.store(owners_, *row);
  Peer& peer = entry_for(peers_, session.peer);
  if (edition.sequence != 0 && edition.is_of_same_run(peer.newest))
    add_once(peer.held, edition.sequence);
}

void RowReports::on_row_asks(Session& session, Reader& in) {
  Sequences& asked = entry_for(peers_, session.peer).asked;
  asked.clear();
  while (!in.empty()) add_once(asked, in.varint());
  sessions_.wake(session.peer, context_.now);
}

bool RowReports::fill(Session& session) {
  Peer& peer = entry_for(peers_, session.peer);
  if (peer.to_ask.empty() && peer.asked.empty()) return false;
  Lane& lane = session.small();
  if (!session.has_room(lane)) return true;
  if (!peer.to_ask.empty()) {
    put_record(lane.out, Record::row_asks, [&] {
      for (const std::uint64_t sequence : peer.to_ask) lane.out.varint(sequence);
    });
    peer.to_ask.clear();
  }
  // What the budget does not allow is asked for again.
  for (; !peer.asked.empty() && repair_budget_.allows(context_.now); peer.asked.pop_back()) {
    if (!session.has_room(lane)) return true;
    const auto found = std::ranges::find(standing_, peer.asked.back(), &RowReport::sequence);
    if (found == standing_.end()) continue;
    const std::size_t size = put_rows(session, lane, found->sequence, found->owners,
                                      found->row ? *found->row : nothing_);
    repair_budget_.spend(std::min(allowance_.cost(size), kMostRepairCost));
  }
  peer.asked.clear();
  return false;
}

void RowReports::piggyback(Session& session, Lane& lane) {
  if (context_.columns > kBlockCells || !piggyback_budget_.allows(context_.now)) return;
  for (const auto& resident : residents_) {
    const RowOwner owner = owner_of(*resident);
    const std::uint64_t version = resident->row.version();
    if (owner.incarnation == 0 || std::exchange(stored_versions_[resident->id], version) == version)
      continue;
    matrix_.store({&owner, 1}, resident->row.row());
    piggyback_budget_.spend(kLeastRowCost);
  }
  std::uint64_t& sent =
      entry_for(peers_, session.peer).piggybacked[&lane == &session.small() ? 0 : 1];
  if (session.hops == 0 || sent == matrix_.version()) return;
  for (std::size_t column = 0; column < context_.columns; ++column) {
    const auto worker = static_cast<WorkerId>(column);
    if (matrix_.version_of(worker) <= sent) continue;
    const RowOwner owner = matrix_.load(worker, loaded_);
    if (owner.incarnation == 0) continue;
    const std::size_t size =
        std::max(put_rows(session, lane, 0, {&owner, 1}, loaded_), kLeastRowCost);
    piggyback_budget_.spend(steady_cost(size, context_.columns, context_.strain()) * session.hops);
  }
  sent = matrix_.version();
}

void RowReports::on_reset(MachineId machine) { entry_for(peers_, machine).piggybacked = {}; }

void RowReports::restore() {
  for (Peer& peer : peers_) peer.held.clear();
  for (const RowReport& report : standing_) store(report);
}

}  // namespace hearsay
