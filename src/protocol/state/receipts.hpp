// Takes in the copies and offers of other machines, and answers each once the disk has.
#pragma once

#include "protocol/common/machine_list.hpp"
#include "protocol/state/owed_answers.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

// The whole of an offer, and the head of a copy.
struct Offer {
  WorkerId subject = 0;
  Stamp stamp;
  Time asked_at = 0;  // On the asker's clock. The receipt repeats it.

  void put(Buffer& out) const;
  static Offer take(Reader& in);
};

struct Receipt {
  WorkerId subject = 0;
  Stamp held;  // What is synced of the incarnation that was asked about, if it `has_any`.
  Time asked_at = 0;
  bool has_any = false;
  bool is_refusal = false;   // The machine can take no more for now.
  std::uint16_t moves = 0;   // The most that it knows the subject to have.
  MachineList retired = {};  // In its fleet file, unless it has told of them in this session.

  void put(Buffer& out) const;
  static Receipt take(Reader& in);
};

class Receipts {
 public:
  // `on_given` is called with each receipt that leaves.
  Receipts(Context& context, Sessions& sessions, Store& store,
           std::function<void(Store::Key)> on_given)
      : context_(context), sessions_(sessions), store_(store), on_given_(std::move(on_given)) {}

  void follow_fleet();
  // Call when the store has changed, and each tick.
  void wake_askers() { owed_.wake_askers(sessions_, context_.now); }

  // As in `SessionUser`. `type` is `copy` or `offer`.
  void on_record(MachineId machine, Record type, Reader& in);
  bool fill(Session& session);
  void on_reset(MachineId machine) {
    owed_.forget(machine);
    told_of_retired_.erase(machine);
  }

 private:
  struct Owed {
    Offer offer;
    Store::Verdict verdict = Store::Verdict::kept;
    std::size_t length = 0;  // Of a copy.
    Time came_at = 0;
  };

  [[nodiscard]] std::optional<Receipt> answer(const Owed& owed) const;

  Context& context_;
  Sessions& sessions_;
  Store& store_;
  std::function<void(Store::Key)> on_given_;
  OwedAnswers<Owed> owed_;
  MachineList retired_;
  MachineList told_of_retired_;
};

}  // namespace hearsay
