// Whether a majority of this file's machines is one under every file that may still be in force.
//
// Files have only their witnesses in common, and a cloned witness counts on both sides of a cut. So
// with a clone, it is the majority of the machines that parts the sides, and that holds only while
// both count the same machines. Each witness has it on disk which machines the fleet last agreed
// on. While its file has others, a witness is not counted on its own side.
// See journal/bugs/clone-and-new-file-split-fleet.md.
#pragma once

#include "protocol/common/context.hpp"
#include "protocol/epochs/floors.hpp"

namespace hearsay {

class Membership {
 public:
  Membership(const Context& context, Floors& floors) : context_(context), floors_(floors) {}

  // An empty disk knows of no other machines than its first file's.
  void follow_fleet();
  // See `Survey::is_file_settled`.
  void settle() { floors_.settle(digest_); }

  // Of the machines in service, and of which are witnesses. Never 0.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  [[nodiscard]] bool is_changing() const { return floors_.settled() != digest_; }
  // The same, or else this file lacks a machine that has run.
  [[nodiscard]] bool is_in_doubt() const;

 private:
  const Context& context_;
  Floors& floors_;
  std::uint64_t digest_ = 0;
};

}  // namespace hearsay
