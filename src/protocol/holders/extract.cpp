#include "protocol/holders/extract.hpp"

#include "protocol/gossip/bulletin_part.hpp"

namespace hearsay {
namespace {

constexpr unsigned kExtractKinds = 5;
constexpr unsigned kHasNewest = 8;
constexpr unsigned kHasLasting = 16;
constexpr unsigned kWasHeard = 32;

// 0 for one that is not known, and 1 for the end of time.
void put_instant(Time instant, Time now, Buffer& out) {
  if (instant == kEndOfTime || is_unknown(instant))
    return out.varint(instant == kEndOfTime ? 1 : 0);
  put_age(out, std::max<Time>(now - instant, 0) + 2 * kMillisecond);
}

Time take_instant(Time written_at, Reader& in) {
  const Time age = take_age(in);
  if (age == kMillisecond) return kEndOfTime;
  return age == 0 ? kLongAgo : std::max(written_at - (age - 2 * kMillisecond), kLongAgo);
}

Time take_past(Time written_at, Reader& in) {
  return std::min(take_instant(written_at, in), written_at);
}

void put_proof(const Proof& proof, Time now, Buffer& out) {
  out.varint(proof.floor + 1);
  out.varint(proof.away_floor > proof.floor ? proof.away_floor : 0);
  for (const Ceiling& ceiling : proof.ceilings) {
    put_instant(ceiling.at, now, out);
    if (!is_unknown(ceiling.at)) out.varint(ceiling.value);
  }
}

void take_proof(Time written_at, Reader& in, Proof& proof) {
  proof.floor = in.varint() - 1;
  proof.away_floor = in.varint();
  for (Ceiling& ceiling : proof.ceilings) {
    const bool is_given = Reader(in.rest()).varint() != 0;
    ceiling.at = take_instant(written_at, in);
    if (is_given) ceiling.value = in.varint();
  }
}

void put_part(const Extract::Part& part, Time now, Buffer& out) {
  out.fixed(part.incarnation);
  out.varint(part.successor != 0 ? part.successor - part.incarnation : 0);
  out.varint(part.best_event);
  put_proof(part.events, now, out);
  put_proof(part.sends, now, out);
  out.varint(part.holdings.size());
  for (const Holding& holding : part.holdings) {
    out.varint(holding.public_id());
    out.step(part.incarnation, holding.incarnation);
    out.varint(part.best_event - holding.event);
    out.varint(holding.send_count);
    put_instant(holding.since(), now, out);
  }
}

void take_part(Time written_at, Reader& in, Extract::Part& part) {
  if (const std::uint64_t step = in.varint(); step != 0) part.successor = part.incarnation + step;
  part.best_event = in.varint();
  take_proof(written_at, in, part.events);
  take_proof(written_at, in, part.sends);
  part.holdings.resize(in.below(part.holdings.capacity() + 1));
  for (Holding& holding : part.holdings) {
    const WorkerId holder = take_public_id(in);
    holding.worker = column_of(holder);
    holding.reuses = reuses_of(holder);
    holding.incarnation = in.step(part.incarnation);
    holding.event = part.best_event - in.below<std::uint64_t>(part.best_event);
    holding.send_count = in.varint();
    holding.set_since(take_past(written_at, in));
    if (holding.incarnation == 0) in.fail();
  }
  if (part.incarnation == 0) in.fail();
}

}  // namespace

void Extract::put(Time now, Buffer& out) const {
  const bool has_lasting = lasting.incarnations[0] != 0;
  out.varint(subject);
  out.byte(static_cast<unsigned>(kind) | (newest != 0 ? kHasNewest : 0) |
           (has_lasting ? kHasLasting : 0) | (is_unknown(heard_at) ? 0 : kWasHeard));
  if (!is_unknown(heard_at)) {
    put_instant(heard_at, now, out);
    out.varint(heard_reuses);
  }
  if (kind >= Kind::whole) {
    put_instant(canvass.at, now, out);
    put_age(out, canvass.good_until - canvass.at);
  }
  if (kind == Kind::answer || kind == Kind::whole) {
    out.varint(canvass.omissions.unsure_below);
    out.varint(canvass.omissions.unplaced);
  }
  out.varint(parts.size());
  for (const Part& part : parts) put_part(part, now, out);
  const Incarnation base = parts.empty() ? 0 : parts[0].incarnation;
  if (newest != 0) {
    out.step(base, newest);
    put_instant(newest_at, now, out);
  }
  for (std::size_t place = 0; has_lasting && place < LastingLives::kCapacity; ++place) {
    out.varint(lasting.incarnations[place]);
    out.varint(lasting.lived_ms[place]);
  }
}

void Extract::take(Time written_at, Reader& in) {
  const WorkerId about = take_worker(in);
  const unsigned flags = in.byte();
  if (flags % kHasNewest >= kExtractKinds) return in.fail();
  start(about, static_cast<Kind>(flags % kHasNewest));
  if ((flags & kWasHeard) != 0) {
    heard_at = take_past(written_at, in);
    heard_reuses = in.below<std::uint16_t>(1 << 16);
  }
  if (kind >= Kind::whole) {
    canvass.at = take_past(written_at, in);
    canvass.good_until = canvass.at + take_age(in);
  }
  if (kind == Kind::answer || kind == Kind::whole) canvass.omissions = {in.varint(), in.varint()};
  for (std::size_t left = in.below(kMostParts + 1); left != 0; --left)
    take_part(written_at, in, add_part(in.fixed<Incarnation>()));
  if ((flags & kHasNewest) != 0) {
    newest = in.step(parts.empty() ? 0 : parts[0].incarnation);
    newest_at = take_past(written_at, in);
  }
  for (std::size_t place = 0; (flags & kHasLasting) != 0 && place < LastingLives::kCapacity;
       ++place) {
    lasting.incarnations[place] = in.varint();
    lasting.lived_ms[place] = in.below<std::uint16_t>(LastingLives::kLongMs + 1);
  }
}

void CanvassQuestion::put(Buffer& out) const {
  out.varint(subject);
  out.varint(2 * bars.size() + (is_first ? 1 : 0));
  for (const Bar& bar : bars) {
    out.fixed(bar.incarnation);
    out.varint(bar.event);
    out.varint(bar.send_count);
    out.varint(bar.lost_send_count);
    out.byte((bar.is_narrow ? 1 : 0) + (bar.awaits_reads ? 2 : 0));
  }
}

CanvassQuestion CanvassQuestion::take(Reader& in) {
  CanvassQuestion question;
  question.subject = take_worker(in);
  const std::size_t both = in.below(2 * kGenerations + 2);
  question.is_first = both % 2 != 0;
  question.bars.resize(both / 2);
  for (Bar& bar : question.bars) {
    bar = {in.fixed<Incarnation>(), in.varint(), in.varint(), in.varint()};
    const unsigned flags = in.byte();
    bar.is_narrow = (flags & 1) != 0;
    bar.awaits_reads = (flags & 2) != 0;
    if (bar.incarnation == 0) in.fail();
  }
  return question;
}

void Nomination::put(Time now, Buffer& out) const {
  out.varint(subject);
  out.varint(receiver);
  out.byte(is_urgent ? 1 : 0);
  out.fixed(stamp.incarnation);
  out.varint(stamp.event);
  put_instant(made_after, now, out);
  out.varint(send_count);
}

Nomination Nomination::take(Time written_at, Reader& in) {
  return {take_worker(in),
          take_worker(in),
          in.byte() != 0,
          {in.fixed<Incarnation>(), in.varint()},
          take_past(written_at, in),
          in.varint()};
}

}  // namespace hearsay
