// What this machine's workers hold of a subject. Only their own agent vouches for them.
//
// All of it is read from their rows and contacts when somebody asks, so learning costs nothing. The
// exception is what a row knew of an incarnation before it learnt of a later one. That is kept in
// the view, since the next agent could not find it again.
#pragma once

#include "protocol/holders/extract.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

// A table by worker id, whose blocks are made as they are first written.
template <class T>
class SparseTable {
 public:
  [[nodiscard]] const T* find(std::size_t id) const {
    const std::size_t block = id / kBlockCells;
    return block < blocks_.size() && blocks_[block] ? &(*blocks_[block])[id % kBlockCells]
                                                    : nullptr;
  }
  T& operator[](std::size_t id) {
    blocks_.resize(std::max(blocks_.size(), id / kBlockCells + 1));
    auto& block = blocks_[id / kBlockCells];
    if (!block) block = std::make_unique<std::array<T, kBlockCells>>();
    return (*block)[id % kBlockCells];
  }

 private:
  std::vector<std::unique_ptr<std::array<T, kBlockCells>>> blocks_;
};

class OwnClaims {
 public:
  OwnClaims(Context& context, const Roster& roster, const Residents& residents);

  void date(WorkerId subject, Stamp stamp, Time made_after);
  // All that one worker could claim.
  void claim(const Resident& resident, WorkerId subject, Extract& into);
  // The best few of all workers' claims that pass the bars, and how much the rest may have.
  void answer(const CanvassQuestion& question, Extract& into);
  [[nodiscard]] std::size_t looks_for_answer() const { return residents_.size(); }

 private:
  struct OwnClaim {
    Incarnation about = 0;
    Holding holding;
    bool is_lost = false;
    bool may_return = false;  // It is lost only by its silence.
  };
  struct Dating {
    Stamp stamp;
    Time made_after = kLongAgo;
  };
  // Something of these incarnations may have been forgotten.
  struct Lapse {
    Incarnation from = 0;
    Incarnation below = 0;
    bool is_of_reading = false;
  };

  // As in `Bar`.
  struct Height {
    Incarnation incarnation = 0;
    std::uint64_t event = 0;
    std::uint64_t send_count = 0;
  };

  void note_superseded(const Row& row, WorkerId subject, Stamp stamp);
  void remember(const Resident* knower, WorkerId subject, Stamp stamp,
                SupersededPlaces& places) const;
  [[nodiscard]] SupersededPlaces superseded(WorkerId subject) const;
  void gather(const Resident& resident, WorkerId subject, bool skips_outranked = false);
  void gather_from_all(WorkerId subject);
  bool raise_heights(const CanvassQuestion& question);
  [[nodiscard]] bool is_known_above(const Resident& resident,
                                    const CanvassQuestion& question) const;
  void gather_above(const CanvassQuestion& question);
  void choose(const Bar& bar, Extract& into);

  Context& context_;
  const Roster& roster_;
  const Residents& residents_;
  SparseTable<Dating> datings_;
  // The bars of each subject's last question. An inbox that calls the subject outranked has no
  // letter of it unread, and its worker has read nothing above these.
  SparseTable<std::array<Height, kGenerations>> heights_;
  // The rest are of the subject in hand.
  SupersededPlaces superseded_{};
  std::vector<OwnClaim> claims_;
  std::vector<Lapse> lapses_;
  std::vector<Holding> chosen_;
  std::vector<Port*> readers_;
};

}  // namespace hearsay
