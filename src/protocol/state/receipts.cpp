#include "protocol/state/receipts.hpp"

namespace hearsay {

bool Receipts::takes_copies_of(const Offer& offer) const {
  return store_.knows_owner(offer.subject, offer.term) &&
         store_.marks().is_open(offer.subject, offer.term);
}

Store::Verdict Receipts::hold_head(MachineId machine, const Offer& offer, VersionKind kind,
                                   SharedHead head) {
  using enum Store::Verdict;
  const auto admit = [=, this](Bytes passed) {
    if (store_.is_failing()) return full;
    if (!takes_copies_of(offer)) return kept;
    return store_.put(offer.subject, offer.stamp, kind, passed, Store::Source::peer);
  };
  return gate_.hold(offer.subject, offer.stamp, std::move(head), machine, admit) ? kept : full;
}

void Receipts::on_record(MachineId machine, Record type, Reader& in) {
  Owed owed{.offer = Offer::take(in)};
  const Offer& offer = owed.offer;
  const VersionKind kind = VersionKind::of(type == Record::copy ? in.byte() : 0);
  const Bytes bytes = in.take(in.rest().size());
  SharedHead head = kind.is_head ? share_head(bytes) : nullptr;
  owed.length = bytes.size();
  if (!in.ok() || !offer.stamp.known() || (kind.is_head && !head) ||
      bytes.size() > context_.plan.geometry.state.max_state_bytes) {
    return in.fail();
  }
  // What a failing disk cannot take would only fill the memory.
  if (store_.is_failing() || store_.is_full_for({offer.subject, offer.stamp.incarnation})) {
    owed.verdict = Store::Verdict::full;
  } else if (type == Record::copy && takes_copies_of(offer)) {
    owed.verdict = head ? hold_head(machine, offer, kind, std::move(head))
                        : store_.put(offer.subject, offer.stamp, kind, bytes, Store::Source::peer);
  }
  context_.metrics.copies_refused += owed.verdict == Store::Verdict::full ? 1 : 0;
  if (owed_.add(machine, owed) && answer(owed)) sessions_.wake(machine, context_.now);
}

// Nothing while the disk is at work on it, or until a copy that found no room has its turn.
std::optional<Receipt> Receipts::answer(const Owed& owed) const {
  const auto& [subject, term, stamp, asked_at] = owed.offer;
  Receipt receipt{.offer = owed.offer, .life = record_.life()};
  // Until the scan has ended, the marks may claim more than the disk has.
  if (!store_.is_open() && !store_.is_failing()) return std::nullopt;
  // So that whichever member survives can tell others where to look.
  if (record_.safe_entry() < term) return std::nullopt;
  if (!store_.is_open() || !store_.knows_owner(subject, term) ||
      !store_.marks().vouch(subject, term)) {
    receipt.compliance = store_.is_open() ? Compliance::outdated : Compliance::unable;
    return receipt;
  }
  const Store::Version* version = store_.find(subject, stamp.incarnation);
  Stamp synced = version != nullptr ? version->synced() : Stamp{};
  if (store_.is_obsolete({subject, stamp.incarnation})) synced = stamp;
  if (synced < stamp && (owed.verdict == Store::Verdict::full || store_.is_failing() ||
                         gate_.failure({subject, stamp.incarnation}) == LogGate::Failure::unable)) {
    receipt.compliance = Compliance::unable;
  } else if (synced < stamp) {
    const bool awaits_room =
        owed.verdict == Store::Verdict::busy &&
        store_.ask_room(subject, stamp, owed.length, Store::Source::peer) == Store::Verdict::busy;
    if (awaits_room || gate_.is_busy({subject, stamp.incarnation}) ||
        (version != nullptr && version->is_pending()))
      return std::nullopt;
  }
  receipt.offer.stamp.event = synced.event;
  receipt.has_any = synced.known();
  return receipt;
}

bool Receipts::fill(Session& session) {
  Lane& lane = session.small();
  const bool are_any_left = owed_.settle(session.peer, [&](const Owed& owed) {
    const std::optional<Receipt> receipt = answer(owed);
    if (!receipt || !session.has_room(lane)) return false;
    put_record(lane.out, Record::receipt, [&] { receipt->put(lane.out); });
    return true;
  });
  return are_any_left && !session.has_room(lane);
}

}  // namespace hearsay
