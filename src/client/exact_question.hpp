// One call of `freshest_exact`, which looks again and again without keeping its handle's lock.
#pragma once

#include "base/error.hpp"
#include "client/mapped_view.hpp"
#include "client/public_ids.hpp"
#include "client/row_interest.hpp"
#include "client/view_reader.hpp"

namespace hearsay {

class ExactQuestion {
 public:
  explicit ExactQuestion(WorkerId subject) : subject_(subject), q_(column_of(subject)) {}

  // Nothing while the call should go on.
  std::optional<Result<ExactFreshest>> poll(const MappedView& mapped, const ViewReader& reader,
                                            const FreshestOptions& options, RowInterest& interest,
                                            bool is_due, Time now) {
    const View view = mapped.view();
    if (q_ >= view.column_count()) return fail(Errc::unknown_worker);
    if (!view.is_member(q_) && !view.is_retired(q_)) {
      // A stamp can overtake its worker's entry.
      if (!reader.knows(q_).known()) return fail(Errc::unknown_worker);
      if (!is_due) return std::nullopt;
      return fail(Errc::timed_out, "this machine has yet to take up that worker");
    }
    const Pulse pulse = view.header->pulse.load();
    if (pulse.state == AgentState::stopped || now - pulse.beat > kHeardWithin)
      return mapped.site().no_agent("is not running");
    if (pulse.state == AgentState::waiting) {
      if (!is_due) return std::nullopt;
      return mapped.site().no_agent("has not joined the fleet, so it can ask no machine");
    }
    if (asked_at_ == 0) asked_at_ = now;
    if (auto exact = reader.freshest_exact(q_, options, asked_at_, is_due, now)) {
      if (reader.reuses_ids() || reuses_of(subject_) != 0)
        make_public(view, exact->answer, subject_);
      return std::move(*exact);
    }
    if (is_due)
      return fail(Errc::timed_out, "the deadline passed before any machine could be asked");
    // The word may be lost, or the agent restart.
    if (now >= ask_at_ && !reader.freshest_exact(q_, options, asked_at_, true, now)) {
      interest.name(kAskedToCanvass + q_, now, true);
      ask_at_ = now + kAskGap;
    }
    return std::nullopt;
  }

 private:
  static constexpr Time kAskGap = 250 * kMillisecond;

  WorkerId subject_;
  WorkerId q_;  // Its column.
  Time asked_at_ = 0;
  Time ask_at_ = 0;
};

}  // namespace hearsay
