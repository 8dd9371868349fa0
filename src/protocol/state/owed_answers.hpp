// Questions from all machines whose answers wait for the disk, or for room in a lane.
#pragma once

#include "protocol/sessions/sessions.hpp"

namespace hearsay {

template <class Question>
class OwedAnswers {
 public:
  // False if too many wait. Its asker will ask again.
  bool add(MachineId asker, const Question& question) {
    if (count_ == kMost) return false;
    ++count_;
    by_asker_[asker].push_back(question);
    return true;
  }

  // Drops each of the asker's questions for which `answer` is true. Returns whether any are left.
  bool settle(MachineId asker, std::predicate<Question&> auto answer) {
    const auto found = by_asker_.find(asker);
    if (found == by_asker_.end()) return false;
    count_ -= std::erase_if(found->second, answer);
    if (!found->second.empty()) return true;
    by_asker_.erase(found);
    return false;
  }

  void forget(MachineId asker) {
    if (const auto owed = by_asker_.extract(asker)) count_ -= owed.mapped().size();
  }

  void wake_askers(Sessions& sessions, Time now) const {
    for (const auto& [asker, questions] : by_asker_) sessions.wake(asker, now);
  }

 private:
  static constexpr std::size_t kMost = 8192;

  std::map<MachineId, std::vector<Question>> by_asker_;
  std::size_t count_ = 0;
};

}  // namespace hearsay
