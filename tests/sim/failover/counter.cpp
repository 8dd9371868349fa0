#include "sim/failover/counter.hpp"

#include "client/log_access.hpp"

namespace hearsay::sim {

Counter::~Counter() {
  if (career_ != nullptr) career_->is_open = false;
  memory_.reset();
  joiner_.end();
}

void Counter::open() {
  if (!joiner_.take_seat() || !joiner_.try_open()) return;
  timeline_.trace("{} opens on c{} as {:#x}/{:x}", name(), computer().index(), joiner_.opens_as(),
                  endpoint().incarnation());
  career_ = &books_.opened(joiner_.opens_as(), endpoint().incarnation());
  if (keeps_log(name())) {
    memory_ = std::make_unique<LoggedMemory>(*joiner_.process(), books_);
  } else {
    memory_ = std::make_unique<PublishedMemory>(*joiner_.process());
  }
  if (random_.one_in(8)) paused_until = timeline_.now() + random_.spread(kMillisecond, 3 * kSecond);
  on_open(*this);
}

Result<> Counter::resume() {
  return memory_->try_resume().map([&](const Items& items) {
    timeline_.trace("{} on c{} resumes", name(), computer().index());
    books_.resumed(*career_, items_ = items);
  });
}

void Counter::confirm_saved() {
  for (; !unsaved_.empty() && endpoint().state().is_copied(unsaved_[0].version);
       unsaved_.pop_front()) {
    Unsaved& batch = unsaved_[0];
    timeline_.trace("{} on c{} has saved {:x}:{}", name(), computer().index(),
                    batch.version.incarnation, batch.version.event);
    books_.saved(*career_, std::move(batch.items));
    saved_from = batch.published_at;
    for (const MessageId& id : batch.messages) {
      if (!endpoint().confirm(id)) violate("confirm", "{} could not confirm a message", name());
    }
  }
}

// With an item of its own, so that each version has news even if no message reaches it.
Result<> Counter::count() {
  std::vector news{books_.new_item(career_->worker)};
  while (const Result<Message> message = joiner_.process()->receive()) {
    news.push_back(Reader(message->payload).fixed<std::size_t>());
    books_.received(career_->worker, news.back());
    in_hand_.push_back(message->id);
  }
  for (const std::size_t item : news) items_.add(item);
  return memory_->try_save(items_, news).map([&](Stamp version) {
    unsaved_.push_back({version, timeline_.now(), items_, std::exchange(in_hand_, {})});
  });
}

void Counter::send() {
  for (const Outcome& outcome : endpoint().ledger().outcomes()) {
    books_.told(outcome);
    if (outcome.fate != Fate::delivered) endpoint().ledger().failures().dismiss(outcome);
  }
  const WorkerId peer = random_.pick(computer().in_force().workers).public_id();
  const std::size_t item = books_.new_item(peer);
  if (const Result<MessageId> id =
          endpoint().try_send(peer, std::as_bytes(std::span(&item, 1)), computer().now()))
    books_.sent(*id, item);
}

bool Counter::step() {
  if (timeline_.now() < paused_until) return true;
  if (!is_open()) open();
  if (!is_open() || timeline_.now() < paused_until) return true;
  if (!joiner_.is_at_home()) return false;
  if (endpoint().evicted()) {
    timeline_.trace("{} on c{} is evicted", name(), computer().index());
    ++books_.tally.evictions;
    return false;
  }
  endpoint().show_life(computer().now());
  Result<> done = career_->resumed ? Result<>() : resume();
  if (done) {
    confirm_saved();
    done = unsaved_.size() < most_unsaved_ ? count() : memory_->check_saving();
    if (random_.one_in(2)) send();
  }
  if (!done && done.error().code != Errc::empty) {
    timeline_.trace("{} on c{} fails: {}", name(), computer().index(), done.error().message());
    // Until then it may rest on a commit that was never saved. From then on this disk has it all.
    const bool is_excused =
        may_lose_pages && done.error().detail == error_of(LogTrouble::pages_lost).detail;
    if (saved_from != kLongAgo && !is_excused)
      violate("lost pages", "{}: {}", name(), done.error().message());
    ++books_.tally.log_failures;
    return false;
  }
  joiner_.process()->ring_if_needed();
  return true;
}

}  // namespace hearsay::sim
