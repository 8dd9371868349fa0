#include "bench/lone_agent/script/scripted_claims.hpp"

namespace hearsay::lone {

HolderClaim ScriptedClaims::claim_of(WorkerId subject, WorkerId holder, Stamp stamp,
                                     std::uint64_t send_count) const {
  const Life& life = cast_.workers[holder].life;
  HolderClaim claim{subject,
                    stamp.incarnation,
                    {life.incarnation, stamp.event, send_count, holder},
                    life.machine};
  claim.holding.set_since(cast_.context.now);
  return claim;
}

void ScriptedClaims::announce(HolderClaim claim, Cue cue) {
  if (cast_.options.fault == Fault::no_claims) return;
  claim.cue = cue;
  standing_[claim.subject] = claim;
  feeds_[claim.origin].news.push_back(claim);
}

void ScriptedClaims::nominate(Cue cue) {
  const Time now = cast_.context.now;
  const Time gap = cast_.context.tuning.answers.claim_gap_for_all;
  for (std::size_t index = 0; index < cast_.workers.size(); ++index) {
    const auto id = static_cast<WorkerId>(index);
    if (!knowledge_.is_busy(id) ||
        (cue != Cue::last && !is_new_period(nominated_at_[id], now, gap, id)))
      continue;
    nominated_at_[id] = now;
    if (cue != Cue::last && cast_.random.below(cast_.machines.size()) == kReal) {
      // No message goes with it, so it waits until the real workers are sure to know the event.
      for_real_.push_back({now + knowledge_.spreading_time(), id});
      continue;
    }
    WorkerId holder = id;
    while (holder == id) holder = cast_.draw_running_worker();
    const Stamp stamp = cast_.workers[id].stamp();
    // Above that of any message which a real worker has read, and of the claim before.
    const std::uint64_t send_count =
        std::max(cast_.send_count(id), standing_[id].subject_incarnation == stamp.incarnation
                                           ? standing_[id].holding.send_count
                                           : 0) +
        1;
    announce(claim_of(id, holder, stamp, send_count), cue);
    if (cue == Cue::last) cast_.board.truths[id].store({stamp.incarnation, stamp.event, holder});
  }
}

void ScriptedClaims::tick() {
  for (; !for_real_.empty() && for_real_.front().due <= cast_.context.now; for_real_.pop_front()) {
    if (!cast_.is_loaded) continue;
    const WorkerId subject = for_real_.front().subject;
    Buffer& out = sessions_.lane_from(cast_.workers[subject].life.machine).out;
    put_record(out, Record::nominations, [&] { put_cued(out, subject, Cue::more); });
  }
}

void ScriptedClaims::note_reading(WorkerId real, WorkerId reader, Stamp stamp,
                                  std::uint64_t send_count) {
  reading(cast_.workers[reader].life.machine, real) = claim_of(real, reader, stamp, send_count);
}

void ScriptedClaims::on_nominations(MachineId machine, Reader& in) {
  while (!in.empty()) {
    const auto [subject, cue] = take_cued(in);
    const HolderClaim& claim = reading(machine, subject);
    if (cue != Cue::preview && claim.subject_incarnation != 0) announce(claim, cue);
  }
}

void ScriptedClaims::put_news(Buffer& out) {
  const Context& context = cast_.context;
  OwnFeed& feed = feeds_[context.self];
  const std::uint64_t from = std::exchange(feed.version, feed.version + feed.news.size());
  if (feed.version == 0) return;
  Feed::put_piece({from, feed.version, context.now}, context.now, out);
  put_claims(context, feed.news, out);
  feed.news.clear();
}

void ScriptedClaims::put_repair(const Ask& ask, Buffer& out) const {
  const Context& context = cast_.context;
  // The other feeds stay empty.
  const std::uint64_t version = ask.topic == Topic::holders ? feeds_[context.self].version : 0;
  Feed::put_page(version, {std::min(ask.held, version), version, context.now}, context.now, out);
  if (ask.held >= version) return;
  for (const HolderClaim& claim : standing_) {
    if (claim.origin == context.self && claim.subject_incarnation != 0)
      put_claims(context, {&claim, 1}, out);
  }
}

}  // namespace hearsay::lone
