#pragma once

#include "client/answering.hpp"
#include "client/call_lock.hpp"
#include "os/clock.hpp"

namespace hearsay {

class ViewObserver final : public Answering<Observer, ViewObserver> {
 public:
  // With a `groups_limit`, no more of the view's columns than that is resident at a time.
  explicit ViewObserver(const LocalAgent& agent, std::size_t groups_limit = 0)
      : Answering(agent.view, std::make_unique<Directory>(agent)), groups_limit_(groups_limit) {}
  // The view that it now reads.
  MappedView mapped() {
    const std::lock_guard lock(mutex_);
    follow_view(os::now());
    return view_;
  }

 private:
  friend Answering;
  friend struct LogOwner;

  template <class Question>
  auto consult(Question question) {
    const std::lock_guard lock(mutex_);
    const Time now = os::now();
    follow_view(now);
    arena_hold_.take(view_);
    return question(reader(), view_.view().time_at(now));
  }
  template <class Question>
  auto glance(Question question) {
    const std::lock_guard lock(mutex_);
    if (kernel_tick_.has_passed()) follow_view(glanced_at_ = os::now());
    arena_hold_.take(view_);
    return question(reader(), view_.view().time_at(glanced_at_) + os::KernelTick::kLongest);
  }
  template <class Question>
  auto survey(std::size_t /*size*/, Question question) {
    return survey_under_lock(question);
  }
  Result<MappedView> check_in() {
    return consult([&](const ViewReader&, Time) { return view_; });
  }
  static std::function<void()> life_sign() { return {}; }
  ViewReader reader() { return {view_.view().within(&page_budget_, groups_limit_), nullptr}; }

  std::size_t groups_limit_;
  PageBudget page_budget_{[this] { view_.unmap_pages(); }};
  CallLock mutex_;
  os::KernelTick kernel_tick_;
  Time glanced_at_ = 0;
};

}  // namespace hearsay
