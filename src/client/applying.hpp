// Asking the agent for a change of the fleet.
#pragma once

#include "client/mapped_view.hpp"
#include "ipc/applications.hpp"
#include "os/bell.hpp"

namespace hearsay {

// One attempt, which takes up to `ApplicationBoard::kLease`. It fails with `no_agent` if a later
// one may succeed. The change may then still be made.
class Applicant {
 public:
  Applicant(MappedView view, const ApplicationForm& form) : view_(std::move(view)), form_(form) {}

  // Without `waits`, it fails with `timed_out` for as long as the attempt goes on.
  Result<> proceed(bool waits);

 private:
  struct RemoveFolder {
    void operator()(const std::filesystem::path* folder) const;
  };

  void post();
  Result<> await_ruling(bool waits);

  MappedView view_;
  ApplicationForm form_;
  Result<os::Mapping> desks_ = view_.map_desks();
  Result<os::Bell> bell_ = os::Bell::open(view_.site().folder.agent_bell());
  std::unique_ptr<const std::filesystem::path, RemoveFolder> warrant_;
  std::optional<Application> application_;
  Time until_ = view_.now() + ApplicationBoard::kRulingTime;
};

// Makes a whole attempt.
Result<> apply(const MappedView& view, const ApplicationForm& form);

}  // namespace hearsay
