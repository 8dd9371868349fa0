// The messages that were received and are not yet settled. A sender is told how far its channel is
// confirmed, so one settled out of turn waits for those before it. A rejection is logged elsewhere,
// and here counts as a confirmation.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <map>
#include <memory_resource>
#include <optional>
#include <variant>

#include "ipc/mailbox.hpp"

namespace hearsay {

// Senders go by their public ids. It never has more than `kMostSpans` entries plus one for each
// sender, whatever the program leaves unconfirmed. Past that, those with few messages are merged
// into lists, which are still exact. If that is not enough they are merged into sums, and the
// messages of a sum count as confirmed only once all of them are.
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
  // Removes the sum of the last `remove`, if it has had as many of those as it had messages, and
  // has not come to zero. So some were repeats, and nobody can say which are left.
  std::optional<Run> take_spoiled_sum();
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
  // A bit for each of the first `kWindow` messages, which is set if it is confirmed or was never
  // received. All later ones are unconfirmed.
  struct Bits {
    std::array<std::uint64_t, kWindow / 64> words;

    [[nodiscard]] bool has(std::uint64_t offset) const {
      return offset < kWindow && (words[offset / 64] >> offset % 64 & 1) != 0;
    }
    void set(std::uint64_t offset) { words[offset / 64] |= std::uint64_t{1} << offset % 64; }
  };
  // The offsets of those that are unconfirmed, in order.
  using List = boost::container::static_vector<std::uint32_t, 16>;
  struct Sum {
    std::uint64_t hashes;  // Of those that are unconfirmed.
    std::uint64_t count;
  };
  // Only a sum covers more than one incarnation of its sender.
  struct Span {
    Mark previous;
    Mark last;
    std::variant<Bits, List, Sum> left = Bits{};
  };
  using Spans = std::pmr::map<Key, Span>;

  // The offset of a span's first unconfirmed message, which may be past its end.
  static std::uint64_t first_unconfirmed(const Span& span);
  // Nothing if they are too many, or too far apart.
  static std::optional<List> list_of(const Spans::value_type& first, const Spans::value_type& next);
  static void add_to_sum(Sum& sum, const Spans::value_type& entry);
  template <class Visit>
  static bool all_unconfirmed(const Spans::value_type& entry, Visit visit);
  bool remove_from_bits(Spans::iterator span, Mark mark);
  Spans::iterator span_with(WorkerId sender, Mark mark);
  static bool extend(Spans::value_type& entry, const Received& message);
  void add_to_spans(const Received& message);
  void merge_into_lists();
  void merge_if_full();

  // Most programs confirm each message before the next, and so never reach the spans.
  std::optional<Received> newest_;
  std::pmr::unsynchronized_pool_resource pool_;
  Spans spans_{&pool_};
  std::size_t merge_at_ = kMostSpans;
  std::optional<Key> spoiled_;
};

}  // namespace hearsay
