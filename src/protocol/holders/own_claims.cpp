#include "protocol/holders/own_claims.hpp"

namespace hearsay {

void OwnClaims::date(WorkerId subject, Stamp stamp, Time left_at) {
  if (Dating& dating = datings_[subject]; stamp > dating.stamp) dating = {stamp, left_at};
}

void OwnClaims::note_superseded(const Row& row, WorkerId subject, Stamp stamp) {
  const auto owner =
      std::ranges::find_if(residents_, [&](const auto& one) { return &one->row.latest() == &row; });
  // An agent that starts takes in its workers' queries before it has listed them.
  if (owner == residents_.end() || (*owner)->id == subject) return;
  std::array<Superseded, 2>& places = superseded_[subject];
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
  Superseded::Knower& least = *std::ranges::min_element(place.best, {}, worth);
  place.floor = std::max(place.floor, std::min(worth(least), stamp.event));
  if (stamp.event > worth(least)) {
    least = {stamp.event, static_cast<std::uint32_t>((*owner)->permit().incarnation),
             static_cast<std::uint16_t>((*owner)->id)};
  }
}

// Appends the worker's claims, one for each incarnation of it and of the subject, and its lapses.
void OwnClaims::gather(const Resident& resident, WorkerId subject) {
  const Stamp known = resident.row.row().get(subject);
  if (!known.known() || resident.id == subject) return;
  const Incarnation life = resident.permit().incarnation;
  const bool is_alive = roster_.is_alive(resident.id, life);
  const Dating* dating = datings_.find(subject);
  const std::size_t first = claims_.size();
  const auto add = [&](Incarnation holder, Stamp stamp, std::uint64_t send_count) {
    const bool is_lost = !is_alive || holder != life;
    if (holder == 0 || !stamp.known() || stamp.event == 0 || stamp > known ||
        (is_lost && send_count == 0))
      return;
    for (OwnClaim& claim : std::span(claims_).subspan(first)) {
      if (claim.about != stamp.incarnation || claim.holding.incarnation != holder) continue;
      claim.holding.send_count = std::max(claim.holding.send_count, send_count);
      return;
    }
    claims_.push_back({stamp.incarnation, {holder, stamp.event, send_count, resident.id}, is_lost});
    if (dating != nullptr && dating->stamp.incarnation == stamp.incarnation &&
        dating->stamp <= stamp)
      claims_.back().holding.set_since(dating->left_at);
  };
  add(life, known, 0);
  if (const auto* places = superseded_.find(subject)) {
    for (const Superseded& place : *places) {
      for (const Superseded::Knower& knower : place.best) {
        if (knower.worker == resident.id && knower.life == static_cast<std::uint32_t>(life))
          add(life, {place.of.incarnation, knower.event}, 0);
      }
    }
  }
  const Contact contact = resident.mailbox.contact(subject);
  // The worker stores these in the other order, so none is missed on its way down.
  const Reading read = contact.read.load();
  if (read.reader == 0) {
    if (is_alive && roster_.is_retired(subject) && resident.ordinary.contacts.is_forgotten(subject))
      lapses_.push_back({1, known.incarnation + 1, true});
    return;
  }
  add(read.reader, {read.mark.incarnation, read.event}, read.send_count);
  std::array earlier{contact.read_earlier.last.load(), contact.read_earlier.before_last.load()};
  for (EarlierReading& one : earlier) {
    add(one.reader, {one.of.incarnation, one.event}, one.send_count);
    if (!is_alive || one.reader != life) one = {};
  }
  for_each_dropped(read.mark.incarnation, earlier[0].of, earlier[1].of,
                   [&](Incarnation from, Incarnation below) {
                     lapses_.push_back({from, below, true});
                   });
}

void OwnClaims::claim(const Resident& resident, WorkerId subject, Extract& into) {
  claims_.clear();
  lapses_.clear();
  gather(resident, subject);
  into.start(subject);
  for (const OwnClaim& claim : claims_) into.add_part(claim.about).add(claim.holding);
}

void OwnClaims::choose(WorkerId subject, const Bar& bar, Extract& into) {
  Extract::Part& part = into.add_part(bar.incarnation);
  Holding lost{.send_count = bar.lost_send_count};
  Holding best;
  chosen_.clear();
  for (const auto& [about, holding, is_lost] : claims_) {
    if (about != bar.incarnation) continue;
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
  if (const auto* places = superseded_.find(subject)) {
    for (const Superseded& place : *places) {
      if (place.of.incarnation == bar.incarnation)
        part.events.floor = std::max(part.events.floor, place.floor);
    }
  }
  for (const auto& [from, below, is_of_reading] : lapses_) {
    if (from <= bar.incarnation && bar.incarnation < below)
      (is_of_reading ? part.sends : part.events).floor = kNoFloor;
  }
  if (part.holdings.empty() && part.events.floor <= bar.event && part.sends.floor <= bar.send_count)
    into.parts.pop_back();
}

void OwnClaims::answer(const CanvassQuestion& question, Extract& into) {
  const WorkerId subject = question.subject;
  claims_.clear();
  lapses_.clear();
  for (const auto& resident : residents_) resident->mailbox.expect_readings(subject);
  for (const auto& resident : residents_) gather(*resident, subject);
  into.start(subject, Extract::Kind::answer);
  Omissions& omissions = into.canvass.omissions;
  const auto is_asked = [&](Incarnation one) {
    return std::ranges::count(question.bars, one, &Bar::incarnation) != 0;
  };
  if (const auto* places = superseded_.find(subject)) {
    for_each_dropped(0, (*places)[0].of, (*places)[1].of, [&](Incarnation from, Incarnation below) {
      lapses_.push_back({from, below});
    });
    for (const Superseded& place : *places) {
      if (place.floor != 0 && !is_asked(place.of.incarnation))
        omissions.add({place.of.incarnation + 1});
    }
  }
  for (const Lapse& lapse : lapses_) omissions.add({lapse.below});
  for (const Bar& bar : question.bars) choose(subject, bar, into);
  // Then those that the asker has not heard of, the newest first.
  for (Incarnation below = ~Incarnation{0};;) {
    Incarnation next = 0;
    for (const OwnClaim& claim : claims_) {
      if (claim.about < below && claim.about > next && !is_asked(claim.about)) next = claim.about;
    }
    if (next == 0) return;
    if (into.parts.size() == Extract::kMostParts) return omissions.add({next + 1, next});
    choose(subject, {.incarnation = below = next}, into);
  }
}

}  // namespace hearsay
