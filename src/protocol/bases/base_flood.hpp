// Hands each base round the fleet, ahead of the segments that name it.
//
// An agent writes a base to every link as soon as it has it, and a frame's control records precede
// its segments. So whichever way a segment goes, each machine on it has had the base first, and
// nothing in a segment's header need say which. Only a link that is new, or a segment that is
// seconds late, can break that. The receiver then turns the run away.
//
// Each machine thus gets and sends a base once for each of its links. One that has too little
// network for that would have none left for messages, so its links pass on only a few bases.
#pragma once

#include "protocol/links/links.hpp"

namespace hearsay {

class BaseFlood {
 public:
  BaseFlood(Context& context, const Links& links) : context_(context), links_(links) {}

  // For a base that was cut here.
  void hand_round(const BaseRef& base) { hand_round(base, true); }
  void on_base(Link& link, Reader& in);
  // Call before each frame. It gives the highest base to a link that lacks it.
  void put_owed(Link& link);

  // When the links will have carried the latest bases within their share of bytes.
  [[nodiscard]] Time busy_until() const { return busy_until_; }

 private:
  void hand_round(const BaseRef& base, bool is_own);
  bool must_spare(Link& link) const;
  void put(Link& link, const BaseRef& base);

  Context& context_;
  const Links& links_;
  Time busy_until_ = 0;
  // Nearly all links go from the same base to the same next one, so the last such row is kept.
  std::pair<std::uint64_t, std::uint64_t> coded_between_;
  Buffer coded_;
};

}  // namespace hearsay
