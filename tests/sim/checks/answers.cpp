#include "sim/checks/answers.hpp"

namespace hearsay::sim {
namespace {

// For clocks that run at different rates.
constexpr Time kSlack = 10 * kMillisecond;

}  // namespace

void Answers::ask_anything(const Questioner& asker) {
  Random& random = timeline_.random;
  const auto anyone = [&] { return random.pick(lives_.ids()); };
  const WorkerId q = anyone();
  const std::array group{anyone(), anyone(), anyone()};
  switch (random.below(5)) {
    case 0:
      for (const WorkerId column : lives_.ids()) knows(asker, group[0], column);
      break;
    case 1:
      known_by(asker, group, q);
      break;
    case 2:
      silent(asker);
      break;
    default:
      lives_.require_reached(q, asker.queries.knows(q), "knows(q)");
      const auto& lives = lives_.of(q);
      const bool by_name = !lives.empty() && random.one_in(3);
      retry(asker, q,
            {std::span(group).first(random.below(3)), random.one_in(3),
             by_name ? random.pick(lives)->incarnation : 0});
  }
  if (asker.life != nullptr) lives_.refresh(*asker.life);
}

// As a coordinator does, which gets nothing from one winner after another.
void Answers::retry(const Questioner& asker, WorkerId q, FreshestOptions options) {
  const bool by_readers = timeline_.random.one_in(2);
  std::vector<WorkerId> excluded(options.exclude.begin(), options.exclude.end());
  for (;;) {
    const Freshest answer = freshest(asker, q, options);
    const Ranking& ranking = by_readers ? answer.readers : answer.holders;
    if (ranking.empty() || timeline_.random.one_in(3)) return;
    excluded.push_back(ranking[0].worker);
    options.exclude = excluded;
  }
}

void Answers::require_learnt(const Questioner& asker, WorkerId q, Stamp stamp) {
  if (asker.life == nullptr || q == asker.life->worker || asker.queries.knows(q) >= stamp) return;
  violate("knowledge", "{} was shown w{} at {}, and does not know it", asker.life->label(), q,
          stamp);
}

Claim Answers::knows(const Questioner& asker, WorkerId p, WorkerId q) {
  // On the other computers, rows must come by reports and their repair alone.
  if (asker.computer.index() % 2 == 0) asker.computer.asked_rows.insert(p);
  const Claim claim = asker.queries.knows(p, q, asker.computer.now());
  if (claim.stamp == Stamp{}) return claim;
  if (asker.life != nullptr && p == asker.life->worker) lives_.refresh(*asker.life);
  lives_.require_knew(p, claim.incarnation, q, claim.stamp, "knows(p, q)");
  require_learnt(asker, q, claim.stamp);
  ++tally_.claims;
  return claim;
}

void Answers::known_by(const Questioner& asker, std::span<const WorkerId> group, WorkerId q) {
  const KnownBy answer = asker.queries.known_by(group, q, asker.computer.now());
  if (asker.life != nullptr) lives_.refresh(*asker.life);
  lives_.require_reached(q, answer.most, "known_by");
  require_learnt(asker, q, answer.most);
  for (const WorkerId p : group) {
    const bool lags = std::ranges::count(answer.lagging, p) != 0;
    if (lives_.best_row(p)[q] < (lags ? answer.least : answer.most)) {
      violate("overstated", "known_by credits w{} with more of w{} than it knew", p, q);
    }
  }
}

const Lifetime& Answers::check_holder(const Questioner& asker, WorkerId q, const Holder& holder,
                                      const FreshestOptions& options) {
  const Lifetime& life =
      lives_.require_knew(holder.worker, holder.incarnation, q, holder.stamp, "freshest");
  require_learnt(asker, q, holder.stamp);
  if (holder.worker == q || (asker.life != nullptr && holder.worker == asker.life->worker) ||
      std::ranges::count(options.exclude, holder.worker) != 0) {
    violate("freshest", "w{} should have been left out for w{}", holder.worker, q);
  }
  if (options.incarnation != 0 && holder.stamp.incarnation != options.incarnation)
    violate("freshest", "asked about w{}/{:x}, it names {}", q, options.incarnation, holder.stamp);
  const auto read = life.read.find(lives_.find(q, holder.stamp.incarnation));
  if (holder.send_count > (read == life.read.end() ? 0 : read->second)) {
    violate("overstated", "{} never read w{}'s send {}", life.label(), q, holder.send_count);
  }
  return life;
}

Freshest Answers::freshest(const Questioner& asker, WorkerId q, const FreshestOptions& options) {
  const Freshest answer = asker.queries.freshest(q, options, asker.computer.now(), [&](AskId ask) {
    asker.computer.asked_rows.insert(ask);
    reliance_.note_asked(asker, ask);
  });
  reliance_.check(asker, options, answer);
  if (asker.life == nullptr) reliance_.ask_exactly(asker, q);
  const bool listening = health_.joined(asker.computer, asker.computer, timeline_.now());
  for (const Ranking* ranking : {&answer.holders, &answer.readers}) {
    for (const Holder& holder : *ranking) {
      const Lifetime& life = check_holder(asker, q, holder, options);
      if (listening && timeline_.now() - life.called_at > kSilence + kSlack) {
        violate("freshest", "c{} names {}, which is silent", asker.computer.index(), life.label());
      }
    }
  }
  if (!std::ranges::is_sorted(answer.holders, std::greater{}, &Holder::stamp) ||
      !std::ranges::is_sorted(answer.readers, std::greater{}, &Holder::send_count)) {
    violate("freshest", "the answer for w{} is out of order", q);
  }
  if (!answer.readers.empty() && answer.readers[0].stamp == answer.holders[0].stamp &&
      answer.readers[0].send_count > answer.holders[0].send_count) {
    violate("freshest", "a tie for w{} did not go to its last reader", q);
  }
  tally_.holders += answer.holders.size();
  tally_.readers += answer.readers.size();
  return answer;
}

}  // namespace hearsay::sim
