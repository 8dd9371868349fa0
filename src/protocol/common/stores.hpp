// "Store, then send": what may be said only once it is on the disk waits here.
#pragma once

#include <deque>
#include <functional>

#include "base/assert.hpp"
#include "protocol/host.hpp"

namespace hearsay {

class Stores {
 public:
  using Then = std::function<void(const Result<>&)>;

  explicit Stores(Host& host) : host_(host) {}

  // Calls `then` once the job is synced or has failed, and after that of every earlier job.
  void store(const StoreJob& job, Then then) {
    waiting_.push_back(std::move(then));
    host_.store(job);
  }
  void on_stored(const Result<>& result) {
    HEARSAY_ASSERT(!waiting_.empty());
    const Then then = std::move(waiting_.front());
    waiting_.pop_front();
    then(result);
  }

 private:
  Host& host_;
  std::deque<Then> waiting_;
};

}  // namespace hearsay
