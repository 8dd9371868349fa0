#include "protocol/answers/frontier.hpp"

#include "base/prefetch.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kLookAhead = 16;
constexpr std::size_t kMostAhead = 16;
constexpr Time kFrontierLag = 150 * kMillisecond;
// No frontier may ever cover a sample that has a lost holder's stamp.
constexpr Time kOldestSample = 2 * kSecond;

Stamp best_held(const Generation& generation, const Roster& roster) {
  for (const Holding& held : generation.holders) {
    if (roster.is_alive(held.worker, held.incarnation)) return {generation.incarnation, held.event};
  }
  return {};
}

}  // namespace

void Sample::take(const Resident& resident, Time now) {
  row = resident.row.row();
  if (owner_of(resident).own_event != 0) row.set(resident.id, {});
  taken = {resident.row.version(), now};
}

Row make_frontier(Context& context, const Roster& roster) {
  Row row(context.highs);
  row.resize(blocks_for(context.columns));
  for (std::size_t block = 0; block < row.blocks(); ++block) {
    Highs highs;
    for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
      const std::size_t subject = block * kBlockCells + cell;
      prefetch(&context.view.column(std::min(subject + kLookAhead, context.columns - 1)));
      const Stamp best = best_held(context.view.column(subject).standings.peek()[0], roster);
      highs.cells[cell] = high_half(best);
      row.lows(block).cells[cell] = static_cast<std::uint16_t>(best.event);
    }
    row.set_highs(block, highs);
  }
  return row;
}

void FrontierTrail::follow(const Resident& resident, const Landmarks& landmarks, Time now) {
  const Landmark* newest = landmarks.newest_frontier();
  if (newest == nullptr || std::exchange(tried_, newest->name) == newest->name) return;
  const bool covered = sample_.taken.version != 0 && newest->row->covers(sample_.row);
  if (covered && ahead_.size() == kMostAhead) ahead_.erase(ahead_.begin());
  // Since it has the sample, it most likely has all that the worker knew just before it was made.
  const Time at = std::max(sample_.taken.at, newest->seen_at - kFrontierLag);
  if (covered) ahead_.emplace_back(newest->name, Sample::Moment{sample_.taken.version, at});
  if (covered || now - sample_.taken.at > kOldestSample) sample_.take(resident, now);
}

FrontierTrail::Passing FrontierTrail::take_passed(const Resident& resident,
                                                  const Landmarks& landmarks) {
  for (auto entry = ahead_.rbegin(); entry != ahead_.rend(); ++entry) {
    const Passing passing{landmarks.usable_frontier(entry->first), entry->second};
    if (passing.frontier == nullptr || !resident.row.row().covers(*passing.frontier->row)) continue;
    ahead_.erase(ahead_.begin(), entry.base());
    return passing;
  }
  return {};
}

FrontierTrail::Passing FrontierTrail::take_covering(Sample::Moment moment,
                                                    const Landmarks& landmarks) {
  for (auto entry = ahead_.begin(); entry != ahead_.end(); ++entry) {
    const Passing passing{landmarks.usable_frontier(entry->first), entry->second};
    if (passing.frontier == nullptr || passing.covers.version < moment.version ||
        passing.covers.at < moment.at)
      continue;
    ahead_.erase(ahead_.begin(), entry + 1);
    return passing;
  }
  return {};
}

}  // namespace hearsay
