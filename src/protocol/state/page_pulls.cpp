#include "protocol/state/page_pulls.hpp"

namespace hearsay {
namespace {

using Sequel = PagesGiven::Sequel;

void put_ask(Lane& lane, const PageAsk& ask) {
  put_record(lane.out, Record::page_ask, [&] { ask.put(lane.out); });
  lane.expedite();
}

}  // namespace

void PagePulls::add_source(Get& get, MachineId machine) const {
  const RecordedMachine* entry = placement_.record().machines.find(machine);
  const bool is_gone = machine != context_.self && entry != nullptr && entry->written_off &&
                       !placement_.has_route(machine);
  if (!is_gone && std::ranges::count(get.sources, machine) == 0) get.sources.push_back(machine);
}

void PagePulls::add_keepers(Get& get, std::span<const MachineId> members) const {
  for (const MachineId member : members) add_source(get, member);
  add_source(get, placement_.home_of(get.subject));
  const Placement::Machines earlier = placement_.earlier_homes(get.subject);
  for (const MachineId home : earlier.span()) add_source(get, home);
}

void PagePulls::get(WorkerId subject, SharedStretch stretch, MachineId hint, Stamp saved,
                    Done done) {
  Get get{subject, std::move(stretch), hint, saved, std::move(done), {}};
  if (pages_.may_have(get.stretch->run(), get.stretch->unfilled().first))
    add_source(get, context_.self);
  add_source(get, hint);
  add_keepers(get, placement_.set_of(subject).members());
  add_source(get, context_.self);
  std::ranges::stable_partition(get.sources, [&](MachineId one) {
    return !slow_until_.contains(one) && !(one == context_.self && logs_.is_hung());
  });
  ask(std::move(get));
}

// A read waits for a whole job of syncs, so a busy disk is asked last for a while.
void PagePulls::note_answer(const Get& get) {
  constexpr Time kAskedLastFor = 30 * kSecond;
  if (context_.now - std::max(get.asked_at, context_.awake_since) >
      context_.tuning.state.straggler_timeout)
    slow_until_[get.sources.front()] = context_.now + kAskedLastFor;
}

// This disk is always among the sources, so no get ends in the call that began it.
void PagePulls::ask(Get get) {
  const std::uint64_t number = ++numbers_;
  const MachineId source = get.sources.front();
  get.is_sent = false;
  get.asked_from = get.stretch->unfilled().first;
  get.asked_at = context_.now;
  const SharedStretch stretch = get.stretch;
  gets_.emplace(number, std::move(get));
  if (source == context_.self) {
    return logs_.read(stretch, [=, this](const Result<>& outcome) {
      if (!gets_.contains(number)) return;
      note_answer(gets_.at(number));
      end_ask(number, outcome ? Sequel::lost : Sequel::unable);
    });
  }
  if (!placement_.may_answer(source, context_.now)) return end_ask(number, Sequel::unable);
  sessions_.wake(source, context_.now);
}

void PagePulls::end_ask(std::uint64_t number, Sequel sequel, Stamp newest) {
  Get get = std::move(gets_.extract(number).mapped());
  const MachineId source = get.sources.front();
  if (get.stretch->is_full())
    return get.done(End::got, source != context_.self ? source : get.hint);
  if (get.stretch->unfilled().first != get.asked_from) {
    get.fruitless = {};
    return ask(std::move(get));
  }
  Fruitless& shown = get.fruitless;
  const bool is_gone = source != context_.self && !placement_.is_present(source) &&
                       !placement_.may_be_restarting(source);
  if (sequel == Sequel::unable) (is_gone ? shown.is_any_gone : shown.is_any_unable) = true;
  const CopySet set = placement_.set_of(get.subject);
  if (sequel == Sequel::needless && newest >= get.saved &&
      placement_.record().includes(set, source)) {
    shown.is_needless = true;
    shown.is_vouched_needless |= !set.is_scattered() && placement_.is_named(set, source);
  }
  std::ranges::rotate(get.sources, get.sources.begin() + 1);
  if (const std::size_t asked = ++shown.asks; asked == get.sources.size()) {
    // That nobody has it takes everybody's word. The set may have changed, or be scattered.
    add_keepers(get, placement_.record().members_of(set));
    if (asked == get.sources.size()) return get.done(shown.end(), source);
    std::ranges::rotate(get.sources, get.sources.begin() + static_cast<std::ptrdiff_t>(asked));
  }
  ask(std::move(get));
}

bool PagePulls::fill(Session& session) {
  Lane& lane = session.small();
  for (auto [one, end] = withdrawn_.equal_range(session.peer); one != end;) {
    if (!session.has_room(lane)) return true;
    put_ask(lane, {one->second, {}, {}});
    one = withdrawn_.erase(one);
  }
  for (auto& [number, get] : gets_) {
    if (get.is_sent || get.sources.front() != session.peer || session.peer == context_.self)
      continue;
    if (!session.has_room(lane)) return true;
    put_ask(lane, {number, get.stretch->run(), get.stretch->unfilled()});
    get.is_sent = true;
  }
  return false;
}

// A source checks what it gives. So a page that does not follow the last is of another history,
// which is no fault of the session's.
void PagePulls::on_pages(MachineId machine, Reader& in) {
  const PagesGiven given = PagesGiven::take(in);
  if (!in.ok()) return;
  // It answers in turn, even asks that have been given up, so later ones are not overdue.
  for (auto later = gets_.lower_bound(given.number); later != gets_.end(); ++later) {
    if (later->first == given.number && !given.pages.empty()) note_answer(later->second);
    if (later->second.sources.front() == machine) later->second.asked_at = context_.now;
  }
  const auto found = gets_.find(given.number);
  if (found == gets_.end() || !found->second.is_sent || found->second.sources.front() != machine)
    return;
  context_.metrics.log_bytes_pulled += given.pages.size();
  if (!found->second.stretch->add(given.pages) || given.sequel != Sequel::more)
    end_ask(given.number, given.sequel, given.newest);
}

void PagePulls::on_reset(MachineId machine) {
  withdrawn_.erase(machine);
  for (auto& [number, get] : gets_) get.is_sent &= get.sources.front() != machine;
}

void PagePulls::abandon(const Stretch& stretch) {
  for (auto& [number, get] : gets_) get.is_abandoned |= get.stretch.get() == &stretch;
}

void PagePulls::withdraw(std::uint64_t number, const Get& get) {
  if (!get.is_sent) return;
  withdrawn_.emplace(get.sources.front(), number);
  sessions_.wake(get.sources.front(), context_.now);
}

// Sessions report their losses, so an answer is late only over a slow link, or if an overloaded
// source has dropped the ask.
void PagePulls::tick() {
  std::erase_if(gets_, [&](const auto& one) {
    if (one.second.is_abandoned) withdraw(one.first, one.second);
    return one.second.is_abandoned;
  });
  std::erase_if(slow_until_, [&](const auto& one) { return one.second < context_.now; });
  std::vector<std::uint64_t> unanswered;
  std::vector<std::uint64_t> stuck;
  for (const auto& [number, get] : gets_) {
    const MachineId source = get.sources.front();
    if (source == context_.self) {
      if (logs_.is_hung() && logs_.has_given_out()) stuck.push_back(number);
    } else if (!placement_.may_answer(source, get.asked_at) ||
               context_.now - get.asked_at > 8 * context_.tuning.state.answer_timeout) {
      unanswered.push_back(number);
      withdraw(number, get);
    } else if (!get.is_sent) {
      sessions_.wake(source, context_.now);
    }
  }
  for (const std::uint64_t number : unanswered) end_ask(number, Sequel::unable);
  // The disk may yet write to its stretch, so no other source can be given that.
  for (const std::uint64_t number : stuck)
    gets_.extract(number).mapped().done(End::out_of_reach, context_.self);
}

}  // namespace hearsay
