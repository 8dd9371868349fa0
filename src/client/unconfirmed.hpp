// The messages that were received and are not yet settled. A sender is told how far its channel is
// confirmed, so one settled out of turn waits for those before it. A rejection is logged elsewhere,
// and here counts as a confirmation.
#pragma once

#include <array>
#include <map>
#include <memory_resource>
#include <optional>

#include "ipc/mailbox.hpp"

namespace hearsay {

// It never has more than `kMostSpans` entries plus one for each sender, whatever the program leaves
// unconfirmed. Up to there it is exact. Past it, entries are merged into sums, and the messages of
// a sum count as confirmed only once all of them are.
class Unconfirmed {
 public:
  static constexpr std::size_t kMostSpans = 4096;
  static constexpr std::uint64_t kWindow = 512;

  struct Run {
    WorkerId sender;
    Mark after;
    Mark last;
  };

  // `previous` is the last message that this incarnation received from the sender, if any.
  void add(WorkerId sender, Mark previous, Mark mark);
  // Returns false, and does nothing, if the message is not here. But a sum cannot tell: if one of
  // its messages is removed twice, it never comes to zero, so the error is on the safe side.
  bool remove(WorkerId sender, Mark mark);
  // Removes the sender's earlier messages too. A sum goes only once this covers its last.
  void remove_through(WorkerId sender, Mark mark);
  // Removes the oldest messages of one sender, up to one that is not here, or else a whole sum.
  std::optional<Run> take_oldest_run();
  [[nodiscard]] bool empty() const { return !newest_ && spans_.empty(); }
  // A mark up to which all that was received is confirmed. It is at or past the last such message,
  // if that is known. Empty if all are.
  [[nodiscard]] std::optional<Mark> before_oldest(WorkerId sender) const;
  [[nodiscard]] std::size_t spans() const { return spans_.size(); }

 private:
  struct Received {
    WorkerId sender;
    Mark previous;
    Mark mark;
  };
  using Key = std::pair<WorkerId, Mark>;  // A span's sender and first message.
  // Consecutive messages, with a bit for each of the first `kWindow`, which is set too if it was
  // never received. All later ones are unconfirmed. Or else a sum, which covers any messages.
  struct Span {
    Mark previous;
    Mark last;
    bool is_sum = false;
    std::uint64_t sum = 0;  // Of the hashes of those that are unconfirmed.
    std::array<std::uint64_t, kWindow / 64> confirmed{};
  };
  using Spans = std::pmr::map<Key, Span>;

  // The offset of a span's first unconfirmed message, which may be past its end.
  static std::uint64_t first_unconfirmed(const Span& span);
  static bool is_confirmed(const Span& span, std::uint64_t offset);
  static std::uint64_t sum_of(const Spans::value_type& entry);
  Spans::iterator span_with(WorkerId sender, Mark mark);
  static bool extend(Spans::value_type& entry, const Received& message);
  void add_to_spans(const Received& message);
  void merge_if_full();

  // Most programs confirm each message before the next, and so never reach the spans.
  std::optional<Received> newest_;
  std::pmr::unsynchronized_pool_resource pool_;
  Spans spans_{&pool_};
  std::size_t merge_at_ = kMostSpans;
};

}  // namespace hearsay
