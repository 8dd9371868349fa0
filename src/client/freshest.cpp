// Turns a column's standings into the answer to `freshest`.
#include <algorithm>

#include "client/view_reader.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kLookAhead = 4;

constexpr auto kKnowsMore = [](const Holder& a, const Holder& b) {
  return std::tie(a.stamp, a.send_count) > std::tie(b.stamp, b.send_count);
};
constexpr auto kReadLater = [](const Holder& a, const Holder& b) {
  return a.send_count > b.send_count;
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
        columns_(view.column_count()) {}

  void answer(Freshest& out) const {
    const WorkerId q = out.subject;
    if (q >= columns_) return;
    const Column& column = view_.column(q);
    Generation generation;
    const auto read = [&](auto choose) {
      return column.standings.read([&](const Standings& all) { generation = all[choose(all)]; });
    };
    if (options_.previous_incarnation) {
      const Incarnation reported = column.life.load().incarnation;
      const auto previous = [&](const Standings& all) {
        const Incarnation held = all[0].incarnation;
        return held < current_incarnation(reported, held, asker_, q) ? 0 : 1;
      };
      if (read(previous)) rank(generation, out);
    } else {
      // If a successor comes between the two reads, the same generation is found empty twice.
      for (std::size_t index = 0; index < 2 && out.holders.empty(); ++index) {
        if (read([&](const Standings&) { return index; })) rank(generation, out);
      }
    }
    if (asker_ != nullptr && !out.holders.empty()) asker_->learn(q, out.holders[0].stamp);
  }

  // Starts to fetch what `answer` will need.
  void expect(std::size_t q) const {
    if (q >= columns_) return;
    prefetch_to_read(reinterpret_cast<const std::byte*>(&view_.column(q)), Column::kNewestBytes);
  }

 private:
  // The incarnation of the worker, if it may be named, or else 0.
  [[nodiscard]] Incarnation eligible(std::size_t p) const {
    if (p >= columns_ || p == asker_id_) return 0;
    const Vitals& vitals = view_.vitals(p);
    const Incarnation running = vitals.running.load();
    const bool wanted = view_.is_member(p) && as_of_ - vitals.alive_at.load() < threshold_ &&
                        std::ranges::find(options_.exclude, p) == options_.exclude.end();
    return wanted ? running : 0;
  }

  // Keeps the best four, each worker once.
  template <class Better>
  static void offer(Ranking& ranking, Holder holder, Better better) {
    std::size_t place = 0;
    while (place < ranking.count && ranking.entries[place].worker != holder.worker) ++place;
    if (place < ranking.count) {
      holder.stamp = std::max(holder.stamp, ranking.entries[place].stamp);
      holder.send_count = std::max(holder.send_count, ranking.entries[place].send_count);
    } else if (ranking.count < Ranking::kCapacity) {
      ++ranking.count;
    } else if (!better(holder, ranking.entries[--place])) {
      return;
    }
    for (; place > 0 && better(holder, ranking.entries[place - 1]); --place) {
      ranking.entries[place] = ranking.entries[place - 1];
    }
    ranking.entries[place] = holder;
  }

  [[nodiscard]] bool is_outsider(const Holder& holder, const Freshest& out) const {
    const auto machine_of = [&](WorkerId p) { return view_.vitals(p).machine.load(); };
    const MachineId machine = machine_of(holder.worker);
    return machine != machine_of(out.subject) && machine != machine_of(out.holders[0].worker);
  }
  [[nodiscard]] bool has_outsider(const Freshest& out) const {
    return std::any_of(out.holders.begin() + 1, out.holders.end(),
                       [&](const Holder& holder) { return is_outsider(holder, out); });
  }

  void rank(const Generation& generation, Freshest& out) const {
    const auto each_eligible = [&](const Holdings& holdings, auto visit) {
      for (const Holding& holding : holdings) {
        if (holding.incarnation == 0) break;
        if (eligible(holding.worker) != holding.incarnation) continue;
        const Time since = static_cast<Time>(holding.since_ms) * kMillisecond;
        visit(Holder{.worker = static_cast<WorkerId>(holding.worker),
                     .incarnation = holding.incarnation,
                     .stamp = {generation.incarnation, holding.event},
                     .age = Duration(std::max<Time>(0, now_ - since)),
                     .send_count = holding.send_count});
      }
    };
    each_eligible(generation.holders, [&](const Holder& holder) {
      offer(out.holders, holder, kKnowsMore);
      // It may have lost its place among the readers to some that are now left out.
      if (holder.send_count != 0) offer(out.readers, holder, kReadLater);
    });
    each_eligible(generation.readers, [&](const Holder& reader) {
      offer(out.readers, reader, kReadLater);
      offer(out.holders, reader, kKnowsMore);
    });
    // Readers may have pushed out the one holder that would outlive both machines.
    if (out.holders.size() == Ranking::kCapacity && !has_outsider(out)) {
      each_eligible(generation.holders, [&](const Holder& holder) {
        if (is_outsider(holder, out) && !has_outsider(out)) out.holders.entries.back() = holder;
      });
    }
    // A full table that the caller's exclusions have thinned may hide other holders.
    const auto excluded = std::ranges::count_if(generation.holders, [&](const Holding& holding) {
      return std::ranges::find(options_.exclude, holding.worker) != options_.exclude.end();
    });
    if (excluded >= 2 && generation.holders.back().incarnation != 0) {
      search_matrix(generation.incarnation, out);
    }
  }

  void search_matrix(Incarnation incarnation, Freshest& out) const {
    for (std::size_t p = 0; p < columns_; ++p) {
      const Claim claim = view_.matrix_cell(p, out.subject);
      if (p == out.subject || claim.stamp.incarnation != incarnation ||
          eligible(p) != claim.incarnation) {
        continue;
      }
      offer(out.holders, {static_cast<WorkerId>(p), claim.incarnation, claim.stamp}, kKnowsMore);
    }
  }

  View view_;
  Asker* asker_;
  std::size_t asker_id_;
  const FreshestOptions& options_;
  Time now_;
  Time as_of_;
  Time threshold_;
  std::size_t columns_;
};

}  // namespace

Freshest ViewReader::freshest(WorkerId q, const FreshestOptions& options, Time now) const {
  const Judge judge(view_, asker_, options, now);
  judge.expect(q);
  Freshest answer{.subject = q, .holders = {}, .readers = {}, .coverage = coverage(now)};
  judge.answer(answer);
  return answer;
}

std::vector<Freshest> ViewReader::freshest_all(const FreshestOptions& options, Time now) const {
  const Judge judge(view_, asker_, options, now);
  const Coverage seen = coverage(now);
  const std::size_t count = view_.column_count();
  std::vector<Freshest> answers;
  answers.reserve(count);
  for (std::size_t q = 0; q < count; ++q) {
    judge.expect(q + kLookAhead);
    if (!view_.is_member(q)) continue;
    Freshest& answer = answers.emplace_back();
    answer.subject = static_cast<WorkerId>(q);
    answer.coverage = seen;
    judge.answer(answer);
  }
  return answers;
}

}  // namespace hearsay
