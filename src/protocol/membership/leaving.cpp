#include "protocol/membership/leaving.hpp"

#include "protocol/membership/rulings.hpp"

namespace hearsay {

Leaving::Leaving(Context& context, RecordService& record, const MachineEntry& self)
    : context_(context),
      record_(record),
      name_(self.name),
      reuses_(self.reuses),
      has_joined_(self.joined) {
  stop_if_removed();
  record.listen([this](const RecordNews&) { stop_if_removed(); });
}

void Leaving::stop_if_removed() {
  const RecordedMachine* self = record_.current().machines.find(context_.self);
  if (self == nullptr) return;
  // A recovery may have lost its arrival, and given its id to another.
  const bool is_displaced = has_joined_ && self->reuses == reuses_ && self->name != name_;
  if (is_displaced || std::pair(self->reuses, self->removed) > std::pair(reuses_, false))
    context_.failure = Error{Errc::evicted, "this machine has been removed from the fleet"};
}

std::optional<RecordChange> Leaving::next_step() const {
  const RecordedMachine* self = record_.current().machines.find(context_.self);
  if (self == nullptr || !(is_ordered_ || (self->retired && self->joined))) return std::nullopt;
  if (!self->retired) return retirement_of(*self);
  const ViewHeader& view = *context_.view.header;
  const RemoveMachine removal{self->id, self->revision, true};
  if (std::ranges::any_of(std::span(view.permits).first(view.residents.load()),
                          [](const Latch<Permit>& permit) { return permit.load().hosted; }) ||
      refusal_of(record_.current(), removal))
    return std::nullopt;
  // A worker's first version is in no set yet.
  const auto is_handing_over = [&](const RecordedWorker& worker) {
    return context_.stays.is_handing_over_state(worker.id);
  };
  if (std::ranges::any_of(record_.current().workers, is_handing_over)) return std::nullopt;
  return removal;
}

void Leaving::tick() {
  // Senders hear meanwhile what became of their messages.
  constexpr Time kStepGap = 300 * kMillisecond;
  if (context_.now < step_at_) return;
  step_at_ = context_.now + kStepGap / 3;
  std::optional<RecordChange> step = next_step();
  if (!step) return;
  step_at_ = kEndOfTime;
  record_.propose(std::move(*step), context_.now + 2 * kSecond, [this](const auto& outcome) {
    step_at_ = context_.now + kStepGap;
    if (const Result<> made = ruling_on(outcome); !made)
      context_.warn("this machine cannot leave yet: " + made.error().message());
  });
}

}  // namespace hearsay
