#include "client/applying.hpp"

#include <fmt/core.h>

#include "ipc/desks.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"

namespace hearsay {
namespace {

std::string wish_in_words(const ApplicationForm& form, const std::string& machine) {
  using enum ApplicationForm::Wish;
  if (form.wish == enter_group) return "enter group " + form.group.text();
  if (form.wish == leave_group) return "leave its group";
  return (form.wish == retire ? "retire from machine " : "join machine ") + machine;
}

}  // namespace

Result<> Applicant::await_ruling(bool waits) {
  // The agent wakes the desks without raising their futex, so a wake-up can be missed.
  constexpr Time kLookEvery = 10 * kMillisecond;
  if (!desks_) return fail(desks_.error());
  if (!bell_) return fail(bell_.error());
  DesksHeader& header = Desks{desks_->data(), view_.view().header->geometry.state}.header();
  while (true) {
    const bool is_over = view_.now() >= until_;
    if (application_) {
      if (const std::optional<Result<>> ruling = application_->take_ruling()) return *ruling;
    }
    if (is_over) return fail(Errc::no_agent, "the agent is not responding");
    if (!application_) {
      application_ = Application::post(header.applications, form_, view_.now());
      if (application_) {
        until_ = application_->until();
        bell_->ring();
      }
    }
    if (!waits) return fail(Errc::timed_out);
    os::futex_wait(header.futex, header.futex.load(), os::now() + kLookEvery);
  }
}

Result<> Applicant::proceed(bool waits) {
  return await_ruling(waits).map_error([&](const Error& error) {
    if (form_.wish == ApplicationForm::Wish::finalize) return error;
    return Error{error.code,
                 fmt::format("worker {} cannot {}: {}", form_.name.text(),
                             wish_in_words(form_, view_.site().machine_name), error.message())};
  });
}

Result<> apply(const MappedView& view, const ApplicationForm& form) {
  return Applicant(view, form).proceed(true);
}

}  // namespace hearsay
