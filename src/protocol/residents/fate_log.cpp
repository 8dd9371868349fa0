#include "protocol/residents/fate_log.hpp"

#include <ranges>

namespace hearsay {
namespace {

constexpr std::size_t kLogPageBytes = 4096;
constexpr WorkerId kNobodysEntry = 0xffff;

std::uint64_t pack(Mark last, Fate fate) { return last.number << 2 | static_cast<unsigned>(fate); }

}  // namespace

// The worker can change it, which must harm only its own outcomes.
std::pair<Mark, Fate> FateLog::read(std::size_t index) const {
  const std::uint64_t word = entry(index).number_and_fate.load();
  return {{entry(index).incarnation, word >> 2},
          std::min(static_cast<Fate>(word & 3), Fate::unknown)};
}

bool FateLog::allocate(std::size_t count) {
  if (count * sizeof(Entry) <= allocated_) return true;
  const std::size_t bytes =
      (count * sizeof(Entry) + kLogPageBytes - 1) / kLogPageBytes * kLogPageBytes;
  if (!context_.host.allocate(mailbox_.fate_log.subspan(allocated_, bytes - allocated_)))
    return false;
  allocated_ = bytes;
  return true;
}

void FateLog::link(std::uint32_t index, WorkerId receiver, Mark settled, Mark last, Fate fate) {
  Queue& queue =
      queues_.try_emplace(receiver, Queue{{settled, last}, fate, index, index}).first->second;
  next_[std::exchange(queue.tail, index)] = index;
  queue.span.last = last;
  queue.last_fate = fate;
  ++queue.count;
}

void FateLog::take_over() {
  const std::size_t count = std::min<std::size_t>(mailbox_.header->fates_logged.load(), kPlaces);
  if (!allocate(count)) return;
  next_.resize(count);
  std::vector<std::pair<Mark, std::uint32_t>> order;
  order.reserve(count);
  for (std::uint32_t index = 0; index < count; ++index)
    order.emplace_back(read(index).first, index);
  std::ranges::sort(order);
  for (const std::uint32_t index : order | std::views::values) {
    const WorkerId receiver = entry(index).receiver.load();
    const auto [last, fate] = read(index);
    const bool has_contact = receiver < context_.columns && mailbox_.slot(receiver) != 0;
    const Span* span = find(receiver);
    const Mark settled = span != nullptr ? span->last
                         : has_contact   ? mailbox_.contact(receiver).send.live().settled
                                         : last;
    if (last > settled) {
      link(index, receiver, settled, last, fate);
    } else {
      free_entry(index);
    }
  }
  if (queues_.empty()) clear();
}

bool FateLog::add(WorkerId receiver, Mark settled, Mark last, Fate fate, bool must) {
  if (const auto found = queues_.find(receiver);
      found != queues_.end() && found->second.last_fate == fate &&
      found->second.span.last.incarnation == last.incarnation) {
    entry(found->second.tail).number_and_fate.store(pack(last, fate));
    found->second.span.last = last;
    return true;
  }
  if (first_free_ == kNoEntry) {
    const std::size_t places = must ? kPlaces : std::min(context_.plan.logged_fates, kMostLogged);
    if (next_.size() >= places || !allocate(next_.size() + 1)) return false;
    first_free_ = static_cast<std::uint32_t>(next_.size());
    next_.push_back(kNoEntry);
  }
  const std::uint32_t index = std::exchange(first_free_, next_[first_free_]);
  entry(index).receiver.store(kNobodysEntry);
  entry(index).incarnation = last.incarnation;
  entry(index).number_and_fate.store(pack(last, fate));
  entry(index).receiver.store(receiver);
  mailbox_.header->fates_logged.store(static_cast<std::uint32_t>(next_.size()));
  link(index, receiver, settled, last, fate);
  return true;
}

bool FateLog::drain(WorkerId receiver, const Record& record) {
  Queue& queue = queues_.at(receiver);
  Span& span = queue.span;
  const Mark before = span.recorded;
  for (; span.recorded != span.last; queue.head = free_entry(queue.head), --queue.count) {
    auto [last, fate] = read(queue.head);
    if (queue.head == queue.tail) std::tie(last, fate) = std::pair(span.last, queue.last_fate);
    if (last <= span.recorded) continue;
    if (!record(span.recorded, fate)) return span.recorded != before;
    span.recorded = std::min(last, span.last);
  }
  queues_.erase(receiver);
  return true;
}

void FateLog::for_each_channel(const std::function<void(WorkerId)>& visit) {
  for (auto next = queues_.begin(); next != queues_.end();) visit(next++->first);
  if (queues_.empty()) clear();
}

void FateLog::clear() {
  mailbox_.header->fates_logged.store(0);
  next_ = std::vector<std::uint32_t>();
  first_free_ = kNoEntry;
  if (std::exchange(allocated_, 0) != 0) context_.host.release(mailbox_.fate_log);
}

}  // namespace hearsay
