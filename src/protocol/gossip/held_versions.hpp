#pragma once

#include "protocol/gossip/edition.hpp"

namespace hearsay {

// Which versions of one origin's state have come, where each broadcast has only what changed since
// the one before. An agent's versions count from 1, which is the state that it starts with.
class HeldVersions {
 public:
  // The origin has reached this version. `has_changes` if this is the broadcast that made it.
  void note(const Edition& version, bool has_changes) {
    // The first agent of a boot starts with no state.
    if (!version.is_of_same_run(newest_)) {
      missed_ = 0;
      whole_ = version.run == 1 ? 1 : 0;
      newest_ = {version.epoch, version.run, whole_};
    }
    const std::uint64_t skipped_to = version.sequence - (has_changes ? 1 : 0);
    if (skipped_to > newest_.sequence) missed_ = skipped_to;
    newest_ = std::max(newest_, version);
    settle();
  }
  // A repair has brought all that changed after `after`, up to this version.
  void note_repair(std::uint64_t after, const Edition& version) {
    if (!version.is_of_same_run(newest_) || after > whole_) return;
    whole_ = std::max(whole_, version.sequence);
    newest_ = std::max(newest_, version);
    settle();
  }
  // What has come is no longer to be relied on.
  void forget() {
    whole_ = 0;
    missed_ = newest_.sequence;
  }

  [[nodiscard]] bool lacks_any() const { return whole_ < missed_; }
  // Every version up to this one has come.
  [[nodiscard]] std::uint64_t whole() const { return whole_; }

 private:
  void settle() {
    if (!lacks_any()) whole_ = newest_.sequence;
  }

  Edition newest_;
  std::uint64_t whole_ = 0;
  std::uint64_t missed_ = 0;  // The highest that has not come by broadcast.
};

}  // namespace hearsay
