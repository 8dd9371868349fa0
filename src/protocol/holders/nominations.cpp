#include "protocol/holders/nominations.hpp"

namespace hearsay {
namespace {

constexpr Time kGoneQuiet = 100 * kMillisecond;
// By then a claim has usually found a segment to share, and its message has been read.
constexpr Time kUnhurriedClaim = 250 * kMillisecond;
constexpr std::size_t kLearningsPerTick = 64;
constexpr Time kLearningKeptFor = 10 * kSecond;

}  // namespace

void Nominations::grow() {
  for (WorkerSet* set : {&awaits_reading_, &unsent_, &lately_sent_}) set->grow(context_.columns);
}

// In the lane of the message, so that it cannot overtake that.
void Nominations::nominate(Resident& sender, Session& session, Lane& lane) {
  Trail& trail = sender.trail;
  const Time now = context_.now;
  const Slowdown& pace = context_.policy.claims;
  trail.is_nominated = true;
  trail.nominated_stamp = trail.stamp;
  trail.nominate_at =
      now + pace.period(trail.is_watched ? kWatchedNominationGap : kUnwatchedNominationGap);
  if (trail.is_watched)
    trail.nominate_at = std::min(trail.nominate_at, now + 2 * kWatchedNominationGap);
  const Time patience = std::clamp<Time>(session.round_trip(), trail.is_keen ? kTick : 4 * kTick,
                                         kWatchedNominationGap);
  trail.nominate_news_at = trail.is_watched ? now + pace.period(patience) : trail.nominate_at;
  const std::size_t size = put_record(lane.out, Record::nomination, [&] {
    put_dateline(context_, lane.out);
    Nomination{sender.id,
               trail.receiver,
               trail.is_keen,
               trail.stamp,
               sender.testimony.made_after(trail.stamp),
               trail.send_count}
        .put(now, lane.out);
  });
  context_.count_knowledge(&Metrics::bulletin_bytes, size * session.hops);
}

void Nominations::note_sent(Port& sender, Session& session, Lane& lane, const Envelope& last) {
  Trail& trail = sender.resident.trail;
  const Time now = context_.now;
  const Stamp stamp = sender.row.row().get(sender.id);
  // A predecessor's messages may leave with a successor's stamp.
  const bool has_reader =
      sender.track() != Track::reply && last.mark.incarnation == stamp.incarnation;
  const std::uint64_t send_count = has_reader ? last.send_count : 0;
  // Once a nominee has failed to claim, many may be dead, so all of one turn's receivers are tried.
  const bool joins_retry = trail.is_keen && trail.is_nominated && trail.left_at == now &&
                           now - trail.stamp_left_at >= kTick && stamp == trail.stamp &&
                           stamp > tables_.best(sender.id);
  if (!joins_retry && stamp <= trail.stamp && send_count <= trail.send_count) return;
  if (stamp != trail.stamp) trail.stamp_left_at = now;
  trail.machine = session.peer;
  trail.receiver = last.receiver;
  trail.lane = lane.number;
  trail.is_nominated = false;
  trail.stamp = stamp;
  trail.send_count = send_count;
  trail.left_at = now;
  // A retry does not wait for the next tick.
  const bool is_news =
      stamp != trail.nominated_stamp || (trail.is_keen && stamp > tables_.best(sender.id));
  if (joins_retry || now >= (is_news ? trail.nominate_news_at : trail.nominate_at))
    nominate(sender.resident, session, lane);
}

void Nominations::owe(MachineId machine, Owed owed, bool is_urgent) {
  if (!sessions_.has_route(machine) || owed_count_ > 2 * context_.columns) return;
  std::vector<Owed>& list = owed_[machine];
  if (std::ranges::count(list, owed) == 0) {
    list.push_back(owed);
    ++owed_count_;
  }
  // A small fleet's first answer should be fresh too.
  const bool is_small = context_.columns <= context_.tuning.answers.most_columns_in_full;
  const Time patience = is_small ? 2 * kTick : kUnhurriedClaim;
  sessions_.wake(machine, context_.now + (is_urgent ? 0 : patience));
}

void Nominations::on_nomination(MachineId machine, Reader& in) {
  const Nomination nomination = Nomination::take(take_dateline(context_, clocks_, machine, in), in);
  const WorkerId subject = nomination.subject;
  if (!in.ok() || subject >= context_.columns) return;
  own_.date(subject, nomination.stamp, nomination.made_after);
  nominees_[subject] = {nomination.send_count, nomination.receiver, machine, nomination.is_urgent};
  awaits_reading_.add(subject);
  owe(machine, {Owed::What::claim, subject, nomination.receiver}, nomination.is_urgent);
}

void Nominations::follow_reading(const Resident& reader, WorkerId subject) {
  const Nominee& nominee = nominees_[subject];
  if (nominee.worker != reader.id) return;
  std::pair<Incarnation, std::uint64_t> latest;
  for (const Port* queue : reader.queues()) {
    const Reading read = queue->mailbox.contact(subject).read.load();
    latest = std::max(latest, {read.mark.incarnation, read.send_count});
  }
  if (latest.second < nominee.send_count) return;
  awaits_reading_.remove(subject);
  owe(nominee.asker, {Owed::What::claim, subject, reader.id}, nominee.is_urgent);
}

// What the standings have, the subject's machine knows to have been learnt.
void Nominations::note_learnt(const Resident& learner, WorkerId subject) {
  const Stamp stamp = learner.row.row().get(subject);
  if (subject == learner.id || stamp.event == 0 || learner.permit().incarnation == 0 ||
      stamp <= tables_.best(subject))
    return;
  Learning& learning = learnings_[subject];
  if (stamp <= learning.stamp) return;
  // It was after the last look. If a pause came between, the start of that keeps ages long enough.
  const Time looked_at = context_.awake.ago(2 * kTick, context_.now);
  const Time at = is_unknown(looked_at) ? context_.started_at : looked_at + 2 * kTick;
  learning = {stamp, learner.permit().incarnation, at, learner.id};
  unsent_.add(subject);
}

void Nominations::send_learnings() {
  std::size_t sent = 0;
  for (std::size_t left = unsent_.blocks(); left != 0 && sent < kLearningsPerTick; --left) {
    unsent_.drain(next_block_++ % unsent_.blocks(), [&](WorkerId subject) {
      const MachineId home = roster_.machine_of(subject);
      if (!sessions_.has_route(home) || !roster_.is_heard(home)) return unsent_.add(subject);
      owe(home, {Owed::What::learning, subject}, true);
      lately_sent_.add(subject);
      forget_sent_at_ = context_.now + kLearningKeptFor;
      ++sent;
    });
  }
  if (context_.now < forget_sent_at_) return;
  forget_sent_at_ = kEndOfTime;
  lately_sent_ = {};
  grow();
}

// Returns false if there is no room.
bool Nominations::write(const Owed& owed, Session& session) {
  if (owed.what == Owed::What::nomination) {
    Resident* sender = residents_.find(owed.subject);
    if (sender == nullptr || sender->trail.is_nominated || sender->trail.machine != session.peer)
      return true;
    Lane& lane = session.lane(sender->trail.lane);
    if (!session.has_room(lane)) return false;
    nominate(*sender, session, lane);
    return true;
  }
  Lane& lane = session.small();
  if (!session.has_room(lane)) return false;
  if (owed.what == Owed::What::learning) {
    const Learning& learning = learnings_[owed.subject];
    Holding holding{learning.incarnation, learning.stamp.event, 0, learning.worker};
    holding.reuses = context_.view.owner(learning.worker).reuses_at(learning.incarnation);
    holding.set_since(learning.at);
    extract_.start(owed.subject, Extract::Kind::learnt);
    extract_.add_part(learning.stamp.incarnation).add(holding);
  } else if (const Resident* nominee = residents_.find(owed.worker)) {
    own_.claim(*nominee, owed.subject, extract_);
  } else {
    return true;
  }
  const std::size_t size = put_record(lane.out, Record::claim, [&] {
    put_dateline(context_, lane.out);
    extract_.put(context_.now, lane.out);
  });
  context_.count_knowledge(&Metrics::bulletin_bytes, size * session.hops);
  return true;
}

bool Nominations::fill(Session& session) {
  const auto entry = owed_.find(session.peer);
  if (entry == owed_.end()) return false;
  owed_count_ -=
      std::erase_if(entry->second, [&](const Owed& owed) { return write(owed, session); });
  if (!entry->second.empty()) return true;
  owed_.erase(entry);
  return false;
}

// `subject` is null if that worker is not on this machine.
void Nominations::take_claim(Resident* subject) {
  Lead learnt;
  for (Extract::Part& part : extract_.parts) {
    for (Holding& holding : part.holdings) {
      const Stamp stamp{part.incarnation, holding.event};
      if (extract_.kind == Extract::Kind::learnt) {
        if (subject != nullptr && subject->testimony.may_be_news(stamp))
          learnt = {stamp, holding.since()};
        // Another worker may have learnt it long before.
        holding.set_since(kLongAgo);
      }
      // On its way there and back, that time has been made earlier twice.
      if (subject != nullptr)
        holding.set_since(std::max(holding.since(), subject->testimony.made_after(stamp)));
    }
  }
  tables_.load(extract_.subject);
  tables_.merge(extract_);
  Seqlock<Lead>& lead = context_.view.lead(extract_.subject);
  if (learnt.best.known() && learnt.best == lead.peek().best && is_unknown(lead.peek().learnt_at))
    lead.edit([&](Lead& live) { live = learnt; });
}

void Nominations::on_claims(MachineId machine, Reader& in) {
  extract_.take(take_dateline(context_, clocks_, machine, in), in);
  if (in.ok() && extract_.subject < context_.columns) take_claim(residents_.find(extract_.subject));
}

void Nominations::on_reset(MachineId machine) {
  for (const auto& sender : residents_) {
    Trail& trail = sender->trail;
    if (trail.machine == machine && trail.stamp.known()) trail.is_nominated = false;
  }
  for (std::size_t block = 0; forget_sent_at_ != kEndOfTime && block < lately_sent_.blocks();
       ++block) {
    lately_sent_.drain(block, [&](WorkerId subject) {
      (roster_.machine_of(subject) == machine ? unsent_ : lately_sent_).add(subject);
    });
  }
}

void Nominations::tick() {
  const Time now = context_.now;
  for (const auto& sender : residents_) {
    Trail& trail = sender->trail;
    // A nominee may be dead or slow, so another is tried until one has claimed the newest stamp.
    const bool is_unclaimed = trail.is_watched && trail.stamp > tables_.best(sender->id);
    if (is_unclaimed && now >= trail.nominate_news_at) trail.nominate_at = now;
    if (trail.is_nominated) continue;
    const bool runs = roster_.is_alive(sender->id, trail.stamp.incarnation);
    const bool retries_by_sending = trail.is_keen && now - trail.left_at < kTick / 2;
    if (!runs || now - trail.left_at >= (trail.is_watched ? kGoneQuiet : kUnwatchedNominationGap) ||
        (is_unclaimed && now >= trail.nominate_news_at && !retries_by_sending))
      owe(trail.machine, {Owed::What::nomination, sender->id}, true);
  }
  send_learnings();
  std::erase_if(owed_, [&](const auto& entry) {
    const bool is_lost = !roster_.is_heard(entry.first) && !sessions_.has_route(entry.first);
    for (const Owed& owed : is_lost ? std::span(entry.second) : std::span<const Owed>()) {
      --owed_count_;
      if (owed.what == Owed::What::learning) unsent_.add(owed.subject);
    }
    return is_lost;
  });
}

}  // namespace hearsay
