// Keeps the agent from releasing a part of the view's arena that a question may be reading.
#pragma once

#include "client/mapped_view.hpp"

namespace hearsay {

// A process can be stopped between loading `matrix_limit` and reading below it. If the agent made a
// hole there meanwhile, that read would raise SIGBUS in a full tmpfs. So a handle that asks marks
// the `arena_round` that it has seen, and the agent releases nothing while an earlier one is
// marked. For use under the handle's lock, and never in the middle of a question.
class ArenaHold {
 public:
  ArenaHold() = default;
  ArenaHold(const ArenaHold&) = delete;
  ~ArenaHold() { let_go(); }

  // Before each question.
  void take(const MappedView& view) {
    if (round_of(view) != round_) [[unlikely]]
      move_on(view);
  }
  // In other calls, so that a handle that has stopped asking holds nothing back.
  void renew(const MappedView& view) {
    if (round_ != kNone) take(view);
  }
  // While a question is answered without the lock, other calls must leave the mark where it is.
  void pin(bool is_pinned) { is_pinned_ = is_pinned; }
  void let_go() {
    if (round_ != kNone) mapping_->unmark(std::exchange(round_, kNone));
    mapping_.reset();
  }

 private:
  static constexpr std::uint64_t kNone = ~std::uint64_t{0};

  static std::uint64_t round_of(const MappedView& view) {
    return view.view().header->arena_round.load(std::memory_order_acquire);
  }

  [[gnu::noinline]] void move_on(const MappedView& mapped) {
    if (is_pinned_) return;
    // The agent may have looked for marks just before this one was made.
    do {
      let_go();
      mapping_ = mapped.mapping();
      round_ = round_of(mapped);
      mapping_->mark(round_);
    } while (round_of(mapped) != round_);
    // Another process may be holding these back, and they are no longer within this one's bound.
    mapping_->unmap_pages(mapped.view().spare_arena());
  }

  std::shared_ptr<const os::Mapping> mapping_;
  std::uint64_t round_ = kNone;
  bool is_pinned_ = false;
};

}  // namespace hearsay
