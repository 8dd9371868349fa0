// Turns a column's standings into the answer to `freshest`.
#include <algorithm>

#include "client/inquiry.hpp"
#include "client/keepers.hpp"
#include "client/view_reader.hpp"

namespace hearsay {
namespace {

// In subjects: enough for a table to have come from memory by its turn.
constexpr std::size_t kLookAhead = 8;
constexpr std::size_t kLastGeneration = std::tuple_size_v<Standings> - 1;

// Ranks the holders of one subject after another, for one asker at one moment.
class Judge {
 public:
  Judge(View view, Asker* asker, const FreshestOptions& options, Time now,
        const WantRows& want_rows)
      : view_(view),
        asker_(asker),
        options_(options),
        inquiry_(view, asker != nullptr ? asker->id() : kMaxWorkers, options.exclude, now,
                 want_rows),
        now_(now),
        columns_(view.column_count()),
        machines_behind_(view.header->machines_behind.load(std::memory_order_relaxed)) {}

  void answer(Freshest& out) const {
    const WorkerId q = out.subject;
    if (q >= columns_) return;
    out.machines_behind = machines_behind_;
    rely_only_if(out.coverage, view_.header->feeds_cut_short.load(std::memory_order_acquire) == 0);
    Evidence evidence;
    Field& field = evidence.field;
    if (options_.incarnation != 0) {
      gather(out, evidence, [&](const Standings& all) {
        return std::ranges::find(all, options_.incarnation, &Generation::incarnation) - all.begin();
      });
    } else if (options_.previous_incarnation) {
      const Incarnation reported = view_.column(q).life.load().incarnation;
      gather(out, evidence, [&](const Standings& all) {
        const Incarnation held = all[0].incarnation;
        return held < current_incarnation(reported, held, asker_, q) ? 0 : 1;
      });
    } else {
      // If a successor comes between two of these, the same generation is found empty twice.
      std::size_t index = 0;
      do {
        gather(out, evidence, [&](const Standings&) { return index; });
      } while (field.size() == 0 && out.earlier != 0 && ++index <= kLastGeneration);
      if (index == kLastGeneration && !inquiry_.rules_out_others(q, field))
        rely_only_if(out.coverage, false);
    }
    const bool is_of_previous = options_.previous_incarnation && options_.incarnation == 0;
    if (!is_of_previous || field.incarnation() != 0)
      name_keepers(out, is_of_previous ? field.incarnation() : options_.incarnation);
    if (asker_ != nullptr) asker_->learn(q, out.lost_reader.stamp);
    if (field.size() == 0) return;
    rank(field, out);
    if (asker_ != nullptr) asker_->learn(q, out.holders[0].stamp);
  }

  // Starts to fetch what `answer` will need.
  void expect(std::size_t q) const {
    if (q >= columns_) return;
    prefetch(&view_.lead(q));
    prefetch(&view_.preview(q));
    prefetch(&view_.vitals(q));
    prefetch_to_read(reinterpret_cast<const std::byte*>(&view_.column(q)),
                     Column::kNewestBytes + sizeof(Incarnation));
    prefetch_line(&view_.keepers(q));
  }

 private:
  void name_keepers(Freshest& out, Incarnation of) const {
    Stamp proven;
    Keeping unlisted;
    const bool has_best = rank_keepers(
        view_, out.subject, of, now_,
        [&](const Keeping& held) {
          if (inquiry_.is_unlisted(held.keeper, held.incarnation) && held.beats(unlisted))
            unlisted = held;
          return inquiry_.can_be_asked(held.keeper, held.incarnation);
        },
        out.keepers, proven);
    rely_only_if(out.coverage,
                 has_best && !is_later(unlisted, out.keepers[0].stamp, out.keepers[0].send_count));
    if (asker_ != nullptr) asker_->learn(out.subject, proven);
  }

  // `choose` returns the index of the generation wanted, or one past the last.
  template <class Choose>
  void gather(Freshest& out, Evidence& evidence, Choose choose) const {
    const WorkerId subject = out.subject;
    // First, since the agent empties it only once the standings have its winners.
    bool whole = view_.lead(subject).read([&](const Lead& live) { evidence.lead = live; });
    const Preview preview = view_.preview(subject).copy();
    bool may_be_forgotten = false;
    bool is_in_last_place = false;
    whole = whole && view_.column(subject).standings.read([&](const Standings& all) {
      static constexpr Generation kNone;
      const auto index = static_cast<std::size_t>(choose(all));
      out.earlier = index + 1 < all.size() ? all[index + 1].incarnation : 0;
      may_be_forgotten = index >= all.size() && all[2].incarnation != 0 &&
                         options_.incarnation < all[1].incarnation;
      is_in_last_place = index == kLastGeneration;
      inquiry_.read(index < all.size() ? all[index] : kNone, preview, evidence);
      // Nobody has moved on from the newest, so its places are filled again.
      if (index == 0) evidence.lost_floor = 0;
    });
    if (!whole || may_be_forgotten) {
      rely_only_if(out.coverage, false);
      return evidence.field.start(0);
    }
    if (evidence.has_lost_reader() && out.lost_reader.incarnation == 0)
      name_lost_reader(evidence, out);
    // Without its own agent's verdict, other machines may keep another there, and claim nothing.
    if (is_in_last_place)
      rely_only_if(out.coverage,
                   view_.column(subject).lasting.copy().has(evidence.field.incarnation()));
    rely_only_if(out.coverage, inquiry_.prove(subject, evidence));
  }

  void name_lost_reader(const Evidence& evidence, Freshest& out) const {
    const Holding& lost = evidence.lost_reader;
    out.lost_reader = {.worker = static_cast<WorkerId>(lost.worker),
                       .incarnation = lost.incarnation,
                       .stamp = {evidence.field.incarnation(), lost.event},
                       .age = age_of(view_.if_sure(lost.since()), now_),
                       .send_count = lost.send_count};
    if (lost.worker >= columns_) return;
    const MachineId machine = view_.vitals(lost.worker).machine.load();
    date_by_feed(feed_age(view_, machine, &FeedTimes::holders, now_), out.lost_reader);
  }

  void rank(const Field& field, Freshest& out) const {
    const auto name = [&](Ranking& ranking, const Candidate& candidate) {
      Holder& holder = ranking.entries[ranking.count++];
      holder.worker = candidate.worker;
      holder.incarnation = candidate.incarnation;
      holder.stamp = {field.incarnation(), candidate.event};
      holder.age = age_of(view_.if_sure(candidate.since), now_);
      holder.send_count = candidate.send_count;
      const Duration own_age = feed_age(view_, candidate.machine, &FeedTimes::holders, now_);
      date_by_feed(std::max(own_age, field.least_age), holder);
    };
    Field::Order holders = field.order_by(kKnowledge);
    keep_an_outsider(out.subject, std::span(holders).first(field.size()));
    const Field::Order readers = field.order_by(kReading);
    for (std::size_t place = 0; place < std::min(field.size(), Ranking::kCapacity); ++place) {
      name(out.holders, *holders[place]);
      if (readers[place]->send_count != 0) name(out.readers, *readers[place]);
    }
  }

  // The last place goes to the best holder that would outlive the subject's machine and the
  // winner's, unless a better place has one.
  void keep_an_outsider(WorkerId subject, std::span<const Candidate*> order) const {
    constexpr std::size_t kLast = Ranking::kCapacity - 1;
    if (order.size() <= Ranking::kCapacity) return;
    const std::size_t outsider = find_outside_holder(order, view_.vitals(subject).machine.load());
    if (outsider > kLast && outsider < order.size()) order[kLast] = order[outsider];
  }

  View view_;
  Asker* asker_;
  const FreshestOptions& options_;
  Inquiry inquiry_;
  Time now_;
  std::size_t columns_;
  std::uint32_t machines_behind_;
};

}  // namespace

Freshest ViewReader::freshest(WorkerId q, const FreshestOptions& options, Time now,
                              const WantRows& want_rows) const {
  const Judge judge(view_, asker_, options, now, want_rows);
  judge.expect(q);
  Freshest answer{
      .subject = q, .holders = {}, .readers = {}, .coverage = coverage(now), .lost_reader = {}};
  judge.answer(answer);
  return answer;
}

std::vector<Freshest> ViewReader::freshest_all(const FreshestOptions& options, Time now,
                                               const WantRows& want_rows) const {
  const Judge judge(view_, asker_, options, now, want_rows);
  const Coverage seen = coverage(now);
  const std::size_t count = view_.column_count();
  // Holders are looked up at random, and one miss after another costs more than all at once.
  for (std::size_t group = 0; group < blocks_for(count); ++group)
    prefetch(&view_.groups[group].vitals);
  std::vector<Freshest> answers;
  answers.reserve(count);
  for (std::size_t q = 0; q < count; ++q) {
    judge.expect(q + kLookAhead);
    if (q + kLookAhead < count) {
      const Freshest* ahead = answers.data() + answers.size() + kLookAhead;
      prefetch_to_write(ahead, sizeof(Freshest));
    }
    if (!view_.is_member(q)) continue;
    Freshest& answer = answers.emplace_back();
    answer.subject = static_cast<WorkerId>(q);
    answer.coverage = seen;
    judge.answer(answer);
  }
  return answers;
}

}  // namespace hearsay
