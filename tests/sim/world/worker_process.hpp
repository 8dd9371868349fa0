// A process that holds a worker's lock, and opens the real endpoint on it.
#pragma once

#include "client/endpoint.hpp"
#include "sim/world/computer.hpp"

namespace hearsay::sim {

class WorkerProcess {
 public:
  WorkerProcess(
      Computer& computer, WorkerId worker, Confirm confirm = Confirm::one_at_a_time,
      std::function<void()> wake = [] {});
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess() { computer_.locks.erase(worker_); }

  // Takes opening as far as it can go now, and says whether it is done.
  bool try_open();
  [[nodiscard]] Computer& computer() const { return computer_; }
  [[nodiscard]] bool has_endpoint() const { return endpoint_.has_value(); }
  [[nodiscard]] Endpoint& endpoint() { return *endpoint_; }
  [[nodiscard]] ViewReader queries() { return {view(), &*endpoint_}; }
  [[nodiscard]] Mailbox mailbox() const { return {mailbox_->base(), view().header->geometry}; }
  // Under `Confirm::one_at_a_time`, this program works on a message until it asks for the next, or
  // calls `finish_work`, and confirms it then.
  Result<Message> receive();
  void finish_work();
  // Follows any calls on the endpoint.
  void ring_if_needed();
  // Asks to be woken for these reasons, and returns those that hold already.
  unsigned sleep(unsigned interest);

  NewsSubjects news_subjects{};  // Set it before opening.
  bool fresh_queue = false;
  Role role = Role::receives_too;
  [[nodiscard]] View view() const { return View(view_->base()); }

 private:
  Computer& computer_;
  WorkerId worker_;
  Confirm confirm_;
  std::shared_ptr<Mapping> view_;
  std::shared_ptr<Mapping> mailbox_;
  std::uint64_t request_ = 0;
  std::optional<Endpoint> endpoint_;
  std::optional<MessageId> working_on_;
  LogInPlace log_;
};

}  // namespace hearsay::sim
