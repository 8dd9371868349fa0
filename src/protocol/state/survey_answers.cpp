#include "protocol/state/survey_answers.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kSightingsAtOnce = 128;

}  // namespace

void SurveyAnswers::wake_askers() {
  for (const auto& [machine, owed] : owed_) sessions_.wake(machine, context_.now);
}

// The machines that the asker may not know to have run. Every boot is in the floors of most
// witnesses.
MachineList SurveyAnswers::strangers_to(const SurveyQuestion& question) const {
  MachineList strangers = floors_.strangers_to(context_.fleet);
  for (const MachineEntry& machine : context_.fleet.machines | std::views::reverse) {
    if (machine.id < question.machine_limit) break;
    strangers.insert(machine.id);
  }
  if (!question.asks_for_starts) return strangers;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (floors_.of(machine.id).era != 0) strangers.insert(machine.id);
  }
  return strangers;
}

// Returns whether that was the last part.
bool SurveyAnswers::put_part(Buffer& out, MachineId asker, Owed& owed) const {
  const SurveyQuestion& question = owed.question;
  out.varint(question.number);
  const std::size_t flags_at = out.size();
  out.fixed(std::uint16_t{0});
  out.varint(context_.fleet.machines.size());
  out.varint(std::min(kCopies, context_.fleet.machines_in_service()));
  put_machines(out, strangers_to(question));
  put_machines(out, floors_.is_account_saved() ? floors_.accounted_for() : MachineList{});
  membership_.put_sets(out);
  out.fixed(membership_.file_digest());
  out.byte(recovery_.has_forgotten() ? 1 : 0);
  put_age(out, context_.now - replication_.dropped_at());
  put_age(out, context_.now - recovery_.caught_up_at());
  (question.asks_for_debts ? pledges_.standing(asker) : Pledge{}).put(out);
  (question.asks_for_debts ? leavers_.report(store_.losses() != 0 || store_.is_blind())
                           : LeaverReport{})
      .put(out);
  auto next = store_.versions().lower_bound(owed.next);
  for (std::size_t count = 0; next != store_.versions().end() && count < kSightingsAtOnce; ++next) {
    const auto& [key, version] = *next;
    if (!question.filter.has(key.first)) continue;
    out.varint(key.first);
    put_stamp(out, version.stamp);
    out.varint(std::uint64_t{version.length} << 1 | (version.is_synced() ? 1 : 0));
    ++count;
  }
  if (next != store_.versions().end()) {
    owed.next = next->first;
    return false;
  }
  const bool owes = question.asks_for_debts && asker != context_.self && replication_.owes(asker);
  out.patch(flags_at,
            static_cast<std::uint16_t>(
                kIsLastPart | (recovery_.is_caught_up() ? kIsCaughtUp : 0) |
                (store_.is_blind() ? kIsBlind : 0) | (store_.is_scanning() ? kIsScanning : 0) |
                (owes ? kOwes : 0) | (replication_.has_all_copies() ? 0 : kLacksCopies) |
                (pledges_.is_inherited(asker) ? kIsPledgeInherited : 0) |
                (context_.view.header->dealings.is_boot_known ? kIsBootKnown : 0) |
                (recovery_.may_have_clone(asker) ? kMayHaveClone : 0) |
                (asker == context_.self || pledges_.is_latest_boot(asker) ? 0 : kKnowsOfClone)));
  return true;
}

bool SurveyAnswers::fill(Session& session) {
  const MachineId peer = session.peer;
  Lane& lane = session.small();
  const auto owed = owed_.find(peer);
  if (owed == owed_.end() || (!store_.is_open() && !store_.is_failing())) return false;
  for (bool is_done = false; !is_done;) {
    if (!session.has_room(lane)) return true;
    put_record(lane.out, Record::survey_answer,
               [&] { is_done = put_part(lane.out, peer, owed->second); });
  }
  owed_.erase(owed);
  return false;
}

void SurveyAnswers::on_question(MachineId machine, Reader& in) {
  SurveyQuestion question{.number = in.varint()};
  const MachineList accounted_for = take_machines(in);
  const unsigned asked = in.byte();
  question.asks_for_debts = (asked & 1) != 0;
  question.asks_for_starts = (asked & 2) != 0;
  question.setbacks = in.varint();
  question.machine_limit = in.below(kMaxMachines + 1);
  for (std::uint64_t& word : question.filter.words) word = in.varint();
  if (!in.ok()) return;
  floors_.account_for(accounted_for);
  owed_[machine] = {question, {}};
  question.asks_for_debts ? replication_.note_setbacks(machine, question.setbacks)
                          : recovery_.on_asked();
  sessions_.wake(machine, context_.now);
}

}  // namespace hearsay
