#include "protocol/rows/landmarks.hpp"

namespace hearsay {
namespace {

// More are kept than are used, since they reach each machine in a slightly different order.
constexpr std::size_t kUsed = 24;
constexpr std::size_t kKept = 32;
constexpr Time kSourceLapse = 24 * kTick;

// A few workers, each once.
class Sources {
 public:
  [[nodiscard]] bool has(std::size_t source) const {
    return std::find(ids_.begin(), ids_.begin() + size_, source) != ids_.begin() + size_;
  }
  void add(std::size_t source) {
    if (!has(source)) ids_[size_++] = source;
  }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  std::array<std::size_t, kKept> ids_{};
  std::size_t size_ = 0;
};

}  // namespace

void Landmarks::add(std::uint64_t name, WorkerId source, SharedRow row) {
  if (all_.size() == kKept) all_.pop_back();
  all_.push_front({name, source, context_.now, std::move(row)});
  const std::size_t room = context_.plan.comforts.landmark_highs * blocks_for(context_.columns);
  std::size_t held = all_.front().row->blocks();
  for (std::size_t count = 1; count < all_.size(); ++count) {
    held += all_[count].row->blocks_with_other_highs(*all_[count - 1].row);
    if (held > room) all_.resize(count);
  }
}

const Landmark* Landmarks::find(std::uint64_t name) const {
  const auto found = std::ranges::find(all_, name, &Landmark::name);
  return found != all_.end() ? &*found : nullptr;
}

const Landmark* Landmarks::between(const Row& earlier, const Row& present, std::size_t source_limit,
                                   Time spread_time) const {
  // If one of a source's landmarks is too old, so are all before it.
  Sources too_old;
  for (std::size_t index = 0; index < std::min(all_.size(), kUsed); ++index) {
    const Landmark& landmark = all_[index];
    if (landmark.source >= source_limit || too_old.has(landmark.source) ||
        context_.now - landmark.seen_at < spread_time || !present.covers(*landmark.row)) {
      continue;
    }
    if (landmark.row->covers(earlier)) return &landmark;
    too_old.add(landmark.source);
  }
  return nullptr;
}

bool Landmarks::has_room_for(WorkerId source) const {
  Sources lower;
  for (const Landmark& landmark : all_) {
    if (context_.now - landmark.seen_at > context_.policy.messages.period(kSourceLapse)) break;
    if (landmark.source < source) lower.add(landmark.source);
  }
  return lower.size() < context_.tuning.answers.most_landmark_sources;
}

}  // namespace hearsay
