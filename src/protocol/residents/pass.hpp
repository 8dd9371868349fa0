// One service's visit to every active resident, in as many turns as that takes.
#pragma once

#include "protocol/residents/residents.hpp"

namespace hearsay {

// A pass that was dear is followed by a rest, so that a backlog gets no dearer by being looked at.
class Pass {
 public:
  struct Pace {
    Time rest_for_each = 0;  // Of the time that the pass took.
    Time longest_rest = 0;   // The host may have taken that time.
  };

  Pass(Context& context, const Residents& residents, Service service, Pace pace)
      : context_(context), residents_(residents), service_(service), pace_(pace) {}

  // False if one is under way, or the last one's rest is.
  bool begin() {
    if (is_under_way() || context_.now < rests_until_) return false;
    next_ = 0;
    spent_ = 0;
    return true;
  }
  // Call each turn. `visit(resident)` returns its count for `Share::note_looks`. Says whether this
  // call ended the pass. A worker that comes meanwhile may be left to the next.
  template <class Visit>
  bool advance(Visit visit) {
    if (!is_under_way()) return false;
    Turn::Share share = context_.turn.share(service_);
    for (auto one = residents_.from(*next_); one != residents_.end(); ++one) {
      if ((*one)->resting_in != nullptr) continue;
      if (!share.has_time()) {
        next_ = (*one)->id;
        spent_ += share.spent();
        return false;
      }
      share.note_looks(visit(**one));
    }
    next_.reset();
    spent_ += share.spent();
    rests_until_ = context_.now + std::min(pace_.rest_for_each * spent_, pace_.longest_rest);
    return true;
  }

  [[nodiscard]] bool is_under_way() const { return next_.has_value(); }
  [[nodiscard]] Time next_due() const { return is_under_way() ? context_.now : kEndOfTime; }
  [[nodiscard]] Time rests_until() const { return rests_until_; }

 private:
  Context& context_;
  const Residents& residents_;
  Service service_;
  Pace pace_;
  std::optional<WorkerId> next_;
  Time spent_ = 0;
  Time rests_until_ = 0;
};

}  // namespace hearsay
