#include "protocol/state/state_wire.hpp"

namespace hearsay {
namespace {

template <class Enum>
Enum take_up_to(Reader& in, Enum last) {
  return static_cast<Enum>(in.below(static_cast<std::uint64_t>(last) + 1));
}

std::uint32_t take_length(Reader& in, const StateGeometry& geometry) {
  return in.below<std::uint32_t>(std::uint64_t{geometry.max_state_bytes} + 1);
}

EntryNumber take_term(Reader& in) { return in.below(SetMark::kTermLimit); }

void put_stock(Buffer& out, const Stock& stock) {
  put_machine_life(out, stock.life);
  out.varint(static_cast<std::uint64_t>(stock.standing));
  out.varint(stock.versions.count);
  for (const Stock::Version& version : stock.versions.span()) {
    put_stamp(out, version.stamp);
    out.varint(version.synced_event);
    out.varint(version.length);
    out.byte((version.has_synced ? 1U : 0U) | (version.is_available ? 2U : 0U) |
             (version.is_head ? 4U : 0U) | (version.lacks_pages ? 8U : 0U) |
             (version.outlives_earlier ? 16U : 0U));
  }
}

Stock take_stock(Reader& in, const StateGeometry& geometry) {
  Stock stock{take_machine_life(in), take_up_to(in, Stock::Standing::open)};
  for (std::size_t left = in.below(kKeptIncarnations + 1); left != 0; --left) {
    Stock::Version version{take_stamp(in), in.varint(), take_length(in, geometry)};
    const unsigned bits = in.byte();
    version.has_synced = (bits & 1) != 0;
    version.is_available = (bits & 2) != 0;
    version.is_head = (bits & 4) != 0;
    version.lacks_pages = (bits & 8) != 0;
    version.outlives_earlier = (bits & 16) != 0;
    if (!version.stamp.known()) in.fail();
    stock.versions.push(version);
  }
  return stock;
}

}  // namespace

void Offer::put(Buffer& out) const {
  out.varint(subject);
  out.varint(term);
  put_stamp(out, stamp);
  out.fixed(asked_at);
}

Offer Offer::take(Reader& in) {
  return {take_worker(in), take_term(in), take_stamp(in), take_time(in)};
}

void Receipt::put(Buffer& out) const {
  offer.put(out);
  out.byte(has_any ? 1 : 0);
  out.varint(static_cast<std::uint64_t>(compliance));
  put_machine_life(out, life);
}

Receipt Receipt::take(Reader& in) {
  return {Offer::take(in), in.byte() != 0, take_up_to(in, Compliance::outdated),
          take_machine_life(in)};
}

bool Sightings::add(const Sighting& fresh) {
  std::size_t place = 0;
  while (place < count && items[place].stamp.incarnation > fresh.stamp.incarnation) ++place;
  if (place == items.size() || (place < count && items[place].stamp >= fresh.stamp)) return false;
  if (place == count || items[place].stamp.incarnation != fresh.stamp.incarnation) {
    push({});
    for (std::size_t later = count - 1; later > place; --later) items[later] = items[later - 1];
  }
  items[place] = fresh;
  return true;
}

Sighting Sightings::of(Incarnation incarnation) const {
  for (const Sighting& one : span()) {
    if (incarnation == 0 || one.stamp.incarnation == incarnation) return one;
  }
  return {};
}

bool Sightings::cover(const Sightings& those) const {
  Sightings all = *this;
  return std::ranges::none_of(those.span(), [&](const Sighting& one) { return all.add(one); });
}

void StateQuestion::put(Buffer& out) const {
  out.varint(number);
  out.varint(subject);
  out.varint(term);
  out.varint(static_cast<std::uint64_t>(purpose));
  out.byte(is_repeat ? 1 : 0);
  out.varint(incarnation);
  out.varint(most_bytes);
  out.varint(goals.count);
  for (const Sighting& goal : goals.span()) {
    put_stamp(out, goal.stamp);
    out.varint(goal.length);
    out.varint(goal.machine);
  }
  out.fixed(owner);
}

StateQuestion StateQuestion::take(Reader& in, const StateGeometry& geometry) {
  StateQuestion question{.number = in.varint(),
                         .subject = take_worker(in),
                         .term = take_term(in),
                         .purpose = take_up_to(in, Purpose::take),
                         .is_repeat = in.byte() != 0,
                         .incarnation = in.varint(),
                         .most_bytes = in.varint()};
  for (std::size_t left = in.below(kKeptIncarnations + 1); left != 0; --left) {
    const Sighting goal{take_stamp(in), take_length(in, geometry), take_machine(in)};
    if (!goal.stamp.known()) in.fail();
    question.goals.add(goal);
  }
  question.owner = in.fixed<Owner>();
  return question;
}

void StateAnswer::put(Buffer& out) const {
  out.varint(number);
  out.varint(static_cast<std::uint64_t>(compliance));
  put_stock(out, stock);
  put_stamp(out, stamp);
  put_stamp(out, newer);
  put_stamp(out, last);
  out.varint(length);
  out.byte(kind.bits());
  out.append(bytes);
}

StateAnswer StateAnswer::take(Reader& in, const StateGeometry& geometry) {
  return {.number = in.varint(),
          .compliance = take_up_to(in, Compliance::outdated),
          .stock = take_stock(in, geometry),
          .stamp = take_stamp(in),
          .newer = take_stamp(in),
          .last = take_stamp(in),
          .length = take_length(in, geometry),
          .kind = VersionKind::of(in.byte()),
          .bytes = in.take(in.rest().size())};
}

}  // namespace hearsay
