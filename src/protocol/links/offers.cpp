#include "protocol/links/offers.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

// Tags this close are taken for one agent's. Two agents' are so once in 2^26 restarts.
constexpr EditionTag kTagWindow = 64;
constexpr Time kAnswerPatience = 50 * kMillisecond;

}  // namespace

EditionTag tag_of(const Identity& agent, std::uint64_t sequence) {
  return std::max(static_cast<EditionTag>(XXH3_64bits(&agent, sizeof agent) + sequence), 1U);
}

OfferBook& Offers::book_of(Link& link) const {
  OfferBook& book = link.*kind_.book;
  if (!std::exchange(book.is_begun, true)) book.untold = held_;
  return book;
}

bool Offers::matches(MachineId machine, EditionTag offer) const {
  return held_.has(machine) && tags_[machine] - offer < kTagWindow;
}

void Offers::note_edition(MachineId machine, EditionTag tag) {
  const bool is_same_agent = tag - std::exchange(entry_for(tags_, machine), tag) < kTagWindow;
  held_.add(machine);
  links_.for_each_open([&](Link& link) {
    OfferBook& book = book_of(link);
    book.untold.add(machine);
    if (is_same_agent && !book.unmatched.has(machine)) return;
    if (machine >= book.offered.size() || book.offered[machine] == 0) return;
    if (!matches(machine, book.offered[machine])) return book.unmatched.add(machine);
    book.unmatched.remove(machine);
    book.to_ask.remove(machine);
  });
}

void Offers::note_arrival(Link& link, MachineId machine) const {
  OfferBook& book = book_of(link);
  if (book.asked.has(machine)) book.awaited_since = context_.now;
  book.asked.remove(machine);
  book.to_ask.remove(machine);
}

std::size_t Offers::put_offers(Link& link, const MachineBits* machines) {
  OfferBook& book = book_of(link);
  chosen_ = book.untold;
  if (machines != nullptr) chosen_ &= *machines;
  machines != nullptr ? void(book.untold -= chosen_) : book.untold.clear();
  if (chosen_.empty()) return 0;
  book.told.resize(tags_.size());
  return put_record(link.control, kind_.offers, [&] {
    chosen_.put(link.control);
    RunWriter steps(link.control);
    chosen_.for_each([&](MachineId machine) {
      steps.add(tags_[machine] - std::exchange(book.told[machine], tags_[machine]));
    });
    steps.finish();
  });
}

bool Offers::on_offers(Link& link, Reader& in) const {
  OfferBook& book = book_of(link);
  const MachineBits machines = MachineBits::take(in);
  RunReader steps(in);
  book.unmatched -= machines;
  book.to_ask -= machines;
  machines.for_each([&](MachineId machine) {
    entry_for(book.offered, machine) += steps.next();
    if (matches(machine, book.offered[machine])) return;
    book.unmatched.add(machine);
    book.to_ask.add(machine);
  });
  return !book.to_ask.empty();
}

void Offers::ask(const std::function<bool(MachineId)>& is_wanted) {
  const auto is_held_up = [&](Link& link) {
    const Time patience =
        context_.policy.claims.period(kAnswerPatience) + 2 * link.health.answer_time();
    return !book_of(link).asked.empty() && context_.now - book_of(link).awaited_since > patience;
  };
  awaited_.clear();
  for (Link* link : links_.neighbours()) {
    if (!is_held_up(*link)) awaited_ |= book_of(*link).asked;
    if (!book_of(*link).owed.empty()) link->send_by(context_.now);
  }
  for (Link* link : links_.neighbours()) {
    OfferBook& book = book_of(*link);
    ((chosen_ = book.to_ask) -= awaited_) -= book.asked;
    chosen_.for_each([&](MachineId machine) {
      if (!is_wanted(machine)) chosen_.remove(machine);
    });
    if (chosen_.empty()) continue;
    if (book.asked.empty()) book.awaited_since = context_.now;
    book.asked |= chosen_;
    if (!is_held_up(*link)) awaited_ |= chosen_;
    put_record(link->control, kind_.asks, [&] { chosen_.put(link->control); });
    link->send_by(context_.now);
  }
}

void Offers::on_asks(Link& link, Reader& in) const {
  book_of(link).owed |= MachineBits::take(in);
  link.send_by(context_.now);
}

void Offers::answer(Link& link, const std::function<void(MachineId)>& put) const {
  MachineBits& owed = book_of(link).owed;
  owed.for_each([&](MachineId machine) {
    // The other half is for bulletins.
    if (link.control.size() > link.control_limit / 2) return;
    owed.remove(machine);
    if (held_.has(machine)) put(machine);
  });
  if (owed.empty()) owed.clear();
}

}  // namespace hearsay
