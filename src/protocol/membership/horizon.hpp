// Where the clock and the record stood some span ago.
#pragma once

#include <deque>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay {

class Horizon {
 public:
  struct Point {
    Time time = kLongAgo;
    EntryNumber entry = 0;
  };
  static constexpr std::size_t kSteps = 10;

  // So much more time has `passed` that counts. Returns whether a step of the span has ended.
  bool advance(Time passed, Time span, Point now) {
    if (std::exchange(span_, span) < span) points_.clear();
    counted_ += passed;
    if (!points_.empty() && counted_ < span / Time{kSteps}) return false;
    counted_ = 0;
    points_.push_back(now);
    if (points_.size() > kSteps + 1) points_.pop_front();
    return true;
  }
  // Whether the whole span has been counted since both.
  [[nodiscard]] bool is_past(EntryNumber entry, Time time = kLongAgo) const {
    return points_.size() > kSteps && entry <= this->entry() && time < points_.front().time;
  }
  [[nodiscard]] EntryNumber entry() const {
    return points_.size() > kSteps ? points_.front().entry : 0;
  }

  void put(Buffer& out) const {
    out.fixed(span_);
    out.fixed(counted_);
    out.varint(points_.size());
    for (const Point point : points_) out.fixed(point);
  }
  void take(Reader& in) {
    span_ = in.fixed<Time>();
    counted_ = in.fixed<Time>();
    points_.resize(in.below(kSteps + 2));
    for (Point& point : points_) point = {in.fixed<Time>(), in.fixed<EntryNumber>()};
  }

 private:
  std::deque<Point> points_;
  Time span_ = 0;
  Time counted_ = 0;  // Since the last of them.
};

}  // namespace hearsay
