// What a log needs of the handle that opened it.
#pragma once

#include "client/observer.hpp"
#include "client/seated_worker.hpp"

namespace hearsay {

struct LogOwner {
  // As in `SnapshotOwner`. The other calls are for a handle that has passed this one.
  static Result<MappedView> check_in(Queries& handle) {
    if (auto* const worker = dynamic_cast<SeatedWorker*>(&handle)) return worker->check_in();
    auto* const observer = dynamic_cast<ViewObserver*>(&handle);
    if (observer == nullptr)
      return fail(Errc::invalid_argument, "the library opened no such handle");
    if (observer->origin_.forked()) return fail(Errc::forked);
    return observer->check_in();
  }
  // As in `SnapshotOwner`.
  static void note_fetched(Queries& handle, WorkerId column, Stamp version, Stamp event) {
    if (auto* const worker = dynamic_cast<SeatedWorker*>(&handle)) {
      worker->consult(
          [&](const ViewReader& reader, Time) { reader.note_fetched(column, version, event); });
    }
  }
  // For a `WaitLimit`.
  static const std::atomic<bool>* are_waits_short(Queries& handle) {
    auto* const worker = dynamic_cast<SeatedWorker*>(&handle);
    return worker != nullptr ? &worker->are_waits_short_ : nullptr;
  }
  static std::shared_ptr<const void> take_ticket(Queries& handle) {
    auto* const worker = dynamic_cast<SeatedWorker*>(&handle);
    return worker != nullptr ? worker->log_ticket_ : static_cast<ViewObserver&>(handle).log_ticket_;
  }

  // `trouble` is as `SeatedWorker::log_trouble_`.
  static Result<> begin_log(Worker& handle, std::function<LogTrouble()> trouble) {
    auto& worker = static_cast<SeatedWorker&>(handle);
    return worker.while_open([&](SeatedWorker::Call&) {
      return worker.endpoint_.begin_log().map([&] { worker.log_trouble_ = std::move(trouble); });
    });
  }
  // `make_head` runs under the worker's lock, so that it writes to no ring of an ended incarnation.
  template <class MakeHead>
  static Result<Stamp> commit(Worker& handle, MakeHead make_head) {
    auto& worker = static_cast<SeatedWorker&>(handle);
    return worker.while_open([&](SeatedWorker::Call& call) {
      return make_head(worker.endpoint_.state().copied()).and_then([&](Bytes head) {
        return worker.endpoint_.publish(head, call.view_time(), true);
      });
    });
  }
  // Call within `while_open`.
  static std::shared_ptr<void>& opening_log(Worker& handle) {
    return static_cast<SeatedWorker&>(handle).opening_log_;
  }
  template <class Act>
  static auto while_open(Worker& handle, Act act) {
    return static_cast<SeatedWorker&>(handle).while_open(
        [&](SeatedWorker::Call&) { return act(); });
  }
};

}  // namespace hearsay
