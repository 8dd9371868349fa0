// Turns a subject's standings into the answer to `freshest`.
//
// One rule makes it reliable: for the first holder and the first reader that may be named, a recent
// ceiling or floor shows that no worker without a place has more.
#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/prefetch.hpp"
#include "client/keepers.hpp"
#include "client/view_reader.hpp"

namespace hearsay {
namespace {

// In subjects: enough for a table to have come from memory by its turn.
constexpr std::size_t kLookAhead = 8;
constexpr Time kEndHeardWithin = 100 * kMillisecond;

bool is_about_earlier(const FreshestOptions& options) {
  return options.previous_incarnation || options.incarnation != 0;
}

// Ranks the holders of one subject after another, for one asker at one moment.
class Judge {
 public:
  Judge(View view, Asker* asker, const FreshestOptions& options, Time now, const NoteAsk& note_ask)
      : view_(view),
        asker_(asker),
        options_(options),
        note_ask_(note_ask),
        asker_id_(asker != nullptr ? asker->id() : kMaxWorkers),
        now_(now),
        as_of_(view.header->pulse.load().as_of(now)),
        evidence_(view.evidence(view.header->pulse.load())),
        threshold_(view.header->silence_threshold.load(std::memory_order_relaxed)),
        columns_(view.column_count()),
        machines_behind_(view.header->machines_behind.load(std::memory_order_relaxed)) {}

  // No ceiling or canvass from before that time proves anything.
  void demand_proofs_since(Time time) { proofs_since_ = time; }

  Freshest answer_about(WorkerId q, const Coverage& coverage) {
    expect(q);
    Freshest one{
        .subject = q, .holders = {}, .readers = {}, .coverage = coverage, .lost_reader = {}};
    answer(one);
    return one;
  }

  void answer(Freshest& out) {
    const WorkerId q = out.subject;
    if (q >= columns_)
      return rely_only_if(out.coverage, q >= view_.header->columns.load(), Doubt::unknown_worker);
    out_ = &out;
    out.machines_behind = machines_behind_;
    require(view_.header->feeds_cut_short.load(std::memory_order_acquire) == 0,
            Doubt::unknown_worker);
    sure_at_ = reads_sure_at_ = now_;
    field_.clear();
    // A nomination, its claim and the standings each go that way, and one may have to go again.
    ceilings_from_ = now_ - kCeilingLasts - 4 * view_.transit(machine_of(q));
    const bool is_whole = view_.read_standings(q, standings_);
    require(is_whole, Doubt::awaited);
    forget_earlier_owners(q);
    has_canvass_ = is_whole && view_.trusts(standings_.canvass, now_);
    has_canvass_ &= standings_.canvass.at >= proofs_since_;
    const bool is_of_previous = options_.previous_incarnation && options_.incarnation == 0;
    const Generation* generation = !is_whole                   ? nullptr
                                   : options_.incarnation != 0 ? weigh_named()
                                   : is_of_previous            ? weigh_previous()
                                                               : weigh_newest();
    if (!is_of_previous || generation != nullptr)
      name_keepers(is_of_previous ? generation->incarnation : options_.incarnation);
    if (out.lost_reader.incarnation != 0) date_reading(out.lost_reader);
    if (asker_ != nullptr) asker_->learn(q, out.lost_reader.stamp);
    // An empty answer has no `feed_age` by which to admit that its subject is far away.
    require(!field_.empty() || view_.transit(machine_of(q)) < kHeardWithin ||
                !is_running(q, view_.vitals(q).running.load()),
            Doubt::awaited);
    require(!field_.empty() || !has_outlived_canvass(q), Doubt::awaited);
    if (generation != nullptr && !field_.empty()) {
      rank(generation->incarnation);
      if (asker_ != nullptr) asker_->learn(q, out.holders[0].stamp);
    }
    // Those may have died long ago, in a pause of this machine.
    require(!is_unchecked_ || !names_any_elsewhere(out), Doubt::distance);
  }

  // Starts to fetch what `answer` will need.
  void expect(std::size_t q) const {
    if (q >= columns_) return;
    prefetch_to_read(reinterpret_cast<const std::byte*>(&view_.stored_standings(q)),
                     sizeof(Seqlock<StoredStandings>));
    prefetch(&view_.vitals(q));
    prefetch_line(&view_.keepers(q));
  }

 private:
  void require(bool is_sure, Doubt doubt) const { rely_only_if(out_->coverage, is_sure, doubt); }
  [[nodiscard]] MachineId machine_of(std::size_t p) const { return view_.vitals(p).machine.load(); }
  [[nodiscard]] bool names_any_elsewhere(const Freshest& out) const {
    const auto is_far = [&](const Holder& one) {
      return machine_of(column_of(one.worker)) != view_.header->machine;
    };
    return std::ranges::any_of(out.holders, is_far) || std::ranges::any_of(out.readers, is_far) ||
           std::ranges::any_of(out.keepers, is_far);
  }
  [[nodiscard]] bool is_excluded(std::size_t p) const {
    return !options_.exclude.empty() && std::ranges::count(options_.exclude, p) != 0;
  }
  [[nodiscard]] bool is_running(std::size_t p, Incarnation incarnation) const {
    if (incarnation == 0 || p >= columns_) return false;
    const Vitals& vitals = view_.vitals(p);
    // The record can be far ahead of word that it has ended.
    if (vitals.running.load() != incarnation || view_.is_bygone(p, incarnation)) return false;
    const Time silence = as_of_ - view_.alive_at(p);
    if (silence < threshold_ || silence - view_.transit(vitals.machine.load()) < threshold_)
      return true;
    require(evidence_.confirms_silence(view_.life(p), now_, threshold_), Doubt::awaited);
    return false;
  }
  // Its machine would have told of a first holder, but is unheard, and it has run since the
  // canvass.
  [[nodiscard]] bool has_outlived_canvass(WorkerId q) const {
    return now_ - view_.reported_at(q) - view_.transit(machine_of(q)) >= kHeardWithin &&
           standings_.canvass.at < view_.alive_at(q);
  }
  // About when that incarnation ended or fell silent. `kLongAgo` if it runs, or has had several
  // successors, since only the last end is on record.
  [[nodiscard]] Time lost_at(std::size_t p, Incarnation incarnation) const {
    if (p >= columns_ || is_running(p, incarnation)) return kLongAgo;
    const LifeRecord life = view_.column(p).life.load();
    if (life.incarnation == incarnation) return view_.alive_at(p);
    const bool is_last = life.incarnation == incarnation + 1 && life.phase == Phase::running;
    return is_last ? life.last_end_at - kEndHeardWithin : kLongAgo;
  }
  // A claim can overtake the word of its holder's start. It was made after `since`.
  [[nodiscard]] bool is_unannounced(std::size_t p, Incarnation incarnation, Time since) const {
    if (view_.vitals(p).running.load() >= incarnation) return false;
    const LifeRecord life = view_.column(p).life.load();
    if (incarnation > std::max(life.incarnation, life.binding) && now_ - since < kHeardWithin)
      return true;
    return (life.incarnation != 0 ? incarnation == life.incarnation + 1
                                  : view_.reported_at(p) <= 0) &&
           as_of_ - view_.header->feeds[life.machine % kMaxMachines].keepers.load() < kHeardWithin;
  }
  // Nobody here can send to a worker that this machine does not have yet, so it is not named.
  [[nodiscard]] bool is_unlisted(std::size_t p, Incarnation incarnation, Time since) const {
    if (view_.is_retired(p) || is_excluded(p)) return false;
    return p >= columns_ || is_unannounced(p, incarnation, since) ||
           (!view_.is_member(p) && is_running(p, incarnation));
  }

  void forget_earlier_owners(WorkerId q) {
    earlier_ = view_.stored_standings(q).peek().earlier;
    const Incarnation first = view_.owner(q).first;
    if (first == 0) return;
    auto& [newest, second, third] = standings_.generations;
    for (Incarnation* one :
         {&newest.incarnation, &second.incarnation, &third.incarnation,
          &standings_.canvass.omissions.unplaced, &earlier_.front(), &earlier_.back()}) {
      if (*one < first) *one = 0;
    }
  }

  void rest_on(Time sure_at, Doubt otherwise) {
    require(!is_unknown(sure_at), otherwise);
    sure_at_ = std::min(sure_at_, sure_at);
  }
  [[nodiscard]] Time if_recent(Time ceiling_at) const {
    return ceiling_at > ceilings_from_ && ceiling_at >= proofs_since_ ? ceiling_at : kLongAgo;
  }
  [[nodiscard]] Time canvassed_if(bool proves_it) const {
    return has_canvass_ && proves_it ? standings_.canvass.at : kLongAgo;
  }

  // That no worker without a place had more than `best`, at some time `since` then. `hidden` is the
  // doubt if the places are what is lacking.
  void prove(const Proof& proof, std::uint64_t best, Time since, Doubt hidden) {
    const Time sure_at = std::max(if_recent(proof.capped_at(best)),
                                  canvassed_if(view_.floor_of(proof, standings_.canvass) <= best));
    const bool awaits_canvass =
        !has_canvass_ || standings_.canvass.at < since || proof.floor <= best;
    rest_on(sure_at >= since ? sure_at : kLongAgo, awaits_canvass            ? Doubt::awaited
                                                   : proof.floor == kNoFloor ? Doubt::forgotten
                                                                             : hidden);
  }

  // That no incarnation above this one is known and not kept. `vouched_at` is when the subject's
  // machine ruled that out.
  void prove_none_above(const Generation* generation, Time vouched_at) {
    const Incarnation unplaced = standings_.canvass.omissions.unplaced;
    rest_on(
        std::max(if_recent(vouched_at),
                 canvassed_if(unplaced <= (generation != nullptr ? generation->incarnation : 0))),
        has_canvass_ && !lacks_earlier() ? Doubt::forgotten : Doubt::awaited);
  }

  // They have made way for those of other subjects, and come back when they are asked about.
  [[nodiscard]] bool lacks_earlier() const {
    const auto& [newest, second, third] = standings_.generations;
    return second.incarnation < earlier_[0] ||
           (third.incarnation < earlier_[1] &&
            (options_.incarnation == 0 || options_.incarnation == earlier_[1]));
  }

  // Fills the field from that generation, and proves its winners. Null if none is kept there.
  const Generation* weigh(std::size_t index) {
    const auto& all = standings_.generations;
    if (index == 1 && note_ask_ && (all[1].incarnation != 0 || lacks_earlier()))
      note_ask_(kAskedAboutEarlier + out_->subject);
    if (index == kGenerations || all[index].incarnation == 0) return nullptr;
    const Generation& generation = all[index];
    out_->earlier =
        index < earlier_.size() && earlier_[index] < generation.incarnation ? earlier_[index] : 0;
    Holding lost;
    Holding named;  // The most of each, whoever has it.
    Holding unlisted;
    Holding left_out;
    Holding gone;
    const auto enter = [&](const Holding& held) {
      const std::size_t p = held.worker;
      Holding* most = &named;
      if (view_.is_member(p) && is_running(p, held.incarnation)) {
        if (p == asker_id_ || is_excluded(p)) most = &left_out;
      } else if (is_unlisted(p, held.incarnation, held.since())) {
        most = &unlisted;
      } else {
        if (held.event > gone.event) gone = held;
        if (held.send_count > lost.send_count &&
            (view_.is_retired(p) || !is_running(p, held.incarnation)))
          lost = held;
        return;
      }
      most->event = std::max(most->event, held.event);
      most->send_count = std::max(most->send_count, held.send_count);
      if (most == &named) field_.push_back(&held);
    };
    for (const Holding& held : generation.listed()) enter(held);
    const Holding& unplaced = generation.lost_reader;
    if (unplaced.send_count > lost.send_count &&
        (!is_running(unplaced.worker, unplaced.incarnation) || view_.is_retired(unplaced.worker)))
      lost = unplaced;
    if (lost.send_count > named.send_count && out_->lost_reader.incarnation == 0)
      out_->lost_reader = holder_of(lost, generation.incarnation);
    require(unlisted.event <= named.event && unlisted.send_count <= named.send_count,
            Doubt::unknown_worker);
    // A better holder may have told others just before it was lost.
    require(gone.event <= named.event ||
                (has_canvass_ && standings_.canvass.at >= lost_at(gone.worker, gone.incarnation)),
            Doubt::awaited);
    // The places of lost holders are filled again, unless the next best have moved on.
    const Doubt refill = index == 0 ? Doubt::awaited : Doubt::forgotten;
    const Time end = lost_at(out_->subject, generation.incarnation);
    prove(generation.events, named.event, end,
          left_out.event > named.event ? Doubt::excluded : refill);
    const Time events_sure_at = sure_at_;
    prove(generation.sends, named.send_count, end,
          left_out.send_count > named.send_count ? Doubt::excluded : Doubt::awaited);
    reads_sure_at_ = std::min(reads_sure_at_, std::exchange(sure_at_, events_sure_at));
    return &generation;
  }

  // The newest incarnation of which a holder may be named.
  const Generation* weigh_newest() {
    const Generation* generation = weigh(0);
    for (std::size_t index = 1; generation != nullptr && field_.empty(); ++index)
      generation = weigh(index);
    const bool is_vouched_for =
        generation != nullptr && generation->incarnation == standings_.newest;
    prove_none_above(generation, is_vouched_for ? standings_.newest_at : kLongAgo);
    return generation;
  }

  const Generation* weigh_previous() {
    const WorkerId q = out_->subject;
    const Incarnation held = standings_.generations[0].incarnation;
    const Incarnation current = current_incarnation(view_.column(q).life.load().incarnation,
                                                    std::max(held, standings_.newest), asker_, q);
    const Generation* generation = weigh(held < current ? 0 : 1);
    prove_none_above(generation,
                     generation != nullptr && generation->successor == current ? now_ : kLongAgo);
    return generation;
  }

  const Generation* weigh_named() {
    const auto& all = standings_.generations;
    const Generation* found = standings_.find(options_.incarnation);
    if (const Generation* generation = weigh(found != nullptr ? found - all.data() : kGenerations))
      return generation;
    const bool may_be_dropped =
        options_.incarnation < standings_.canvass.omissions.unsure_below ||
        (all[2].incarnation != 0 && options_.incarnation < all[1].incarnation);
    rest_on(canvassed_if(!may_be_dropped),
            has_canvass_ && !lacks_earlier() ? Doubt::forgotten : Doubt::awaited);
    return nullptr;
  }

  void name_keepers(Incarnation of) const {
    Stamp proven;
    Keeping unlisted;
    Ranking& keepers = out_->keepers;
    const bool has_best = rank_keepers(
        view_, out_->subject, of, now_,
        [&](const Keeping& held) {
          if (is_unlisted(held.keeper, held.incarnation, held.since()) && held.beats(unlisted))
            unlisted = held;
          return is_running(held.keeper, held.incarnation) && view_.is_member(held.keeper) &&
                 !is_excluded(held.keeper);
        },
        keepers, proven);
    require(!is_later(unlisted, keepers[0].stamp, keepers[0].send_count), Doubt::unknown_worker);
    require(has_best, Doubt::keeper);
    if (asker_ != nullptr) asker_->learn(out_->subject, proven);
  }

  [[nodiscard]] Holder holder_of(const Holding& held, Incarnation about) const {
    Holder holder{.worker = held.public_id(),
                  .incarnation = held.incarnation,
                  .stamp = {about, held.event},
                  .age = age_of(view_.if_sure(held.since()), now_),
                  .send_count = held.send_count};
    date_by_feed(age_of(sure_at_, now_), holder);
    return holder;
  }

  void date_reading(Holder& reader) const {
    date_by_feed(age_of(std::min(sure_at_, reads_sure_at_), now_), reader);
  }

  void rank(Incarnation about) {
    const std::size_t count = std::min(field_.size(), Ranking::kCapacity);
    keep_an_outsider();
    for (Ranking& holders = out_->holders; holders.count < count; ++holders.count)
      holders.entries[holders.count] = holder_of(*field_[holders.count], about);
    for (Ranking& readers = out_->readers; readers.count < count; ++readers.count) {
      const auto rest = field_.begin() + static_cast<std::ptrdiff_t>(readers.count);
      std::iter_swap(rest, std::ranges::max_element(rest, field_.end(), {}, [](const Holding* one) {
                       return send_read(*one);
                     }));
      if ((*rest)->send_count == 0) return;
      date_reading(readers.entries[readers.count] = holder_of(**rest, about));
    }
  }

  // The last place goes to the best holder that would outlive the subject's machine and the
  // winner's, unless a better place has one.
  void keep_an_outsider() {
    if (field_.size() <= Ranking::kCapacity) return;
    const std::array doomed{machine_of(out_->subject), machine_of(field_[0]->worker)};
    const auto outsider = std::ranges::find_if(field_, [&](const Holding* one) {
      return std::ranges::count(doomed, machine_of(one->worker)) == 0;
    });
    const auto last = field_.begin() + Ranking::kCapacity - 1;
    if (outsider > last && outsider != field_.end()) std::iter_swap(last, outsider);
  }

  View view_;
  Asker* asker_;
  const FreshestOptions& options_;
  const NoteAsk& note_ask_;
  std::size_t asker_id_;
  Time now_;
  bool is_unchecked_ = view_.unchecked_for(now_) != 0;
  Time as_of_;
  Evidence evidence_;
  Time threshold_;
  std::size_t columns_;
  std::uint32_t machines_behind_;
  Time proofs_since_ = kLongAgo;

  // Of the answer being made.
  Freshest* out_ = nullptr;
  Standings standings_;
  std::array<Incarnation, kGenerations - 1> earlier_{};  // As in `StoredStandings`.
  bool has_canvass_ = false;
  Time ceilings_from_ = 0;
  Time sure_at_ = 0;
  Time reads_sure_at_ = 0;
  boost::container::static_vector<const Holding*, Generation::kPlaces> field_;  // Best first.
};

}  // namespace

Freshest ViewReader::freshest(WorkerId q, const FreshestOptions& options, Time now,
                              const NoteAsk& note_ask) const {
  if (note_ask && q < kMaxWorkers)
    note_ask((is_about_earlier(options) ? kAskedAboutEarlier : kAskedAboutSubject) + q);
  return Judge(view_, asker_, options, now, note_ask).answer_about(q, coverage(now));
}

std::vector<Freshest> ViewReader::freshest_all(const FreshestOptions& options, Time now,
                                               const NoteAsk& note_ask) const {
  if (note_ask) note_ask(is_about_earlier(options) ? kAskedAboutAllEarlier : kAskedAboutHolders);
  Judge judge(view_, asker_, options, now, note_ask);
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

std::optional<ExactFreshest> ViewReader::freshest_exact(WorkerId q, const FreshestOptions& options,
                                                        Time asked_at, bool is_due,
                                                        Time now) const {
  // The one that has got furthest. It is read first, so that the answer has all that it found.
  ExactCanvass best;
  for (const Seqlock<ExactCanvass>& place : view_.header->exact_canvasses) {
    const ExactCanvass one = place.copy();
    if (one.began_at >= asked_at && one.is_about(q) &&
        (best.count == 0 ||
         std::tie(one.has_ended, best.began_at) > std::tie(best.has_ended, one.began_at)))
      best = one;
  }
  if (best.count == 0 || (!best.has_ended && !is_due)) return std::nullopt;
  const NoteAsk no_note;
  Judge judge(view_, asker_, options, now, no_note);
  judge.demand_proofs_since(asked_at);
  ExactFreshest exact{judge.answer_about(q, coverage(now)), {}};
  for (std::size_t word = 0; word < best.unanswered.size(); ++word) {
    for_each_bit(best.unanswered[word], [&](std::size_t bit) {
      exact.unanswered.push_back(static_cast<MachineId>(word * 64 + bit));
    });
  }
  return exact;
}

}  // namespace hearsay
