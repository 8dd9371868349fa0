#include "client/applying.hpp"

#include <fmt/core.h>

#include "ipc/desks.hpp"
#include "os/bell.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"

namespace hearsay {
namespace {

Result<> await_ruling(const MappedView& view, const ApplicationForm& form) {
  // The agent wakes the desks without raising their futex, so a wake-up can be missed.
  constexpr Time kLookEvery = 10 * kMillisecond;
  const auto memory = view.map_desks();
  if (!memory) return fail(memory.error());
  const auto bell = os::Bell::open(view.site().folder.agent_bell());
  if (!bell) return fail(bell.error());
  DesksHeader& header = Desks{memory->data(), view.view().header->geometry.state}.header();
  std::optional<Application> application;
  for (Time until = view.now() + ApplicationBoard::kRulingTime; view.now() < until;) {
    if (!application) {
      application = Application::post(header.applications, form, view.now());
      if (application) {
        until = application->until();
        bell->ring();
      }
    } else if (const std::optional<Result<>> ruling = application->take_ruling()) {
      return *ruling;
    }
    os::futex_wait(header.futex, header.futex.load(), os::now() + kLookEvery);
  }
  return fail(Errc::no_agent, "the agent is not responding");
}

}  // namespace

Result<> apply(const MappedView& view, const ApplicationForm& form) {
  return await_ruling(view, form).map_error([&](const Error& error) {
    const bool retires = form.wish == ApplicationForm::Wish::retire;
    return Error{error.code, fmt::format("worker {} cannot {} machine {}: {}", form.name.text(),
                                         retires ? "retire from" : "join", view.site().machine_name,
                                         error.message())};
  });
}

}  // namespace hearsay
