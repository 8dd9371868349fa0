// References that the whole fleet shares.
//
// A base is a row that some machine cut from what its workers knew, and that was handed to every
// other. Differences name it, so an agent's streams to hundreds of machines need one or two
// references between them, which stay in the cache, and each version of a row is coded once.
// A base only predicts: nobody is taken to know what it says, so no choice of one can be wrong.
#pragma once

#include "base/time.hpp"
#include "knowledge/difference_rows.hpp"

namespace hearsay {

// Orders bases. Each machine codes against the highest that it has.
struct BaseRank {
  std::uint64_t generation = 0;  // One above that of its cutter's highest.
  std::uint64_t id = 0;          // Random, and never 0.

  auto operator<=>(const BaseRank&) const = default;
};

// How long the fleet's intervals of events are. Times are on the fleet's clock.
struct Coarseness {
  unsigned doublings = 0;  // Of the default `event_resolution`.
  Time needed_at = 0;      // When a machine last found that shorter ones would cost too much.

  bool operator==(const Coarseness&) const = default;
};

struct Base : Reference {
  using Reference::Reference;

  BaseRank rank;
  Time cut_at = 0;  // On the fleet's clock.
  Coarseness coarseness;
};
using BaseRef = std::shared_ptr<const Base>;

class Bases;

// The bytes that make one base's row of another's, which is null for the first of a stream.
void write_base_row(const Base& base, const Base* from, Bases& bases, Buffer& out);
// `base` must start as a copy of that other base, or empty. Reads to the end of `in`.
void read_base_row(Reader& in, std::size_t max_blocks, Base& base);

// The highest bases that an agent has. It must outlive its streams. For one thread.
class Bases {
 public:
  // Enough for a segment that is sent again after a second or two.
  static constexpr std::size_t kKept = 64;
  // A reader that has the memory keeps so many times more, for runs that meet a long queue.
  static constexpr std::size_t kSpareTimes = 3;
  // Streams keep rows only while one for each machine makes at most so many blocks.
  static constexpr std::size_t kMostStreamBlocks = 32 << 10;

  struct Kept {
    std::uint64_t id = 0;
    BaseRef base;
    BlockSet outdated;      // At least the blocks in which the highest base is unlike it.
    std::size_t bytes = 0;  // With the highs that the next higher base does not have.
  };

  explicit Bases(HighsPool& pool, std::size_t kept = kKept)
      : pool_(pool), most_kept_(kept), nothing_(pool) {}

  // Null until there is one.
  [[nodiscard]] const BaseRef& highest() const { return highest_; }
  [[nodiscard]] std::uint64_t highest_id() const { return highest_id_; }
  // What writers code against, or null if each is to follow its own last row.
  [[nodiscard]] const Base* current() const { return in_use_ ? highest_.get() : nullptr; }
  void set_in_use(bool in_use) { in_use_ = in_use; }
  // Whether a stream may have a reference of its own. Otherwise a row that has no base to go on is
  // written whole.
  [[nodiscard]] bool streams_keep_rows() const { return streams_keep_rows_; }
  void let_streams_keep_rows(bool may) { streams_keep_rows_ = may; }
  // The longest that a difference from a base may be. Every one pays for all that its row does not
  // share with the base, where a stream's own reference pays once.
  [[nodiscard]] std::size_t most_bytes_on_base(const Row& row) const {
    return streams_keep_rows_ ? row.blocks() * kBlockCells * 3 / 8 + 32 : SIZE_MAX;
  }

  // The highest first.
  [[nodiscard]] std::span<const Kept> all() const { return kept_; }
  // Null if it never came, or has been dropped.
  [[nodiscard]] const Kept* find(std::uint64_t id) const;
  // A copy of the highest base, or an empty one, that ranks above all. It is yet to be kept.
  [[nodiscard]] std::shared_ptr<Base> successor(std::uint64_t random) const;
  // False if it is kept already, or ranks below one that was dropped. So each is new only once.
  // Keeps no more than `most`, if that is fewer than usual, and `most_spare` beyond those.
  bool keep(const BaseRef& base, std::size_t most = kKept, std::size_t most_spare = 0);

  // The memory of the bases, without their highs, if none is longer than this.
  [[nodiscard]] std::size_t bytes(std::size_t blocks) const {
    return kept_.size() * Reference::bytes_for(blocks);
  }
  [[nodiscard]] HighsPool& pool() const { return pool_; }
  [[nodiscard]] const Row& empty_row() const { return nothing_.row(); }
  [[nodiscard]] const Reference& nothing() const { return nothing_; }
  // Working memory that stays in the cache. Each call empties it.
  [[nodiscard]] Buffer& spare_bytes() {
    spare_bytes_.clear();
    return spare_bytes_;
  }

 private:
  [[nodiscard]] std::size_t count_that_fit(std::size_t most) const;

  HighsPool& pool_;
  std::size_t most_kept_;
  std::vector<Kept> kept_;  // The highest first.
  BaseRef highest_;
  std::uint64_t highest_id_ = 0;
  BaseRank dropped_;
  bool in_use_ = true;
  bool streams_keep_rows_ = true;
  Reference nothing_;
  Buffer spare_bytes_;
};

}  // namespace hearsay
