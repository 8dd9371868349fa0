#include "client/confirmed_ahead.hpp"

#include "client/skipping.hpp"

namespace hearsay {
namespace {

// How many outcomes would be lost with it.
std::uint32_t worth_of(const Mailbox& mailbox, const ConfirmedRun& run, Incarnation reader) {
  const Contact contact = mailbox.contact(run.sender);
  if (contact.confirmed.live() >= run.through) return 0;
  // The senders of an earlier reader have nearly always been told by now.
  return contact.read.live().reader == reader ? run.count + 1 : 1;
}

// Frees every place that is worth nothing, so that the next runs need no search.
std::size_t cheapest_place(const Mailbox& mailbox, Incarnation reader) {
  ConfirmedRuns& runs = *mailbox.confirmed_runs;
  if (const std::uint32_t used = runs.used.load(); ~used != 0) return std::countr_one(used);
  std::array<std::uint32_t, ConfirmedRuns::kPlaces> worths{};
  for (std::size_t place = 0; place < worths.size(); ++place) {
    worths[place] = worth_of(mailbox, runs.places[place].peek(), reader);
    if (worths[place] == 0) runs.store(place, {});
  }
  return std::ranges::min_element(worths) - worths.begin();
}

}  // namespace

void note_confirmed_ahead(const Mailbox& mailbox, WorkerId sender, Mark message) {
  constexpr std::uint32_t kLongest = 1 << 30;
  if (mailbox.confirmed_runs == nullptr) return;
  ConfirmedRuns& runs = *mailbox.confirmed_runs;
  const ConfirmedRun alone{message, 1, sender};
  ConfirmedRun joined = alone;
  std::optional<std::size_t> before;
  std::optional<std::size_t> behind;
  for_each_bit(runs.used.load(std::memory_order_relaxed), [&](std::size_t place) {
    const ConfirmedRun& run = runs.places[place].peek();
    if (run.sender != sender || run.count >= kLongest) return;
    if (run.through == alone.after()) before = place;
    if (run.after() == message) behind = place;
  });
  if (before) joined.count += runs.places[*before].peek().count;
  if (behind) {
    joined.count += runs.places[*behind].peek().count;
    joined.through = runs.places[*behind].peek().through;
  }
  const std::size_t place =
      before   ? *before
      : behind ? *behind
               : cheapest_place(mailbox, mailbox.contact(sender).read.live().reader);
  runs.store(place, joined);
  if (before && behind) runs.store(*behind, {});
}

void log_left_unsettled(const Mailbox& mailbox, WorkerId sender, Mark after, Mark last) {
  for (const ConfirmedRun& run : mailbox.confirmed_ahead(sender, after, last)) {
    log_rejection(mailbox, sender, after, run.after());
    after = run.through;
  }
  log_rejection(mailbox, sender, after, last);
}

}  // namespace hearsay
