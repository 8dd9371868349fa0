#include "client/fetcher.hpp"

#include <fmt/core.h>

#include "base/error.hpp"

namespace hearsay {

void Fetcher::post(Held& held) {
  // Spread over the desks, since each has only so much room for replies.
  const std::size_t count =
      std::min({batch_limit_, waiting_.size(), (left_ + held_.size() - 1) / held_.size()});
  held.batch = {.incarnation = incarnation_, .count = static_cast<std::uint32_t>(count)};
  for (std::size_t place = 0; place < count; ++place, waiting_.pop_front()) {
    held.batch.subjects[place] = waiting_.front();
    held.open |= std::uint64_t{1} << place;
  }
  held.answers = 0;

  Desk& desk = desks_.desk(held.index);
  held.ticket = (desk.ticket.load() | 1) + 1;
  desk.ticket.store(held.ticket - 1);
  // Pairs with the fence in `Fetches::take_batch`, as in `Seqlock`.
  std::atomic_thread_fence(std::memory_order_release);
  desk.batch = held.batch;
  desk.ticket.store(held.ticket, std::memory_order_release);
  desks_.header().posted.mark(held.index);
  ring_ = true;
}

std::optional<State> Fetcher::read(Held& held) {
  const Desk& desk = desks_.desk(held.index);
  for (std::uint64_t rest = held.open; rest != 0; rest &= rest - 1) {
    const auto place = static_cast<std::size_t>(std::countr_zero(rest));
    if (desk.answered[place].load(std::memory_order_acquire) != held.ticket) continue;
    const Reply reply = desk.replies[place];
    const Bytes area = desks_.area(held.index);
    const bool fits = reply.kind != Reply::Kind::no_room &&
                      std::size_t{reply.offset} + reply.length <= area.size();
    const Bytes bytes = fits ? area.subspan(reply.offset, reply.length) : Bytes{};
    State state{.worker = held.batch.subjects[place],
                .stamp = reply.stamp,
                .bytes = {bytes.begin(), bytes.end()},
                .source = reply.source,
                .copies = reply.copies,
                .newer = reply.newer,
                .out_of_reach = reply.kind == Reply::Kind::out_of_reach};
    // The desk's memory may have been released under the copy.
    std::atomic_thread_fence(std::memory_order_acquire);
    if (is_void()) break;
    held.open &= ~(std::uint64_t{1} << place);
    if (fits) {
      ++held.answers;
      --left_;
      return state;
    }
    waiting_.push_front(state.worker);
    // Replies can crowd each other out. One that is alone always fits.
    if (held.open == 0 && held.answers == 0) batch_limit_ = (batch_limit_ + 1) / 2;
  }
  return std::nullopt;
}

std::optional<State> Fetcher::poll() {
  std::optional<State> state;
  for (auto held = held_.begin(); !state && held != held_.end(); ++held) state = read(*held);
  // A desk that was taken away may have no memory behind it.
  if (is_void()) return state;
  for (Held& held : held_) {
    if (held.open == 0 && !waiting_.empty()) post(held);
  }
  return state;
}

std::vector<WorkerId> Fetcher::unanswered() const {
  std::vector<WorkerId> subjects(waiting_.begin(), waiting_.end());
  for (const Held& held : held_)
    for_each_bit(held.open, [&](std::size_t at) { subjects.push_back(held.batch.subjects[at]); });
  return subjects;
}

Result<State> require_version(State state) {
  if (state.stamp.known()) return state;
  if (!state.out_of_reach) return fail(Errc::empty, "no published state is known");
  if (!state.newer.known())
    return fail(Errc::out_of_reach, "the machines that would keep its state are out of reach");
  return fail(Errc::out_of_reach,
              fmt::format("version {}:{} exists, but the machines that keep it are out of reach",
                          state.newer.incarnation, state.newer.event));
}

}  // namespace hearsay
