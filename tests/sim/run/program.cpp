#include "sim/run/program.hpp"

#include "sim/checks/single_fates.hpp"

namespace hearsay::sim {
namespace {

// As in the real client, which wakes this often to show life.
constexpr Time kLongestSleep = 100 * kMillisecond;
// The longest pause that must not get a worker flagged.
constexpr Time kShortPause = 300 * kMillisecond;

}  // namespace

Program::Program(Computer& computer, WorkerId worker, Judge& judge, const Orders& orders)
    : computer_(computer),
      worker_(worker),
      judge_(judge),
      orders_(orders),
      timeline_(computer.timeline),
      random_(timeline_.random),
      alarm_(timeline_, [this] { step(); }) {
  wake_within(random_.spread(kMillisecond, 300 * kMillisecond));
}

bool Program::belongs() const {
  const WorkerEntry* entry = computer_.in_force().worker(worker_);
  return computer_.station.powered && entry != nullptr && !entry->retired &&
         entry->machine == computer_.machine();
}

void Program::kill(Time downtime) {
  downtime_ = downtime;
  end(false);
}

void Program::end(bool closed) {
  if (life_ != nullptr) judge_.lives.ended(*std::exchange(life_, nullptr), closed);
  process_.reset();
  busy_until_ = 0;
  runs_from_ = timeline_.now() + std::exchange(downtime_, 0);
  alarm_.ring_by(runs_from_);
}

void Program::close(Time patience, Time downtime) {
  if (life_ == nullptr || state_ == State::closing) return;
  timeline_.trace("{} begins to close", life_->label());
  state_ = State::closing;
  close_by_ = timeline_.now() + patience;
  downtime_ = downtime;
  life_->stopped_receiving_at = life_->stopped_reading_at = timeline_.now();
  if (habits_.confirm == Confirm::one_at_a_time) confirm_some();
  dismiss_failures();
  dismiss_loss();
  endpoint().begin_close();
  flush_target_ = endpoint().ledger().flush_target();
  process_->ring_if_needed();
  wake_within(0);
}

void Program::drain(Time downtime) {
  if (!working()) return;
  timeline_.trace("{} stops receiving", life_->label());
  state_ = State::draining;
  downtime_ = downtime;
  life_->stopped_receiving_at = timeline_.now();
  const Drain kind = random_.pick({Drain::last_on_machine, Drain::for_successor});
  if (kind == Drain::last_on_machine) life_->queue_grace = 0;
  draining_ = life_->incarnation % 2 == 0 ? From::any : From::ordinary;
  endpoint().stop_receiving(kind, draining_);
  process_->ring_if_needed();
}

void Program::pause(Time duration) {
  const Time until = timeline_.now() + duration;
  runs_from_ = std::max(runs_from_, until);
  if (life_ != nullptr && until - life_->called_at > kShortPause + kLongestSleep) {
    life_->lively_since = kEndOfTime;
  }
}

void Program::be_busy(Time duration) {
  if (!working() || timeline_.now() < runs_from_) return;
  timeline_.trace("{} is busy for {:.3f}", life_->label(), seconds(duration));
  if (!endpoint().busy_for(Duration(duration), computer_.now())) violate("busy", "it was refused");
  runs_from_ = busy_until_ = timeline_.now() + duration;
  wake_within(0);
}

void Program::purge(WorkerId sender, Time age) {
  if (life_ == nullptr) return;
  // Orders are in whole milliseconds, and one for all that is queued must cover this one.
  const Time ahead = age == 0 ? kMillisecond : -age;
  const auto purge_on = [&](Track track) {
    return process_->mailbox().on(track).port->drops.purge(
        Purges::order(sender, computer_.now() + ahead));
  };
  if (purge_on(Track::ordinary) &&
      (process_->mailbox().tracks_in_use() == 1 || purge_on(Track::urgent)))
    judge_.messages.purged(*life_, sender, timeline_.now() + ahead + age / 5000);
}

std::uint64_t Program::unread() { return life_ != nullptr ? endpoint().stats().unread : 0; }

void Program::flood(WorkerId peer, std::size_t count) {
  flood_peer_ = peer;
  flood_left_ = count;
}

void Program::heal() {
  runs_from_ = reads_from_ = outcomes_from_ = downtime_ = 0;
  close_by_ = flood_left_ = 0;
  healed_ = true;
  // Somebody must answer for what it has left to its successor.
  if (process_ && borrows_name_) kill(0);
  wake_within(0);
}

void Program::step() {
  // To the judge, the time that it has announced is as good as calls.
  if (life_ != nullptr && life_->called_at < busy_until_) {
    life_->called_at = std::min(timeline_.now(), busy_until_);
    wake_within(2 * kMillisecond);
  }
  if (timeline_.now() < runs_from_) return alarm_.ring_by(runs_from_);
  wake_within(kLongestSleep);
  if (life_ == nullptr && !open()) return;
  if (endpoint().evicted()) return kill(kLongestSleep);
  if (timeline_.now() - life_->called_at >= kLongPause) life_->resumed_at = timeline_.now();
  life_->called_at = timeline_.now();
  life_->lively_since = std::min(life_->lively_since, timeline_.now());
  endpoint().show_life(computer_.now());
  if (state_ == State::closing) return try_to_finish_closing();
  work();
  if (life_ != nullptr && state_ == State::draining && endpoint().drained(draining_))
    close(kSecond, downtime_);
}

bool Program::open() {
  if (!belongs()) {
    process_.reset();
    return false;
  }
  if (!process_) {
    habits_ = {.confirm = random_.pick({Confirm::one_at_a_time, Confirm::one_at_a_time,
                                        Confirm::manual, Confirm::individual}),
               .fatal_failure_rarity = random_.pick<std::uint64_t>({2, 100'000, 100'000}),
               .rejection_rarity = random_.pick<std::uint64_t>({3, 30, 100'000, 100'000}),
               .reply_rarity = random_.pick<std::uint64_t>({3, 20, 1000}),
               .query_rarity = random_.pick<std::uint64_t>({3, 30, 100'000}),
               .tick_rarity = random_.pick<std::uint64_t>({1, 10, 100'000}),
               .batch = random_.pick<std::size_t>({1, 16, 1000})};
    if (!random_.one_in(6)) {
      habits_.send_gap = random_.spread(orders_.send_gap / 2, orders_.send_gap * 8);
    }
    if (random_.one_in(4)) habits_.expiry_rarity = random_.pick<std::uint64_t>({1, 2, 20});
    habits_.urgent_rarity = random_.pick<std::uint64_t>({1, 3, 20, 100'000});
    habits_.late_reply_rarity = random_.pick<std::uint64_t>({2, 50});
    if (random_.one_in(3)) habits_.favourite = random_.pick(computer_.in_force().workers).id;
    process_.emplace(computer_, worker_, habits_.confirm,
                     [this] { wake_within(random_.spread(5 * kMicrosecond, 500 * kMicrosecond)); });
    // Only a successor, since healing replaces it.
    borrows_name_ = !healed_ && !judge_.lives.of(worker_).empty() && random_.one_in(8);
    process_->fresh_queue = random_.one_in(6);
    process_->news_subjects.fill(
        random_.pick<std::uint64_t>({0, random_.next(), ~std::uint64_t{0}}));
  }
  if (!process_->try_open()) return false;
  life_ = &judge_.lives.opened(endpoint());
  life_->wanted_fresh_queue = process_->fresh_queue;
  life_->queue_grace = computer_.fleet.settings.delivery_timeout.count();
  if (random_.one_in(3)) {
    life_->queue_grace = random_.one_in(2) ? 0 : random_.spread(kMillisecond, life_->queue_grace);
    if (!endpoint().set_queue_grace(Duration(life_->queue_grace)))
      violate("lost backlog", "a grace was refused");
  }
  state_habits_.emplace(random_, judge_, *life_, endpoint());
  state_ = State::working;
  unconfirmed_.clear();
  under_way_.clear();
  to_answer_.clear();
  open_requests_.clear();
  outcomes_calls_ = 0;
  undismissed_.clear();
  next_send_ = timeline_.now();
  return true;
}

void Program::work() {
  const bool reads = timeline_.now() >= reads_from_;
  const bool takes_outcomes = timeline_.now() >= outcomes_from_;
  if (reads) read_messages();
  take_replies();
  if (takes_outcomes && !take_outcomes()) return kill(random_.spread(kMillisecond, kSecond));
  if (orders_.asking && random_.one_in(habits_.query_rarity)) {
    judge_.answers.ask_anything({computer_, process_->queries(), life_});
    judge_.states.ask_keepers({computer_, process_->queries(), life_},
                              random_.pick(judge_.lives.ids()));
  }
  if (orders_.sending) {
    if (random_.one_in(habits_.tick_rarity)) ++ticks_due_;
    for (; ticks_due_ != 0; --ticks_due_) endpoint().tick(computer_.now());
    state_habits_->work();
    send_due();
    answer_requests();
  }
  judge_.lives.refresh(*life_);
  process_->ring_if_needed();
  const unsigned interest = (reads ? kMessages : 0) | (flood_left_ != 0 ? kRoom : 0) |
                            (open_requests_.empty() ? 0 : kReplies);
  if (process_->sleep(interest) != 0) wake_within(random_.spread(kMicrosecond, kMillisecond));
}

void Program::dismiss_failures() {
  for (const Outcome& outcome : std::exchange(undismissed_, {})) {
    if (outcome.fate != Fate::delivered &&
        (!borrows_name_ || outcome.last.incarnation == life_->incarnation))
      endpoint().ledger().failures().dismiss(outcome);
  }
  judge_.messages.dismissed(*life_, borrows_name_);
}

void Program::dismiss_loss() {
  if (borrows_name_) return;
  life_->told_of_lost_outcomes = endpoint().ledger().failures().lost();
  endpoint().ledger().failures().dismiss_lost();
}

// Returns false if the program crashes over what it was told.
bool Program::take_outcomes() {
  dismiss_failures();
  if (++outcomes_calls_ == 2) dismiss_loss();
  const std::vector<Outcome>& outcomes = undismissed_ = endpoint().ledger().outcomes();
  judge_.messages.reported(*life_, outcomes);
  check_single_fates(endpoint(), outcomes);
  for (const Outcome& outcome : outcomes) {
    const auto found = under_way_.find(outcome.last.receiver);
    if (found != under_way_.end() && found->second.track == outcome.last.track &&
        found->second <= outcome.last)
      under_way_.erase(found);
  }
  const bool bad_news = std::ranges::any_of(
      outcomes, [](const Outcome& outcome) { return outcome.fate != Fate::delivered; });
  return healed_ || !bad_news || !random_.one_in(habits_.fatal_failure_rarity);
}

void Program::read_messages() {
  for (std::size_t count = 0; count < habits_.batch; ++count) {
    if (habits_.confirm == Confirm::one_at_a_time) confirm_some();
    const From from = random_.one_in(8) ? random_.pick({From::ordinary, From::urgent}) : From::any;
    const Result<Message> message =
        endpoint().try_receive(computer_.now(), orders_.uses_side_tracks ? from : From::any);
    if (!message) break;
    judge_.messages.received(*life_, *message);
    judge_.states.check_entries(*life_, *message, process_->news_subjects);
    if (orders_.sending) state_habits_->on_message(*message);
    unconfirmed_.push_back(message->id);
    if (message->is_request) {
      const bool is_late = random_.one_in(habits_.late_reply_rarity);
      to_answer_.emplace(timeline_.now() + (is_late ? random_.between(0, 3 * kSecond) : 0),
                         message->id);
    }
    if (orders_.sending && (orders_.takes_turns ? message->payload.size() % 2 == 1
                                                : random_.one_in(habits_.reply_rarity))) {
      send_one(message->sender);
    }
  }
  if (habits_.confirm != Confirm::one_at_a_time && random_.one_in(2)) confirm_some();
}

void Program::reject_some() {
  while (!unconfirmed_.empty() && random_.one_in(habits_.rejection_rarity)) {
    if (random_.one_in(8)) {
      for (const MessageId& id : std::exchange(unconfirmed_, {})) judge_.messages.rejected(id);
      return endpoint().reject_all();
    }
    const auto one = unconfirmed_.begin() + std::ptrdiff_t(random_.below(unconfirmed_.size()));
    judge_.messages.rejected(*one);
    if (!endpoint().reject(*one)) violate("confirm", "{} could not be rejected", label(*one));
    unconfirmed_.erase(one);
  }
}

void Program::confirm_some() {
  reject_some();
  if (unconfirmed_.empty()) return;
  for (std::size_t index = 1; habits_.confirm == Confirm::individual && index < unconfirmed_.size();
       ++index) {
    std::swap(unconfirmed_[index], unconfirmed_[random_.below(index + 1)]);
  }
  const std::size_t count = 1 + random_.below(unconfirmed_.size());
  const std::size_t most = orders_.sending ? count : unconfirmed_.size();
  for (const MessageId& id : std::span(unconfirmed_).first(most)) {
    judge_.messages.confirmed(*life_, id, habits_.confirm);
    if (!endpoint().confirm(id)) {
      violate("confirm", "{} could not be confirmed", label(id));
    }
  }
  unconfirmed_.erase(unconfirmed_.begin(), unconfirmed_.begin() + std::ptrdiff_t(most));
}

void Program::send_due() {
  const auto largest = static_cast<std::int64_t>(computer_.fleet.settings.max_message_bytes);
  const auto any_size = [&] {
    return random_.one_in(30) ? random_.between(0, largest) : random_.spread(1, 440) - 1;
  };
  for (const WorkerId peer : std::exchange(replies_, {})) send_in_turn(peer, any_size(), false);
  while (flood_left_ != 0 && send(flood_peer_, random_.between(largest / 4, largest))) {
    --flood_left_;
  }
  if (habits_.send_gap == kEndOfTime) return;
  if (timeline_.now() >= next_send_) {
    for (auto burst = random_.one_in(10) ? random_.spread(2, 20) : 1; burst > 0; --burst) {
      const bool loyal = habits_.favourite && !random_.one_in(4);
      send_in_turn(loyal ? *habits_.favourite : random_.pick(computer_.in_force().workers).id,
                   any_size(), true);
    }
    if (!orders_.takes_turns && random_.one_in(20))
      send_to_several(random_.one_in(2) ? any_size() : random_.between(0, largest));
    next_send_ = timeline_.now() + random_.between(0, 2 * habits_.send_gap);
  }
  alarm_.ring_by(next_send_);
}

// A request has an odd size. A reply waits for its turn, and a request that has none is left out.
void Program::send_in_turn(WorkerId peer, std::size_t bytes, bool is_request) {
  if (!orders_.takes_turns) {
    send(peer, bytes);
  } else if (!under_way_.contains(peer)) {
    send(peer, is_request ? (std::max<std::size_t>(bytes, 1) - 1) | 1 : bytes / 2 * 2);
  } else if (!is_request && std::ranges::count(replies_, peer) == 0) {
    replies_.push_back(peer);
  }
}

void Program::say_last_words() {
  if (last_words_for_ || !working()) return;
  last_words_for_.emplace();
  for (const WorkerEntry& peer : computer_.in_force().workers) {
    last_words_for_->insert(peer.id);
    send_one(peer.id);
  }
}

bool Program::send(WorkerId peer, std::size_t bytes) {
  if (last_words_for_ && last_words_for_->erase(peer) == 0) return true;
  Postage postage;
  if (random_.one_in(4)) postage.label.tag = random_.next();
  if (orders_.uses_side_tracks && process_->mailbox().geometry.has_side_tracks &&
      random_.one_in(habits_.urgent_rarity)) {
    postage.track = Track::urgent;
    postage.label.is_request = !orders_.takes_turns && random_.one_in(2);
  }
  if (last_words_for_ || postage.label.is_request ||
      (habits_.expiry_rarity != 0 && random_.one_in(habits_.expiry_rarity)))
    postage.expires_at = computer_.now() + random_.spread(100 * kMicrosecond, 5 * kSecond);
  return post(peer, bytes, postage);
}

bool Program::post(WorkerId peer, std::size_t bytes, const Postage& postage) {
  const auto& [expires_at, track, its_label, due] = postage;
  bytes = std::min<std::size_t>(bytes, process_->mailbox().on(track).geometry.max_message_bytes);
  const Bytes payload = some_noise(random_, bytes);
  const Result<MessageId> id = endpoint().try_send(peer, payload, computer_.now(), postage);
  if (!id) {
    judge_.messages.refused(*life_, peer, its_label.bytes(track).size() + bytes, id.error().code,
                            track);
    return false;
  }
  judge_.messages.sent(*life_, *id, peer, payload);
  judge_.messages.labelled(*id, its_label);
  if (orders_.takes_turns) under_way_[peer] = *id;
  if (its_label.is_request) open_requests_.push_back(*id);
  if (expires_at != kEndOfTime) judge_.messages.expires(*id, expires_at - computer_.now());
  return true;
}

// Now and then twice.
void Program::answer_requests() {
  while (!last_words_for_ && !to_answer_.empty() && to_answer_.begin()->first <= timeline_.now()) {
    const MessageId request = to_answer_.begin()->second;
    if (!random_.one_in(20)) to_answer_.erase(to_answer_.begin());
    post(request.sender, random_.spread(1, random_.one_in(30) ? 1 << 16 : 440) - 1,
         *endpoint().postage_of_reply(request));
  }
}

void Program::take_replies() {
  std::erase_if(open_requests_, [&](const MessageId& request) {
    const Result<Reply> result = endpoint().try_take_reply(request, computer_.now());
    if (!result && result.error().code == Errc::empty) return false;
    judge_.messages.answered(*life_, request, result);
    return true;
  });
}

void Program::send_to_several(std::size_t bytes) {
  if (last_words_for_) return;
  const Bytes payload = some_noise(random_, bytes);
  std::vector<WorkerId> peers(random_.between(2, 4));
  for (WorkerId& peer : peers) peer = random_.pick(computer_.in_force().workers).id;
  std::vector<Result<MessageId>> ids(peers.size(), tl::unexpected(Error{Errc::no_room}));
  // The first new event may skip the numbers of published versions.
  const std::uint64_t before =
      std::max(endpoint().knows(worker_).event + 1, endpoint().state().published().event) - 1;
  endpoint().try_send_to_all(peers, payload, computer_.now(), {}, ids);
  // Either each is an event, or all share the last.
  std::uint64_t events_left = std::max(endpoint().knows(worker_).event, before) - before;
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (const Result<MessageId>& id = ids[index]) {
      events_left -= events_left != 0 ? 1 : 0;
      judge_.messages.sent(*life_, *id, peers[index], payload, events_left);
    } else {
      judge_.messages.refused(*life_, peers[index], bytes, id.error().code);
    }
  }
}

void Program::try_to_finish_closing() {
  Ledger& ledger = endpoint().ledger();
  if (!ledger.reached(flush_target_) && timeline_.now() < close_by_) {
    process_->sleep(kOutcomes);
    return alarm_.ring_by(close_by_);
  }
  const bool flushed = ledger.verdict(flush_target_).has_value();
  endpoint().finish_close();
  const Lifetime& life = *life_;
  judge_.messages.closed(life);
  // Some exit without asking, and some die as soon as they have.
  if (!random_.one_in(3)) {
    undismissed_ = ledger.outcomes();
    judge_.messages.reported(life, undismissed_);
    check_single_fates(endpoint(), undismissed_);
    judge_.messages.require_all_reported(life);
  }
  if (!random_.one_in(3)) dismiss_failures();
  end(true);
  if (flushed) judge_.messages.flushed(life);
  computer_.wake_agent();
}

}  // namespace hearsay::sim
