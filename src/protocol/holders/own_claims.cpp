#include "protocol/holders/own_claims.hpp"

namespace hearsay {
namespace {

// Returns whether the block is in use.
bool allocate_superseded(const Context& context, std::size_t block) {
  BlockUse& use = context.view.header->superseded_blocks[block];
  if (use == BlockUse::unwritten &&
      context.host.allocate(std::as_writable_bytes(std::span(context.view.superseded[block]))))
    use = BlockUse::in_use;
  return use == BlockUse::in_use;
}

void expect_cell(const Resident& resident, WorkerId subject) {
  const Row& row = resident.row.row();
  if (subject / kBlockCells >= row.blocks()) return;
  prefetch_line(&row.lows(subject / kBlockCells).cells[subject % kBlockCells]);
  prefetch_line(&row.highs(subject / kBlockCells));
}

// Whether its readings can add nothing to an answer, alive or not, until another letter comes.
bool is_outranked(const Port& queue, const CanvassQuestion& question) {
  const auto is_below = [&](Incarnation about, std::uint64_t event, std::uint64_t send_count) {
    const auto bar = std::ranges::find(question.bars, about, &Bar::incarnation);
    return about == 0 || (bar != question.bars.end() && !bar->is_narrow && event <= bar->event &&
                          send_count <= bar->send_count);
  };
  const Contact contact = queue.mailbox.contact(question.subject);
  const Reading read = contact.read.load();
  if (read.mark < contact.accepted.load().mark) return false;
  if (read.reader == 0) return true;
  bool is_so = is_below(read.mark.incarnation, read.event, read.send_count);
  std::array earlier = contact.read_earlier.load(queue.track());
  for (EarlierReading& one : earlier) {
    is_so &= is_below(one.of.incarnation, one.event, one.send_count);
    if (one.reader != queue.permit().incarnation) one = {};
  }
  for_each_dropped(read.mark.incarnation, earlier[0].of, earlier[1].of,
                   [&](Incarnation, Incarnation) { is_so = false; });
  return is_so;
}

}  // namespace

OwnClaims::OwnClaims(Context& context, const Roster& roster, const Residents& residents)
    : context_(context), roster_(roster), residents_(residents) {
  context.on_superseded = std::bind_front(&OwnClaims::note_superseded, this);
  // So that restarts take no more of a small fleet's run folder.
  allocate_superseded(context, 0);
}

void OwnClaims::date(WorkerId subject, Stamp stamp, Time made_after) {
  if (Dating& dating = datings_[subject]; stamp > dating.stamp) dating = {stamp, made_after};
}

// If they found no room, or an agent died while it changed them, all that is below the rows'
// incarnations is forgotten.
SupersededPlaces OwnClaims::superseded(WorkerId subject) const {
  const BlockUse use = context_.view.header->superseded_blocks[subject / kBlockCells];
  if (use == BlockUse::unwritten) return {};
  const auto& stored = context_.view.superseded[subject / kBlockCells][subject % kBlockCells];
  if (use == BlockUse::in_use && !stored.torn()) return stored.peek();
  Superseded newest{};
  for (const auto& resident : residents_) {
    newest.of.incarnation =
        std::max(newest.of.incarnation, resident->row.latest().get(subject).incarnation);
  }
  return {newest, newest};
}

void OwnClaims::note_superseded(const Row& row, WorkerId subject, Stamp stamp) {
  const auto owner =
      std::ranges::find_if(residents_, [&](const auto& one) { return &one->row.latest() == &row; });
  const Resident* knower = owner != residents_.end() ? owner->get() : nullptr;
  if (knower != nullptr && knower->id == subject) return;
  SupersededPlaces places = superseded(subject);
  remember(knower, subject, stamp, places);
  SupersededBlock& block = context_.view.superseded[subject / kBlockCells];
  BlockUse& use = context_.view.header->superseded_blocks[subject / kBlockCells];
  if (!allocate_superseded(context_, subject / kBlockCells)) use = BlockUse::found_no_room;
  if (use == BlockUse::in_use)
    block[subject % kBlockCells].edit([&](SupersededPlaces& stored) { stored = places; });
}

// `knower` is null if no listed worker has the row.
void OwnClaims::remember(const Resident* knower, WorkerId subject, Stamp stamp,
                         SupersededPlaces& places) const {
  if (stamp.incarnation > places[0].of.incarnation) {
    make_way(places, context_.view.column(subject).lasting.peek());
    places[0].of = {stamp.incarnation};
  }
  // Workers do not all pass through the same incarnations.
  Remembered& older = places[1].of;
  if (stamp.incarnation < places[0].of.incarnation && !older.is_used()) older = {stamp.incarnation};
  Superseded& place = places[stamp.incarnation == places[0].of.incarnation ? 0 : 1];
  if (stamp.incarnation != place.of.incarnation) {
    if (stamp.incarnation > older.incarnation)
      older.dropped_from = std::min(older.dropped_from - 1, stamp.incarnation - 1) + 1;
    return;
  }
  const auto worth = [&](const Superseded::Knower& one) {
    const Resident* resident = one.event != 0 ? residents_.find(one.worker) : nullptr;
    const bool runs = resident != nullptr &&
                      static_cast<std::uint32_t>(resident->permit().incarnation) == one.life;
    return runs ? one.event : 0;
  };
  if (knower == nullptr) {
    place.floor = std::max(place.floor, stamp.event);
    return;
  }
  Superseded::Knower& least = *std::ranges::min_element(place.best, {}, worth);
  place.floor = std::max(place.floor, std::min(worth(least), stamp.event));
  if (stamp.event > worth(least)) {
    least = {.event = stamp.event,
             .worker = knower->id,
             .life = static_cast<std::uint32_t>(knower->permit().incarnation)};
  }
}

// Appends the worker's claims, one for each incarnation of it and of the subject, and its lapses.
void OwnClaims::gather(const Resident& resident, WorkerId subject, bool skips_outranked) {
  const Stamp known = resident.row.row().get(subject);
  if (!known.known() || resident.id == subject) return;
  const Incarnation life = resident.permit().incarnation;
  const bool is_alive = roster_.is_alive(resident.id, life);
  const bool is_away = !is_alive && roster_.life(resident.id).phase == Phase::running &&
                       !roster_.is_retired(resident.id);
  const Dating* dating = datings_.find(subject);
  const std::size_t first = claims_.size();
  const auto add = [&](Incarnation holder, Stamp stamp, std::uint64_t send_count) {
    const bool is_lost = !is_alive || holder != life;
    const bool may_return = is_away && holder == life;
    if (holder == 0 || !stamp.known() || stamp.event == 0 || stamp > known ||
        (is_lost && !may_return && send_count == 0))
      return;
    for (OwnClaim& claim : std::span(claims_).subspan(first)) {
      if (claim.about != stamp.incarnation || claim.holding.incarnation != holder) continue;
      claim.holding.send_count = std::max(claim.holding.send_count, send_count);
      return;
    }
    claims_.push_back(
        {stamp.incarnation, {holder, stamp.event, send_count, resident.id}, is_lost, may_return});
    claims_.back().holding.reuses = context_.view.owner(resident.id).reuses_at(holder);
    if (dating != nullptr && dating->stamp.incarnation == stamp.incarnation &&
        dating->stamp <= stamp)
      claims_.back().holding.set_since(dating->made_after);
  };
  add(life, known, 0);
  for (const Superseded& place : superseded_) {
    for (const Superseded::Knower& knower : place.best) {
      if (knower.worker == resident.id && knower.life == static_cast<std::uint32_t>(life))
        add(life, {place.of.incarnation, knower.event}, 0);
    }
  }
  const auto add_readings = [&](const Port& queue) {
    const Contact contact = queue.mailbox.contact(subject);
    // The worker stores these in the other order, so none is missed on its way down.
    const Reading read = contact.read.load();
    if (read.reader == 0) {
      if (is_alive && roster_.is_retired(subject) && queue.contacts.is_forgotten(subject))
        lapses_.push_back({1, known.incarnation + 1, true});
      return;
    }
    add(read.reader, {read.mark.incarnation, read.event}, read.send_count);
    std::array earlier = contact.read_earlier.load(queue.track());
    for (EarlierReading& one : earlier) {
      add(one.reader, {one.of.incarnation, one.event}, one.send_count);
      if (!is_alive || one.reader != life) one = {};
    }
    for_each_dropped(read.mark.incarnation, earlier[0].of, earlier[1].of,
                     [&](Incarnation from, Incarnation below) {
                       lapses_.push_back({from, below, true});
                     });
  };
  for (const Port* queue : resident.queues()) {
    if (!skips_outranked || !queue->inbox.is_outranked(subject)) add_readings(*queue);
  }
}

void OwnClaims::claim(const Resident& resident, WorkerId subject, Extract& into) {
  claims_.clear();
  lapses_.clear();
  superseded_ = superseded(subject);
  gather(resident, subject);
  into.start(subject);
  for (const OwnClaim& claim : claims_) {
    // No proof rests on a claim, so what has no room is left to a canvass.
    if (into.parts.size() == Extract::kMostParts) return;
    if (!claim.is_lost || claim.holding.send_count != 0)
      into.add_part(claim.about).add(claim.holding);
  }
}

void OwnClaims::choose(const Bar& bar, Extract& into) {
  Extract::Part& part = into.add_part(bar.incarnation);
  Holding lost{.send_count = bar.lost_send_count};
  Holding best;
  chosen_.clear();
  for (const auto& [about, holding, is_lost, may_return] : claims_) {
    if (about != bar.incarnation) continue;
    if (may_return) {
      part.events.away_floor = std::max(part.events.away_floor, holding.event);
      part.sends.away_floor = std::max(part.sends.away_floor, holding.send_count);
    }
    if (is_lost) {
      if (holding.send_count > lost.send_count) lost = holding;
    } else if (holding.event > bar.event || holding.send_count > bar.send_count) {
      chosen_.push_back(holding);
    } else if (holding.beats(best)) {
      best = holding;
    }
  }
  if (lost.incarnation != 0) part.add(lost);
  if (chosen_.empty() && bar.is_narrow && best.incarnation != 0) part.add(best);
  std::span rest(chosen_);
  const auto take_best = [&](auto is_better) {
    const std::size_t count = std::min(rest.size(), Ranking::kCapacity);
    std::ranges::partial_sort(rest, rest.begin() + static_cast<std::ptrdiff_t>(count), is_better);
    for (const Holding& holding : rest.first(count)) part.add(holding);
    rest = rest.subspan(count);
  };
  take_best([](const Holding& a, const Holding& b) { return a.beats(b); });
  take_best([](const Holding& a, const Holding& b) {
    return a.send_count != b.send_count ? a.send_count > b.send_count : a.beats(b);
  });
  for (const Holding& holding : rest) {
    part.events.floor = std::max(part.events.floor, holding.event);
    part.sends.floor = std::max(part.sends.floor, holding.send_count);
  }
  for (const Superseded& place : superseded_) {
    if (place.of.incarnation == bar.incarnation)
      part.events.floor = std::max(part.events.floor, place.floor);
  }
  for (const auto& [from, below, is_of_reading] : lapses_) {
    if (from <= bar.incarnation && bar.incarnation < below)
      (is_of_reading ? part.sends : part.events).floor = kNoFloor;
  }
  // So that an incarnation of which only silent workers know gets a place for its floors.
  if (bar.event == 0 && part.holdings.empty()) part.best_event = part.events.away_floor;
  if (part.holdings.empty() && std::max(part.events.floor, part.events.away_floor) <= bar.event &&
      std::max(part.sends.floor, part.sends.away_floor) <= bar.send_count)
    into.parts.pop_back();
}

// Each worker's memory is far from the others', so each step is taken for all before the next.
void OwnClaims::gather_from_all(WorkerId subject) {
  for (const auto& resident : residents_) {
    resident->ordinary.contacts.expect_slot(subject);
    expect_cell(*resident, subject);
  }
  for (const auto& resident : residents_) resident->mailbox.expect_readings(subject);
  for (const auto& resident : residents_) gather(*resident, subject);
}

// Returns whether none has fallen, or gone. A narrow bar also asks for what is below it.
bool OwnClaims::raise_heights(const CanvassQuestion& question) {
  std::array<Height, kGenerations>& heights = heights_[question.subject];
  const bool have_risen = std::ranges::all_of(heights, [&](const Height& last) {
    const auto bar = std::ranges::find(question.bars, last.incarnation, &Bar::incarnation);
    return last.incarnation == 0 ||
           (bar != question.bars.end() && !bar->is_narrow && bar->event >= last.event &&
            bar->send_count >= last.send_count);
  });
  heights = {};
  std::ranges::transform(question.bars, heights.begin(), [](const Bar& bar) {
    return Height{bar.incarnation, bar.event, bar.send_count};
  });
  return have_risen;
}

// Whether its row, or what that has superseded, may give a claim that the question asks for.
bool OwnClaims::is_known_above(const Resident& resident, const CanvassQuestion& question) const {
  const Stamp known = resident.row.row().get(question.subject);
  const auto bar = std::ranges::find(question.bars, known.incarnation, &Bar::incarnation);
  if (bar == question.bars.end() || bar->is_narrow || known.event > bar->event) return true;
  return std::ranges::any_of(superseded_, [&](const Superseded& place) {
    return place.of.incarnation != 0 && std::ranges::any_of(place.best, [&](const auto& knower) {
             return knower.worker == resident.id;
           });
  });
}

// A look at a contact is several misses, and few workers have read anything since the last
// question.
void OwnClaims::gather_above(const CanvassQuestion& question) {
  const WorkerId subject = question.subject;
  const bool have_risen = raise_heights(question);
  readers_.clear();
  for (const auto& resident : residents_) {
    expect_cell(*resident, subject);
    for (Port* queue : resident->queues()) {
      if (!have_risen) queue->inbox.set_outranked(subject, false);
      if (queue->inbox.is_outranked(subject)) continue;
      queue->contacts.expect_slot(subject);
      readers_.push_back(queue);
    }
  }
  for (const Port* queue : readers_) queue->mailbox.expect_readings(subject);
  for (Port* queue : readers_) queue->inbox.set_outranked(subject, is_outranked(*queue, question));
  const auto has_readings = [&](const Port* queue) { return !queue->inbox.is_outranked(subject); };
  for (const auto& resident : residents_) {
    if (std::ranges::any_of(resident->queues(), has_readings) ||
        is_known_above(*resident, question))
      gather(*resident, subject, true);
  }
}

void OwnClaims::answer(const CanvassQuestion& question, Extract& into) {
  const WorkerId subject = question.subject;
  claims_.clear();
  lapses_.clear();
  superseded_ = superseded(subject);
  if (residents_.size() > context_.tuning.answers.most_workers_read_whole && !question.is_first &&
      !roster_.is_retired(subject)) {
    gather_above(question);
  } else {
    gather_from_all(subject);
  }
  into.start(subject, Extract::Kind::answer);
  Omissions& omissions = into.canvass.omissions;
  const auto is_asked = [&](Incarnation one) {
    return std::ranges::count(question.bars, one, &Bar::incarnation) != 0;
  };
  const SupersededPlaces& places = superseded_;
  for_each_dropped(0, places[0].of, places[1].of, [&](Incarnation from, Incarnation below) {
    lapses_.push_back({from, below});
  });
  for (const Superseded& place : places) {
    if (place.floor != 0 && !is_asked(place.of.incarnation))
      omissions.add({place.of.incarnation + 1});
  }
  for (const Lapse& lapse : lapses_) omissions.add({lapse.below});
  for (const Bar& bar : question.bars) choose(bar, into);
  // Then those that the asker has not heard of, the newest first.
  for (Incarnation below = ~Incarnation{0};;) {
    Incarnation next = 0;
    for (const OwnClaim& claim : claims_) {
      if (claim.about < below && claim.about > next && !is_asked(claim.about)) next = claim.about;
    }
    if (next == 0) return;
    if (into.parts.size() == Extract::kMostParts) return omissions.add({next + 1, next});
    choose({.incarnation = below = next}, into);
  }
}

}  // namespace hearsay
