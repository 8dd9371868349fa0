#include "protocol/holders/interests.hpp"

namespace hearsay {
namespace {

constexpr Time kWishesEvery = 3 * kSecond;
// A clerk that is silent for so long may have lost them.
constexpr Time kClerkOverdue = 1200 * kMillisecond;
// By so much less lately heard than the prompter machines. Then lateness here blames nobody.
constexpr Time kHomeOverdue = 300 * kMillisecond;
constexpr Time kAcknowledgementOverdue = kSecond;
// With more, the standings that nobody asks about would outnumber the signs of life.
constexpr std::size_t kMostMachinesInFull = 32;

}  // namespace

bool Interests::follows_all() const {
  return context_.columns <= context_.tuning.answers.most_columns_in_full &&
         context_.fleet.machines_in_service() <= kMostMachinesInFull;
}

void Interests::note(AskId ask) {
  const Time now = context_.now;
  const std::size_t id = ask % kAsksOfAKind - std::size_t{1};
  const bool is_about_all = ask % kAsksOfAKind == 0;
  const bool is_about_earlier = ask >= kAskedAboutAllEarlier;
  if (!is_about_all && id >= context_.columns) return;
  subjects_.resize(context_.columns);
  Asked& asked = is_about_all ? all_ : subjects_[id].asked;
  const bool was_asked = now < (is_about_earlier ? std::max(asked.earlier_until, all_.earlier_until)
                                                 : std::max(asked.until, all_.until));
  asked.until = any_until_ = now + context_.tuning.answers.interest_lasts;
  if (is_about_earlier) asked.earlier_until = asked.until;
  if (is_about_all) {
    if (was_asked) return;
    for (Peer& peer : peers_) peer.told_at = kLongAgo;
    for (Subject& subject : subjects_) subject.wants_all |= is_about_earlier && !follows_all();
    review_at_ = 0;
    return;
  }
  Subject& subject = subjects_[id];
  const StoredStandings& stored = context_.view.stored_standings(id).peek();
  subject.wants_all |= is_about_earlier && (stored.lacks(0) || stored.lacks(1));
  if (subject.clerk == kNoMachine) {
    review_at_ = 0;
  } else if (subject.wants_all || !was_asked) {
    tell(subject.clerk, static_cast<WorkerId>(id));
  }
}

bool Interests::beats_promptly(MachineId machine) const {
  return (machine != context_.self || context_.ready()) && sessions_.has_route(machine) &&
         roster_.is_in_answers(machine) &&
         roster_.heard_at(machine) + roster_.transit(machine) >= prompt_after_;
}

// One that is deaf still beats, but learns of no holder and answers no wish.
bool Interests::is_prompt(MachineId machine) const {
  const Time patience = context_.policy.life.period(kClerkOverdue) + 4 * roster_.transit(machine);
  return beats_promptly(machine) && peers_[machine].awaited_since > context_.now - patience;
}

// A clerk that was given up need never speak again, so it gets another try now and then.
void Interests::end_waits() {
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    Peer& peer = peers_[machine];
    if (peer.awaited_since == kEndOfTime) continue;
    if (std::max(peer.heard_at, sessions_.heard_at(machine)) >= peer.awaited_since ||
        !roster_.is_heard(machine) || roster_.as_of() != context_.now ||
        context_.now - peer.awaited_since > Wish::kLasts + 4 * roster_.transit(machine))
      peer.awaited_since = kEndOfTime;
  }
}

// Returns whether any has changed.
bool Interests::choose_deputies() {
  const auto& machines = context_.fleet.machines;
  std::vector<Time> heard;
  for (const MachineEntry& machine : machines) {
    if (machine.id != context_.self && roster_.is_heard(machine.id))
      heard.push_back(roster_.heard_at(machine.id));
  }
  const auto quartile = heard.begin() + std::ssize(heard) / 4;
  std::ranges::nth_element(heard, quartile, std::greater{});
  prompt_after_ = heard.empty() ? 0 : *quartile - context_.policy.life.period(kHomeOverdue);
  peers_.resize(
      std::max({peers_.size(), roster_.machine_limit(), machines.back().id + std::size_t{1}}));
  end_waits();
  bool has_changed = false;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const auto home = static_cast<MachineId>(index);
    MachineId deputy = peers_[home].deputy;
    // An agent that is catching up finds every machine overdue.
    if (is_prompt(home)) {
      deputy = kNoMachine;
    } else if ((deputy == kNoMachine || !is_prompt(deputy)) && roster_.as_of() == context_.now) {
      // Every machine draws the same ones, so that one canvass serves all.
      deputy = context_.ready() ? context_.self : kNoMachine;
      std::uint64_t draw = home;
      for (std::size_t tries = heard.empty() ? 0 : 64; tries != 0; --tries) {
        draw = draw * 6364136223846793005 + 1442695040888963407;
        const MachineId drawn = machines[(draw >> 33) % machines.size()].id;
        if (!is_prompt(drawn)) continue;
        deputy = drawn;
        break;
      }
    }
    has_changed |= std::exchange(peers_[home].deputy, deputy) != deputy;
  }
  return has_changed;
}

MachineId Interests::clerk_for(WorkerId subject) const {
  const MachineId home = roster_.machine_of(subject);
  return home < peers_.size() && peers_[home].deputy != kNoMachine ? peers_[home].deputy : home;
}

Wish Interests::take_wish(MachineId machine, WorkerId id) {
  Subject& subject = subjects_[id];
  if (subject.clerk != machine) return {.subject = id};
  const Time now = context_.now;
  return {id, true, now < std::max(all_.until, subject.asked.until),
          now < std::max(all_.earlier_until, subject.asked.earlier_until) || follows_all(),
          std::exchange(subject.wants_all, false)};
}

void Interests::tell(MachineId machine, WorkerId subject) {
  if (machine == context_.self)
    return context_.ready() ? clerk_.take(machine, take_wish(machine, subject)) : void();
  std::vector<WorkerId>& untold = entry_for(peers_, machine).untold;
  if (const auto place = std::ranges::lower_bound(untold, subject);
      place == untold.end() || *place != subject)
    untold.insert(place, subject);
  sessions_.wake(machine, context_.now);
}

// True now and then, for as long as it acknowledges nothing.
bool Interests::seems_deaf(MachineId machine) {
  Peer& peer = peers_[machine];
  const std::optional from = sessions_.unacknowledged_from(machine);
  if (from != peer.unacknowledged_from) peer.stalled_since = kEndOfTime;
  if (!from) return false;
  peer.unacknowledged_from = *from;
  const Time patience =
      context_.policy.life.period(kAcknowledgementOverdue) + 4 * roster_.transit(machine);
  const bool is_overdue = peer.stalled_since <= context_.now - patience;
  if (is_overdue || peer.stalled_since == kEndOfTime) peer.stalled_since = context_.now;
  return is_overdue;
}

void Interests::review() {
  const Time now = context_.now;
  review_at_ = now + 4 * kTick;
  MachineMask deaf;
  for (std::size_t machine = 0; machine < peers_.size(); ++machine) {
    if (seems_deaf(static_cast<MachineId>(machine))) deaf.add(machine);
    Peer& peer = peers_[machine];
    // A listener hears only when it asks.
    const Time gap = !context_.ready() ? 8 * kTick + std::ssize(subjects_) * 100 * kMicrosecond
                     : now - peer.heard_at > kClerkOverdue ? kClerkOverdue
                                                           : kWishesEvery;
    // Each has its own phase, so that a machine which asks about all does not tell all at once.
    if (is_unknown(peer.told_at) || is_new_period(peer.told_at, now, gap, machine))
      peer.told_at = now;
  }
  const bool is_small = follows_all();
  for (std::size_t index = 0; index < subjects_.size(); ++index) {
    const auto id = static_cast<WorkerId>(index);
    Subject& subject = subjects_[id];
    const bool is_wanted = now < subject.asked.until ||
                           (context_.view.is_member(id) ? is_small || now < all_.until
                                                        : is_small && roster_.is_retired(id));
    const MachineId clerk = is_wanted ? clerk_for(id) : kNoMachine;
    const MachineId before = std::exchange(subject.clerk, clerk);
    subject.wants_all |= before != clerk;
    if (before != clerk && before != kNoMachine && sessions_.has_route(before)) tell(before, id);
    if (!is_wanted) continue;
    const bool has_new_deputy =
        before != clerk && before != kNoMachine && clerk != roster_.machine_of(id);
    if ((has_new_deputy || deaf.has(clerk)) && context_.ready()) on_deaf_clerk(id);
    Peer& peer = entry_for(peers_, clerk);
    if (clerk != context_.self && context_.ready())
      peer.awaited_since = std::min(peer.awaited_since, now);
    if (before == clerk && peer.told_at != now) continue;
    // Where seats are too few for all, the subjects take turns.
    subject.wants_all |=
        now < all_.earlier_until && context_.view.stored_standings(id).peek().lacks(0);
    tell(clerk, id);
  }
}

void Interests::tick() {
  // The last second is for telling the clerks.
  if (context_.now >= any_until_ + kSecond && !follows_all()) {
    subjects_ = std::vector<Subject>();
    peers_ = std::vector<Peer>();
    return;
  }
  subjects_.resize(context_.columns);
  if (((++ticks_ % 2 == 0 || peers_.empty()) && choose_deputies()) || context_.now >= review_at_)
    review();
}

bool Interests::fill(Session& session) {
  if (session.peer >= peers_.size()) return false;
  std::vector<WorkerId>& untold = peers_[session.peer].untold;
  Buffer& out = session.small().out;
  while (!untold.empty() && session.has_room(session.small())) {
    const std::size_t size = put_record(out, Record::wishes, [&] {
      const std::size_t limit = out.size() + context_.tuning.answers.repair_page_bytes;
      for (; !untold.empty() && out.size() < limit; untold.pop_back())
        take_wish(session.peer, untold.back()).put(out);
    });
    context_.count_knowledge(&Metrics::bulletin_bytes, size * session.hops);
  }
  return !untold.empty();
}

bool Interests::put_question(MachineId machine, Buffer& out) {
  if (machine >= peers_.size() || peers_[machine].untold.empty()) return false;
  std::vector<WorkerId>& untold = peers_[machine].untold;
  out.byte(Wish::kListenersTag);
  for (std::size_t left = Wish::kMostOfListener; left != 0 && !untold.empty();
       --left, untold.pop_back())
    take_wish(machine, untold.back()).put(out);
  return true;
}

// The clerk may have listed it throughout, and would then not send it again.
bool Interests::may_lack_a_returned_holder(const Canvassed& canvass) const {
  return canvass.has_dropped_away && (context_.view.header->returned_at.load() >= canvass.at ||
                                      canvass.cover != extract_.canvass.cover);
}

// The floors come before the holdings, since any of those that finds no place raises them.
void Interests::take_extract(MachineId machine) {
  const WorkerId id = extract_.subject;
  Standings& standings = tables_.load(id);
  Canvassed& canvass = standings.canvass;
  extract_.canvass.cover = covers_.name_of_latest(machine);
  extract_.canvass.clerk = machine;
  // The client of an exact canvass may have yet to read its proof.
  if (canvass.clerk == context_.self && canvass.at > extract_.canvass.at &&
      context_.view.trusts(canvass, context_.now))
    extract_.kind = Extract::Kind::facts;
  if (extract_.kind == Extract::Kind::whole) {
    canvass = extract_.canvass;
    for (Generation& generation : standings.kept()) {
      generation.events.floor = generation.sends.floor =
          generation.incarnation < canvass.omissions.unsure_below ? kNoFloor : 0;
      generation.events.away_floor = generation.sends.away_floor = 0;
    }
    for (const Extract::Part& part : extract_.parts) {
      if (Generation* generation = tables_.place(id, part.incarnation)) {
        generation->events.floor = part.events.floor;
        generation->sends.floor = part.sends.floor;
        generation->events.away_floor = part.events.away_floor;
        generation->sends.away_floor = part.sends.away_floor;
      }
    }
  } else if (extract_.kind == Extract::Kind::renewal && canvass.clerk == machine &&
             canvass.cover != 0 && !may_lack_a_returned_holder(canvass)) {
    extract_.canvass.omissions = canvass.omissions;
    extract_.canvass.has_dropped_away = canvass.has_dropped_away;
    canvass = extract_.canvass;
  } else if (extract_.kind == Extract::Kind::renewal && id < subjects_.size()) {
    subjects_[id].wants_all = true;
    tell(machine, id);
  }
  tables_.merge(extract_);
}

void Interests::on_standings(MachineId machine, Reader& in) {
  const Time written_at = take_dateline(context_, clocks_, machine, in);
  if (Cover cover{in.varint(), {}}; cover.edition != 0) {
    cover.machines.take(in);
    if (in.ok()) covers_.take(machine, cover);
  }
  if (machine < peers_.size()) peers_[machine].heard_at = context_.now;
  while (!in.empty()) {
    extract_.take(written_at, in);
    if (in.ok() && extract_.subject < context_.columns) take_extract(machine);
  }
}

void Interests::on_reset(MachineId machine) {
  if (machine < peers_.size()) peers_[machine].told_at = kLongAgo;
}

}  // namespace hearsay
