#include "protocol/unheard_log.hpp"

namespace hearsay {
namespace {

class NameList {
 public:
  void add(const std::string& name) {
    if (count_++ < kMostNamed) text_ += (text_.empty() ? "" : ", ") + name;
  }
  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] std::string text() const {
    if (count_ <= kMostNamed) return text_;
    return text_ + " and " + std::to_string(count_ - kMostNamed) + " more";
  }

 private:
  static constexpr std::size_t kMostNamed = 8;

  std::string text_;
  std::size_t count_ = 0;
};

}  // namespace

void UnheardLog::tick() {
  if (context_.now < next_look_) return;
  next_look_ = context_.now + kSecond;
  // The roster's moment stands still while this agent makes up for a pause of its own.
  const Time overdue = roster_.as_of() - kHeardWithin;
  NameList lost;
  NameList found;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.retired) continue;
    const bool unheard = std::max(roster_.heard_at(machine.id), context_.started_at) <= overdue;
    if (std::exchange(entry_for(reported_, machine.id), unheard) != std::uint8_t{unheard})
      (unheard ? lost : found).add(machine.name);
  }
  // No warning, since every agent says it, also whenever a fleet starts slowly.
  if (!lost.empty()) context_.host.log(LogLevel::info, "does not hear " + lost.text());
  if (!found.empty()) context_.host.log(LogLevel::info, "now hears " + found.text());
}

}  // namespace hearsay
