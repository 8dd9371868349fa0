#include "protocol/state/pledges.hpp"

#include <fmt/format.h>
#include <xxhash.h>

namespace hearsay {
namespace {

// With fewer away, a machine that starts can catch up as it is.
constexpr std::size_t kFewestAbsent = kCopies - 1;
// A pledge costs a record between every two machines, so a large fleet waits longer to make one.
constexpr Time kWaitPerMachine = 20 * kMillisecond;
// One answer ends the shunning of a machine that is back.
constexpr std::size_t kToldOfReturn = 3;
constexpr Time kExplainShunningAfter = 5 * kSecond;

constexpr unsigned kStands = 1;
// The sender may be a clone, whose original could still hold the pledge. Or it shuns the maker, and
// may count as a leaver whose word is not missed.
constexpr unsigned kEndsNothing = 2;

}  // namespace

void put_stays(Buffer& out, std::span<const Stay> stays) {
  out.varint(stays.size());
  for (const Stay& stay : stays) {
    out.varint(stay.worker);
    out.varint(stay.moves);
  }
}

std::vector<Stay> take_stays(Reader& in) {
  std::vector<Stay> stays;
  for (std::size_t left = in.below(kMaxResidents + 1); left != 0 && in.ok(); --left)
    stays.push_back({take_worker(in), in.below<std::uint32_t>(std::uint64_t{1} << 32)});
  return stays;
}

std::uint64_t sum_of(std::span<const Stay> stays) {
  std::uint64_t sum = 0;
  for (const Stay& stay : stays) {
    const std::array<std::uint32_t, 2> words{stay.worker, stay.moves};
    sum += XXH3_64bits(words.data(), sizeof words);
  }
  return sum;
}

void Pledge::put(Buffer& out) const {
  put_machines(out, absent);
  put_machines(out, leavers);
  put_stays(out, whole);
  out.varint(retirements);
}

Pledge Pledge::take(Reader& in) {
  return {take_machines(in), take_machines(in), take_stays(in), in.below(kMaxMachines + 1)};
}

void OwnPledge::revise() {
  revised_in_ = ++number_;
  holders_.clear();
}

void OwnPledge::name(const std::vector<MachineId>& absent) {
  for (const MachineId machine : absent) {
    shunned().add(machine);
    returned_.erase(machine);
    pledge_.absent.insert(machine);
  }
  replication_.recount();
  revise();
}

void OwnPledge::note_return(MachineId machine) {
  if (!returned_.try_emplace(machine, number_ + 1).second) return;
  ++number_;
  pledge_.absent.erase(machine);
  pledge_.leavers.erase(machine);
  for (const MachineEntry& other : context_.fleet.machines) requests_.close(kind_, other.id, {});
}

// The wait is needed: see journal/bugs/shunned-majority-saves-nothing.md.
void OwnPledge::explain_wait() {
  std::vector<std::string> back;
  for (const auto& [machine, number] : returned_) {
    if (placement_.is_reachable(machine)) back.push_back(context_.machine_name(machine));
  }
  if (back.empty() || warn_at_ == kEndOfTime)
    warn_at_ = back.empty() ? kEndOfTime : context_.now + kExplainShunningAfter;
  if (context_.now < warn_at_) return;
  warn_at_ = context_.now + 12 * kExplainShunningAfter;
  context_.warn(fmt::format(
      "this machine shares no published state with {}, so saves can wait: it promised that to "
      "machines that are now down. Start one of those, or switch them off, retire them and write "
      "them off",
      fmt::join(back, ", ")));
}

void OwnPledge::tick(bool is_caught_up, const std::function<std::vector<Stay>()>& whole) {
  if (context_.now < review_at_) return;
  review_at_ = context_.now + context_.tuning.state.copy_review_gap;
  const Time wait = kWaitPerMachine * std::ssize(context_.fleet.machines);
  std::vector<MachineId> others;
  std::vector<MachineId> absent;
  bool is_all_named = true;
  bool is_overdue = false;
  std::size_t may_hold = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.id == context_.self) continue;
    const bool is_shunned = shunned().has(machine.id);
    may_hold += is_shunned || machine.retired ? 0 : 1;
    if (placement_.is_reachable(machine.id)) {
      is_shunned ? note_return(machine.id) : others.push_back(machine.id);
    } else if (!placement_.is_present(machine.id) && matters_(machine.id)) {
      absent.push_back(machine.id);
      if (pledge_.absent.contains(machine.id)) continue;
      is_all_named = false;
      is_overdue |= placement_.absent_for(machine.id) >= wait;
    }
  }
  if (may_hold < kFewestHolders) {
    for (const auto& [machine, number] : std::exchange(returned_, {})) shunned().remove(machine);
  }
  explain_wait();
  // In a fleet of four, the two that would be left are no majority, so each could have a clone.
  const bool is_needed =
      absent.size() >= kFewestAbsent || (!absent.empty() && others.size() == kCopies - 1);
  // Until it has caught up, a return would only make it end the pledge by which it may do so.
  if (is_needed && is_caught_up && is_overdue &&
      others.size() >= std::max(kCopies - 1, absent.size())) {
    name(absent);
    is_all_named = true;
  }
  if (std::exchange(pledge_.retirements, placement_.retirements()) != pledge_.retirements) revise();
  LeaverTally leavers = leavers_();
  if (is_needed && is_caught_up) {
    std::erase_if(leavers.gone, [&](MachineId one) { return !pledge_.absent.contains(one); });
    if (std::vector<Stay> stays = whole();
        stays != pledge_.whole || leavers.gone != pledge_.leavers) {
      pledge_.whole = std::move(stays);
      pledge_.leavers = std::move(leavers.gone);
      revise();
    }
  }

  const auto lacks_it = [&](MachineId machine) { return !holders_.contains(machine); };
  const auto lacking = static_cast<std::size_t>(std::ranges::count_if(others, lacks_it));
  context_.metrics.pledges_awaited = leavers.unsettled + (!is_needed     ? 0
                                                          : is_all_named ? lacking
                                                                         : others.size());
  is_true_ = is_needed && is_all_named && is_caught_up && (lacking != 0 || !returned_.empty()) &&
             replication_.is_recounted();
  std::size_t told = 0;
  for (const MachineId machine : others) {
    const bool is_told = !returned_.empty() && !is_retired(machine) && told++ < kToldOfReturn;
    if ((is_true_ && lacks_it(machine)) || is_told)
      requests_.open(kind_, {machine, {}}, context_.now + context_.tuning.state.resend_after);
  }
}

// What is not known to be true goes as an empty pledge, which only ends the last.
Requester::Written OwnPledge::write(const Request& /*request*/, Session& session) {
  if (!is_true_ && returned_.empty()) return Written::finished;
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  put_record(lane.out, Record::pledge, [&] {
    lane.out.varint(number_);
    (is_true_ ? pledge_ : Pledge{}).put(lane.out);
  });
  return Written::awaits_answer;
}

void OwnPledge::on_taken(MachineId machine, Reader& in) {
  const std::uint64_t number = in.varint();
  const unsigned flags = in.byte();
  const bool stands = (flags & kStands) != 0;
  // A pledge that names that machine could stand without its word.
  if (!in.ok() || shunned().has(machine)) return;
  // No survey waits for ever for the word of a retired machine.
  const bool ends = (flags & kEndsNothing) == 0 && !is_retired(machine);
  const std::size_t lifted = std::erase_if(returned_, [&](const auto& entry) {
    const bool is_lifted = entry.second <= number && ends;
    if (is_lifted) shunned().remove(entry.first);
    return is_lifted;
  });
  holders_.erase(machine);
  if (stands && number >= revised_in_) holders_.insert(machine);
  // Otherwise it is asked again at the deadline.
  if (stands || lifted != 0) requests_.close(kind_, machine, {});
}

void HeldPledges::note_dealing(MachineId machine) {
  entry_for(dealt_at_, machine) = context_.now;
  context_.view.header->dealings.met.add(machine);
}

bool HeldPledges::is_inherited(MachineId machine) const {
  const auto held = held_.find(machine);
  return held != held_.end() && held->second.boots != floors_.boots(machine);
}

Pledge HeldPledges::standing(MachineId machine) const {
  const auto found = held_.find(machine);
  // A boot between the maker's and the asker's was bound by nothing.
  if (found == held_.end() || !is_latest_boot(machine) ||
      floors_.boots(machine) > found->second.boots + 1 ||
      floors_.accounted_for().size() > found->second.pledge.retirements) {
    return {};
  }
  Pledge pledge = found->second.pledge;
  // This machine may since have dropped a copy on the word of that one and the maker.
  std::erase_if(pledge.absent, [&](MachineId absent) {
    const Time dealt_at = absent < dealt_at_.size() ? dealt_at_[absent] : 0;
    const Time last = std::max(dealt_at, roster_.heard_at(absent));
    return last != 0 && last + kHeardWithin > found->second.taken_at;
  });
  std::erase_if(pledge.leavers, [&](MachineId one) { return !pledge.absent.contains(one); });
  return pledge;
}

void HeldPledges::on_pledge(MachineId machine, Reader& in) {
  const std::uint64_t number = in.varint();
  Pledge pledge = Pledge::take(in);
  if (!in.ok()) return;
  const std::size_t named = pledge.absent.size();
  if (!is_latest_boot(machine)) pledge = {};
  held_[machine] = {std::move(pledge), context_.now, floors_.boots(machine)};
  owed_[machine] = {number, named != 0 && standing(machine).absent.size() == named};
  sessions_.wake(machine, context_.now);
}

bool HeldPledges::fill(Session& session) {
  const auto owed = owed_.find(session.peer);
  if (owed == owed_.end()) return false;
  Lane& lane = session.small();
  if (!session.has_room(lane)) return true;
  const Dealings& dealings = context_.view.header->dealings;
  const bool ends = dealings.is_boot_known && !dealings.shunned.has(session.peer);
  put_record(lane.out, Record::pledge_taken, [&] {
    lane.out.varint(owed->second.first);
    lane.out.byte((owed->second.second ? kStands : 0) | (ends ? 0 : kEndsNothing));
  });
  owed_.erase(owed);
  return false;
}

}  // namespace hearsay
