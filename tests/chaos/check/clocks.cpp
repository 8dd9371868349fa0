#include "check/clocks.hpp"

#include <algorithm>

#include "record/offsets.hpp"

namespace hearsay::chaos {
namespace {

// Narrows each measurement by the one before it. Returns how many contradicted it.
std::size_t narrow_in_turn(auto first, auto last) {
  std::size_t steps = 0;
  for (auto before = first++; first != last; before = first++) {
    const std::optional<Offset> both = narrowed(*first, *before);
    *first = both.value_or(*first);
    steps += both ? 0 : 1;
  }
  return steps;
}

}  // namespace

Clocks::Clocks(std::span<const Life> lives, Micros skew) : skew_(skew) {
  for (const Life& life : lives) {
    for (const Offset& offset : life.offsets) offsets_[offset.machine].push_back(offset);
  }
  for (auto& [machine, offsets] : offsets_) {
    std::ranges::sort(offsets, {}, &Offset::time);
    steps_ += narrow_in_turn(offsets.begin(), offsets.end());
    narrow_in_turn(offsets.rbegin(), offsets.rend());
    extremes_[machine] = {.least = std::ranges::min(offsets, {}, &Offset::least).least,
                          .most = std::ranges::max(offsets, {}, &Offset::most).most};
  }
}

bool Clocks::covers(Word machine) const { return offsets_.empty() || offsets_.contains(machine); }

Offset Clocks::offset_at(Micros time, Word machine) const {
  const auto measured = offsets_.find(machine);
  if (measured == offsets_.end()) return {};
  const std::vector<Offset>& offsets = measured->second;
  const auto next = std::ranges::lower_bound(offsets, time, {}, &Offset::time);
  const Offset before = carried_to(time, next == offsets.begin() ? *next : next[-1]);
  const Offset after = carried_to(time, next == offsets.end() ? next[-1] : *next);
  // A clock that was set between the two had either offset.
  return narrowed(before, after)
      .value_or(Offset{time, machine, std::min(before.least, after.least),
                       std::max(before.most, after.most)});
}

Span Clocks::convert(Micros time, Word from, Word to) const {
  if (from == to) return {time, time};
  const Offset here = offset_at(time, from);
  // Its measurements are filed by its own clock, so a first guess says where to look.
  const Micros guess = time + here.most - offset_at(time, to).least;
  const Offset there = offset_at(time + here.most - offset_at(guess, to).least, to);
  return {time + here.least - there.most - skew_, time + here.most - there.least + skew_};
}

Span Clocks::on_first_clock(Micros time, Word machine) const {
  const auto found = extremes_.find(machine);
  if (found == extremes_.end()) return {time, time};
  return {time + found->second.least, time + found->second.most};
}

std::string Clocks::summary() const {
  if (offsets_.empty()) return {};
  std::vector<double> errors;
  double least = 0;
  double most = 0;
  for (const auto& [machine, offsets] : offsets_) {
    for (Micros time = offsets.front().time; time <= offsets.back().time; time += kSecond) {
      const Offset offset = offset_at(time, machine);
      const double middle = static_cast<double>(offset.least + offset.most) / 2 / kMillisecond;
      errors.push_back(static_cast<double>(offset.most - offset.least) / 2 / kMillisecond);
      least = std::min(least, middle);
      most = std::max(most, middle);
    }
  }
  std::ranges::sort(errors);
  return fmt::format(
      "clocks of {} machines: up to {:.1f} ms apart, each known to within {:.1f} ms (median) and "
      "{:.1f} ms (worst); {} steps\n",
      offsets_.size(), most - least, errors[errors.size() / 2], errors.back(), steps_);
}

}  // namespace hearsay::chaos
