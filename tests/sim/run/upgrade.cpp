#include "sim/run/upgrade.hpp"

#include "ipc/applications.hpp"
#include "ipc/desks.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

// So long that a command can ask the machines for their levels in one try, and raise in the next.
constexpr Time kCommandTime = 3 * kSecond;

void keep_finalizing(Site& site) {
  const auto serving = std::ranges::find_if(site.computers, &Computer::serving);
  if (serving != site.computers.end() && serving->state_file) {
    if (serving->agent()->record().current().level == Levels().newest)
      return site.timeline.trace("the fleet is finalized");
    const Desks desks{serving->state_file->base(), serving->view()->header->geometry.state};
    const ApplicationForm form{.wish = ApplicationForm::Wish::finalize,
                               .began = serving->now() - kCommandTime};
    std::ignore = Application::post(desks.header().applications, form, serving->now());
    serving->wake_agent();
  }
  site.timeline.after(kSecond, [&site] { keep_finalizing(site); });
}

}  // namespace

Levels levels_for(std::uint64_t seed) {
  Levels levels;
  if (seed % 4 == 0) levels.founding = levels.oldest;
  if (seed % 8 == 2) levels.founding = levels.newest - 1;
  return levels;
}

void plan_upgrade(Site& site, std::uint64_t seed, Time span) {
  if (seed % 8 != 0 && seed % 16 != 2) return;
  site.timeline.after(Random(seed).between(0, span), [&site] { keep_finalizing(site); });
}

}  // namespace hearsay::sim
