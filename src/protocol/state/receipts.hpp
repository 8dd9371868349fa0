// A member's side of saving: takes in a writer's copies and offers, and answers once the disk has.
#pragma once

#include "protocol/record/record_service.hpp"
#include "protocol/state/log_gate.hpp"
#include "protocol/state/owed_answers.hpp"
#include "protocol/state/state_wire.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

class Receipts {
 public:
  Receipts(Context& context, Sessions& sessions, const RecordService& record, Store& store,
           LogGate& gate)
      : context_(context), sessions_(sessions), record_(record), store_(store), gate_(gate) {}

  // Call when the store or the record has changed, and each tick.
  void wake_askers() { owed_.wake_askers(sessions_, context_.now); }

  // As in `SessionUser`. `type` is `copy` or `offer`.
  void on_record(MachineId machine, Record type, Reader& in);
  bool fill(Session& session);
  void on_reset(MachineId machine) { owed_.forget(machine); }

 private:
  struct Owed {
    Offer offer;
    Store::Verdict verdict = Store::Verdict::kept;
    std::size_t length = 0;  // Of a copy.
  };

  [[nodiscard]] bool takes_copies_of(const Offer& offer) const;
  Store::Verdict hold_head(MachineId machine, const Offer& offer, VersionKind kind,
                           SharedHead head);
  [[nodiscard]] std::optional<Receipt> answer(const Owed& owed) const;

  Context& context_;
  Sessions& sessions_;
  const RecordService& record_;
  Store& store_;
  LogGate& gate_;
  OwedAnswers<Owed> owed_;
};

}  // namespace hearsay
