// In a busy fleet, every worker soon knows all that any of them knew a moment ago. So a few workers
// offer their rows as landmarks, and the others say only which landmark they have passed.
#pragma once

#include <deque>

#include "protocol/common/context.hpp"

namespace hearsay {

using SharedRow = std::shared_ptr<const Row>;

struct Landmark {
  std::uint64_t name = 0;
  WorkerId source = 0;
  Time seen_at = 0;
  SharedRow row;
};

// The newest landmarks, which every machine has much the same of.
class Landmarks {
 public:
  explicit Landmarks(const Context& context) : context_(context) {}

  void add(std::uint64_t name, WorkerId source, SharedRow row);
  [[nodiscard]] const Landmark* find(std::uint64_t name) const;
  // The newest that has all of `earlier` and no more than `present`, and that other machines have
  // had `spread_time` to get. Only sources below `source_limit` count.
  [[nodiscard]] const Landmark* between(const Row& earlier, const Row& present,
                                        std::size_t source_limit, Time spread_time) const;
  [[nodiscard]] bool has_any_within(Time span) const {
    return !all_.empty() && context_.now - all_.front().seen_at <= span;
  }
  // Whether so few workers of lower ids are offering theirs that this one may too.
  [[nodiscard]] bool has_room_for(WorkerId source) const;

 private:
  const Context& context_;
  // The newest first.
  std::deque<Landmark> all_;
};

}  // namespace hearsay
