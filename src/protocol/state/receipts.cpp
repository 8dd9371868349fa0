#include "protocol/state/receipts.hpp"

#include "protocol/state/state_wire.hpp"

namespace hearsay {
namespace {

// Notice of a boot is mostly taken within this. A refusal sends the copy to a stand-in.
constexpr Time kNoticeTime = 100 * kMillisecond;

}  // namespace

void Offer::put(Buffer& out) const {
  out.varint(subject);
  put_stamp(out, stamp);
  out.fixed(asked_at);
}

Offer Offer::take(Reader& in) { return {take_worker(in), take_stamp(in), take_time(in)}; }

void Receipt::put(Buffer& out) const {
  Offer{subject, held, asked_at}.put(out);
  out.byte((has_any ? 1U : 0U) | (is_refusal ? 2U : 0U));
  out.varint(moves);
  put_machines(out, retired);
}

Receipt Receipt::take(Reader& in) {
  const Offer head = Offer::take(in);
  const unsigned bits = in.byte();
  return {.subject = head.subject,
          .held = head.stamp,
          .asked_at = head.asked_at,
          .has_any = (bits & 1) != 0,
          .is_refusal = (bits & 2) != 0,
          .moves = in.below<std::uint16_t>(Stays::kMovesLimit),
          .retired = take_machines(in)};
}

void Receipts::follow_fleet() {
  if (std::exchange(retired_, retired_machines(context_.fleet)).size() != retired_.size())
    told_of_retired_.clear();
}

void Receipts::on_record(MachineId machine, Record type, Reader& in) {
  Owed owed{.offer = Offer::take(in), .came_at = context_.now};
  const Offer& offer = owed.offer;
  const bool is_event = type == Record::copy && in.byte() != 0;
  const Time age = type == Record::copy ? take_age(in) : 0;
  const Bytes bytes = in.take(in.rest().size());
  owed.length = bytes.size();
  if (!in.ok() || !offer.stamp.known() ||
      bytes.size() > context_.plan.geometry.state.max_state_bytes) {
    return in.fail();
  }
  const WorkerEntry* entry = context_.fleet.worker(offer.subject);
  // What a failing disk cannot take would only fill the memory.
  if ((entry != nullptr && entry->retired) || !context_.grow_to_hold(offer.subject) ||
      store_.is_failing() || store_.is_full_for({offer.subject, offer.stamp.incarnation})) {
    owed.verdict = Store::Verdict::full;
  } else if (type == Record::copy) {
    owed.verdict = store_.put(offer.subject, offer.stamp, is_event, bytes, Store::Source::peer,
                              context_.now - age);
  }
  context_.metrics.copies_refused += owed.verdict == Store::Verdict::full ? 1 : 0;
  if (owed_.add(machine, owed) && answer(owed)) sessions_.wake(machine, context_.now);
}

// Nothing while the disk is at work on it, or until a copy that found no room has its turn.
std::optional<Receipt> Receipts::answer(const Owed& owed) const {
  const auto& [subject, stamp, asked_at] = owed.offer;
  if (store_.is_obsolete({subject, stamp.incarnation}))
    return Receipt{subject, stamp, asked_at, true, false};
  const Store::Version* version = store_.find(subject, stamp.incarnation);
  const Stamp synced = version != nullptr ? version->synced() : Stamp{};
  const bool is_refusal =
      synced < stamp && (owed.verdict == Store::Verdict::full || store_.is_failing());
  if (synced < stamp && !is_refusal) {
    const bool awaits_room =
        owed.verdict == Store::Verdict::busy &&
        store_.ask_room(subject, stamp, owed.length, Store::Source::peer) == Store::Verdict::busy;
    if (awaits_room || !store_.is_open() || (version != nullptr && version->is_pending()))
      return std::nullopt;
  }
  return Receipt{subject, {stamp.incarnation, synced.event}, asked_at, synced.known(), is_refusal};
}

bool Receipts::fill(Session& session) {
  Lane& lane = session.small();
  const bool are_any_left = owed_.settle(session.peer, [&](const Owed& owed) {
    std::optional<Receipt> receipt = answer(owed);
    if (!receipt || !session.has_room(lane)) return false;
    // Nothing may come to depend on this machine while it may be a clone that most have not heard
    // of, nor together with one that its pledge names.
    const Dealings& dealings = context_.view.header->dealings;
    if (!dealings.is_boot_known && context_.now - owed.came_at < kNoticeTime) return false;
    if (!dealings.is_boot_known || dealings.shunned.has(session.peer))
      receipt = {receipt->subject, {receipt->held.incarnation, 0}, receipt->asked_at, false, true};
    // These fence a publisher that lacks this machine's fleet file. They are as of now, so whatever
    // it counts on without them was synced here before that file came.
    receipt->moves = context_.stays.moves_of(receipt->subject);
    if (!retired_.empty() && told_of_retired_.insert(session.peer).second)
      receipt->retired = retired_;
    on_given_({receipt->subject, receipt->held.incarnation});
    put_record(lane.out, Record::receipt, [&] { receipt->put(lane.out); });
    return true;
  });
  return are_any_left && !session.has_room(lane);
}

}  // namespace hearsay
