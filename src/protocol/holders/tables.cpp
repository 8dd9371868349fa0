#include "protocol/holders/tables.hpp"

namespace hearsay {
namespace {

void take_ceilings(const Proof& from, Proof& into) {
  if (from.capped_at(UINT64_MAX) >= into.capped_at(UINT64_MAX)) into.ceilings = from.ceilings;
}

void raise_to(const Holding& holding, std::uint64_t& events, std::uint64_t& sends) {
  events = std::max(events, holding.event);
  sends = std::max(sends, holding.send_count);
}

}  // namespace

Standings& Tables::load(WorkerId subject) {
  Seqlock<StoredStandings>& stored = context_.view.stored_standings(subject);
  if (stored.torn()) stored.edit([](StoredStandings& torn) { torn = {}; });
  context_.view.read_standings(subject, copy_);
  return copy_;
}

// Takes the seat of that earlier generation away, and those of any before it.
void Tables::unseat(WorkerId subject, std::size_t rank) {
  Seqlock<StoredStandings>& loser = context_.view.stored_standings(subject);
  loser.edit([&, was_torn = loser.torn()](StoredStandings& stored) {
    if (was_torn) stored = {};
    std::ranges::fill(std::span(stored.seats).subspan(rank), 0);
    const Omissions omitted{stored.earlier[rank] + 1, stored.earlier[rank]};
    stored.head.canvass.omissions.add(omitted);
    for_each_findings(subject, [&](Findings& next) { next.omissions.add(omitted); });
  });
  on_change(subject, kAnyChange, false);
}

// Seats are taken in turn, and each round takes what the last one spared. The first spares all that
// has a seat by right. This machine's workers go last: they have what no canvass could find again.
std::uint32_t Tables::take_seat(WorkerId subject, std::uint32_t other) {
  const std::size_t seats = earlier_seats(context_.view.column_count());
  const std::size_t ranks_by_right = seats >= 2 * context_.columns ? 2
                                     : seats > context_.columns    ? 1
                                                                   : 0;
  for (std::size_t tries = 0;; ++tries) {
    const auto index = static_cast<std::uint32_t>(next_seat_++ % seats);
    if (index + 1 == other) continue;
    std::uint32_t& tag =
        context_.view.earlier[index / EarlierPlace::kSeats].owners[index % EarlierPlace::kSeats];
    if (const WorkerId owner = tag - 1; owner < context_.columns) {
      const auto& held = context_.view.stored_standings(owner).peek().seats;
      const auto rank = static_cast<std::size_t>(std::ranges::find(held, index + 1) - held.begin());
      if (rank != held.size()) {
        const std::size_t rounds_spared =
            (rank < ranks_by_right ? 1 : 0) + (roster_.machine_of(owner) == context_.self ? 2 : 0);
        if (tries / seats < rounds_spared) continue;
        unseat(owner, rank);
      }
    }
    tag = subject + 1U;
    return index + 1;
  }
}

void Tables::store(WorkerId subject) {
  const auto& newest = copy_.generations[0];
  const auto earlier = std::span(copy_.generations).subspan(1);
  Seqlock<StoredStandings>& lock = context_.view.stored_standings(subject);
  auto seats = lock.peek().seats;
  for (std::size_t rank = 0; rank < seats.size() && earlier[rank].incarnation != 0; ++rank) {
    if (seats[rank] == 0) seats[rank] = take_seat(subject, seats[0]);
  }
  lock.edit([&](StoredStandings& stored) {
    stored.head = static_cast<const StandingsHead&>(copy_);
    stored.seats = seats;
    stored.newest = newest;
    stored.earlier[0] = std::max(stored.earlier[0], earlier[0].incarnation);
    if (seats[1] != 0) stored.earlier[1] = earlier[1].incarnation;
    for (std::size_t rank = 0; rank < seats.size() && seats[rank] != 0; ++rank)
      context_.view.seat(seats[rank] - 1) = earlier[rank];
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
  // An incarnation of a later stay may be on any machine.
  const WorkerEntry* entry = context_.fleet.worker(holding.worker);
  const bool is_there = entry != nullptr && entry->machine == life.machine &&
                        !context_.stays.is_outdated(*entry) &&
                        least_moves_of(holding.incarnation) <= entry->moves;
  // After a boot, nobody may be left to tell of its end.
  const std::uint64_t boot =
      life.machine == context_.self ? context_.identity.epoch : life.machine_epoch;
  if (!is_reported && (context_.stays.is_over(holding.worker, holding.incarnation) ||
                       (is_there && holding.incarnation < incarnation_of(entry->moves, boot)) ||
                       (life.phase == Phase::lost && holding.incarnation <= life.binding)))
    return Seen::ended;
  // A claim can overtake the word of its holder's start.
  if (!is_reported && roster_.is_heard(life.machine)) return Seen::living;
  // That word never comes from a machine that is lost.
  if (!sessions_.has_route(life.machine) && (is_reported || is_there)) return Seen::away;
  if (!is_reported) return Seen::overdue;
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  return context_.view.life(worker).has_stalled(threshold) ? Seen::away : Seen::overdue;
}

void Tables::raise_floors(WorkerId subject, Generation& generation, const Holding& lost) {
  raise_to(lost, generation.events.floor, generation.sends.floor);
  for_each_findings(subject, [&](Findings& next) {
    auto& [events, sends] = next.parts[copy_.index_of(generation)];
    raise_to(lost, events.floor, sends.floor);
  });
}

// The return of a machine that a canvass did not cover voids that canvass anyway.
void Tables::raise_away_floors(WorkerId subject, Generation& generation, const Holding& away) {
  const MachineId machine = roster_.machine_of(away.worker);
  if (covers_.has(copy_.canvass.clerk, machine))
    raise_to(away, generation.events.away_floor, generation.sends.away_floor);
  for_each_findings(subject, [&](Findings& next) {
    auto& [events, sends] = next.parts[copy_.index_of(generation)];
    if (context_.now - roster_.heard_at(machine) < kLongestCanvass)
      raise_to(away, events.away_floor, sends.away_floor);
  });
  copy_.canvass.has_dropped_away |=
      away.event > generation.events.floor || away.send_count > generation.sends.floor;
}

Ladder Tables::ladder(const Generation& generation, Measure value) const {
  Ladder ladder;
  for (const Holding& holding : generation.listed()) {
    if (value(holding) == 0 || seen(holding) != Seen::living) continue;
    ladder.rungs.insert(std::ranges::upper_bound(ladder.rungs, value(holding), std::greater{}),
                        value(holding));
  }
  return ladder;
}

unsigned Tables::outsiders(WorkerId subject, std::span<const Holding> holdings,
                           unsigned left_out) const {
  const MachineId home = roster_.machine_of(subject);
  MachineId first = home;
  unsigned found = 0;
  for (std::size_t index = 0; index < holdings.size(); ++index) {
    const Holding& holding = holdings[index];
    if ((left_out >> index & 1) != 0 || holding.worker >= context_.columns ||
        seen(holding) != Seen::living)
      continue;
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

std::uint64_t Tables::lost_send_count(const Generation& generation) const {
  const Holding& last = generation.lost_reader;
  return last.incarnation != 0 && seen(last) != Seen::living ? send_read(last) : 0;
}

bool Tables::note_lost(WorkerId subject, Generation& generation, const Holding& lost) {
  const Holding& last = generation.lost_reader;
  const bool is_back = last.incarnation != 0 && seen(last) == Seen::living;
  if (lost.send_count <= (is_back ? 0 : last.send_count)) return false;
  // It was all that showed that one.
  if (is_back && std::ranges::none_of(generation.listed(), [&](const Holding& one) {
        return one.worker == last.worker;
      })) {
    raise_floors(subject, generation, last);
  }
  generation.lost_reader = lost;
  return true;
}

// Returns the worker that has lost its place.
WorkerId Tables::evict(WorkerId subject, Generation& generation, Lineup& lineup) {
  const std::span<const Holding> all(lineup.data(), lineup.size());
  const unsigned outside = outsiders(subject, all);
  const unsigned needed = outside | ((1U << Ranking::kCapacity) - 1);
  // For an answer that leaves one of those out, as it does its asker.
  const unsigned spare = outsiders(subject, all, outside);
  const auto worth = [&](std::size_t index) {
    const Holding& one = lineup[index];
    const auto reads_later = [&](const Holding& other) {
      return other.send_count > one.send_count;
    };
    const bool is_named =
        (needed >> index & 1) != 0 ||
        (one.send_count != 0 &&
         std::cmp_less(std::ranges::count_if(lineup, reads_later), Ranking::kCapacity));
    return std::pair(seen(one), is_named ? 2U : spare >> index & 1);
  };
  std::size_t loser = lineup.size() - 1;
  auto least = worth(loser);
  for (std::size_t index = loser; index-- != 0;) {
    if (least == std::pair(Seen::living, 0U) && seen(lineup[index]) == Seen::living) continue;
    if (const auto its = worth(index); its < least) std::tie(loser, least) = std::pair(index, its);
  }
  const Holding lost = lineup[loser];
  lineup.erase(lineup.begin() + static_cast<std::ptrdiff_t>(loser));
  if (least.first != Seen::living) note_lost(subject, generation, lost);
  if (least.first == Seen::away) raise_away_floors(subject, generation, lost);
  if (least.first > Seen::away) raise_floors(subject, generation, lost);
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
  // A holding that gets no place still changes these, and subscribers must be told.
  const auto traces = [&] {
    return std::array{generation.lost_reader.send_count, generation.events.floor,
                      generation.sends.floor, generation.events.away_floor,
                      generation.sends.away_floor};
  };
  const auto before = traces();
  const bool is_placed =
      lineup.size() <= Generation::kPlaces || evict(subject, generation, lineup) != fresh.worker ||
      std::ranges::any_of(lineup, [&](const Holding& one) {
        return one.worker == fresh.worker && one.incarnation == fresh.incarnation;
      });
  std::ranges::copy(lineup, generation.holdings.begin());
  return is_placed || traces() != before;
}

void Tables::omit(WorkerId subject, Incarnation incarnation, bool is_known) {
  const Omissions omitted{incarnation + 1, is_known ? incarnation : 0};
  const Omissions before = copy_.canvass.omissions;
  copy_.canvass.omissions.add(omitted);
  if (copy_.canvass.omissions != before) on_change(subject, kAnyChange, false);
  for_each_findings(subject, [&](Findings& next) { next.omissions.add(omitted); });
}

Generation* Tables::place(WorkerId subject, Incarnation incarnation, bool is_known) {
  auto& all = copy_.generations;
  std::size_t index = 0;
  while (index != kGenerations - 1 && incarnation < all[index].incarnation) ++index;
  if (all[index].incarnation == incarnation) return &all[index];
  const auto floor = [&](const Omissions& omissions) {
    return incarnation < omissions.unsure_below ? kNoFloor : 0;
  };
  const Proof proof{{}, floor(copy_.canvass.omissions)};
  const auto push_down = [&](std::size_t from) {
    all[from + 1] = all[from];
    for_each_findings(subject, [&](Findings& next) { next.parts[from + 1] = next.parts[from]; });
  };
  // The last place goes to the new one, or to the one that it pushes down, only if that has lasted.
  const Incarnation rival = index == 2 ? incarnation : all[1].incarnation;
  if (all[2].incarnation == 0 ||
      context_.view.column(subject).lasting.peek().outlasts(rival, all[2].incarnation)) {
    if (all[2].incarnation != 0) omit(subject, all[2].incarnation, true);
    push_down(1);
  } else {
    omit(subject, rival, is_known || index != 2);
    if (index == 2) return nullptr;
  }
  if (index == 0) push_down(0);
  for_each_findings(subject, [&](Findings& next) {
    next.parts[index] = {{floor(next.omissions)}, {floor(next.omissions)}};
  });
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
  into.newest = std::max(copy_.newest, roster_.life(subject).incarnation);
  if (into.newest == copy_.newest) into.newest_at = copy_.newest_at;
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
