// The versions of published state that this machine keeps.
//
// They live in a file, and memory holds only an index, those that are not yet synced, and a cache.
// New versions are written in groups, to free blocks, with one sync for each group. The blocks of
// the version before are free only after that sync, so a power loss at any moment leaves one whole.
//
// A block that the disk cannot read is neither a copy nor free. Such errors pass, and may strike
// every copy of a version at once, so only a wrong checksum shows that one is gone. A log's head
// whose pages are not all here is treated the same: other disks may lack other pages.
#pragma once

#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "protocol/common/context.hpp"
#include "protocol/record/record_service.hpp"
#include "protocol/state/copy_job.hpp"
#include "protocol/state/copy_judge.hpp"
#include "protocol/state/disk_watch.hpp"
#include "protocol/state/log_pages.hpp"
#include "protocol/state/marks.hpp"
#include "protocol/state/store_room.hpp"

namespace hearsay {

class Store {
 public:
  using Key = StoreRoom::Key;
  // Each has its own room. Otherwise every agent could fill its store with the saves that it
  // begins, and so refuse those that it must finish for the others.
  enum class Source : std::uint8_t { mailbox, peer };
  // The last version of one incarnation.
  struct Version {
    Owner owner = kAnyOwner;
    Stamp stamp;
    std::uint32_t length = 0;
    bool is_event = false;
    bool is_unreadable = false;  // The last read of `blocks` failed.
    bool lacks_pages = false;    // That `written_head` names.
    // Its incarnation has been seen to commit under the present record. A head that is only found
    // on a disk may be of another history, whatever its number, and so outlives nothing.
    bool is_live = false;
    Source source = Source::peer;
    Time stored_at = kLongAgo;
    Stamp stand_in;     // While it is missing: the earliest that may take its place, if any may.
    CopyLabel written;  // It, or an earlier one, or none: what was synced to `blocks`.
    BlockList blocks;
    std::optional<std::vector<std::byte>> cached;
    SharedHead head;
    SharedHead written_head;

    void take_label(const CopyLabel& label, SharedHead its_head) {
      head = std::move(its_head);
      owner = label.owner;
      stamp = label.stamp;
      length = label.length;
      is_event = label.is_event;
    }
    [[nodiscard]] VersionKind kind() const { return {is_event, head != nullptr}; }
    [[nodiscard]] bool is_spoilt() const { return is_unreadable || lacks_pages; }
    // Only this counts as a copy.
    [[nodiscard]] Stamp synced() const { return is_spoilt() ? Stamp{} : written.stamp; }
    [[nodiscard]] bool is_synced() const { return synced() == stamp; }
    // It is in memory, and waits for the disk.
    [[nodiscard]] bool is_pending() const { return cached && !is_synced(); }
    // It is known to exist, but its bytes cannot be had here.
    [[nodiscard]] bool is_missing() const { return !cached && !is_synced(); }
  };
  enum class Verdict : std::uint8_t {
    kept,  // It, or a version that takes its place.
    busy,  // It has a place in the line for room.
    full,
  };

  // What shows that a copy may go. Knowing of no use for one is never among them.
  enum class Grounds : std::uint8_t {
    outlived,      // `kKeptIncarnations` later ones have been synced, or a live trimmed log.
    unsaved,       // It cannot be read, and all that its sealed set had saved is synced here.
    damaged,       // Its checksum is wrong, its file is gone, or a page of it cannot be got again.
    not_a_member,  // The record names a set without this machine, which has promised no later one.
    foreign,       // The same, and it could pass for newer than what that set has.
    retired,       // Its very owner is.
    overtaken,     // It is from a stay that a recovery lost, and its worker has saved since.
    discarded,     // No worker has its id, and an operator has said that none will.
  };

  // What the keeping of logs holds of the store's memory.
  enum class Loan : std::uint8_t { pages, heads, index };
  using HeadVisitor = std::function<void(Owner, const LogHead&)>;

  Store(Context& context, const RecordService& record)
      : context_(context),
        record_(record),
        tuning_(context.tuning.state),
        closed_at_(context.now) {}

  // Replaces the incarnation's earlier version. A head must have passed the `LogGate`.
  Verdict put(WorkerId subject, Stamp stamp, VersionKind kind, Bytes bytes, Source source);
  // Otherwise `put` would change nothing.
  [[nodiscard]] bool wants(WorkerId subject, Stamp stamp) const;
  // What `put` would say of so many bytes. Unless that is `full`, it keeps a place in the line.
  Verdict ask_room(WorkerId subject, Stamp stamp, std::size_t bytes, Source source);
  // A successor waits for that version to leave its mailbox.
  void hurry(Key key) { rooms_[static_cast<std::size_t>(Source::mailbox)].hurry(key); }
  // Whether the index has no room for another machine's worker.
  [[nodiscard]] bool is_full_for(Key key) const;
  // Frees a listed copy that no later version of its incarnation replaces. Nothing else does.
  void drop(Key key, Grounds grounds);
  // Frees those whose workers the fleet does not have. That takes an operator's word.
  void drop_unclaimed();
  // The copies that are to name the record's history, and do not yet.
  [[nodiscard]] const std::set<Key>& misnamed() const { return misnamed_; }
  // Has one of those written again, as this history's.
  void take_over(Key key) { to_take_over_.insert(key); }
  // Whether one that names another history may yet be taken over, and is not yet.
  [[nodiscard]] bool is_taking_over() const;
  // The same for one worker's, even while the disk fails. Until then this machine must join no set
  // of it: the copy would be set aside as soon as that set may save.
  [[nodiscard]] bool is_taking_over(WorkerId subject) const;
  [[nodiscard]] const std::multimap<Owner, CopyScan::Copy>& unclaimed() const { return unclaimed_; }
  // These two are for a missing version that was never saved. The first lets that earlier one take
  // its place, though its blocks stay until then. The second keeps only what can still be read.
  void admit_stand_in(Key key, Stamp saved);
  void forget_missing(Key key);
  // Frees the memory of a pending version that is saved elsewhere. It is then missing.
  void let_go(Key key);
  // The version's bytes, valid until the store is next changed. If they must come from the disk,
  // gives nothing, and `take_changed` names the key when it is worth asking again.
  std::optional<Bytes> read(Key key);
  // Frees the blocks that the scan could not read. Call once nothing in them can matter.
  void give_up_unread();
  // Call after each change of the record, or of the fleet in force.
  void follow_owners(const RecordNews& news);
  // Part of that: sets one worker's copies aside, or claims them again.
  void follow_owner(WorkerId subject);
  // Likewise. Call it also after a change of the fleet's level.
  void follow_history(const RecordNews& news);
  // The agent is about to stop.
  void begin_closing() { is_closing_ = true; }

  // Call each turn. Starts the next job if the disk is idle.
  void serve();
  void on_job_done(const CopyJobEnd& end);
  // The versions that have been synced, read, let go or lost since the last call.
  std::vector<Key> take_changed() { return std::exchange(changed_, {}); }

  // Whether the id means the same worker here as to a machine whose set for it has that term.
  [[nodiscard]] bool knows_owner(WorkerId subject, EntryNumber term) const;
  // The same, for one that has said which worker it means.
  [[nodiscard]] bool knows_owner(WorkerId subject, EntryNumber term, Owner owner) const {
    return owner == owner_of_id(subject) && knows_owner(subject, term);
  }
  // Of what is synced of a listed version.
  [[nodiscard]] CopyVerdict verdict_on(Key key) const;
  // Whether the scan found a copy that `is_withheld`. This machine then neither answers for the
  // subject nor passes its versions on. It never says that it has none: its record may lag.
  [[nodiscard]] bool withholds(WorkerId subject) const;
  // Whether a scan could still find a copy that was freed as `foreign`. Until then this machine
  // must join no set of that worker, or a power loss would make the copy count.
  [[nodiscard]] bool is_erasing_foreign(WorkerId subject) const {
    return erasing_.contains(subject);
  }
  // The newest of all if `incarnation` is 0. Null if there is none.
  [[nodiscard]] const Version* find(WorkerId subject, Incarnation incarnation) const;
  [[nodiscard]] const std::map<Key, Version>& versions() const { return versions_; }
  [[nodiscard]] auto versions_of(WorkerId subject) const {
    return std::ranges::subrange(versions_.lower_bound({subject, 0}),
                                 versions_.upper_bound({subject, ~Incarnation{0}}));
  }
  // The same, for a loop that may change the store.
  [[nodiscard]] std::vector<Key> keys_of(WorkerId subject) const;
  // The store takes back `is_whole` wherever it loses a copy.
  [[nodiscard]] Marks& marks() { return marks_; }
  [[nodiscard]] const Marks& marks() const { return marks_; }
  // Whether that incarnation is an earlier owner's, or too old to be kept.
  [[nodiscard]] bool is_obsolete(Key key) const {
    return context_.view.is_bygone(key.first, key.second) || is_outlived(key);
  }
  // Whether another machine could get its bytes now.
  [[nodiscard]] bool is_available(const Version& version) const {
    return (version.cached || (version.is_synced() && !is_stuck())) &&
           !(version.head && disk_.is_stuck(DiskWatch::Queue::logs));
  }
  // The same, or soon: that it cannot be had just now does not mean that there is none.
  [[nodiscard]] bool may_be_available(const Version& version) const {
    return is_available(version) || (!version.is_missing() && !disk_.has_given_out());
  }
  // Whether that head's rewrite drops earlier incarnations' versions. One that was never saved does
  // not, if the newest went on from those instead.
  [[nodiscard]] bool has_rewritten(Key key) const;
  // Whether the bytes of that version are here, or are not needed.
  [[nodiscard]] bool has(WorkerId subject, Stamp stamp) const;
  // Whether some version of the subject is known to exist, and cannot be had here.
  [[nodiscard]] bool misses_any(WorkerId subject) const {
    return std::ranges::any_of(versions_of(subject) | std::views::values, &Version::is_missing);
  }
  [[nodiscard]] bool has_log(WorkerId subject) const {
    return head_bytes_ != 0 && std::ranges::any_of(versions_of(subject), [](const auto& one) {
             return one.second.head != nullptr;
           });
  }
  // Whether the file has been scanned, so that it can be written.
  [[nodiscard]] bool is_open() const { return is_open_; }
  // Whether the file may hold versions that the index lacks.
  [[nodiscard]] bool is_blind() const { return !is_open_ || !unread_.empty(); }
  [[nodiscard]] bool is_scanning() const { return !is_open_ && !has_failed_ && !is_stuck(); }
  // Whether the disk refuses, does not answer or is long in the scan, so that nobody should wait.
  [[nodiscard]] bool is_failing() const {
    return has_failed_ || disk_.is_hung() ||
           (!is_open_ && context_.now - closed_at_ > tuning_.disk_timeout / 2);
  }
  // Whether it `is_failing` for no more than a long sync, or just was.
  [[nodiscard]] bool is_only_slow() const { return is_open_ && !has_failed_ && disk_.is_slow(); }
  [[nodiscard]] bool is_closing() const { return is_closing_; }
  // Whether this machine should be in any set.
  [[nodiscard]] bool takes_copies() const { return !is_failing() && !is_closing_; }
  [[nodiscard]] bool is_stuck() const { return disk_.is_stuck(DiskWatch::Queue::copies); }
  [[nodiscard]] bool is_all_synced() const {
    return unsynced_.empty() && job_ != Job::write && !has_blanks_to_write();
  }
  // Whether a scan could still find a copy that was freed. That ends however busy the disk is, and
  // even if it is full.
  [[nodiscard]] bool is_blanking() const {
    return is_blanking_due_ || (sweep_ && sweep_->is_awaited);
  }
  // Rises whenever a version that a mailbox may still have turns out to be gone.
  [[nodiscard]] std::uint64_t losses() const { return losses_; }
  [[nodiscard]] std::uint64_t jobs_done() const { return jobs_done_; }
  // The columns of the copies that name no owner, in order.
  [[nodiscard]] std::vector<WorkerId> ownerless_columns() const;
  [[nodiscard]] std::size_t count_unclaimed() const {
    return unclaimed_.size() + unclaimed_keys().size();
  }
  [[nodiscard]] std::size_t file_bytes() const { return is_used_.size() * kCopyBlockBytes; }

  // ---- For the keeping of logs.

  [[nodiscard]] LogPages& pages() { return pages_; }
  [[nodiscard]] DiskWatch& disk() { return disk_; }
  // Call at once when pages that heads may name have stopped counting, or begun to.
  void follow_lost_pages();
  void follow_gained_pages();
  [[nodiscard]] const std::set<Key>& keys_lacking_pages() const { return lacking_pages_; }
  // Its newest copy of that owner's. Nothing if it has none, or anything of any is spoilt.
  [[nodiscard]] std::optional<Stamp> newest_whole_of(Owner owner) const;
  [[nodiscard]] std::size_t unclaimed_head_bytes() const;
  // Whether pending, being written, written or unclaimed.
  void for_each_head(const HeadVisitor& visit) const;
  // Once `is_blanking` is false again, a scan would find no version that has been replaced by now.
  void blank_replaced() { is_blanking_due_ = true; }
  // The part of the index's half that the index does not need.
  [[nodiscard]] std::size_t lendable_bytes() const;
  void lend(Loan loan, std::size_t bytes);

 private:
  using Copy = CopyScan::Copy;
  enum class Job : std::uint8_t { none, open, scan, read, write };
  // One pass over the file, which spoils the versions that are left in free blocks.
  struct Sweep {
    bool is_awaited = false;
    std::size_t next = 0;
    bool is_over = false;
  };

  static constexpr std::size_t kScanBlocks = 32;
  static constexpr std::size_t kBlanksAtOnce = 8;

  static Key key_of(const CopyLabel& label) { return {label.subject, label.stamp.incarnation}; }
  [[nodiscard]] std::size_t index_bytes() const;
  [[nodiscard]] std::size_t lent_bytes() const { return loans_[0] + loans_[1] + loans_[2]; }
  void review_pages(Key key);
  // Every change to a version's stamp, cache or copy goes through this, which keeps the sums.
  void change(Key key, const std::function<void(Version&)>& edit);
  void trim_cache(std::size_t room);
  // Only for `drop`, and for a copy that is then set aside.
  void unlist(Key key);
  [[nodiscard]] bool is_outlived(Key key) const;
  void drop_outlived(WorkerId subject);
  // `kAnyOwner` if no worker is known to have it.
  [[nodiscard]] Owner owner_of_id(WorkerId subject) const;
  [[nodiscard]] bool belongs_to(Owner owner, WorkerId subject) const;
  [[nodiscard]] bool has_column_outlived(const CopyLabel& label, bool was_claimed) const;
  [[nodiscard]] CopyHistory history_for(const CopyLabel& label) const;
  [[nodiscard]] bool is_misnamed(const CopyLabel& label) const;
  [[nodiscard]] bool names_another(const CopyLabel& label) const {
    return label.history.is_named() && is_misnamed(label);
  }
  // Whether it names another history, and could pass for newer than what this one has saved.
  [[nodiscard]] bool could_bury(const CopyLabel& label) const;
  [[nodiscard]] bool has_read_enough_to_take_over() const;
  void read_to_take_over();
  void write_taken_over();
  [[nodiscard]] CopyVerdict judge(const CopyLabel& label, bool was_scanned) const;
  void follow_lingering();
  [[nodiscard]] std::vector<Key> unclaimed_keys() const;
  // These two take a copy whose blocks are not marked as used. A worker's newest is claimed first.
  void set_aside(Copy copy);
  void claim(Copy copy);

  void resize(std::size_t blocks);
  BlockList allocate(std::size_t count);
  void mark(const BlockList& blocks, bool is_used);
  [[nodiscard]] Inventory& inventory() const { return context_.view.header->dealings.inventory; }
  // The version's synced copy no longer counts, and its blocks are free.
  void release(Version& version);
  void adopt(Copy copy);
  void lose(Key key);

  void begin(Job job);
  void begin_scan();
  void begin_read();
  void begin_write();
  void add_to_group(CopyLabel label, SharedHead head, Bytes state);
  void add_versions();
  [[nodiscard]] bool has_blanks_to_write() const {
    return is_blanking_due_ || is_tidying_due_ || sweep_;
  }
  void add_blanks();
  void end_scan(const BlockList& unread);
  void adopt_scanned(std::vector<Copy> copies);
  void end_read(bool has_failed);
  void end_write();
  void on_failure(const CopyJobEnd& end);
  void read_again_later();

  Context& context_;
  const RecordService& record_;
  const StateTuning& tuning_;
  Marks marks_{context_};
  DiskWatch disk_{context_};
  LogPages pages_{context_.tuning.logs.file_pages};
  std::map<Key, Version> versions_;
  std::set<Key> lacking_pages_;
  std::multimap<Owner, Copy> unclaimed_;  // Their owners have no id, or they are `aside`.
  std::set<Key> misnamed_;
  std::set<Key> to_take_over_;  // To be read, and then written with the next group.
  std::vector<std::pair<CopyLabel, std::vector<std::byte>>> read_to_take_over_;
  Level level_ = 0;               // By which `misnamed_` was last made.
  std::set<WorkerId> lingering_;  // Ids without a worker, whose versions await the disk.
  std::set<WorkerId> erasing_;
  std::deque<Key> unsynced_;  // In the order in which they are to be written.
  std::deque<Key> wanted_;    // To be read.
  std::deque<Key> evictable_;
  Key last_read_;  // Not evictable, or it could go before its reader comes back for it.
  std::vector<Key> changed_;
  std::size_t cached_bytes_ = 0;
  std::size_t head_bytes_ = 0;
  std::array<std::size_t, 3> loans_{};
  std::array<std::size_t, 2> pending_bytes_{};  // By source. Part of `cached_bytes_`.
  std::array<StoreRoom, 2> rooms_;              // By source.
  std::uint64_t lineage_ = 0;  // Of the record by which the index was last sorted out.
  std::uint64_t losses_ = 0;
  std::uint64_t jobs_done_ = 0;

  bool is_open_ = false;
  bool is_closing_ = false;
  bool has_been_full_ = false;
  Time closed_at_;
  bool has_failed_ = false;
  std::size_t failed_blocks_ = 0;  // Of the first version that the disk last refused.
  Time retry_at_ = 0;
  std::vector<bool> is_used_;         // By block.
  std::vector<bool> begins_version_;  // By block, even a free one: a scan would find it.
  bool is_blanking_due_ = false;      // Of those that are free.
  bool is_tidying_due_ = false;       // The same, where nothing waits for it.
  std::optional<Sweep> sweep_;        // Until its last write has ended.
  bool blanks_alone_ = false;         // In the last write.
  bool may_blank_alone_ = true;
  std::optional<CopyScan> scan_;
  std::deque<std::uint32_t> unread_;  // What the scan has yet to read, after an error.
  BlockList frozen_;                  // Those, and the pieces that they might make whole.
  Time reread_at_ = kEndOfTime;
  Key scrubbed_;
  Time scrub_at_ = 0;

  // The job under way. The disk's thread uses `job_blocks_` and `job_bytes_` until it ends.
  Job job_ = Job::none;
  Time job_began_at_ = 0;
  Time hang_counted_at_ = 0;
  bool has_told_of_hang_ = false;
  bool last_job_wrote_ = false;
  BlockList job_blocks_;
  Buffer job_bytes_;
  std::vector<Copy> group_;  // Being written.
  BlockList blanks_;         // Free blocks to which zeros are being written.
  CopyLabel reading_;
};

}  // namespace hearsay
