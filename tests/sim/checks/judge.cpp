#include "sim/checks/judge.hpp"

#include "sim/world/agent_process.hpp"

namespace hearsay::sim {

Judge::Judge(Site& site, std::vector<WorkerId> ids)
    : lives(site.timeline, tally, std::move(ids)),
      health(site),
      messages(site.timeline, tally, lives, health),
      answers(site.timeline, tally, lives, health),
      states(site, tally, lives, health),
      records(site),
      site_(site),
      pauses_(site.timeline) {}

void Judge::watch(Computer& computer) {
  records.watch(computer);
  computer.on_step = [this, &computer] { after_step(computer); };
  computer.on_heard = [this, &computer](const Voice& voice, std::size_t bytes) {
    if (pauses_.note_heard(computer, voice, bytes)) health.note_lookalike(computer);
  };
  computer.on_metrics = [this](const Metrics& metrics) { tally.add(metrics); };
  health.survey();
}

// It has in effect been suspended.
void Judge::notice_clocks(const Computer& computer) {
  if (!pauses_.check(computer)) return;
  ++tally.made_up_pauses;
  health.standing(computer).disturb();
  health.survey();
  health.standing(computer).restore(site_.timeline.now());
  health.survey();
}

void Judge::after_step(Computer& computer) {
  lives.notice_permits(computer);
  homes_.check(computer);
  messages.notice_arrivals(computer);
  lives.drop_ended_permits(computer);
  health.notice(computer);
  states.notice_damage(computer);
  states.notice_drops(computer);
  states.notice_fleet(computer);
  records.after_step(computer);
  notice_clocks(computer);
  answers.after_step(computer);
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
