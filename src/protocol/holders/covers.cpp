#include "protocol/holders/covers.hpp"

namespace hearsay {
namespace {

// The workers of a machine that has only just booted have known nothing for as long as any answer
// may lag. Otherwise a zone that returns would spoil answers until its last machine was up.
constexpr Time kNewBootGrace = 1500 * kMillisecond;

}  // namespace

Covers::Covers(const Context& context, const Roster& roster) : context_(context), roster_(roster) {
  for (const MachineEntry& machine : context.fleet.machines)
    context.view.header->covers_from[machine.id].store(0);
}

void Covers::review(bool is_needed) {
  const Time now = context_.now;
  if (is_needed) needed_at_ = now;
  if (now - needed_at_ > kCeilingLasts) {
    for (; !clerks_.empty(); clerks_.pop_back())
      context_.view.header->covers_from[clerks_.size() - 1].store(0);
    return;
  }
  MachineMask counted;
  living_ = {};
  for (std::size_t index = 0; index < roster_.machine_limit(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (!roster_.has_living(machine)) continue;
    living_.add(machine);
    if (now >= roster_.new_boot_at(machine) + kNewBootGrace) counted.add(machine);
  }
  if (counted.includes(counted_) && counted_.includes(counted)) return;
  counted_ = std::move(counted);
  for (std::size_t clerk = 0; clerk < clerks_.size(); ++clerk)
    publish(static_cast<MachineId>(clerk));
}

void Covers::publish(MachineId clerk) const {
  Time from = 0;
  for (const Known& known : clerks_[clerk]) {
    if (known.name == 0 || !known.cover.machines.includes(counted_)) break;
    from = known.name;
  }
  context_.view.header->covers_from[clerk].store(from, std::memory_order_release);
}

void Covers::take(MachineId clerk, const Cover& cover) {
  auto& [latest, before] = entry_for(clerks_, clerk);
  if (latest.name == 0 || cover.edition != latest.cover.edition) {
    before = latest;
    latest.name = std::max(context_.now, before.name + 1);
  }
  latest.cover = cover;
  publish(clerk);
}

}  // namespace hearsay
