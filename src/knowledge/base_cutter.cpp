#include "knowledge/base_cutter.hpp"

#include "knowledge/difference.hpp"
#include "knowledge/difference_rows.hpp"

namespace hearsay {
namespace {

// By then an interval's news has spread as far as it will.
constexpr Time kLongestSpreading = 250 * kMillisecond;
// A few cells cost each message a few bytes, so they are worth a base only this often.
constexpr Time kSmallNewsGap = 100 * kMillisecond;
// Such a base is replaced even by one that knows less, since its cutters may have gone.
constexpr Time kOutdated = 2 * kSecond;

}  // namespace

BaseCutter::Moves BaseCutter::moves_since(const Base& base) {
  Moves moves;
  Row row = known_;
  row.merge(base.row(), raised_);
  moves.fell = raised_.count;
  row = base.row();
  row.merge(known_, raised_);
  moves.rose = raised_.count;
  for (std::size_t block = 0; block < base.blocks(); ++block) {
    const std::uint64_t moving = ~base.still()[block];
    moves.moving += std::popcount(moving);
    if (block < raised_.masks.size()) moves.stepped += std::popcount(moving & raised_.masks[block]);
  }
  return moves;
}

// After a loss of machines many cells never step, and each difference lists them until the next
// cut.
bool BaseCutter::has_spread(const Moves& moves) {
  const std::size_t before = std::exchange(stepped_, moves.stepped);
  const bool has_levelled = moves.stepped * 4 >= moves.moving && moves.stepped >= before &&
                            (moves.stepped - before) * 64 < moves.moving;
  return has_levelled || moves.stepped * 16 >= moves.moving * 15;
}

// Under sparse traffic no two rows are alike, and no base would be used.
bool BaseCutter::suits(const Row& row) {
  Buffer bytes;
  return write_near_row(row, *cut(0), bases_.most_bytes_on_base(row), bases_.spare(), bytes);
}

bool BaseCutter::wants_cut(std::span<const Row* const> rows, Time now, Time period, Time interval) {
  const Base* base = bases_.highest().get();
  now_ = now;
  const Time phase = now % interval;
  if (std::exchange(interval_began_, now - phase) != now - phase && base != nullptr)
    before_last_ = std::exchange(last_, base->row());
  if (rows.empty()) return false;

  known_ = *rows.front();
  for (const Row* row : rows.subspan(1)) known_.merge(*row, raised_);
  if (base == nullptr) return suits(*rows.front());
  const Moves moves = moves_since(*base);
  const Time age = std::abs(now - base->cut_at);
  const bool is_settled = has_spread(moves) || base->cut_at >= interval_began_ ||
                          phase >= std::min(interval - period, kLongestSpreading);
  const bool has_news = moves.rose > moves.fell || (moves.fell != 0 && age > kOutdated);
  const bool is_due = moves.rose + moves.fell >= known_.blocks() / 4 || age >= kSmallNewsGap;
  return is_settled && has_news && is_due && suits(*rows.front());
}

std::shared_ptr<Base> BaseCutter::cut(std::uint64_t random) {
  std::shared_ptr<Base> base = bases_.successor(random);
  base->cut_at = now_;
  Buffer unused;
  write_adopted_row(known_, *base, unused);
  before_last_.resize(known_.blocks());
  std::vector<std::uint64_t> still(known_.blocks());
  kernels::differing(known_.lows(), before_last_.lows(), still);
  for (std::uint64_t& cells : still) cells = ~cells;
  base->set_still(still);
  return base;
}

}  // namespace hearsay
