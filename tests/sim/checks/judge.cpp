#include "sim/checks/judge.hpp"

#include "sim/world/agent_process.hpp"

namespace hearsay::sim {

Judge::Judge(Site& site, std::vector<WorkerId> ids)
    : lives(site.timeline, tally, std::move(ids)),
      health(site),
      messages(site.timeline, tally, lives, health),
      answers(site.timeline, tally, lives, health),
      states(site, tally, lives, health),
      site_(site) {}

void Judge::watch(Computer& computer) {
  computer.on_step = [this, &computer] { after_step(computer); };
  computer.on_metrics = [this](const Metrics& metrics) { tally.add(metrics); };
  health.survey();
}

// Another machine's wall clock must have gained as much, from one of its boots or copies to
// another. Unless that machine has had a clone, this one must also have been cut off or down
// lately.
bool Judge::may_look_like_pause(const Computer& computer, Time span) {
  const Time now = site_.timeline.now();
  const bool was_apart = !health.joined_to_all(computer, now);
  return std::ranges::any_of(site_.computers, [&](const Computer& one) {
    const WallClocks& seen = wall_clocks_[one.machine()];
    const bool is_cloned =
        std::ranges::count(site_.computers, one.machine(), &Computer::machine) > 1;
    if (one.machine() == computer.machine() || seen.boots.size() < 2) return false;
    const Time gain = seen.most - seen.least;
    return (is_cloned || was_apart) && gain > 0 && span < gain + gain / 500 + kSecond;
  });
}

void Judge::notice_clocks(const Computer& computer) {
  const Time now = site_.timeline.now();
  WallClocks& seen = wall_clocks_[computer.machine()];
  seen.least = std::min(seen.least, computer.clocks.wall_origin);
  seen.most = std::max(seen.most, computer.clocks.wall_origin);
  const Time made_up = computer.now() - computer.system_time();
  const Time span = made_up - std::exchange(seen.boots[computer.boot_id], made_up);
  if (span <= 0) return;
  if (!may_look_like_pause(computer, span)) {
    violate("clock", "the agent on c{} has made up for a pause of {:.3f} s that its clock saw",
            computer.index(), seconds(span));
  }
  // It has in effect been suspended, and its workers' `busy_for` may run out early.
  health.standing(computer).disturb();
  health.survey();
  health.standing(computer).restore(now);
  health.survey();
  for (Lifetime* life : lives.residents(computer)) life->resumed_at = kEndOfTime / 2;
}

void Judge::after_step(Computer& computer) {
  lives.notice_permits(computer);
  messages.notice_arrivals(computer);
  lives.drop_ended_permits(computer);
  health.notice(computer);
  states.notice_damage(computer);
  states.notice_fleet(computer);
  notice_clocks(computer);
  if (computer.agent()->metrics().malformed_input != 0) {
    violate("malformed", "the agent on c{} could not read what honest peers wrote",
            computer.index());
  }
}

void Judge::keep_asking() {
  Timeline& timeline = site_.timeline;
  const Computer& computer = timeline.random.pick(site_.computers);
  if (const std::optional<View> view = computer.view()) {
    answers.ask_anything({computer, {*view, nullptr}});
  }
  timeline.after(timeline.random.between(0, 10 * kMillisecond), [this] { keep_asking(); });
  if (timeline.random.one_in(100)) audit_later();
}

void Judge::expect(std::string_view check, Time within,
                   const std::function<Complaint()>& complaint) {
  constexpr Time kGap = 500 * kMillisecond;
  const Complaint found = complaint();
  if (!found) return;
  if (within < kGap) violate(check, "{}", *found);
  site_.timeline.after(kGap, [=, this] { expect(check, within - kGap, complaint); });
}

void Judge::audit_later() {
  site_.timeline.after(kFreshestDue, [this, audit = std::make_shared<Audit>(start_audit())] {
    // Holders that are lost meanwhile may have been all that an answer named. Others take their
    // places only once the loss is known.
    expect("stale freshest", audit->undisturbed() ? 0 : kSilence + kFreshestDue,
           [audit] { return audit->stale_freshest(); });
    expect("stale row", kRowsDue - kFreshestDue, [audit] { return audit->stale_row(); });
  });
}

}  // namespace hearsay::sim
