#include "client/unconfirmed.hpp"

namespace hearsay {

Unconfirmed::Runs::iterator Unconfirmed::run_with(WorkerId sender, Mark mark) {
  auto run = runs_.upper_bound({sender, mark});
  if (run == runs_.begin()) return runs_.end();
  const auto& [from, first] = (--run)->first;
  const bool has =
      from == sender && first.incarnation == mark.incarnation && mark.number <= run->second.last;
  return has ? run : runs_.end();
}

void Unconfirmed::add(WorkerId sender, Mark previous, Mark mark) {
  if (const auto run = run_with(sender, {mark.incarnation, mark.number - 1}); run != runs_.end()) {
    run->second.last = mark.number;
  } else {
    runs_.emplace(Key{sender, mark}, Run{previous, mark.number});
  }
}

void Unconfirmed::remove(WorkerId sender, Mark mark) {
  const auto run = run_with(sender, mark);
  if (run == runs_.end()) return;
  if (const std::uint64_t last = run->second.last; mark.number < last) {
    runs_.emplace(Key{sender, {mark.incarnation, mark.number + 1}}, Run{mark, last});
  }
  if (run->first.second == mark) {
    runs_.erase(run);
  } else {
    run->second.last = mark.number - 1;
  }
}

std::optional<Mark> Unconfirmed::before_oldest(WorkerId sender) const {
  const auto run = runs_.lower_bound({sender, {}});
  if (run == runs_.end() || run->first.first != sender) return std::nullopt;
  return run->second.previous;
}

}  // namespace hearsay
