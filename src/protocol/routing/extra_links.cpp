#include "protocol/routing/extra_links.hpp"

namespace hearsay {
namespace {

// Without these limits, a big cut would turn the grid back into a mesh.
constexpr std::size_t kMaxExtraLinks = 4;
constexpr Time kReachGap = kSecond;
constexpr Time kExtraLinkLife = 4 * kSecond;
// A relay carries about 20 MB a second at the reference load.
constexpr Time kWeighEvery = 500 * kMillisecond;
constexpr std::size_t kHeavyBytes = 2 << 20;
constexpr std::size_t kMaxShortcuts = 2;

}  // namespace

void ExtraLinks::tick() {
  if (context_.now - weighed_at_ >= kWeighEvery) cut_short();
  if (context_.now < next_reach_at_) return;
  if (next_reach_at_ != 0) reach_out();
  next_reach_at_ = context_.now + context_.jitter(kReachGap);
}

void ExtraLinks::cut_short() {
  weighed_at_ = context_.now;
  std::vector<MachineId> wanted;
  for (std::size_t index = 0; index < traffic_.size(); ++index) {
    if (std::exchange(traffic_[index].sent, 0) < kHeavyBytes) continue;
    traffic_[index].heavy_at = context_.now;
    const auto machine = static_cast<MachineId>(index);
    if (!dialler_.is_dialling(machine) && routes_.hops(machine) > 1) wanted.push_back(machine);
  }
  if (!wanted.empty() && dialler_.off_topology() < kMaxShortcuts)
    dialler_.try_dial(wanted[context_.random() % wanted.size()]);
}

// A link is kept while its traffic stays heavy, or while it is the only way to its machine.
bool ExtraLinks::has_served(const Link& link) const {
  const Time heavy_at = link.peer < traffic_.size() ? traffic_[link.peer].heavy_at : 0;
  return link.stage == Link::Stage::open &&
         context_.now - std::max(link.since, heavy_at) > kExtraLinkLife &&
         routes_.is_redundant(link);
}

// One extra link to the far side joins the two sides for every machine.
void ExtraLinks::reach_out() {
  std::size_t extra = 0;
  bool closed_one = false;
  std::vector<MachineId> unreached;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.retired || machine.id == context_.self) continue;
    if (context_.topology.is_neighbour(machine.id)) continue;
    Link* link = dialler_.link_to(machine.id);
    if (link == nullptr) {
      if (routes_.hops(machine.id) == 0) unreached.push_back(machine.id);
    } else if (!closed_one && has_served(*link)) {
      links_.close(*link);
      closed_one = true;
    } else {
      ++extra;
    }
  }
  const std::optional<MachineId> missed = std::exchange(missed_, std::nullopt);
  if (unreached.empty() || extra >= kMaxExtraLinks) return;
  // Few dial when few are missing, or a machine that returns would be mobbed.
  const std::size_t machines = context_.fleet.machines.size();
  if (context_.random() % machines >= 8 * unreached.size()) return;
  const bool for_messages = missed && context_.random() % 2 == 0 && routes_.hops(*missed) == 0;
  dialler_.try_dial(for_messages ? *missed : unreached[context_.random() % unreached.size()]);
}

}  // namespace hearsay
