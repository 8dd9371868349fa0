// Judges whether what a machine's workers know would make a better base than the fleet's.
//
// With aligned intervals a row is settled for most of each: every busy worker is the same number of
// steps ahead of the base, which costs nothing. While the news of a new interval spreads it is
// mixed, and a base that was cut then would be paid for twice, going in and coming out.
#pragma once

#include "knowledge/bases.hpp"

namespace hearsay {

class BaseCutter {
 public:
  explicit BaseCutter(Bases& bases)
      : bases_(bases), known_(bases.pool()), last_(bases.pool()), before_last_(bases.pool()) {}

  // Call it every `period`, with the rows of a few workers that have sent since the last call.
  // `now` is on the fleet's clock, and `interval` is that of events.
  [[nodiscard]] bool wants_cut(std::span<const Row* const> rows, Time now, Time period,
                               Time interval);
  // The successor of the highest base, made from those rows.
  [[nodiscard]] std::shared_ptr<Base> cut(std::uint64_t random);

 private:
  struct Moves {
    std::size_t rose = 0;
    std::size_t fell = 0;
    std::size_t moving = 0;   // The cells that the base does not take to be still,
    std::size_t stepped = 0;  // and those of them that rose.
  };

  [[nodiscard]] Moves moves_since(const Base& base);
  [[nodiscard]] bool has_spread(const Moves& moves);
  [[nodiscard]] bool suits(const Row& row);

  Bases& bases_;
  Row known_;
  // The bases' rows as the last two intervals ended. A cell is still once it has missed two.
  Row last_;
  Row before_last_;
  std::size_t stepped_ = 0;  // At the last call.
  Time now_ = 0;
  Time interval_began_ = 0;
  Raised raised_;
};

}  // namespace hearsay
