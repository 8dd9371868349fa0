#include "protocol/holders/tables.hpp"

namespace hearsay {
namespace {

void take_ceilings(const Proof& from, Proof& into) {
  if (from.capped_at(UINT64_MAX) >= into.capped_at(UINT64_MAX)) into.ceilings = from.ceilings;
}

void raise_floors(Proof& proof, std::uint64_t value) {
  proof.floor = std::max(proof.floor, value);
  proof.next_floor = std::max(proof.next_floor, value);
}

}  // namespace

Standings& Tables::load(WorkerId subject) {
  Seqlock<StoredStandings>& stored = context_.view.stored_standings(subject);
  if (stored.torn()) stored.edit([](StoredStandings& torn) { torn = {}; });
  context_.view.read_standings(subject, copy_);
  return copy_;
}

// Places are taken in turn. Those of this machine's workers have what no canvass could find again.
std::uint32_t Tables::take_earlier_place(WorkerId subject) {
  const std::size_t places = earlier_places(context_.view.column_count());
  for (std::size_t tries = 0;; ++tries) {
    const auto index = static_cast<std::uint32_t>(next_place_++ % places);
    EarlierPlace& place = context_.view.earlier[index];
    const std::size_t owner = place.owner - std::size_t{1};
    if (owner < context_.columns &&
        context_.view.stored_standings(owner).peek().earlier_place == index + 1) {
      const bool has_place_for_each = places == context_.columns;
      if (tries < places && (has_place_for_each || roster_.machine_of(owner) == context_.self))
        continue;
      Seqlock<StoredStandings>& loser = context_.view.stored_standings(owner);
      loser.edit([was_torn = loser.torn()](StoredStandings& stored) {
        if (was_torn) stored = {};
        stored.earlier_place = 0;
        stored.head.canvass.omissions.add({stored.earlier + 1, stored.earlier});
        stored.head.next_omissions.add({stored.earlier + 1, stored.earlier});
      });
    }
    place.owner = subject + 1U;
    return index + 1;
  }
}

void Tables::store(WorkerId subject) {
  const StandingsHead& head = copy_;
  const auto& newest = copy_.generations[0];
  const auto& second = copy_.generations[1];
  const auto& third = copy_.generations[2];
  Seqlock<StoredStandings>& lock = context_.view.stored_standings(subject);
  std::uint32_t place = lock.peek().earlier_place;
  if (place == 0 && second.incarnation != 0) place = take_earlier_place(subject);
  lock.edit([&](StoredStandings& stored) {
    stored = {head, std::max(stored.earlier, second.incarnation), place, newest};
    if (place != 0) context_.view.earlier[place - 1].generations = {second, third};
  });
  Seqlock<Lead>& lead = context_.view.lead(subject);
  if (const Stamp stamp{newest.incarnation, newest.best_event};
      stamp > lead.peek().best || lead.torn())
    lead.edit([&](Lead& live) { live = {stamp}; });
}

Tables::Seen Tables::seen(const Holding& holding) const {
  const std::size_t worker = holding.worker;
  if (worker >= context_.columns || roster_.is_alive(worker, holding.incarnation))
    return Seen::living;
  const LifeRecord& life = roster_.life(worker);
  const bool is_reported = life.incarnation == holding.incarnation;
  if (life.incarnation > holding.incarnation ||
      (is_reported && (life.phase != Phase::running || roster_.is_retired(worker))))
    return Seen::ended;
  // After a boot, nobody may be left to tell of its end.
  const std::uint64_t boot =
      life.machine == context_.self ? context_.identity.epoch : life.machine_epoch;
  if (!is_reported &&
      (context_.stays.is_over(holding.worker, holding.incarnation) ||
       holding.incarnation <
           (std::uint64_t{context_.stays.moves_of(holding.worker)} << kMovesShift | boot) ||
       (life.phase == Phase::lost && holding.incarnation <= life.binding)))
    return Seen::ended;
  if (!sessions_.has_route(life.machine) && is_reported) return Seen::away;
  // A claim can overtake the word of its holder's start.
  if (!is_reported) return roster_.is_heard(life.machine) ? Seen::living : Seen::overdue;
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  return context_.view.life(worker).has_stalled(threshold) ? Seen::away : Seen::overdue;
}

Ladder Tables::ladder(const Generation& generation, std::uint64_t Holding::*value) const {
  Ladder ladder;
  for (const Holding& holding : generation.listed()) {
    if (holding.*value == 0 || seen(holding) != Seen::living) continue;
    ladder.rungs.insert(std::ranges::upper_bound(ladder.rungs, holding.*value, std::greater{}),
                        holding.*value);
  }
  return ladder;
}

unsigned Tables::outsiders(WorkerId subject, std::span<const Holding> holdings) const {
  const MachineId home = roster_.machine_of(subject);
  MachineId first = home;
  unsigned found = 0;
  for (std::size_t index = 0; index < holdings.size(); ++index) {
    const Holding& holding = holdings[index];
    if (holding.worker >= context_.columns || seen(holding) != Seen::living) continue;
    const MachineId machine = roster_.machine_of(holding.worker);
    if (machine == home || machine == first) continue;
    found |= 1U << index;
    if (std::exchange(first, machine) != home) break;
  }
  return found;
}

bool Tables::is_wide(WorkerId subject, const Generation& generation) const {
  return std::popcount(outsiders(subject, generation.listed())) == 2;
}

bool Tables::note_lost(Generation& generation, const Holding& lost) const {
  const Holding& last = generation.lost_reader;
  const bool is_back = last.incarnation != 0 && seen(last) == Seen::living;
  if (lost.send_count <= (is_back ? 0 : last.send_count)) return false;
  // It was all that showed that one.
  if (is_back && std::ranges::none_of(generation.listed(), [&](const Holding& one) {
        return one.worker == last.worker;
      })) {
    raise_floors(generation.events, last.event);
    raise_floors(generation.sends, last.send_count);
  }
  generation.lost_reader = lost;
  return true;
}

// Returns the worker that has lost its place.
WorkerId Tables::evict(WorkerId subject, Generation& generation, Lineup& lineup) const {
  const unsigned needed =
      outsiders(subject, {lineup.data(), lineup.size()}) | ((1U << Ranking::kCapacity) - 1);
  const auto worth = [&](std::size_t index) {
    const Holding& one = lineup[index];
    const auto reads_later = [&](const Holding& other) {
      return other.send_count > one.send_count;
    };
    const bool is_named =
        (needed >> index & 1) != 0 ||
        (one.send_count != 0 &&
         std::cmp_less(std::ranges::count_if(lineup, reads_later), Ranking::kCapacity));
    return std::pair(seen(one), is_named);
  };
  std::size_t loser = lineup.size() - 1;
  auto least = worth(loser);
  for (std::size_t index = loser; index-- != 0;) {
    if (least == std::pair(Seen::living, false) && seen(lineup[index]) == Seen::living) continue;
    if (const auto its = worth(index); its < least) std::tie(loser, least) = std::pair(index, its);
  }
  const Holding lost = lineup[loser];
  lineup.erase(lineup.begin() + static_cast<std::ptrdiff_t>(loser));
  if (least.first != Seen::living) note_lost(generation, lost);
  if (least.first > Seen::away) {
    raise_floors(generation.events, lost.event);
    raise_floors(generation.sends, lost.send_count);
  }
  return lost.worker;
}

// Returns whether anything changed.
bool Tables::enter(WorkerId subject, Generation& generation, Holding fresh) {
  Lineup lineup;
  for (Holding& held : std::span(generation.holdings).first(generation.listed().size())) {
    // Nobody learnt an event before an earlier one had left.
    if (held.event <= fresh.event) fresh.set_since(std::max(fresh.since(), held.since()));
    if (held.event >= fresh.event) held.set_since(std::max(fresh.since(), held.since()));
    if (held.worker != fresh.worker || held.incarnation != fresh.incarnation) {
      lineup.push_back(held);
      continue;
    }
    if (held.event >= fresh.event && held.send_count >= fresh.send_count) return false;
    if (held.event > fresh.event) fresh.since_ms = held.since_ms;
    fresh.event = std::max(fresh.event, held.event);
    fresh.send_count = std::max(fresh.send_count, held.send_count);
  }
  lineup.insert(std::ranges::find_if(lineup, [&](const Holding& one) { return fresh.beats(one); }),
                fresh);
  const std::uint64_t lost_before = generation.lost_reader.send_count;
  const bool is_placed =
      lineup.size() <= Generation::kPlaces || evict(subject, generation, lineup) != fresh.worker ||
      std::ranges::any_of(lineup, [&](const Holding& one) {
        return one.worker == fresh.worker && one.incarnation == fresh.incarnation;
      });
  std::ranges::copy(lineup, generation.holdings.begin());
  return is_placed || generation.lost_reader.send_count != lost_before;
}

void Tables::omit(Incarnation incarnation, bool is_known) {
  const Omissions omitted{incarnation + 1, is_known ? incarnation : 0};
  copy_.canvass.omissions.add(omitted);
  copy_.next_omissions.add(omitted);
}

Generation* Tables::place(WorkerId subject, Incarnation incarnation, bool is_known) {
  auto& all = copy_.generations;
  std::size_t index = 0;
  while (index != kGenerations - 1 && incarnation < all[index].incarnation) ++index;
  if (all[index].incarnation == incarnation) return &all[index];
  const auto floor = [&](const Omissions& omissions) {
    return incarnation < omissions.unsure_below ? kNoFloor : 0;
  };
  const Proof proof{{}, floor(copy_.canvass.omissions), floor(copy_.next_omissions)};
  // The last place goes to the new one, or to the one that it pushes down, only if that has lasted.
  const Incarnation rival = index == 2 ? incarnation : all[1].incarnation;
  if (all[2].incarnation == 0 ||
      context_.view.column(subject).lasting.peek().outlasts(rival, all[2].incarnation)) {
    if (all[2].incarnation != 0) omit(all[2].incarnation, true);
    all[2] = all[1];
  } else {
    omit(rival, is_known || index != 2);
    if (index == 2) return nullptr;
  }
  if (index == 0) all[1] = all[0];
  all[index] = {.incarnation = incarnation,
                .events = proof,
                .sends = proof,
                .lost_reader = {},
                .holdings = {}};
  on_change(subject, kAnyChange, index == 0);
  return &all[index];
}

void Tables::merge(const Extract& extract) {
  const WorkerId subject = extract.subject;
  if (const LastingLives& told = extract.lasting; told.incarnations[0] != 0) {
    context_.view.column(subject).lasting.edit([&](LastingLives& lives) {
      for (std::size_t index = LastingLives::kCapacity; index-- != 0;)
        lives.note(told.incarnations[index], told.lived_ms[index]);
    });
  }
  if (std::tie(extract.newest, extract.newest_at) > std::tie(copy_.newest, copy_.newest_at) &&
      extract.newest != 0)
    std::tie(copy_.newest, copy_.newest_at) = std::tie(extract.newest, extract.newest_at);
  for (const Extract::Part& part : extract.parts) {
    const bool is_known = std::ranges::any_of(
        part.holdings, [&](const Holding& one) { return seen(one) > Seen::away; });
    if (part.best_event == 0) continue;
    Generation* generation = place(subject, part.incarnation, is_known);
    if (generation == nullptr) continue;
    const bool is_newest = generation == copy_.generations.data();
    const bool leads = is_newest && part.best_event > generation->best_event;
    generation->best_event = std::max(generation->best_event, part.best_event);
    if (part.successor > generation->successor) {
      generation->successor = part.successor;
      on_change(subject, kAnyChange, false);
    }
    take_ceilings(part.events, generation->events);
    take_ceilings(part.sends, generation->sends);
    for (const Holding& holding : part.holdings) {
      if (holding.worker != subject && enter(subject, *generation, holding))
        on_change(subject, is_newest ? WorkerId(holding.worker) : kAnyChange, leads);
    }
  }
  store(subject);
}

void Tables::extract_all(WorkerId subject, Extract& into) {
  into.start(subject);
  into.newest = copy_.newest;
  into.newest_at = copy_.newest_at;
  // The subject's own machine forgets these when it boots.
  into.lasting = context_.view.column(subject).lasting.copy();
  for (const Generation& generation : copy_.kept()) {
    Extract::Part& part = into.add_part(generation.incarnation);
    part.successor = generation.successor;
    part.best_event = generation.best_event;
    part.events = generation.events;
    part.sends = generation.sends;
    for (const Holding& holding : generation.listed()) part.add(holding);
    if (generation.lost_reader.incarnation != 0) part.add(generation.lost_reader);
  }
}

}  // namespace hearsay
