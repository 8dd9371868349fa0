#include "protocol/membership/leveller.hpp"

namespace hearsay {

Leveller::Leveller(Context& context, RecordService& record) : context_(context), record_(record) {
  follow();
  record.listen([this](const RecordNews&) { follow(); });
}

void Leveller::follow() {
  const Levels& own = context_.tuning.record.levels;
  if (const FleetRecord& record = record_.current(); record.entry != 0) {
    if (const Result<> known = own.check(record.level, "this agent"); !known)
      context_.failure = known.error();
    context_.level = std::clamp(record.level, own.oldest, own.newest);
  }
  context_.metrics.fleet_level = context_.level;
  context_.metrics.newest_level = own.newest;
}

void Leveller::tick() {
  const FleetRecord& record = record_.current();
  const RecordedMachine* self = record.machines.find(context_.self);
  const Level newest = context_.tuning.record.levels.newest;
  if (self == nullptr || is_declaring_ ||
      (std::max(self->newest_level, record.level) == newest && !self->owes_level))
    return;
  // A standby has checked the level once, and may be of the last release.
  const bool is_held_back = record.level < newest && context_.host.has_standby();
  if (is_held_back && !self->owes_level) return;
  is_declaring_ = true;
  record_.propose(
      DeclareLevel{context_.self, is_held_back ? record.level : newest, record.levels_asked},
      context_.now + 2 * kSecond, [this](const ChangeOutcome&) { is_declaring_ = false; });
}

}  // namespace hearsay
