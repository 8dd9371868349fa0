// What those who ask a survey's question, and those who answer it, have in common.
#pragma once

#include "protocol/common/machine_list.hpp"
#include "protocol/state/state_wire.hpp"

namespace hearsay {

// A bit for each subject, modulo its size, so that a question has a fixed size.
struct SubjectFilter {
  std::array<std::uint64_t, 8> words{};

  void add(WorkerId subject) { words[subject / 64 % words.size()] |= bit_of(subject); }
  [[nodiscard]] bool has(WorkerId subject) const {
    return (words[subject / 64 % words.size()] & bit_of(subject)) != 0;
  }
};

struct SurveyQuestion {
  std::uint64_t number = 0;
  bool asks_for_debts = false;
  bool asks_for_starts = false;   // Only of witnesses, and only if some machine may never have run.
  std::uint64_t setbacks = 0;     // The asker's `Store::setbacks`, if it does.
  std::size_t machine_limit = 0;  // One more than the last id in the asker's fleet file.
  SubjectFilter filter;
};

// Only the last part of an answer has any.
enum SurveyFlag : std::uint16_t {
  kIsLastPart = 1,
  kIsCaughtUp = 2,
  kIsBlind = 4,  // It cannot tell what its disk holds.
  kOwes = 8,
  kLacksCopies = 16,  // Of some version that it keeps.
  kIsPledgeInherited = 32,
  kMayHaveClone = 64,
  kKnowsOfClone = 128,  // Of the asker.
  kIsScanning = 256,    // It is blind only until it has read its disk.
  kIsBootKnown = 512,
};

}  // namespace hearsay
