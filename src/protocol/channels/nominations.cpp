#include "protocol/channels/nominations.hpp"

#include "protocol/channels/channel_wire.hpp"
#include "protocol/holders/holders.hpp"

namespace hearsay {
namespace {

constexpr Time kGoneQuiet = 100 * kMillisecond;

// Most nominations that lead to previews cost other machines nothing, so they are not shed.
Time gap_of(const Context& context) {
  return has_previews(context) ? 2 * kTick : announcement_gap(context);
}

}  // namespace

void Nominations::nominate(WorkerId sender, Trail& trail, bool is_busy) {
  const Time now = context_.now;
  const bool is_recent =
      !is_new_period(trail.for_all_at, now, context_.tuning.answers.claim_gap_for_all, sender);
  const Cue cue = !is_busy || !has_previews(context_) ? Cue::last
                  : trail.is_previewed && is_recent   ? Cue::preview
                                                      : Cue::more;
  if (cue != Cue::preview) trail.for_all_at = now;
  trail.is_previewed = cue != Cue::last;
  trail.nominated = true;
  trail.nominated_stamp = trail.stamp;
  trail.nominated_at = now;
  trail.overtaken = trail.bulk;
  auto& list = entry_for(owed_, trail.machine);
  if (list.empty()) ++lists_in_use_;
  const auto earlier = std::ranges::find(list, sender, &std::pair<WorkerId, Cue>::first);
  if (earlier == list.end()) {
    list.emplace_back(sender, cue);
  } else if (cue != Cue::preview) {
    earlier->second = cue;
  }
}

void Nominations::note_sent(Port& sender, MachineId machine, const Envelope& last) {
  Trail& trail = sender.trail;
  const Stamp stamp = sender.row.row().get(sender.id);
  if (stamp <= trail.stamp && last.send_count <= trail.send_count) return;
  // A successor must not hide who got its predecessor's last message.
  if (stamp.incarnation != trail.stamp.incarnation && (!trail.nominated || trail.is_previewed)) {
    nominate(sender.id, trail, false);
    sessions_.wake(trail.machine, context_.now);
  }
  trail.machine = machine;
  trail.stamp = stamp;
  trail.send_count = last.send_count;
  const bool is_bulk = sender.outbox.channel(last.receiver).lane != 0;
  trail.bulk = is_bulk ? std::optional(Trail::Bulk{last.receiver, last.mark}) : std::nullopt;
  const bool is_busy = context_.now - std::exchange(trail.left_at, context_.now) < kGoneQuiet;
  trail.nominated = false;
  // A resuming session may have a backlog, and a busy sender's next receiver will answer sooner.
  if (is_busy && sessions_.mode(machine) == PeerMode::resuming) return;
  if (stamp != trail.nominated_stamp && context_.now - trail.nominated_at >= gap_of(context_)) {
    nominate(sender.id, trail, is_busy);
  }
}

void Nominations::fill(Session& session) {
  if (lists_in_use_ == 0) return;
  auto& list = entry_for(owed_, session.peer);
  if (list.empty() || !session.has_room(session.small())) return;
  Buffer& out = session.small().out;
  put_list(out, Record::nominations, list,
           [&](const auto& one) { put_cued(out, one.first, one.second); });
  if (list.empty()) --lists_in_use_;
}

void Nominations::on_reset(MachineId machine) {
  residents_.for_each_port([&](Port& sender) {
    Trail& trail = sender.trail;
    if (trail.machine == machine && trail.stamp.known()) trail.nominated = false;
  });
}

void Nominations::tick() {
  residents_.for_each_port([&](Port& sender) {
    Trail& trail = sender.trail;
    const auto has_arrived = [&](const std::optional<Trail::Bulk>& message) {
      return message && sender.outbox.state_of(message->receiver).accepted >= message->mark;
    };
    if (has_arrived(trail.bulk)) trail.bulk.reset();
    if (has_arrived(trail.overtaken)) {
      trail.overtaken.reset();
      trail.nominated_stamp = {};
    }
    const bool has_ended = sender.permit().phase != Phase::running ||
                           sender.permit().incarnation != trail.stamp.incarnation;
    const bool is_quiet = context_.now - trail.left_at >= (has_ended ? kTick : kGoneQuiet);
    const bool due = trail.stamp != trail.nominated_stamp
                         ? context_.now - trail.nominated_at >= gap_of(context_)
                         : is_quiet && (!trail.nominated || trail.is_previewed);
    if (!due) return;
    nominate(sender.id, trail, !is_quiet);
    sessions_.wake(trail.machine, context_.now);
  });
}

}  // namespace hearsay
