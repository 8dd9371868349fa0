#include "protocol/channels/nominations.hpp"

#include "protocol/channels/channel_wire.hpp"
#include "protocol/holders/holders.hpp"

namespace hearsay {
namespace {

constexpr Time kGoneQuiet = 100 * kMillisecond;

}  // namespace

void Nominations::nominate(WorkerId sender, Trail& trail) {
  trail.nominated = true;
  trail.nominated_stamp = trail.stamp;
  trail.nominated_at = context_.now;
  std::vector<WorkerId>& list = entry_for(owed_, trail.machine);
  if (list.empty()) ++lists_in_use_;
  if (std::ranges::find(list, sender) == list.end()) list.push_back(sender);
}

void Nominations::note_sent(Resident& sender, MachineId machine, const Envelope& last) {
  Trail& trail = sender.trail;
  const Stamp stamp = sender.row.row().get(sender.id);
  if (stamp <= trail.stamp && last.send_count <= trail.send_count) return;
  trail.machine = machine;
  trail.stamp = stamp;
  trail.send_count = last.send_count;
  trail.left_at = context_.now;
  trail.nominated = false;
  if (stamp != trail.nominated_stamp &&
      context_.now - trail.nominated_at >= announcement_gap(context_)) {
    nominate(sender.id, trail);
  }
}

void Nominations::fill(Session& session) {
  if (lists_in_use_ == 0) return;
  std::vector<WorkerId>& list = entry_for(owed_, session.peer);
  if (list.empty() || !session.has_room(session.small())) return;
  Buffer& out = session.small().out;
  put_list(out, Record::nominations, list, [&](WorkerId subject) { out.varint(subject); });
  if (list.empty()) --lists_in_use_;
}

void Nominations::tick() {
  for (const auto& sender : residents_) {
    Trail& trail = sender->trail;
    if (trail.nominated) continue;
    const bool due = trail.stamp != trail.nominated_stamp
                         ? context_.now - trail.nominated_at >= announcement_gap(context_)
                         : context_.now - trail.left_at >= kGoneQuiet;
    if (!due) continue;
    nominate(sender->id, trail);
    sessions_.wake(trail.machine, context_.now);
  }
}

}  // namespace hearsay
