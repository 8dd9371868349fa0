#include "sim/world/worker_process.hpp"

namespace hearsay::sim {

WorkerProcess::WorkerProcess(Computer& computer, WorkerId worker, Confirm confirm,
                             std::function<void()> wake)
    : computer_(computer), worker_(worker), confirm_(confirm) {
  computer.locks.emplace(worker, std::move(wake));
}

bool WorkerProcess::try_open() {
  if (endpoint_) return true;
  const std::optional<View> current = computer_.view();
  const Latch<Permit>* permit = current ? current->permit(worker_) : nullptr;
  const auto file = computer_.mailbox_files.find(worker_);
  if (permit == nullptr || !permit->load().hosted || file == computer_.mailbox_files.end()) {
    return false;
  }
  if (view_ != computer_.view_file || mailbox_ != file->second) {
    view_ = computer_.view_file;
    mailbox_ = file->second;
    request_ = Endpoint::request(mailbox(), computer_.now(), news_subjects, role, fresh_queue);
    computer_.wake_agent();
  }
  if (permit->load().request != request_) {
    mailbox().header->worker_waits_for.fetch_or(kWakeControl);
    return false;
  }
  endpoint_.emplace(view(), mailbox(), *permit, confirm_, computer_.now(),
                    SpareMemory{[this](auto part) {
                                  mailbox_->allocate(part);
                                  return true;
                                },
                                [this](auto part) { mailbox_->release(part); }, nullptr,
                                [](const std::byte* from, std::span<std::byte> into) {
                                  std::memcpy(into.data(), from, into.size());
                                }});
  return true;
}

Result<Message> WorkerProcess::receive() {
  finish_work();
  Result<Message> message = endpoint_->try_receive(computer_.now());
  if (message && confirm_ == Confirm::one_at_a_time) working_on_ = message->id;
  return message;
}

void WorkerProcess::finish_work() {
  if (working_on_ && !endpoint_->confirm(*std::exchange(working_on_, std::nullopt)))
    violate("confirm", "w{} could not confirm its message", worker_);
}

void WorkerProcess::ring_if_needed() {
  if (keeps_all_as_logs()) log_.replace_new_versions(*this);
  if (endpoint_->take_ring()) computer_.wake_agent(ring_of(endpoint_->id()));
}

unsigned WorkerProcess::sleep(unsigned interest) {
  mailbox().header->worker_waits_for.fetch_or(interest | kWakeControl);
  return endpoint_->ready(interest);
}

}  // namespace hearsay::sim
