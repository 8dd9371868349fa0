// Keeps the gaps that dropped letters left in one queue, until their senders have the outcomes.
//
// The worker logs each gap in a small ring, and waits rather than overwrite one that is not here
// yet. A queue can leave millions before their sender looks, so they take about two bytes each, and
// go to disk a page at a time. The ring's places are given back only once notes of the archive
// cover them, so the next agent finds all of it in those two, however this one ends. The notes lie
// in the mailbox, or on disk while the run folder is full.
#pragma once

#include <list>
#include <map>
#include <set>

#include "base/bytes.hpp"
#include "protocol/common/context.hpp"
#include "protocol/residents/contacts.hpp"
#include "protocol/residents/inbox.hpp"

namespace hearsay {

class GapArchive {
 public:
  struct Found {
    Mark forgotten;         // Gaps up to here may be missing.
    std::vector<Gap> gaps;  // Oldest first.
    bool is_all = true;     // Otherwise nothing may be said of what follows them.
  };

  GapArchive(Context& context, const Mailbox& mailbox, Inbox& inbox, WorkerId worker);

  // Up to `most` of the sender's gaps that end after `settled`, of all that were logged by now. It
  // forgets the earlier ones. If the next are on disk, `advance` names the sender once they are
  // read.
  Found after(WorkerId sender, Mark settled, std::size_t most);
  // Call each turn. Returns whether it made room in the worker's ring.
  bool advance(std::vector<WorkerId>& loaded) {
    return mailbox_.header->drops.any.load(std::memory_order_relaxed) != 0 && work(loaded);
  }
  void on_disk_done(SpillEnd end);
  [[nodiscard]] bool uses_disk() const { return transfer_ || notes_transfer_; }
  // Whether the queue must take no more from the sender, until it has learnt of some of its gaps.
  // They may take half of the queue's quota, and each sender may always have a page of that. The
  // limit is lower while the disk does not take them.
  [[nodiscard]] bool holds_back(WorkerId sender) const {
    return (file_end_ != 0 || memory_ > kMostMemory / 2) && is_crowded_by(sender);
  }
  // An estimate of its heap and its notes.
  [[nodiscard]] std::size_t memory() const;
  // Their gaps on disk would keep a part of the quota for good.
  void forget_retired(const Contacts& contacts);
  // The contact is about to be taken back.
  void forget(WorkerId sender);
  // A last try at notes that have found no room so far.
  void leave_notes();

 private:
  // Consecutive gaps of one channel. Their first `stored` bytes are on disk, and the rest in
  // `tail`.
  struct Page {
    Mark base;  // The first gap is coded as a step from here.
    Mark last;
    std::vector<std::byte> tail;
    std::uint64_t offset = 0;
    std::uint32_t stored = 0;
    std::uint32_t checksum = 0;
    Time wanted_until = 0;  // Its sender asked for it, and will again.
    [[nodiscard]] std::size_t size() const { return stored + tail.size(); }
  };
  using Pages = std::list<Page>;
  struct Transfer {
    WorkerId sender;
    Pages::iterator page;  // Which is neither trimmed nor erased meanwhile.
    bool is_read;
  };

  // Whole pages, of the mailbox's part for notes or of the stream. None if there are no notes.
  struct Extent {
    std::uint32_t first : 22 = 0;
    std::uint32_t count : 9 = 0;
    std::uint32_t is_on_disk : 1 = 0;
  };
  struct NotesTransfer {
    Extent extent;
    std::uint64_t taken;  // Of the ring's entries, as the notes have it.
  };

  static constexpr std::size_t kPageBytes = 4096;
  // While the disk is full or slow, the gaps may take this much.
  static constexpr std::size_t kMostMemory = 256 << 10;
  // New notes are written beside the old ones.
  static constexpr std::uint32_t kMostNotePages = kGapNotesBytes / 2 / kPageBytes;

  [[nodiscard]] bool is_out_of_room() const;
  [[nodiscard]] bool stays_full() const;
  [[nodiscard]] bool is_far_behind(const Pages& pages) const;
  [[nodiscard]] bool is_crowded_by(WorkerId sender) const;
  void take_over();
  void load_notes();
  void resume_from(Bytes notes);
  bool read_notes(Reader whole);
  [[nodiscard]] Buffer make_notes() const;
  [[nodiscard]] std::span<std::byte> in_mailbox(Extent extent) const;
  void keep_notes();
  bool note_in_mailbox(Bytes notes);
  void note_on_disk(Bytes notes);
  void on_notes_done(SpillEnd end);
  void put_off_notes();
  void adopt_notes(Extent extent, std::uint64_t taken);
  void free_extent(Extent extent);
  [[nodiscard]] std::uint64_t entries_to_release() const;
  bool work(std::vector<WorkerId>& loaded);
  void take_logged();
  void read_log(std::uint64_t from, std::optional<WorkerId> sender);
  void add(const Gap& gap);
  bool purge_those_far_behind();
  [[nodiscard]] bool is_in_transfer(const Page& page) const {
    return transfer_ && &*transfer_->page == &page;
  }
  void forget_through(WorkerId sender, Mark mark);
  void lose_through(WorkerId sender, Mark last);
  void make_up_for(WorkerId sender, Mark last);
  void erase_first(Pages& pages);
  void set_tail(Page& page, std::vector<std::byte> tail);
  void free_place(Page& page);
  void start_transfer();

  Context& context_;
  Mailbox mailbox_;
  Inbox& inbox_;
  WorkerId stream_;
  std::map<WorkerId, Pages> channels_;
  std::uint64_t taken_ = 0;  // Of the ring's entries.
  std::size_t memory_ = 0;   // In all tails.
  bool any_wanted_ = false;
  std::vector<WorkerId> loaded_;
  std::set<WorkerId> to_purge_;
  Time full_since_ = kEndOfTime;  // Since when the tails have been past `kMostMemory`.
  Buffer coded_;

  std::optional<Transfer> transfer_;
  std::vector<std::byte> moving_;
  Time write_again_at_ = 0;
  Time read_again_at_ = 0;
  unsigned failed_writes_ = 0;  // In a row.
  std::uint64_t file_end_ = 0;
  std::vector<std::uint64_t> free_places_;

  Extent notes_;
  std::optional<NotesTransfer> notes_transfer_;  // Never at once with `transfer_`.
  bool is_loading_ = false;                      // The last agent's notes have yet to be read.
  std::uint64_t noted_ = 0;                      // No entry of the ring before this is needed.
  std::size_t noted_memory_ = 0;
  bool has_freed_place_ = false;  // The notes may name it, so they must not see it used again.
  bool lacks_run_folder_ = false;
  Time notes_due_at_ = kEndOfTime;
  Time note_again_at_ = 0;
};

}  // namespace hearsay
