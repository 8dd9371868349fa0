// Keeps a recent look at all published versions, since the dashboard's handlers must not wait.
#pragma once

#include <condition_variable>
#include <thread>

#include "http/published.hpp"

namespace hearsay::http {

class PublishedWatch {
 public:
  // `queries` must outlive it.
  explicit PublishedWatch(Queries& queries)
      : thread_([this, &queries](const std::stop_token& stop) { watch(queries, stop); }) {}

  [[nodiscard]] std::shared_ptr<const Published> latest() const {
    const std::lock_guard lock(mutex_);
    return latest_;
  }

 private:
  static constexpr auto kGap = std::chrono::seconds(1);

  void watch(Queries& queries, const std::stop_token& stop) {
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      auto found = std::make_shared<const Published>(find_published(queries));
      std::unique_lock lock(mutex_);
      latest_ = std::move(found);
      stopped.wait_for(lock, stop, kGap, [] { return false; });
    }
  }

  mutable std::mutex mutex_;
  std::shared_ptr<const Published> latest_ =
      std::make_shared<const Published>(Published{.trouble = "the first look is under way"});
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace hearsay::http
