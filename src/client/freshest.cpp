// Turns a column's standings into the answer to `freshest`.
//
// Tables are small and lazy, so a winner below the best event on record is reliable only if
// something proves it: its place in the table, the age of its event, or the rows of all the rest.
#include <algorithm>

#include "client/field.hpp"
#include "client/keepers.hpp"
#include "client/view_reader.hpp"

namespace hearsay {
namespace {

// In subjects: enough for a table to have come from memory by its turn.
constexpr std::size_t kLookAhead = 8;

// A reliable answer lacks nothing that a worker knew this long ago, unless its `feed_age` says so.
constexpr Time kMostLag = 2 * kSecond;
// From a loss until every machine has offered what it has for the place, and until that is here.
constexpr Time kOfferTime = 700 * kMillisecond;
constexpr Time kRefillTime = kSecond;

// What the view says of one incarnation of a subject.
struct Evidence {
  void start(Incarnation incarnation) {
    field.start(incarnation);
    left_out.start(incarnation);
    lost_reader = {};
    has_unnoticed_loss = false;
  }

  Field field;
  Field left_out;  // They run, and so have places, but this asker must not be given them.
  Holding lost_reader;
  std::uint64_t ceiling = 0;  // The best event on record.
  std::uint64_t lost_floor = 0;
  Time lost_at = kLongAgo;
  bool has_unnoticed_loss = false;  // The agent has yet to see it.
  bool has_doubted = false;
};

// The best holders in a column of the matrix, with the best on each of two machines besides `home`.
class Finds {
 public:
  explicit Finds(MachineId home) : home_(home) {}

  void offer(const Candidate& found) {
    Candidate& least = *std::ranges::min_element(best_, {}, &Candidate::event);
    if (found.event > least.event) least = found;
    if (found.machine == home_) return;
    auto rival = std::ranges::find_if(away_, [&](const Candidate& one) {
      return one.incarnation != 0 && one.machine == found.machine;
    });
    if (rival == away_.end()) rival = std::ranges::min_element(away_, {}, &Candidate::event);
    if (found.event > rival->event) *rival = found;
  }
  void add_to(Field& field) const {
    for (const auto some : {std::span<const Candidate>(best_), std::span<const Candidate>(away_)}) {
      for (const Candidate& one : some) {
        if (one.incarnation != 0) field.add(one);
      }
    }
  }

 private:
  MachineId home_;
  std::array<Candidate, Ranking::kCapacity> best_{};
  std::array<Candidate, 2> away_{};
};

// Ranks the holders of one subject after another, for one asker at one moment.
class Judge {
 public:
  Judge(View view, Asker* asker, const FreshestOptions& options, Time now, const WantRow& want_row)
      : view_(view),
        asker_(asker),
        asker_id_(asker != nullptr ? asker->id() : kMaxWorkers),
        options_(options),
        want_row_(want_row),
        now_(now),
        as_of_(view.header->pulse.load().as_of(now)),
        threshold_(view.header->silence_threshold.load(std::memory_order_relaxed)),
        claims_as_of_(view.header->claims_as_of.load(std::memory_order_acquire)),
        columns_(view.column_count()),
        machines_behind_(view.header->machines_behind.load(std::memory_order_relaxed)),
        lacks_previews_(view.header->lacks_previews.load(std::memory_order_relaxed)) {}

  void answer(Freshest& out) const {
    const WorkerId q = out.subject;
    if (q >= columns_) return;
    out.machines_behind = machines_behind_;
    Evidence evidence;
    const Field& field = evidence.field;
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
      } while (field.size() == 0 && out.earlier != 0 && ++index < std::tuple_size_v<Standings>);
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
  [[nodiscard]] bool is_excluded(std::size_t p) const {
    return !options_.exclude.empty() &&
           std::ranges::find(options_.exclude, p) != options_.exclude.end();
  }
  void name_keepers(Freshest& out, Incarnation of) const {
    Stamp proven;
    out.coverage.reliable &= rank_keepers(
        view_, out.subject, of, now_,
        [&](std::size_t p, Incarnation incarnation) { return can_be_asked(p, incarnation); },
        out.keepers, proven);
    if (asker_ != nullptr) asker_->learn(out.subject, proven);
  }
  [[nodiscard]] bool is_running(std::size_t p, Incarnation incarnation) const {
    if (incarnation == 0 || p >= columns_) return false;
    const Vitals& vitals = view_.vitals(p);
    return vitals.running.load() == incarnation && as_of_ - vitals.alive_at.load() < threshold_;
  }
  [[nodiscard]] bool can_be_asked(std::size_t p, Incarnation incarnation) const {
    return is_running(p, incarnation) && view_.is_member(p) && !is_excluded(p);
  }

  // Only the address is taken, so a torn id does no harm.
  void expect_lives(std::span<const Holding> holdings) const {
    for (const Holding& held : holdings) {
      const std::size_t p = std::min<std::size_t>(held.worker, columns_ - 1);
      prefetch_line(reinterpret_cast<const std::byte*>(
          &view_.groups[p / kBlockCells].vitals[p % kBlockCells]));
    }
  }

  // Returns false if its worker is lost.
  bool enter(const Holding& held, Evidence& evidence) const {
    if (held.incarnation == 0) return true;
    const bool runs = is_running(held.worker, held.incarnation);
    const bool is_unwanted = held.worker == asker_id_ || is_excluded(held.worker);
    const bool is_available = runs && view_.is_member(held.worker);
    if (!is_available && !is_unwanted && held.send_count > evidence.lost_reader.send_count)
      evidence.lost_reader = held;
    if (!runs) return false;
    (is_available && !is_unwanted ? evidence.field : evidence.left_out)
        .add({held.incarnation, held.event, held.send_count, held.since(),
              static_cast<WorkerId>(held.worker), view_.vitals(held.worker).machine.load()});
    return true;
  }

  void read(const Generation& generation, const Lead& lead, const Preview& preview,
            Evidence& evidence) const {
    evidence.start(generation.incarnation);
    evidence.ceiling = generation.best_event;
    evidence.lost_floor = generation.lost_floor;
    evidence.lost_at = generation.lost_at;
    evidence.has_doubted = generation.has_doubted;
    if (generation.incarnation == 0) return;
    expect_lives(lead.winners);
    expect_lives(generation.holders);
    if (preview.subject_incarnation == generation.incarnation) {
      evidence.ceiling = std::max(evidence.ceiling, preview.holding.event);
      // No agent follows the fate of a preview, but others claim its event in time anyway.
      evidence.has_unnoticed_loss = !enter(preview.holding, evidence) &&
                                    now_ - preview.holding.since() < threshold_ + kRefillTime;
    }
    if (lead.best.incarnation == generation.incarnation) {
      evidence.ceiling = std::max(evidence.ceiling, lead.best.event);
      for (const Holding& held : lead.winners)
        evidence.has_unnoticed_loss |= !enter(held, evidence);
    }
    unsigned noticed = generation.lost_places;
    for (const Holdings* list : {&generation.holders, &generation.readers}) {
      for (const Holding held : *list) {
        evidence.has_unnoticed_loss |= !enter(held, evidence) && (noticed & 1) == 0;
        noticed >>= 1;
      }
    }
    enter(Holding(generation.lost_reader), evidence);
  }

  // `choose` returns the index of the generation wanted, or one past the last.
  template <class Choose>
  void gather(Freshest& out, Evidence& evidence, Choose choose) const {
    const WorkerId subject = out.subject;
    Field& field = evidence.field;
    // First, since the agent empties it only once the standings have its winners.
    Lead lead;
    bool whole = view_.lead(subject).read([&](const Lead& live) { lead = live; });
    const Preview preview = view_.preview(subject).copy();
    bool may_be_forgotten = false;
    whole = whole && view_.column(subject).standings.read([&](const Standings& all) {
      static constexpr Generation kNone;
      const auto index = static_cast<std::size_t>(choose(all));
      out.earlier = index + 1 < all.size() ? all[index + 1].incarnation : 0;
      may_be_forgotten = index >= all.size() && all[2].incarnation != 0 &&
                         options_.incarnation < all[1].incarnation;
      read(index < all.size() ? all[index] : kNone, lead, preview, evidence);
    });
    if (!whole || may_be_forgotten) {
      out.coverage.reliable = false;
      return field.start(0);
    }
    // A subject with a recent event may have later ones, of which only previews would tell.
    if (lacks_previews_ && now_ - lead.learnt_at < 2 * kUnpreviewedLag)
      field.least_age = Duration(kUnpreviewedLag);
    const bool is_reader_lost =
        evidence.lost_reader.send_count > field.most(&Candidate::send_count);
    if (is_reader_lost && out.lost_reader.incarnation == 0) name_lost_reader(evidence, out);
    bool is_proven = evidence.left_out.size() == 0 || make_up_for_left_out(subject, evidence);
    if (field.most(&Candidate::event) < evidence.lost_floor) {
      is_proven &= search_matrix(subject, field, true) ||
                   field.most(&Candidate::event) >= evidence.lost_floor;
    }
    const bool is_below_last = is_reader_lost || evidence.left_out.most(&Candidate::send_count) >
                                                     field.most(&Candidate::send_count);
    const bool is_below_best = field.most(&Candidate::event) < evidence.ceiling;
    if (is_below_best) admit_patience(lead, field);
    // Workers forget what they have read of one that is retired, so no place is filled again.
    const bool lacks_readers =
        is_below_last && !is_unknown(evidence.lost_at) && !view_.is_member(subject);
    if (!is_proven || lacks_readers ||
        ((is_below_best || is_below_last) && is_refilling(evidence)) ||
        awaits_last_claims(subject, field.incarnation())) {
      out.coverage.reliable = false;
    }
  }

  void name_lost_reader(const Evidence& evidence, Freshest& out) const {
    const Holding& lost = evidence.lost_reader;
    out.lost_reader = {.worker = static_cast<WorkerId>(lost.worker),
                       .incarnation = lost.incarnation,
                       .stamp = {evidence.field.incarnation(), lost.event},
                       .age = age_of(lost.since(), now_),
                       .send_count = lost.send_count};
    if (lost.worker >= columns_) return;
    const MachineId machine = view_.vitals(lost.worker).machine.load();
    date_by_feed(feed_age(view_, machine, &FeedTimes::holders, now_), out.lost_reader);
  }

  // Other machines offer their holders only once they have seen the loss.
  [[nodiscard]] bool is_refilling(const Evidence& evidence) const {
    return evidence.has_unnoticed_loss || as_of_ - evidence.lost_at < kRefillTime ||
           (!is_unknown(evidence.lost_at) && claims_as_of_ < evidence.lost_at + kOfferTime);
  }

  // No later event will make up for a last claim that is late.
  [[nodiscard]] bool awaits_last_claims(WorkerId subject, Incarnation incarnation) const {
    if (machines_behind_ == 0) return false;
    const LifeRecord life = view_.column(subject).life.load();
    const bool is_earlier = incarnation != 0 && incarnation < life.incarnation;
    if (life.incarnation == 0 || (!is_earlier && is_running(subject, life.incarnation)))
      return false;
    const Time ended_at = is_earlier ? life.last_end_at : view_.vitals(subject).alive_at.load();
    return claims_as_of_ < ended_at + kOfferTime;
  }

  // In a large fleet, the runners-up of a busy subject may lag by more than `kMostLag`.
  void admit_patience(const Lead& lead, Field& field) const {
    const Time patience = claim_patience(columns_);
    const Time lag = 2 * patience + kOfferTime;
    if (patience == kLeastClaimPatience || field.size() == 0 || now_ - lead.learnt_at >= lag)
      return;
    const Time since = field.order_by(kKnowledge)[0]->since;
    field.least_age = std::max(field.least_age, Duration(std::min(lag, now_ - since)));
  }

  // The workers that are left out may have kept others from a place. Adds the holders among those,
  // and returns whether the winner and the last reader are then sure.
  bool make_up_for_left_out(WorkerId subject, Evidence& evidence) const {
    constexpr std::size_t kPlaces = Ranking::kCapacity;
    Field& field = evidence.field;
    Field& all = evidence.left_out;
    for (const Candidate& one : field.entries()) all.add(one);
    if (all.size() < kPlaces) return true;
    const MachineId home = view_.vitals(subject).machine.load();
    const Field::Order all_in_order = all.order_by(kKnowledge);
    const auto holders = std::span(all_in_order).first(all.size());
    const Field::Order in_order = field.order_by(kKnowledge);
    const auto named = std::span(in_order).first(field.size());

    std::array<MachineId, Field::kCapacity> machines{};
    std::ranges::transform(holders, machines.begin(), &Candidate::machine);
    const std::size_t exact = evidence.has_doubted
                                  ? kLeastExact
                                  : count_exact(std::span(machines).first(all.size()), home);
    const std::uint64_t floor = holders[exact - 1]->event;
    bool is_sure =
        !named.empty() && (named[0]->event >= floor || now_ - named[0]->since < kMostLag);
    const auto is_away = [&](const Candidate* one) { return one->machine != home; };
    const auto away = holders.subspan(std::ranges::find_if(holders, is_away) - holders.begin());
    const bool lacks_outsider = find_outside_holder(named, home) == named.size() &&
                                find_outside_holder(away, home) != away.size();
    if (!is_sure || lacks_outsider) {
      is_sure |= search_matrix(subject, field, !is_sure) || field.most(&Candidate::event) >= floor;
    }
    // Rows have no send counts. If readers are in doubt, the last place may be saved for an heir.
    const Field::Order readers = all.order_by(kReading);
    return is_sure && (readers[kPlaces - 1]->send_count == 0 ||
                       field.most(&Candidate::send_count) >=
                           readers[kPlaces - (evidence.has_doubted ? 2 : 1)]->send_count);
  }

  // Returns whether no row that could be named is too old to say, or has moved on to a later
  // incarnation of the subject. If that `matters`, old ones are asked for.
  bool search_matrix(WorkerId subject, Field& field, bool matters) const {
    Finds finds(view_.vitals(subject).machine.load());
    bool is_whole = true;
    for (std::size_t p = 0; p < columns_; ++p) {
      const Incarnation running = view_.vitals(p).running.load();
      if (p == subject || p == asker_id_ || !can_be_asked(p, running)) continue;
      const auto worker = static_cast<WorkerId>(p);
      const Claim claim = view_.matrix_cell(p, subject, now_);
      const Duration age = claim.incarnation == running ? claim.age : kUnknownAge;
      if (matters && age >= Duration(kMostLag / 2) && want_row_) want_row_(worker);
      is_whole &= age < Duration(kMostLag) && claim.stamp.incarnation <= field.incarnation();
      if (claim.incarnation == running && claim.stamp.incarnation == field.incarnation())
        finds.offer(
            {running, claim.stamp.event, 0, kLongAgo, worker, view_.vitals(p).machine.load()});
    }
    finds.add_to(field);
    return is_whole;
  }

  void rank(const Field& field, Freshest& out) const {
    const auto name = [&](Ranking& ranking, const Candidate& candidate) {
      Holder& holder = ranking.entries[ranking.count++];
      holder.worker = candidate.worker;
      holder.incarnation = candidate.incarnation;
      holder.stamp = {field.incarnation(), candidate.event};
      holder.age = age_of(candidate.since, now_);
      holder.send_count = candidate.send_count;
      date_by_feed(feed_age(view_, candidate.machine, &FeedTimes::holders, now_), holder);
      holder.feed_age = std::max(holder.feed_age, field.least_age);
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
  std::size_t asker_id_;
  const FreshestOptions& options_;
  const WantRow& want_row_;
  Time now_;
  Time as_of_;
  Time threshold_;
  Time claims_as_of_;
  std::size_t columns_;
  std::uint32_t machines_behind_;
  bool lacks_previews_;
};

}  // namespace

Freshest ViewReader::freshest(WorkerId q, const FreshestOptions& options, Time now,
                              const WantRow& want_row) const {
  const Judge judge(view_, asker_, options, now, want_row);
  judge.expect(q);
  Freshest answer{
      .subject = q, .holders = {}, .readers = {}, .coverage = coverage(now), .lost_reader = {}};
  judge.answer(answer);
  return answer;
}

std::vector<Freshest> ViewReader::freshest_all(const FreshestOptions& options, Time now,
                                               const WantRow& want_row) const {
  const Judge judge(view_, asker_, options, now, want_row);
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
