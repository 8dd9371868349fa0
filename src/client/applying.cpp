#include "client/applying.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/interrupter.hpp"
#include "ipc/desks.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"

namespace hearsay {
namespace {

std::string wish_in_words(const ApplicationForm& form, const std::string& machine) {
  using enum ApplicationForm::Wish;
  if (form.wish == enter_group) return "enter group " + form.group.text();
  if (form.wish == leave_group) return "leave its group";
  if (form.wish == hand_back) return "give up its room on machine " + machine;
  if (form.wish == recognise) return "be told from its namesakes";
  return (form.wish == retire ? "retire from machine " : "join machine ") + machine;
}

}  // namespace

void Applicant::RemoveFolder::operator()(const std::filesystem::path* folder) const {
  rmdir(folder->c_str());
  delete folder;
}

void Applicant::post() {
  using enum ApplicationForm::Wish;
  const Time now = view_.now();
  form_.until = now + ApplicationBoard::kLease;
  warrant_.reset();
  if (form_.wish != enter_group && form_.wish != leave_group) {
    // The agent says so if one is needed and this user cannot make it.
    const std::filesystem::path folder = view_.site().folder.path / form_.warrant();
    if (mkdir(folder.c_str(), S_IRWXU) == 0) warrant_.reset(new std::filesystem::path(folder));
  }
  DesksHeader& header = Desks{desks_->data(), view_.view().header->geometry.state}.header();
  application_ = Application::post(header.applications, form_, now);
  if (!application_) return;
  until_ = application_->until();
  bell_->ring();
}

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
    if (!application_) post();
    if (!waits) return fail(Errc::timed_out);
    if (has_caller_given_up()) return fail(Errc::no_agent, "the agent had not answered yet");
    os::futex_wait(header.futex, header.futex.load(), os::now() + kLookEvery);
  }
}

Result<> Applicant::proceed(bool waits) {
  return await_ruling(waits).map_error([&](const Error& error) {
    if (form_.name.text().empty()) return error;
    return Error{error.code,
                 fmt::format("worker {} cannot {}: {}", form_.name.text(),
                             wish_in_words(form_, view_.site().machine_name), error.message())};
  });
}

Result<> apply(const MappedView& view, const ApplicationForm& form) {
  return Applicant(view, form).proceed(true);
}

}  // namespace hearsay
