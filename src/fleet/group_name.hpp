#pragma once

#include <algorithm>
#include <memory>
#include <string_view>
#include <utility>

namespace hearsay {

// An agent has several copies of every worker's entry, so a worker in no group pays one word here.
class GroupName {
 public:
  GroupName() = default;
  // The name has no NUL.
  explicit GroupName(std::string_view name) {
    if (name.empty()) return;
    letters_ = std::make_unique<Letters>(name.size() + 1);
    std::ranges::copy(name, letters_.get());
  }
  GroupName(const GroupName& other) : GroupName(other.text()) {}
  GroupName(GroupName&&) noexcept = default;
  GroupName& operator=(GroupName other) noexcept {
    letters_ = std::move(other.letters_);
    return *this;
  }
  ~GroupName() = default;

  [[nodiscard]] bool empty() const { return letters_ == nullptr; }
  [[nodiscard]] std::string_view text() const { return empty() ? "" : letters_.get(); }

  friend bool operator==(const GroupName& a, const GroupName& b) { return a.text() == b.text(); }

 private:
  using Letters = char[];  // NOLINT(modernize-avoid-c-arrays)

  std::unique_ptr<Letters> letters_;
};

}  // namespace hearsay
