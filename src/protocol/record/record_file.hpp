// The file that has a machine's record and its vote: a snapshot, and then a frame for each write.
// It also tells whether the disk still has all that this life has answered for.
#pragma once

#include "protocol/record/surroundings.hpp"

namespace hearsay::consensus {

// Each level has its own. An agent of an earlier one would take the file's items for damage, and
// replace it.
inline constexpr std::uint32_t kLevel8FileFormat = 3;
inline constexpr std::uint32_t kNewestFileFormat = 4;

// What a witness has said about the entry after its record.
struct Pledge {
  EntryNumber entry = 0;
  Ballot promised = {};
  Ballot accepted = {};
  Blob value = {};
};

// With the next entry, if the pledge has accepted one. That may be decided, and be on every disk
// only as a vote.
FleetRecord with_vote(FleetRecord record, const Pledge& pledge);

struct StoredRecord {
  FleetRecord record;
  Pledge pledge;
  std::uint64_t disk = 0;    // Drawn when the file was first made. 0 if there is none.
  std::uint64_t writer = 0;  // Stands for the life that wrote last,
  std::uint64_t writes = 0;  // which had then written so often.
  bool has_strays = false;   // The state folder was in use before it had this file.
  bool is_torn = false;      // A frame of the file is not whole.
  // It had copies when its record was lost, and nothing has yet shown that they fit the history of
  // `record`.
  bool has_unvetted_copies = false;
  // Never stored. If the record was just lost: `Identity::copy` of the last boot from this disk, if
  // known.
  std::optional<std::uint64_t> last_boot = {};
  bool are_copies_vouched_for = false;  // By the operator. Never stored.
  // Those that it had before recoveries, and that `record` has yet to absorb.
  std::vector<FleetRecord> superseded = {};
};

// Takes every frame before the first that is not whole. Fails with `io` if that leaves nothing or
// the file is another fleet's, and with `incompatible` if it has a later format.
Result<StoredRecord> load_record_file(Bytes file, std::uint64_t fleet_id);

class RecordFile {
 public:
  // It writes the record and the pledge as they are when a write begins.
  RecordFile(Surroundings& world, StoredRecord stored, const FleetRecord& record,
             const Pledge& pledge);

  // 0 while no write has succeeded for long.
  [[nodiscard]] std::uint64_t disk() const;
  [[nodiscard]] bool has_strays() const { return has_strays_; }
  [[nodiscard]] bool has_unvetted_copies() const { return has_unvetted_copies_; }
  [[nodiscard]] std::optional<std::uint64_t> last_boot() const { return last_boot_; }
  void note_copies_vetted() { is_urgent_ |= std::exchange(has_unvetted_copies_, false); }
  [[nodiscard]] bool are_copies_vouched_for() const { return are_copies_vouched_for_; }
  // As in `RecordService`.
  bool doubt_copies() {
    is_urgent_ |= !std::exchange(has_unvetted_copies_, true);
    return (!is_urgent_ && !is_writing_) || is_failing_;
  }
  // Its epoch is 0 until the agent is ready.
  [[nodiscard]] MachineLife life() const;
  void begin_new_life();

  void note_entry(Bytes entry);
  void note_new_record() { needs_snapshot_ = is_behind_ = true; }
  // Call as the record is replaced. The two are written together.
  void keep_superseded(FleetRecord record) { superseded_.push_back(std::move(record)); }
  [[nodiscard]] const FleetRecord* first_superseded() const {
    return superseded_.empty() ? nullptr : &superseded_.front();
  }
  [[nodiscard]] std::span<const FleetRecord> superseded() const { return superseded_; }
  void forget_first_superseded();
  // Leaves it out of the file from now on. Ask again until that is synced, and then forget it.
  bool erase_first_superseded();
  // Returns the number of a write that will have the pledge, and the record before it.
  std::uint64_t note_pledge();
  [[nodiscard]] bool has_synced(std::uint64_t write) const { return synced_ >= write; }
  // As in `RecordService`.
  [[nodiscard]] EntryNumber safe_entry() const;
  // How long the last write took, or the present one has.
  [[nodiscard]] Time sync_time() const;

  void update();
  // For an agent that is to stop. Returns whether no more can be done to have all on the disk.
  bool flush();

 private:
  // So small a fleet decides an entry on two disks, and this may not be one of them.
  [[nodiscard]] bool is_third_disk() const { return record_.machines_in_service <= kSetSize; }
  void check();
  void write();
  void on_stored(const Result<>& result);

  Surroundings& world_;
  const FleetRecord& record_;
  const Pledge& pledge_;
  std::uint64_t disk_;
  bool has_strays_;
  bool has_unvetted_copies_;
  bool are_copies_vouched_for_;
  std::optional<std::uint64_t> last_boot_;
  std::vector<FleetRecord> superseded_;
  std::uint64_t erasing_write_ = 0;  // The first that lacks the first of those, or 0.

  Buffer entries_;  // As items of the next frame.
  // What a new agent reads may end in a torn frame, or not be synced. So may what a failure leaves.
  bool needs_snapshot_ = true;
  bool is_behind_ = false;
  bool is_urgent_ = false;
  bool is_writing_ = false;
  bool is_failing_ = false;
  bool is_stopping_ = false;
  Time written_at_ = kLongAgo;
  Time checked_at_ = world_.now();
  Time sync_time_ = 0;
  std::optional<Time> unsynced_since_;
  std::uint64_t writes_ = 0;
  std::uint64_t synced_ = 0;
  EntryNumber written_entry_ = 0;
  EntryNumber synced_entry_ = 0;
  std::uint32_t format_ = 0;    // As last written.
  std::uint64_t checksum_ = 0;  // The last frame's.
  std::size_t tail_room_ = 0;
};

}  // namespace hearsay::consensus
