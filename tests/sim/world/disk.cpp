#include "sim/world/disk.hpp"

namespace hearsay::sim {

bool Disk::store(const StoreJob& job) {
  if (full != 0 || (lacks_room_for_record && job.file == StoredFile::fleet_record)) return false;
  if (failing != 0) {
    if (random_.one_in(2)) store_without_sync(job);
    return false;
  }
  store_and_sync(job);
  return true;
}

void Disk::lose_power() {
  lose_unsynced();
  copies.lose_power();
  logs.lose_power();
  damage_spills();
}

bool Disk::write_spill(WorkerId worker, std::uint64_t offset, Bytes bytes) {
  if (full != 0) bytes = bytes.first(random_.below(bytes.size() + 1));
  Spill& spill = spills_[worker];
  if (spill.bytes.empty()) spill.start = offset;
  if (offset < spill.start) violate("host", "w{}'s spill was written below its window", worker);
  const std::size_t end = offset - spill.start + bytes.size();
  if (end > spill.bytes.size()) {
    const std::size_t more = end - spill.bytes.size();
    std::memset(spill.bytes.prepare(more), 0, more);
    spill.bytes.commit(more);
  }
  std::ranges::copy(bytes, spill.bytes.data() + (offset - spill.start));
  return full == 0;
}

bool Disk::has_spill(WorkerId worker, std::uint64_t offset, std::uint64_t count) const {
  const auto found = spills_.find(worker);
  return found != spills_.end() && offset >= found->second.start &&
         offset + count <= found->second.start + found->second.bytes.size();
}

bool Disk::read_spill(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) const {
  if (!has_spill(worker, offset, into.size())) return false;
  const Spill& spill = spills_.at(worker);
  std::ranges::copy(spill.bytes.bytes().subspan(offset - spill.start, into.size()), into.begin());
  return true;
}

void Disk::discard_spill(WorkerId worker, std::uint64_t offset, bool all) {
  Spill& spill = spills_[worker];
  const std::size_t below = offset - std::min(offset, spill.start);
  const std::size_t count = all ? spill.bytes.size() : std::min(below, spill.bytes.size());
  spill.bytes.drop_front(count);
  spill.start += count;
}

bool Disk::damage_spills() {
  bool any = false;
  for (auto& [worker, spill] : spills_) {
    if (spill.bytes.empty()) continue;
    any = true;
    const std::size_t place = random_.below(spill.bytes.size());
    if (random_.one_in(3)) {
      spill.bytes.truncate(random_.one_in(2) ? place : 0);
    } else {
      spill.bytes.data()[place] ^= static_cast<std::byte>(1U << random_.below(8));
    }
  }
  return any;
}

}  // namespace hearsay::sim
