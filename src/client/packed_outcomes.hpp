// Outcomes that wait for the program. A closing worker collects tens of thousands, and they must
// fit its memory bound. So each keeps only how it differs from a single message that would follow
// the one before, which usually takes three or four bytes.
#pragma once

#include <hearsay/worker.hpp>
#include <vector>

#include "base/bytes.hpp"

namespace hearsay {

class PackedOutcomes {
 public:
  [[nodiscard]] std::size_t size() const { return count_; }

  // So that adding this many cannot fail for want of memory.
  void reserve(std::size_t count) { bytes_.prepare(count * kMostBytes); }

  [[gnu::flatten]] void add(const Outcome& outcome) {
    std::byte* const head = bytes_.prepare(kMostBytes);
    Cursor out(head + 2);
    unsigned differing = 0;
    unsigned bit = 1;
    Outcome copy = outcome;
    for_each_field(newest_, copy, [&](std::uint64_t field, std::uint64_t expected) {
      if (field != expected) {
        differing |= bit;
        out.step(expected, field);
      }
      bit *= 2;
    });
    head[0] = static_cast<std::byte>(static_cast<unsigned>(outcome.fate) |
                                     static_cast<unsigned>(outcome.last.track) << 4);
    head[1] = static_cast<std::byte>(differing);
    bytes_.commit(static_cast<std::size_t>(out.place() - head));
    newest_ = outcome.last;
    ++count_;
  }

  // Appends them all, in the order in which they were added. If memory runs out, it moves none.
  void move_to(std::vector<Outcome>& out) {
    out.reserve(out.size() + count_);
    MessageId before;
    for (Reader reader(bytes_.bytes()); !reader.empty(); before = out.back().last) {
      Outcome& outcome = out.emplace_back();
      const unsigned kind = reader.byte();
      outcome.fate = static_cast<Fate>(kind % 16);
      outcome.first.track = outcome.last.track = static_cast<Track>(kind >> 4);
      unsigned differing = reader.byte();
      for_each_field(before, outcome, [&]<class Field>(Field& field, std::uint64_t expected) {
        field = static_cast<Field>(differing % 2 != 0 ? reader.step(expected) : expected);
        differing /= 2;
      });
    }
    bytes_.clear();
    bytes_.trim(kKeptBytes);
    newest_ = {};
    count_ = 0;
  }

 private:
  static constexpr std::size_t kMostBytes = 2 + 6 * 10;
  static constexpr std::size_t kKeptBytes = 16 << 10;

  // What is expected of a field depends only on those before it.
  template <class Visit>
  [[gnu::always_inline]] static void for_each_field(const MessageId& before, Outcome& outcome,
                                                    Visit visit) {
    auto& [first, last, fate] = outcome;
    visit(first.sender, before.sender);
    visit(first.receiver, before.receiver);
    visit(first.incarnation, before.incarnation);
    visit(first.number, before.number + 1);
    last.sender = first.sender;
    last.receiver = first.receiver;
    visit(last.incarnation, first.incarnation);
    visit(last.number, first.number);
  }

  Buffer bytes_;
  MessageId newest_;
  std::size_t count_ = 0;
};

}  // namespace hearsay
