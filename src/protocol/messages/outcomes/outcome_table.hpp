// Ranges of messages whose fates are known, and have yet to be passed on. A mailbox has one table
// for what its worker sent, and one for what it received.
//
// The ranges lie in the mailbox, so they outlast the agent. None is changed in place: a wider one
// is written before those that it covers are freed, and a new agent keeps only the widest.
#pragma once

#include <ranges>
#include <set>

#include "protocol/common/context.hpp"

namespace hearsay {

class OutcomeTable {
  struct Kept : FateRange {
    std::uint16_t place = 0;
  };
  // One peer's ranges never overlap.
  struct ByEnd {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const FateRange& a, const FateRange& b) const {
      return std::tie(a.peer, a.through) < std::tie(b.peer, b.through);
    }
  };
  using Index = std::set<Kept, ByEnd>;

 public:
  using Ranges = std::ranges::subrange<Index::const_iterator>;

  // Takes over what the last agent left in that part of the mailbox.
  OutcomeTable(Context& context, const Mailbox& mailbox, OutcomePages pages);
  OutcomeTable(const OutcomeTable&) = delete;
  OutcomeTable& operator=(const OutcomeTable&) = delete;
  ~OutcomeTable() { context_.outcome_pages -= pages_; }

  [[nodiscard]] std::size_t size() const { return index_.size(); }
  [[nodiscard]] std::size_t count(WorkerId peer) const {
    return peer < counts_.size() ? counts_[peer] : 0;
  }
  // How many ranges it could hold now. The machine's tables share one budget, of which each may
  // take half of what the others leave.
  [[nodiscard]] std::size_t capacity() const;
  // Oldest first.
  [[nodiscard]] Ranges of(WorkerId peer) const;
  // Those that have ranges.
  [[nodiscard]] std::vector<WorkerId> peers() const;

  // Gives the fate to those of the range's messages that have none here. False if there was no room
  // for all of that. To lengthen a range takes none.
  bool add(FateRange range);
  // Makes one `unknown` of the messages after `after`, up to `through`. They must hold a whole
  // range, and cut none, so this takes no room either.
  void blur(WorkerId peer, Mark after, Mark through);
  // Removes the peer's ranges that end by there.
  void remove_through(WorkerId peer, Mark last);
  // Blurs the first two of the peer's ranges.
  void merge_oldest(WorkerId peer);

  // Call each tick, with all of the machine's. They give back the pages that they do not need.
  // While one lacks room, so do larger ones from which nothing is being taken, by merging.
  static void share_out(std::span<OutcomeTable* const> tables);

 private:
  void trim(bool is_wanted);
  void shed();
  void take_over(const Mailbox& mailbox);
  bool grow_to(std::size_t pages);
  [[nodiscard]] bool has_room();
  void cover(const FateRange& range);
  void index(const FateRange& range, std::uint16_t place);
  [[nodiscard]] Index::const_iterator first_after(WorkerId peer, Mark mark) const;
  void erase(Index::const_iterator first, Index::const_iterator end);

  Context& context_;
  OutcomePages shared_;
  std::size_t pages_ = 0;
  Time refused_at_ = kLongAgo;         // When the budget last had no room for it.
  Time taken_from_at_ = context_.now;  // Or when it was last empty.
  Index index_;                        // The agent's own copy, since the worker can change those.
  std::vector<std::uint16_t> counts_;  // By peer, while there are pages.
  std::vector<std::uint16_t> free_;    // One is always left for `cover`.
};

}  // namespace hearsay
