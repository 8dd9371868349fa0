// Judges whether what a machine's workers know would make a better base than the fleet's.
//
// For most of an interval a block is settled, and alike in all rows. While the news of its turn
// spreads it is mixed. A base that took it then would be paid for twice, going in and coming out,
// so it keeps such a block as it was.
#pragma once

#include "knowledge/bases.hpp"

namespace hearsay {

class BaseCutter {
 public:
  explicit BaseCutter(Bases& bases) : bases_(bases), known_(bases.pool()) {}

  // Call it every `period`, with the rows of a few workers that have sent since the last call.
  // `now` is on the fleet's clock, and `interval` is that of events.
  [[nodiscard]] bool wants_cut(std::span<const Row* const> rows, Time now, Time period,
                               Time interval);
  // The successor of the highest base, made from those rows. Null if even the first of them would
  // not use it, as under sparse traffic, where no two rows are alike.
  [[nodiscard]] std::shared_ptr<Base> cut(std::uint64_t random);

 private:
  // A block's latest turn.
  struct Turn {
    enum class Stage : std::uint8_t { spreading, spread, in_base };

    Time began = -1;
    Stage stage = Stage::spread;
    int most_stepped = 0;  // Of the cells that the base takes to be moving.

    void follow(int stepped, int moving, bool is_overdue);
  };

  Bases& bases_;
  Row known_;
  const Row* first_ = nullptr;
  std::vector<Turn> turns_;
  Time now_ = 0;
  Raised raised_;
};

}  // namespace hearsay
