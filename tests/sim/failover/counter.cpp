#include "sim/failover/counter.hpp"

#include "client/resuming.hpp"

namespace hearsay::sim {

Counter::~Counter() {
  if (career_ != nullptr) career_->is_open = false;
  fetch_.reset();
  joiner_.end();
}

void Counter::open() {
  if (!joiner_.take_seat() || !joiner_.try_open()) return;
  timeline_.trace("{} opens on c{} as {:#x}/{:x}", name(), computer().index(), joiner_.opens_as(),
                  endpoint().incarnation());
  career_ = &books_.opened(joiner_.opens_as(), endpoint().incarnation());
  if (random_.one_in(8)) paused_until = timeline_.now() + random_.spread(kMillisecond, 3 * kSecond);
  on_open(*this);
}

void Counter::resume() {
  if (!fetch_) fetch_.emplace(computer(), std::array{WorkerId{column_of(career_->worker)}});
  const std::optional<State> state = fetch_->poll();
  if (!state) return;
  fetch_.reset();
  // A real fetch fails for a worker that has retired.
  const View view = joiner_.process()->view();
  if (!is_sure(*state) || !view.is_member(column_of(career_->worker)) ||
      !view.is_of(career_->worker))
    return;
  timeline_.trace("{} on c{} resumes from {:x}:{}", name(), computer().index(),
                  state->stamp.incarnation, state->stamp.event);
  items_ = Items(state->bytes);
  books_.resumed(*career_, items_);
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
void Counter::count() {
  Unsaved batch{.published_at = timeline_.now()};
  while (const Result<Message> message = joiner_.process()->receive()) {
    const auto item = Reader(message->payload).fixed<std::size_t>();
    books_.received(career_->worker, item);
    items_.add(item);
    batch.messages.push_back(message->id);
  }
  items_.add(books_.new_item(career_->worker));
  batch.items = items_;
  batch.version = endpoint().publish(Items(items_).padded_to(padding_), computer().now()).value();
  unsaved_.push_back(std::move(batch));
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
  if (!career_->resumed) resume();
  if (career_->resumed) {
    confirm_saved();
    if (unsaved_.size() < most_unsaved_) count();
    if (random_.one_in(2)) send();
  }
  joiner_.process()->ring_if_needed();
  return true;
}

}  // namespace hearsay::sim
