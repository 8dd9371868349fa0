#include "protocol/holders/late_reads.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostAwaitedReads = 512;
// Longer than a clerk of any fleet takes to ask again.
constexpr Time kReadAwaitedFor = 12 * kSecond;

}  // namespace

void LateReads::take(MachineId clerk, const CanvassQuestion& question) {
  const auto bar = std::ranges::find(question.bars, true, &Bar::awaits_reads);
  if (bar == question.bars.end()) return;
  for (const auto& reader : residents_) {
    for (const Port* queue : reader->queues()) {
      if (queue->inbox.is_outranked(question.subject)) continue;
      const Contact contact = queue->mailbox.contact(question.subject);
      const Mark read = contact.read.load().mark;
      if (read.incarnation > bar->incarnation || read >= contact.accepted.load().mark) continue;
      const Key key{question.subject, reader->id, clerk, queue->track()};
      if (waits_.size() < kMostAwaitedReads || waits_.contains(key))
        waits_[key] = {read, bar->incarnation, context_.now + kReadAwaitedFor};
    }
  }
}

void LateReads::tick() {
  for (auto& [key, wait] : waits_) {
    const Resident* reader = residents_.find(key.reader);
    const Port* queue = reader != nullptr ? reader->port(key.track) : nullptr;
    if (queue == nullptr) continue;
    const Mark read = queue->mailbox.contact(key.subject).read.load().mark;
    if (std::exchange(wait.read, read) < read) on_read(key.clerk, key.subject, key.reader);
  }
  std::erase_if(waits_, [&](const auto& entry) {
    const Wait& wait = entry.second;
    return context_.now >= wait.until || wait.read.incarnation > wait.last;
  });
}

}  // namespace hearsay
