// Turns a column's standings into the answer to `freshest`.
#include <algorithm>

#include "client/keepers.hpp"
#include "client/view_reader.hpp"

namespace hearsay {
namespace {

// In subjects: enough for a table to have come from memory by its turn.
constexpr std::size_t kLookAhead = 8;

// A `Holding` that may be named. It has no defaults, so that a `Field` costs nothing to make.
struct Candidate {
  Incarnation incarnation;
  std::uint64_t event;
  std::uint64_t send_count;
  Time since;
  WorkerId worker;
  MachineId machine;
};

constexpr auto kKnowledge = [](const Candidate& one) {
  return __uint128_t{one.event} << 64 | one.send_count;
};
constexpr auto kReading = [](const Candidate& one) { return one.send_count; };

// The candidates for one incarnation of a subject, each worker once.
class Field {
 public:
  // A table's holders and readers, its lead's winners, a preview, and holders from the matrix.
  static constexpr std::size_t kCapacity = 4 * Ranking::kCapacity;
  using Order = std::array<const Candidate*, kCapacity>;

  void start(Incarnation subject_incarnation) {
    incarnation_ = subject_incarnation;
    count_ = 0;
    filter_ = 0;
  }
  void add(const Candidate& candidate) {
    // Few workers come twice, and the filter says so of most without a search.
    std::size_t place = count_;
    if (const std::uint64_t bit = bit_of(candidate.worker);
        (std::exchange(filter_, filter_ | bit) & bit) != 0) {
      for (std::size_t index = 0; index < count_; ++index)
        place = entries_[index].worker == candidate.worker ? index : place;
    }
    Candidate& entry = entries_[place];
    // A worker that restarts between two looks has not read what its predecessor did.
    if (place == count_ || entry.incarnation != candidate.incarnation) {
      entry = candidate;
      count_ += place == count_;
      return;
    }
    const std::uint64_t send_count = std::max(entry.send_count, candidate.send_count);
    if (candidate.event > entry.event) entry = candidate;
    entry.send_count = send_count;
  }

  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] std::size_t size() const { return count_; }
  [[nodiscard]] bool has_event(std::uint64_t event) const {
    return std::ranges::any_of(std::span(entries_).first(count_),
                               [&](const Candidate& one) { return one.event >= event; });
  }

  // The highest key first, and among equals the first added. They were added nearly in that order.
  template <class Key>
  [[nodiscard]] Order order_by(Key key) const {
    Order order;
    for (std::size_t next = 0; next < count_; ++next) {
      std::size_t place = next;
      for (; place != 0 && key(entries_[next]) > key(*order[place - 1]); --place)
        order[place] = order[place - 1];
      order[place] = &entries_[next];
    }
    return order;
  }

  Duration least_age{};  // Of any of their feeds.

 private:
  Incarnation incarnation_ = 0;
  std::size_t count_ = 0;
  std::uint64_t filter_ = 0;
  std::array<Candidate, kCapacity> entries_;
};

// Ranks the holders of one subject after another, for one asker at one moment.
class Judge {
 public:
  Judge(View view, Asker* asker, const FreshestOptions& options, Time now)
      : view_(view),
        asker_(asker),
        asker_id_(asker != nullptr ? asker->id() : kMaxWorkers),
        options_(options),
        now_(now),
        as_of_(view.header->pulse.load().as_of(now)),
        threshold_(view.header->silence_threshold.load(std::memory_order_relaxed)),
        columns_(view.column_count()),
        machines_behind_(view.header->machines_behind.load(std::memory_order_relaxed)),
        lacks_previews_(view.header->lacks_previews.load(std::memory_order_relaxed)) {}

  void answer(Freshest& out) const {
    const WorkerId q = out.subject;
    if (q >= columns_) return;
    out.machines_behind = machines_behind_;
    Field field;
    if (options_.incarnation != 0) {
      gather(out, field, [&](const Standings& all) {
        return std::ranges::find(all, options_.incarnation, &Generation::incarnation) - all.begin();
      });
    } else if (options_.previous_incarnation) {
      const Incarnation reported = view_.column(q).life.load().incarnation;
      gather(out, field, [&](const Standings& all) {
        const Incarnation held = all[0].incarnation;
        return held < current_incarnation(reported, held, asker_, q) ? 0 : 1;
      });
    } else {
      gather(out, field, [](const Standings&) { return 0; });
      // If a successor comes between the two, the same generation is found empty twice.
      if (field.size() == 0 && out.earlier != 0)
        gather(out, field, [](const Standings&) { return 1; });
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
  [[nodiscard]] bool may_name(std::size_t p, Incarnation incarnation) const {
    return p != asker_id_ && can_be_asked(p, incarnation);
  }
  [[nodiscard]] bool can_be_asked(std::size_t p, Incarnation incarnation) const {
    if (incarnation == 0 || p >= columns_) return false;
    const Vitals& vitals = view_.vitals(p);
    return vitals.running.load() == incarnation && as_of_ - vitals.alive_at.load() < threshold_ &&
           view_.is_member(p) && !is_excluded(p);
  }

  // Only the address is taken, so a torn id does no harm.
  void expect_lives(std::span<const Holding> holdings) const {
    for (const Holding& held : holdings) {
      const std::size_t p = std::min<std::size_t>(held.worker, columns_ - 1);
      prefetch_line(reinterpret_cast<const std::byte*>(
          &view_.groups[p / kBlockCells].vitals[p % kBlockCells]));
    }
  }

  void enter(const Holding& held, Field& field) const {
    if (!may_name(held.worker, held.incarnation)) return;
    field.add({held.incarnation, held.event, held.send_count, held.since(),
               static_cast<WorkerId>(held.worker), view_.vitals(held.worker).machine.load()});
  }

  // `choose` returns the index of the generation wanted, or one past the last.
  template <class Choose>
  void gather(Freshest& out, Field& field, Choose choose) const {
    const WorkerId subject = out.subject;
    Holding last_reader;
    Holding best;
    bool is_thinned = false;
    // First, since the agent empties it only once the standings have its winners.
    const Lead lead = view_.lead(subject).copy();
    const Preview preview = view_.preview(subject).copy();
    const auto consider = [&](const Holding& held) {
      enter(held, field);
      if (held.event > best.event) best = held;
      if (held.send_count > last_reader.send_count) last_reader = held;
    };
    const bool whole = view_.column(subject).standings.read([&](const Standings& all) {
      static constexpr Generation kNone;
      const auto index = static_cast<std::size_t>(choose(all));
      const Generation& generation = index < all.size() ? all[index] : kNone;
      out.earlier = index + 1 < all.size() ? all[index + 1].incarnation : 0;
      field.start(generation.incarnation);
      last_reader = generation.last_reader;
      best = generation.holders[0];
      if (generation.incarnation == 0) return;
      expect_lives(lead.winners);
      expect_lives(generation.holders);
      if (preview.subject_incarnation == generation.incarnation) consider(preview.holding);
      for (const Holding& held : lead.winners) {
        if (held.incarnation == 0 || lead.best.incarnation != generation.incarnation) break;
        consider(held);
      }
      for (const Holding held : generation.holders) enter(held, field);
      for (const Holding held : generation.readers) enter(held, field);
      // A full table that the caller's exclusions have thinned may hide other holders.
      is_thinned = options_.exclude.size() >= 2 && generation.holders.back().incarnation != 0 &&
                   std::ranges::count_if(generation.holders, [&](const Holding& held) {
                     return is_excluded(held.worker);
                   }) >= 2;
    });
    if (!whole) return field.start(0);
    // A subject with a recent event may have later ones, of which only previews would tell.
    if (lacks_previews_ && now_ - lead.learnt_at < 2 * kUnpreviewedLag)
      field.least_age = Duration(kUnpreviewedLag);
    if (is_thinned) search_matrix(subject, field);
    if (is_lost(best) && !field.has_event(best.event) && awaits_heir(best))
      out.coverage.reliable = false;
    if (out.lost_reader.incarnation == 0 && is_lost(last_reader)) {
      out.lost_reader = {.worker = static_cast<WorkerId>(last_reader.worker),
                         .incarnation = last_reader.incarnation,
                         .stamp = {field.incarnation(), last_reader.event},
                         .age = age_of(last_reader.since(), now_),
                         .send_count = last_reader.send_count};
      if (last_reader.worker < columns_) {
        date_by_feed(feed_age(view_, view_.vitals(last_reader.worker).machine.load(),
                              &FeedTimes::holders, now_),
                     out.lost_reader);
      }
    }
  }

  // Other machines offer their holders only once they have seen the loss.
  [[nodiscard]] bool awaits_heir(const Holding& lost) const {
    if (lost.worker >= columns_) return false;
    const LifeRecord life = view_.column(lost.worker).life.load();
    const bool has_ended = life.incarnation != lost.incarnation || life.phase != Phase::running;
    const Time lost_at =
        has_ended ? life.last_end_at
                  : view_.vitals(lost.worker).alive_at.load() + threshold_ - kDoubtNotice;
    return as_of_ - lost_at < kSecond;
  }

  // Whether the reader is left out for a reason that the caller does not know.
  [[nodiscard]] bool is_lost(const Holding& reader) const {
    return reader.incarnation != 0 && !may_name(reader.worker, reader.incarnation) &&
           reader.worker != asker_id_ && !is_excluded(reader.worker);
  }

  void search_matrix(WorkerId subject, Field& field) const {
    std::array<Candidate, Ranking::kCapacity> best{};
    for (std::size_t p = 0; p < columns_; ++p) {
      const Claim claim = view_.matrix_cell(p, subject, now_);
      if (p == subject || claim.stamp.incarnation != field.incarnation() ||
          !may_name(p, claim.incarnation)) {
        continue;
      }
      Candidate& least = *std::ranges::min_element(best, {}, &Candidate::event);
      if (claim.stamp.event > least.event)
        least = {claim.incarnation, claim.stamp.event,        0,
                 kLongAgo,          static_cast<WorkerId>(p), view_.vitals(p).machine.load()};
    }
    for (const Candidate& candidate : best) {
      if (candidate.incarnation != 0) field.add(candidate);
    }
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
    const MachineId home = view_.vitals(subject).machine.load();
    const auto outsider = std::find_if(order.begin() + 1, order.end(), [&](const Candidate* one) {
      return one->machine != home && one->machine != order[0]->machine;
    });
    if (outsider != order.end() && outsider > order.begin() + kLast) order[kLast] = *outsider;
  }

  View view_;
  Asker* asker_;
  std::size_t asker_id_;
  const FreshestOptions& options_;
  Time now_;
  Time as_of_;
  Time threshold_;
  std::size_t columns_;
  std::uint32_t machines_behind_;
  bool lacks_previews_;
};

}  // namespace

Freshest ViewReader::freshest(WorkerId q, const FreshestOptions& options, Time now) const {
  const Judge judge(view_, asker_, options, now);
  judge.expect(q);
  Freshest answer{
      .subject = q, .holders = {}, .readers = {}, .coverage = coverage(now), .lost_reader = {}};
  judge.answer(answer);
  return answer;
}

std::vector<Freshest> ViewReader::freshest_all(const FreshestOptions& options, Time now) const {
  const Judge judge(view_, asker_, options, now);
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
