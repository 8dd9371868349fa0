#include "protocol/record/record_file.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/error.hpp"
#include "protocol/record/history.hpp"

//   file:   | magic: 8 | format: 4 | fleet id: 8 | the format, inverted: 4 | frame ... |
//   frame:  | checksum: 8 | length: 4 | disk: 8 | writer: 8 | writes | flags: 1 | item ... |
//   item:   | kind: 1 | length | bytes |
//
// A checksum is of what follows the length, seeded with the checksum before, or the fleet's id.

namespace hearsay::consensus {
namespace {

constexpr std::uint64_t kRecordMagic = 0x4443'4552'5953'5248;  // "HRSYRECD"
constexpr std::size_t kFrameHeadBytes = 12;
// An agent of level 7 takes any flag for the first, which is true enough of a disk with copies.
constexpr unsigned kHasStrays = 1;
constexpr unsigned kHasUnvettedCopies = 2;

enum class Item : std::uint8_t { snapshot, entry, pledge, superseded, last_boot };

void put_item(Buffer& out, Item kind, Bytes bytes) {
  out.fixed(kind);
  out.sized(bytes);
}

std::uint64_t checksum_of(Bytes body, std::uint64_t before) {
  return XXH3_64bits_withSeed(body.data(), body.size(), before);
}

}  // namespace

void fields(auto& io, Is<Pledge> auto& pledge) {
  io.number(pledge.entry);
  for (auto* ballot : {&pledge.promised, &pledge.accepted}) {
    io.number(ballot->round);
    io.random(ballot->tie);
  }
  io.blob(pledge.value);
}

namespace {

bool take_item(Item kind, Bytes bytes, StoredRecord& stored) {
  const auto assign = [](auto& place, auto value) {
    if (value) place = std::move(*value);
    return value.has_value();
  };
  if (kind == Item::snapshot) return assign(stored.record, decode_record(bytes));
  if (kind == Item::superseded)
    return assign(stored.superseded.emplace_back(), decode_record(bytes));
  if (kind == Item::last_boot) {
    stored.last_boot = Reader(bytes).fixed<std::uint64_t>();
    return bytes.size() == sizeof(std::uint64_t);
  }
  if (kind == Item::pledge) return assign(stored.pledge, unpack<Pledge>(bytes));
  const std::optional<RecordEntry> entry = decode_entry(bytes);
  if (kind != Item::entry || !entry || !is_next(stored.record, entry->number, entry->follows))
    return false;
  apply_entry(stored.record, *entry);
  return true;
}

bool take_frame(Reader in, StoredRecord& stored) {
  stored.disk = in.fixed<std::uint64_t>();
  stored.writer = in.fixed<std::uint64_t>();
  stored.writes = in.below(kEntryLimit);
  const unsigned flags = in.byte();
  stored.has_strays = (flags & kHasStrays) != 0;
  stored.has_unvetted_copies = (flags & kHasUnvettedCopies) != 0;
  while (!in.empty()) {
    const auto kind = in.fixed<Item>();
    if (!take_item(kind, in.sized(), stored)) return false;
  }
  return in.ok();
}

}  // namespace

FleetRecord with_vote(FleetRecord record, const Pledge& pledge) {
  std::optional<RecordEntry> entry = decode_entry(pledge.value);
  if (!entry || !is_next(record, entry->number, entry->follows)) return record;
  // It may just as well have lost to another value, so it is no evidence that a worker is gone.
  std::erase_if(entry->proposals, [](const Proposal& proposal) {
    const auto* edit = std::get_if<EditWorker>(&proposal.change);
    return edit != nullptr ? edit->worker.retired
                           : std::holds_alternative<RetireWorker>(proposal.change);
  });
  apply_entry(record, *entry);
  return record;
}

Result<StoredRecord> load_record_file(Bytes file, std::uint64_t fleet_id) {
  const auto damaged = [] { return fail(Errc::io, "the file of the fleet record is damaged"); };
  StoredRecord stored;
  if (file.empty()) return stored;
  Reader in(file);
  if (in.fixed<std::uint64_t>() != kRecordMagic) return damaged();
  const auto format = in.fixed<std::uint32_t>();
  const auto owning_fleet = in.fixed<std::uint64_t>();
  if (format != 1 && in.fixed<std::uint32_t>() != ~format) return damaged();
  if (format > kNewestFileFormat) {
    return fail(Errc::incompatible,
                fmt::format("the fleet record has format {}, and this version reads up to {}",
                            format, kNewestFileFormat));
  }
  if (owning_fleet != fleet_id && in.ok())
    return fail(Errc::io, "the stored fleet record belongs to another fleet");
  for (std::uint64_t before = fleet_id; !in.empty();) {
    const auto checksum = in.fixed<std::uint64_t>();
    const Bytes body = in.take(in.fixed<std::uint32_t>());
    stored.is_torn = !in.ok() || checksum != checksum_of(body, std::exchange(before, checksum));
    if (stored.is_torn) break;
    if (!take_frame(Reader(body), stored)) return damaged();
  }
  if (stored.disk == 0) return damaged();
  return stored;
}

RecordFile::RecordFile(Surroundings& world, StoredRecord stored, const FleetRecord& record,
                       const Pledge& pledge)
    : world_(world),
      record_(record),
      pledge_(pledge),
      disk_(stored.disk != 0 ? stored.disk : world.random() | 1),
      has_strays_(stored.has_strays),
      has_unvetted_copies_(stored.has_unvetted_copies),
      are_copies_vouched_for_(stored.are_copies_vouched_for),
      last_boot_(stored.last_boot),
      superseded_(std::move(stored.superseded)),
      // Without the file, the next agent would take this one's state folder for an old release's.
      is_urgent_(stored.disk == 0) {
  RecordInventory inventory = world_.inventory().live();
  const bool is_intact = inventory.writes == 0 ||
                         (stored.writer == inventory.writer && stored.writes >= inventory.writes);
  if (inventory.disk != disk_ || !is_intact) {
    if (inventory.disk != 0) begin_new_life();
    inventory = world_.inventory().live();
    inventory.disk = disk_;
    inventory.writer = world_.random();
    inventory.writes = 0;
    world_.inventory().store(inventory);
  }
  if (stored.writer == inventory.writer) writes_ = stored.writes;
}

void RecordFile::begin_new_life() {
  RecordInventory inventory = world_.inventory().live();
  ++inventory.renewals;
  world_.inventory().store(inventory);
  world_.on_new_life();
}

std::uint64_t RecordFile::disk() const {
  const Time now = world_.now();
  return now - unsynced_since_.value_or(now) < world_.tuning().witness_absence ? disk_ : 0;
}

MachineLife RecordFile::life() const {
  const Identity identity = world_.in_reach(world_.self()).value_or(Identity());
  return {identity.epoch, identity.copy, world_.inventory().live().renewals};
}

void RecordFile::note_entry(Bytes entry) {
  is_behind_ = true;
  needs_snapshot_ |= entries_.size() + entry.size() > tail_room_;
  if (!needs_snapshot_) put_item(entries_, Item::entry, entry);
}

void RecordFile::forget_first_superseded() {
  superseded_.erase(superseded_.begin());
  if (std::exchange(erasing_write_, 0) == 0) note_new_record();
}

bool RecordFile::erase_first_superseded() {
  if (erasing_write_ == 0) {
    note_new_record();
    erasing_write_ = note_pledge();
  }
  return has_synced(erasing_write_);
}

std::uint64_t RecordFile::note_pledge() {
  is_urgent_ = true;
  return writes_ + 1;
}

EntryNumber RecordFile::safe_entry() const {
  return is_third_disk() ? synced_entry_ : record_.entry;
}

Time RecordFile::sync_time() const {
  const bool is_under_way = unsynced_since_ && !is_failing_;
  return std::max(sync_time_, is_under_way ? world_.now() - written_at_ : 0);
}

void RecordFile::update() {
  is_urgent_ |= is_third_disk() && written_entry_ != record_.entry;
  // Until this is on disk, a blackout would bring back the need for a witness that has gone.
  is_urgent_ |= written_entry_ < record_.seated && record_.witnesses.contains(world_.self());
  if (is_writing_) return;
  if (!is_behind_ && !is_urgent_) {
    if (world_.now() - checked_at_ >= world_.tuning().check_gap) check();
    return;
  }
  if ((is_urgent_ && !is_failing_) || world_.now() - written_at_ >= world_.tuning().store_gap)
    write();
}

bool RecordFile::flush() {
  if (!std::exchange(is_stopping_, true)) checked_at_ = kLongAgo;
  is_urgent_ |= is_behind_;
  update();
  return !is_writing_;
}

// An append of nothing fails as any other would.
void RecordFile::check() {
  is_writing_ = true;
  checked_at_ = world_.now();
  world_.store({.file = StoredFile::fleet_record, .appends = true}, [this](const Result<>& result) {
    is_writing_ = false;
    if (!result) on_stored(result);
  });
}

void RecordFile::write() {
  const std::uint32_t format = record_.level >= kLevel9   ? kNewestFileFormat
                               : record_.level >= kLevel8 ? kLevel8FileFormat
                                                          : kRecordFormat;
  needs_snapshot_ |= std::exchange(format_, format) != format;
  const bool is_whole = std::exchange(needs_snapshot_, false) || tail_room_ == 0;
  Buffer out;
  if (is_whole) {
    out.fixed(kRecordMagic);
    out.fixed(format);
    out.fixed(checksum_ = world_.file().id);
    out.fixed(~format);
  }
  const std::size_t frame = out.size();
  out.fixed(std::array<std::byte, kFrameHeadBytes>());
  out.fixed(disk_);
  out.fixed(world_.inventory().live().writer);
  out.varint(++writes_);
  out.byte((has_strays_ ? kHasStrays : 0) | (has_unvetted_copies_ ? kHasUnvettedCopies : 0));
  is_whole ? put_item(out, Item::snapshot, encode(record_)) : out.append(entries_.bytes());
  for (const FleetRecord& old : superseded().subspan(erasing_write_ != 0 ? 1 : 0)) {
    if (is_whole) put_item(out, Item::superseded, encode(old));
  }
  if (pledge_.entry > record_.entry) put_item(out, Item::pledge, pack(pledge_));
  // The next boot overwrites it in the incarnation record, and only a record can tell its meaning.
  if (has_unvetted_copies_ && last_boot_ && record_.entry == 0) {
    Buffer number;
    number.fixed(*last_boot_);
    put_item(out, Item::last_boot, number.bytes());
  }

  const Bytes body = out.bytes().subspan(frame + kFrameHeadBytes);
  out.patch(frame, checksum_ = checksum_of(body, checksum_));
  out.patch(frame + sizeof checksum_, static_cast<std::uint32_t>(body.size()));
  tail_room_ = is_whole ? std::max(out.size(), world_.tuning().tail_bytes)
                        : tail_room_ - std::min(tail_room_, out.size());
  entries_ = {};
  is_behind_ = is_urgent_ = false;
  is_writing_ = true;
  written_entry_ = record_.entry;
  written_at_ = world_.now();
  if (!unsynced_since_) unsynced_since_ = written_at_;
  world_.store({.file = StoredFile::fleet_record, .appends = !is_whole, .bytes = out.bytes()},
               [this](const Result<>& result) { on_stored(result); });
}

void RecordFile::on_stored(const Result<>& result) {
  is_writing_ = false;
  const bool was_failing = std::exchange(is_failing_, !result);
  if (result) {
    synced_ = world_.inventory().live().writes = writes_;
    synced_entry_ = written_entry_;
    sync_time_ = world_.now() - written_at_;
    unsynced_since_.reset();
    return;
  }
  note_new_record();
  if (!was_failing) world_.warn(result.error().message());
}

}  // namespace hearsay::consensus
