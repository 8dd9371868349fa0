// The bytes of a worker's log, for the worker that writes them and the agents that keep them.
//
// A **run** is one writer's stream of records, cut into **pages** that never change. A **head** is
// an ordinary published version that names parts of runs: their records, in order, are the state.
// docs/internals/formats/log.md draws the layouts.
#pragma once

#include <functional>
#include <hearsay/types.hpp>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace hearsay {

// Random, and never 0.
using RunId = std::uint64_t;
// Counts from 0 in each run.
using PageNumber = std::uint64_t;

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::size_t kPageHeaderBytes = 36;
inline constexpr std::size_t kPagePayloadBytes = kPageBytes - kPageHeaderBytes;
inline constexpr PageNumber kPageLimit = PageNumber{1} << 48;
// A reader holds one record whole, so this is part of its memory bound.
inline constexpr std::size_t kMostLogRecordBytes = 512 << 10;

struct LogPage {
  std::uint64_t sum = 0;
  std::uint64_t previous = 0;  // The sum of the page before, or 0. So a sum covers all before it.
  Bytes payload;

  // Nothing unless the bytes are exactly that page of that run, unharmed.
  static std::optional<LogPage> take(Bytes page, RunId run, PageNumber number);
};

// Pages of one run that begin and end between records. Never empty.
struct NamedPages {
  RunId run = 0;
  PageNumber first = 0;
  PageNumber end = 0;
  std::uint64_t last_sum = 0;

  friend bool operator==(const NamedPages&, const NamedPages&) = default;
};

struct LogHead {
  static constexpr std::size_t kMostRuns = 120;  // So that it takes one block of `copies`.

  static constexpr std::size_t bytes_for(std::size_t runs) { return 24 + 32 * runs; }
  // Nothing if the bytes are no head.
  static std::optional<LogHead> take(Bytes bytes);
  void put(Buffer& out) const;
  [[nodiscard]] std::uint64_t pages() const;

  std::vector<NamedPages> runs;  // Oldest first, each run at most once.
  // It has been trimmed since its incarnation resumed, so earlier incarnations' heads may go.
  bool outlives_earlier = false;
  // The newest commit that its writer knew to be saved. A member that has none as new has
  // forgotten.
  Stamp saved = {};

  friend bool operator==(const LogHead&, const LogHead&) = default;
};

// What a version is, as one byte of the wire and as `Publication::is_event`.
struct VersionKind {
  bool is_event = false;  // Otherwise the stamp is ahead of the worker's events.
  bool is_head = false;   // Only from level 8 on.
  bool is_live = false;   // Of a head in a `copy`: its sender took it from the worker's mailbox.

  static constexpr VersionKind of(unsigned bits) {
    return {(bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0};
  }
  [[nodiscard]] constexpr unsigned bits() const {
    return (is_event ? 1U : 0U) | (is_head ? 2U : 0U) | (is_live ? 4U : 0U);
  }
};

// Cuts one run's records into pages.
class PageWriter {
 public:
  // Is given each page once it is whole. The bytes are valid during the call.
  using Emit = std::function<void(PageNumber, Bytes)>;

  explicit PageWriter(RunId run) : run_(run) {}

  // The record must be within `kMostLogRecordBytes`.
  void append(Bytes record, const Emit& emit);
  // Ends the page that is partly filled, if any. A head can name pages from here, or up to here.
  void pad(const Emit& emit);
  // How many pages such a record and a `pad` would emit together.
  [[nodiscard]] std::size_t pages_to_commit(std::size_t record_bytes) const;

  [[nodiscard]] RunId run() const { return run_; }
  // These two are of the pages that have been emitted.
  [[nodiscard]] PageNumber end() const { return end_; }
  [[nodiscard]] std::uint64_t last_sum() const { return last_sum_; }

 private:
  void add(Bytes bytes, const Emit& emit);

  RunId run_;
  PageNumber end_ = 0;
  std::uint64_t last_sum_ = 0;
  std::size_t used_ = 0;
  std::array<std::byte, kPageBytes> page_{};
};

// Turns the pages that a head names back into records, whoever gives them. The records are exactly
// the head's only if it comes to `done`.
class PageReader {
 public:
  enum class Status : std::uint8_t {
    reading,
    done,
    broken,  // The pages are sound, and yet are not what the head names. Nothing more is given.
  };

  explicit PageReader(LogHead head) : head_(std::move(head)) {}

  // The next whole record of the pages fed so far. Valid until the next call of this or `feed`.
  std::optional<Bytes> next();
  // These three are for when `next` has given nothing, and the last two while it is `reading`.
  [[nodiscard]] Status status() const;
  // What is left of the present run. Those that follow it are the head's later ones.
  [[nodiscard]] NamedPages wanted() const;
  // False, with nothing changed, unless it is the first of those, unharmed: another copy may be.
  bool feed(Bytes page);

 private:
  LogHead head_;
  std::size_t run_ = 0;  // Its place in the head.
  PageNumber fed_ = 0;   // Of that run.
  std::uint64_t last_sum_ = 0;
  bool is_broken_ = false;
  Buffer stream_;
  std::size_t given_ = 0;  // Of the stream's front, by the last `next`.
};

}  // namespace hearsay
