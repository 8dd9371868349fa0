// The part of `Holders` that lists this machine's claims again, for machines that lack them.
#include "protocol/holders/holders.hpp"

namespace hearsay {

bool Holders::list_standing(WorkerId subject, std::vector<HolderClaim>& claims) {
  tables_.settle(subject);
  bool names_any = false;
  for (const Generation& generation : tables_.of(subject)) {
    if (generation.incarnation == 0) break;
    for (const Holdings* holdings : {&generation.readers, &generation.holders}) {
      for (const Holding& held : *holdings) {
        if (held.incarnation == 0 || roster_.machine_of(held.worker) != context_.self) continue;
        names_any = true;
        const auto same = [&](const Holding& other) {
          return other.worker == held.worker && other.event == held.event &&
                 other.incarnation == held.incarnation;
        };
        if (roster_.is_alive(held.worker, held.incarnation) &&
            (holdings == &generation.readers || std::ranges::none_of(generation.readers, same))) {
          claims.push_back({subject, generation.incarnation, held});
        }
      }
    }
  }
  return names_any || has_reader_of_dropped(subject);
}

// A machine whose tables are not full takes a missing incarnation for one that nobody learnt of.
bool Holders::has_reader_of_dropped(WorkerId subject) const {
  const Standings& kept = tables_.of(subject);
  if (kept.back().incarnation == 0) return false;
  for (const auto& resident : residents_) {
    const Contact contact = resident->mailbox.contact(subject);
    for (const Reading& read : {contact.read.load(), contact.read_earlier.last.load(),
                                contact.read_earlier.before_last.load()}) {
      if (roster_.is_alive(resident->id, read.reader) &&
          read.mark.incarnation < kept[1].incarnation &&
          read.mark.incarnation != kept.back().incarnation)
        return true;
    }
  }
  return false;
}

void Holders::list_lost_readers(WorkerId subject, std::vector<HolderClaim>& claims) const {
  for (const Generation& generation : tables_.of(subject)) {
    const Holding& lost = generation.lost_reader;
    if (lists_lost_reader(subject, lost)) claims.push_back({subject, generation.incarnation, lost});
  }
}

// A worker that has moved stays a resident, and its new machine may never have heard of the loss.
bool Holders::lists_lost_reader(WorkerId subject, const Holding& lost) const {
  return lost.incarnation != 0 &&
         (residents_.find(lost.worker) != nullptr || residents_.find(subject) != nullptr);
}

// A machine that has all of this feed asks for no more of it, so a new entry must be announced.
void Holders::restate_new_lost_readers(WorkerId subject) {
  std::uint64_t sum = 0;
  for (const Generation& generation : tables_.of(subject)) {
    if (const Holding& lost = generation.lost_reader; lists_lost_reader(subject, lost))
      sum += generation.incarnation + lost.send_count;
  }
  if (std::exchange(lost_readers_listed_[subject], sum) != sum && sum != 0) restate_later(subject);
}

void Holders::list_past_lives(WorkerId subject, std::vector<HolderClaim>& claims) const {
  // All their holders may be lost. A machine that never heard of the second would keep an earlier
  // one, and one that never saw a loss would take whoever is left for the best.
  for (const Generation& earlier : std::span(tables_.of(subject)).subspan(1)) {
    if (earlier.incarnation == 0) break;
    Holding holding{earlier.incarnation, earlier.best_event, earlier.lost_floor, subject};
    holding.set_since(kLongAgo);
    claims.push_back({subject, earlier.incarnation, holding});
  }
  const LastingLives& lasting = context_.view.column(subject).lasting.peek();
  for (std::size_t place = 0; place < LastingLives::kCapacity; ++place) {
    const Incarnation past = lasting.incarnations[place];
    if (past == 0 || roster_.is_alive(subject, past)) continue;
    const Time now_ms = context_.now / kMillisecond;
    claims.push_back({subject, past, {past, 0, lasting.lived_ms[place], subject, now_ms}});
  }
}

void Holders::list_own_ages(std::vector<HolderClaim>& claims) const {
  for (const auto& resident : residents_) {
    const Stamp best = tables_.best(resident->id);
    if (!best.known()) continue;
    Holding holding{best.incarnation, best.event, 0, resident->id};
    holding.set_since(tables_.learnt_at(resident->id));
    claims.push_back({resident->id, best.incarnation, holding});
  }
}

}  // namespace hearsay
