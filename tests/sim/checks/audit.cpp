#include "sim/checks/audit.hpp"

#include "protocol/common/topology.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

// An age errs on the old side by up to a round trip for each hop. This covers short ways.
constexpr Time kAgeSlack = 50 * kMillisecond;
// A message is dated by its departure, and what only a query taught up to this much early.
constexpr Time kQuerySlack = 800 * kMillisecond;
constexpr Time kDrift = 2 * kMillisecond;

// A machine's copy of the rows starts empty when this grows.
std::size_t count_columns(const Computer& computer) {
  const std::optional<View> view = computer.view();
  return view ? view->column_count() : 0;
}

}  // namespace

Audit::Audit(Site& site, Tally& tally, Lives& lives, Health& health, Answers& answers)
    : site_(site),
      tally_(tally),
      lives_(lives),
      health_(health),
      answers_(answers),
      started_at_(site.timeline.now()) {
  for (const Computer& computer : site.computers)
    coarsened_.push_back(computer.agent() != nullptr ? computer.agent()->metrics().rows_coarsened
                                                     : 0);
  for (const Computer& computer : site.computers) {
    columns_.push_back(count_columns(computer));
    computer.asked_rows.insert(kAskedAboutAllEarlier);
    for (const WorkerId worker : lives.ids())
      computer.asked_rows.insert(kAskedAboutEarlier + worker);
  }
  for (const WorkerId worker : lives.ids()) {
    for (const Lifetime* life : lives.of(worker)) {
      if (life->endpoint != nullptr) notes_.push_back({life, life->row, life->read});
    }
  }
}

bool Audit::undisturbed() {
  return std::ranges::all_of(notes_, [&](const Note& note) {
    return std::ranges::all_of(site_.computers, [&](const Computer& computer) {
      return health_.in_view(*note.life, computer, started_at_);
    });
  });
}

template <class Visit>
Complaint Audit::for_each_observer(Visit visit) {
  for (const Computer& computer : site_.computers) {
    Notes seen;
    for (const Note& note : notes_) {
      if (health_.in_view(*note.life, computer, started_at_)) seen.push_back(&note);
    }
    if (seen.empty()) continue;
    const Questioner observer{computer, {*computer.view(), nullptr}};
    for (const WorkerEntry& subject : computer.in_force().workers) {
      if (health_.placement(subject.id).since() > started_at_ - kRecovery) continue;
      if (Complaint complaint = visit(observer, seen, subject.id)) {
        site_.timeline.trace("{}", describe_standings(computer, subject.id));
        return complaint;
      }
    }
  }
  return std::nullopt;
}

Complaint Audit::stale_freshest() {
  return for_each_observer([&](const Questioner& observer, const Notes& seen,
                               WorkerId q) -> Complaint {
    const auto& lives = lives_.ranked(q);
    if (lives.empty()) return std::nullopt;
    if (Complaint complaint = stale_holder(observer, seen, q)) return complaint;
    if (Complaint complaint = wrongly_unheard(observer, q)) return complaint;
    // With no more than three, none has had to give way.
    if (lives.size() == 3 && lives[0]->ended_at <= started_at_) {
      if (Complaint complaint =
              stale_reader(observer, seen, *lives[0], {.incarnation = lives[0]->incarnation}))
        return complaint;
    }
    if (lives.back()->ended_at <= started_at_) {
      return stale_reader(observer, seen, *lives.back(), {});
    }
    if (lives.size() > 1 && health_.in_view(*lives.back(), observer.computer, started_at_)) {
      return stale_reader(observer, seen, *lives[lives.size() - 2], {.previous_incarnation = true});
    }
    return std::nullopt;
  });
}

Complaint Audit::stale_holder(const Questioner& observer, const Notes& seen, WorkerId q) {
  const Note* best = nullptr;
  for (const Note* note : seen) {
    if (note->life->worker != q && (best == nullptr || note->row[q] > best->row[q])) best = note;
  }
  // Otherwise the question is about an incarnation that none of them had heard of.
  if (best == nullptr || best->row[q].incarnation != lives_.ranked(q).back()->incarnation) {
    return std::nullopt;
  }
  const Freshest answer = answers_.freshest(observer, q, {});
  const Stamp named = answer.holders.empty() ? Stamp{} : answer.holders[0].stamp;
  ++tally_.fresh_holders;
  if (named >= best->row[q]) return lacks_runner_up(seen, answer);
  return fmt::format("c{} has w{} at {}, though {} knew {} at {:.3f}", observer.computer.index(), q,
                     named, best->life->label(), best->row[q], seconds(started_at_));
}

Complaint Audit::lacks_runner_up(const Notes& seen, const Freshest& answer) {
  const Holder& winner = answer.holders[0];
  const std::array machines{lives_.ranked(answer.subject).back()->computer,
                            lives_.find(winner.worker, winner.incarnation)->computer};
  const auto is_elsewhere = [&](const Lifetime* life) {
    return std::ranges::count(machines, life->computer) == 0;
  };
  const auto could_be_named = [&](const Note* note) {
    return note->row[answer.subject].incarnation == winner.stamp.incarnation &&
           is_elsewhere(note->life);
  };
  if (std::ranges::none_of(seen, could_be_named)) return std::nullopt;
  // A busy subject's outsider may have begun after the audit did, and be only just gone.
  const auto was_the_outsider = [&](const Lifetime* life) {
    return life->opened_at > started_at_ && life->ended_at != kEndOfTime &&
           site_.timeline.now() - life->ended_at < kFreshestDue && is_elsewhere(life) &&
           life->row[answer.subject].incarnation == winner.stamp.incarnation;
  };
  if (lives_.last_learnt(answer.subject).at > started_at_ &&
      std::ranges::any_of(lives_.ids(), [&](WorkerId worker) {
        return std::ranges::any_of(lives_.of(worker), was_the_outsider);
      })) {
    return std::nullopt;
  }
  ++tally_.runners_up;
  for (const Holder& holder : answer.holders) {
    if (is_elsewhere(lives_.find(holder.worker, holder.incarnation))) return std::nullopt;
  }
  return fmt::format("no runner-up for w{} is off its machine and w{}'s", answer.subject,
                     winner.worker);
}

// An age that is too long, for a subject of which nothing new has been learnt since the audit
// began. One that is too short is never excused, and `Silences` looks for it.
Complaint Audit::wrongly_unheard(const Questioner& observer, WorkerId q) {
  const Learning& last = lives_.last_learnt(q);
  if (last.by == nullptr || last.at > started_at_ ||
      !health_.in_view(*last.by, observer.computer, last.at) ||
      health_.placement(q).since() > last.at - kRecovery ||
      !health_.joined(*lives_.ranked(q).back()->computer, observer.computer, last.at)) {
    return std::nullopt;
  }
  ++tally_.unheard;
  const Time truth = site_.timeline.now() - last.at;
  const Time said = observer.queries.presence(q, observer.computer.now()).unheard_for.count();
  const Time early = std::max(last.on_its_way.value_or(kQuerySlack),
                              last.at - std::min(last.heard_after, last.at));
  const Computer& here = observer.computer;
  const auto hops = static_cast<Time>(
      Topology(here.fleet, here.machine(), here.tuning.network.shape).dimensions());
  const Time slack =
      std::max(kAgeSlack, hops * (2 * site_.network.shape().delay + kMillisecond) + kDrift);
  if (said < truth + slack + early) return std::nullopt;
  // Where a wall clock suggests a pause within an age that would pass, it is rightly left open.
  for (const Computer* one : {&here, &std::as_const(*lives_.ranked(q).back()->computer)}) {
    if (one->view()->is_unsure(one->now() - truth - slack - early)) return std::nullopt;
  }
  return fmt::format("c{} has w{} unheard for {:.3f} s, and it is {:.3f} s, with {:.3f} s allowed",
                     observer.computer.index(), q, seconds(said), seconds(truth), seconds(early));
}

Complaint Audit::stale_reader(const Questioner& observer, const Notes& seen,
                              const Lifetime& subject, const FreshestOptions& options) {
  const Lifetime* reader = nullptr;
  std::uint64_t best = 0;
  for (const Note* note : seen) {
    const auto read = note->read.find(&subject);
    if (note->life->worker == subject.worker || read == note->read.end()) continue;
    if (read->second > best) std::tie(reader, best) = std::pair(note->life, read->second);
  }
  if (reader == nullptr) return std::nullopt;
  const Freshest answer = answers_.freshest(observer, subject.worker, options);
  ++tally_.last_readers;
  if (!answer.readers.empty() && answer.readers[0].send_count >= best &&
      answer.readers[0].stamp.incarnation == subject.incarnation) {
    return std::nullopt;
  }
  return fmt::format("c{} does not know that {} had read send {} of {} by {:.3f}",
                     observer.computer.index(), reader->label(), best, subject.label(),
                     seconds(started_at_));
}

Complaint Audit::stale_row() {
  return for_each_observer(
      [&](const Questioner& observer, const Notes& seen, WorkerId q) -> Complaint {
        const bool is_short_of_memory = coarsened_.at(observer.computer.index()) !=
                                        observer.computer.agent()->metrics().rows_coarsened;
        for (const Note* note : seen) {
          const WorkerId p = note->life->worker;
          const Claim claim = answers_.knows(observer, p, q);
          ++tally_.fresh_cells;
          if (claim.stamp >= note->row[q] && claim.incarnation == note->life->incarnation) continue;
          const bool admits_it = claim.age.count() >= site_.timeline.now() - started_at_ - kDrift;
          if (!admits_it && claim.incarnation == note->life->incarnation) {
            violate("short age", "c{} has the row of {} as {:.3f} s old, but it lacks w{} at {}",
                    observer.computer.index(), note->life->label(), seconds(claim.age.count()), q,
                    note->row[q]);
          }
          // A row may lag only while rows are still being turned away for want of memory.
          if (is_short_of_memory) continue;
          // The audits that began after the fleet grew demand it.
          if (columns_.at(observer.computer.index()) != count_columns(observer.computer)) continue;
          return fmt::format("c{} has w{}/{:x} knowing w{} at {}, though {} knew {} at {:.3f}",
                             observer.computer.index(), p, claim.incarnation, q, claim.stamp,
                             note->life->label(), note->row[q], seconds(started_at_));
        }
        return std::nullopt;
      });
}

}  // namespace hearsay::sim
