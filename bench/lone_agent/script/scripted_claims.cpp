#include "bench/lone_agent/script/scripted_claims.hpp"

#include "protocol/holders/nominations.hpp"

namespace hearsay::lone {

ScriptedClaims::Held ScriptedClaims::claim_of(WorkerId holder, Stamp stamp,
                                              std::uint64_t send_count) const {
  Held held{stamp.incarnation,
            {cast_.workers[holder].life.incarnation, stamp.event, send_count, column_of(holder)}};
  held.holding.set_since(context_.now);
  return held;
}

void ScriptedClaims::draw_holder(WorkerId id) {
  WorkerId holder = id;
  while (holder == id) holder = cast_.draw_running_worker();
  const Stamp stamp = cast_.workers[id].stamp();
  Held& best = subjects_[id].best;
  // Above that of any message which a real worker has read, and of the claim before.
  const std::uint64_t before = best.about == stamp.incarnation ? best.holding.send_count : 0;
  best = claim_of(holder, stamp, std::max(cast_.send_count(id), before) + 1);
  subjects_[id].has_news = true;
}

void ScriptedClaims::name_last_readers() {
  for (WorkerId id = 0; id < subjects_.size(); ++id) {
    if (!knowledge_.is_busy(id)) continue;
    draw_holder(id);
    const auto& [about, holding] = subjects_[id].best;
    cast_.board.truths[id].store({about, holding.event, static_cast<WorkerId>(holding.worker)});
  }
}

// No message goes with it, so it is of an event that the real workers are sure to know.
void ScriptedClaims::nominate_real(WorkerId id) {
  const Nomination nomination{
      .subject = id,
      .receiver = cast_.options.real_worker(cast_.random.below(cast_.options.workers_each)),
      .is_urgent = cast_.options.has_coordinators,
      .stamp = knowledge_.common().get(id)};
  say(cast_.workers[id].life.machine, Record::nomination, [&](Buffer& out) {
    put_dateline(context_, out);
    nomination.put(context_.now, out);
  });
}

void ScriptedClaims::send_standings(MachineId machine, bool is_all_due) {
  const Time now = context_.now;
  const auto is_due = [&](WorkerId id) {
    return now < subjects_[id].watched_until && subjects_[id].best.about != 0 &&
           (is_all_due || subjects_[id].has_news);
  };
  const std::vector<WorkerId>& workers = cast_.machines[machine].workers;
  if (cast_.options.fault == Fault::no_claims || std::ranges::none_of(workers, is_due)) return;
  say(machine, Record::standings, [&](Buffer& out) {
    put_standings_head(context_, nullptr, out);
    for (const WorkerId id : workers) {
      if (!is_due(id)) continue;
      subjects_[id].has_news = false;
      const auto& [about, holding] = subjects_[id].best;
      extract_.start(id);
      extract_.newest = about;
      extract_.newest_at = now;
      Extract::Part& part = extract_.add_part(about);
      part.add(holding);
      part.events.ceilings.fill({holding.event, now});
      part.sends.ceilings.fill({holding.send_count, now});
      extract_.put(now, out);
    }
  });
}

void ScriptedClaims::subscribe() {
  say(0, Record::wishes, [&](Buffer& out) {
    for (std::size_t place = 0; place < cast_.options.workers_each; ++place)
      Wish{.subject = cast_.options.real_worker(place), .is_wanted = true, .is_keen = true}.put(
          out);
  });
}

void ScriptedClaims::tick() {
  const Time now = context_.now;
  const Time before = std::exchange(ticked_at_, now);
  const bool is_watched = cast_.options.has_coordinators;
  const Time gap = is_watched ? kWatchedNominationGap : kUnwatchedNominationGap;
  for (WorkerId id = 0; cast_.is_loaded && id < subjects_.size(); ++id) {
    if (!knowledge_.is_busy(id) || !is_new_period(before, now, gap, id)) continue;
    if (cast_.random.below(cast_.machines.size()) == kReal) nominate_real(id);
    if (now < subjects_[id].watched_until) draw_holder(id);
  }
  const auto machines = static_cast<MachineId>(cast_.machines.size());
  for (MachineId machine = 0; machine < machines; ++machine)
    send_standings(machine, is_new_period(before, now, kStandingsEvery, machine));
  if (is_watched && is_new_period(before, now, Wish::kLasts / 3, 0)) subscribe();
}

void ScriptedClaims::note_reading(WorkerId real, WorkerId reader, Stamp stamp,
                                  std::uint64_t send_count) {
  reading(cast_.workers[reader].life.machine, real) = claim_of(reader, stamp, send_count);
}

void ScriptedClaims::on_nomination(MachineId machine, Reader& in) {
  in.varint();
  const WorkerId subject = Nomination::take(take_clock(in), in).subject;
  const Held& held = reading(machine, subject);
  if (held.about == 0) return;
  extract_.start(subject);
  extract_.add_part(held.about).add(held.holding);
  say(machine, Record::claim, [&](Buffer& out) {
    put_dateline(context_, out);
    extract_.put(context_.now, out);
  });
}

void ScriptedClaims::on_wishes(MachineId machine, Reader& in) {
  while (!in.empty()) {
    const Wish wish = Wish::take(in);
    if (cast_.workers.at(wish.subject).life.machine != machine) continue;
    subjects_[wish.subject].watched_until = wish.is_wanted ? context_.now + Wish::kLasts : 0;
    subjects_[wish.subject].has_news |= wish.wants_all;
  }
}

// That no worker there is above any bar.
void ScriptedClaims::on_canvass(MachineId machine, Reader& in) {
  say(machine, Record::canvass_answer, [&](Buffer& out) {
    out.varint(in.varint());
    out.byte(1);
    put_dateline(context_, out);
  });
}

}  // namespace hearsay::lone
