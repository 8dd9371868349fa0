// The versions of published state that this machine keeps. They lie in chains of blocks in shared
// memory, so they outlive the agent, and the file grows only as they need it.
#pragma once

#include <map>
#include <ranges>

#include "protocol/common/context.hpp"
#include "protocol/common/state_plan.hpp"

namespace hearsay {

// How many incarnations of a subject have their last version kept.
inline constexpr std::size_t kKeptIncarnations = 4;

class Store {
 public:
  using Key = std::pair<WorkerId, Incarnation>;
  struct Version {
    Stamp stamp;
    std::uint32_t length = 0;
    Time stored_at = 0;
    std::vector<std::uint32_t> blocks;
  };
  enum class Verdict : std::uint8_t {
    kept,      // It, or a later version of its incarnation.
    obsolete,  // Later incarnations have taken its place.
    full,
  };

  // Takes in the whole versions that the file holds.
  Result<> open(Context& context);

  // Replaces the incarnation's earlier version. Room is set aside for the newest versions of
  // this machine's own workers, and earlier incarnations give way to any newest one.
  Verdict put(WorkerId subject, Stamp stamp, Bytes bytes);
  void erase(Key key);
  // Gives the memory back if the store is empty and the plan has no room for it.
  void follow_plan();

  // The newest of all if `incarnation` is 0. Null if there is none.
  [[nodiscard]] const Version* find(WorkerId subject, Incarnation incarnation) const;
  [[nodiscard]] auto versions_of(WorkerId subject) const {
    return std::ranges::subrange(versions_.lower_bound({subject, 0}),
                                 versions_.upper_bound({subject, ~Incarnation{0}}));
  }
  [[nodiscard]] const std::map<Key, Version>& versions() const { return versions_; }
  void read(const Version& version, std::byte* into) const;
  // The subjects whose versions have changed since the last call.
  std::vector<WorkerId> take_changed() { return std::exchange(changed_, {}); }

 private:
  struct Block;
  struct Label;

  [[nodiscard]] Block& block(std::uint32_t index) const;
  [[nodiscard]] std::span<std::byte> blocks(std::size_t first, std::size_t end) const;
  template <class Visit>
  void for_each_piece(const Version& version, Visit visit) const;
  void recover(std::uint32_t first, std::vector<bool>& used);
  [[nodiscard]] bool is_own(WorkerId subject) const;
  [[nodiscard]] bool fits(WorkerId subject, std::size_t more_blocks) const;
  bool evict_an_earlier_incarnation();
  bool grow(std::size_t wanted_free);
  void write(WorkerId subject, Version& version, Bytes bytes);
  void release(const Version& version);

  Context* context_ = nullptr;
  std::byte* base_ = nullptr;
  std::size_t block_count_ = 0;
  std::vector<std::uint32_t> free_;
  std::map<Key, Version> versions_;
  std::vector<WorkerId> changed_;
  bool warned_ = false;
};

}  // namespace hearsay
