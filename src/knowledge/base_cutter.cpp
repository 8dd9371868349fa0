#include "knowledge/base_cutter.hpp"

#include "knowledge/turns.hpp"

namespace hearsay {
namespace {

// By then a turn's news has spread as far as it will.
constexpr Time kLongestSpreading = 600 * kMillisecond;
// Fewer cells than this cost each message a few bytes, so they are worth a base only this often.
constexpr int kSmallNews = 16;
constexpr Time kSmallNewsGap = 100 * kMillisecond;
// Such a base is replaced even by one that knows less, since its cutters may have gone.
constexpr Time kOutdated = 2 * kSecond;

}  // namespace

// After a loss of machines many cells never step, so it is enough that no more do.
void BaseCutter::Turn::follow(int stepped, int moving, bool is_overdue) {
  const bool has_levelled = most_stepped * 4 >= moving && stepped <= most_stepped;
  if (stage == Stage::spreading && (stepped == moving || has_levelled || is_overdue))
    stage = Stage::spread;
  if (stage == Stage::spread && 2 * stepped <= most_stepped) stage = Stage::in_base;
  most_stepped = std::max(most_stepped, stepped);
}

bool BaseCutter::wants_cut(std::span<const Row* const> rows, Time now, Time period, Time interval) {
  if (rows.empty()) return false;
  now_ = now;
  first_ = rows.front();
  known_ = *first_;
  for (const Row* row : rows.subspan(1)) known_.merge(*row, raised_);
  turns_.resize(known_.blocks());
  const Base* base = bases_.highest().get();
  if (base == nullptr) return true;

  int rose = 0;
  int fell = 0;
  int listed = 0;
  for (std::size_t block = 0; block < turns_.size(); ++block) {
    Turn& turn = turns_[block];
    const Time age = (now + lead_of_turn(block, turns_.size(), interval)) % interval;
    if (turn.began != now - age) turn = {now - age, Turn::Stage::spreading};
    std::uint64_t lower = 0;
    const Misses misses = base->misses(known_, block, lower);
    if (misses.all() == 0 && turn.stage == Turn::Stage::in_base) continue;
    const std::uint64_t risen = misses.all() & ~lower;
    const std::uint64_t moving = base->moving(block);
    turn.follow(std::popcount(risen & moving), std::popcount(moving),
                age >= std::min(interval - period, kLongestSpreading));
    if (turn.stage == Turn::Stage::spreading) continue;
    rose += std::popcount(risen);
    fell += std::popcount(lower);
    listed += std::min(std::popcount(misses.all()),
                       std::popcount((misses.all() | moving) ^ (misses.above & moving)));
  }
  const Time age = std::abs(now - base->cut_at);
  const bool has_news = rose > fell || (fell != 0 && age > kOutdated);
  return has_news && (listed >= kSmallNews || age >= std::min(kSmallNewsGap, interval / 2));
}

std::shared_ptr<Base> BaseCutter::cut(std::uint64_t random) {
  std::shared_ptr<Base> base = bases_.successor(random);
  base->cut_at = now_;
  base->resize(known_.blocks());
  for (std::size_t block = 0; block < turns_.size(); ++block) {
    const Turn::Stage stage = turns_[block].stage;
    if (stage == Turn::Stage::spreading) continue;
    std::uint64_t lower = 0;
    const std::uint64_t unlike = base->misses(known_, block, lower).all();
    base->take_block(known_, block);
    // A cell that has missed its turn is still, until it next rises.
    base->set_moving(block,
                     (unlike & ~lower) | (stage == Turn::Stage::spread ? 0 : base->moving(block)));
  }
  const bool suits =
      !bases_.streams_keep_rows() ||
      write_near_row(*first_, *base, bases_.most_bytes_on_base(*first_), bases_.spare_bytes());
  return suits ? base : nullptr;
}

}  // namespace hearsay
