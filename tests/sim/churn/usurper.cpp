#include "sim/churn/usurper.hpp"

namespace hearsay::sim {
namespace {

// By then every agent that is in touch hears the machine, and knows that the worker runs.
constexpr Time kKnownWithin = 2 * kSecond;
constexpr Time kAsksFor = 4 * kSecond;

}  // namespace

bool Usurper::is_untouchable(const Tenant& tenant, Time since) {
  return tenant.opened_at() < since - kKnownWithin &&
         troubled_at_[tenant.computer().index()] < since - kKnownWithin &&
         !tenant.computer().is_ordered_to_leave;
}

void Usurper::begin() {
  const Time now = estate_.site.timeline.now();
  for (Computer* computer : estate_.staying()) {
    if (!computer->station.powered || now - troubled_at_[computer->index()] > 50 * kMillisecond)
      continue;
    for (const Tenant& tenant : tenants_) {
      if (!tenant.is_open() || !is_untouchable(tenant, now)) continue;
      attempt_.emplace(Joiner(tenant.name(), *computer), &tenant, tenant.opened_at(), now);
      return estate_.site.timeline.trace("c{} tries to take {}", computer->index(), tenant.name());
    }
  }
}

bool Usurper::is_placed(const std::string& name, MachineId machine) const {
  const RecordedWorker* worker = estate_.record().workers.find(name);
  return worker != nullptr && !worker->retired && worker->machine == machine;
}

void Usurper::step(bool may_begin) {
  for (const auto& [name, machine] : left_open_) {
    if (is_placed(name, machine)) taken_.insert(name);
  }
  if (!attempt_) return may_begin ? begin() : void();
  auto& [joiner, victim, opened_at, began] = *attempt_;
  if (victim->opened_at() != opened_at || !is_untouchable(*victim, began)) {
    left_open_.emplace(joiner.name, joiner.computer->machine());
    if (is_placed(joiner.name, joiner.computer->machine())) taken_.insert(joiner.name);
    return attempt_.reset();
  }
  if (is_placed(joiner.name, joiner.computer->machine())) {
    violate("usurped", "c{} has taken {}, which runs on c{}", joiner.computer->index(), joiner.name,
            victim->computer().index());
  }
  const Time age = estate_.site.timeline.now() - began;
  if (age > kAsksFor + 2 * ApplicationBoard::kLease) return attempt_.reset();
  if (age > kAsksFor || !joiner.computer->station.powered) return;
  const auto ruling = joiner.apply({ApplicationForm::Wish::take_over, FixedText<64>(joiner.name)});
  if (ruling && !*ruling) ++tally_.refused_take_overs;
}

}  // namespace hearsay::sim
