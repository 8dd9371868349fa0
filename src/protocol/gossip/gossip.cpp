#include "protocol/gossip/gossip.hpp"

namespace hearsay {
namespace {

// Signs of life go out late in an event interval, when its claims are over.
constexpr unsigned kLivesPhase = 3;

// Two clocks may drift apart by a thousandth of this.
constexpr Time kClockToldEvery = 2 * kSecond;

// Lives come first, since the other topics name workers and count only those known to run.
constexpr std::array kOrder{Topic::life, Topic::health, Topic::keepers};

}  // namespace

void Gossip::put_bulletin(Link& link, const BulletinDating& dating, Bytes body) {
  context_.count_knowledge(&Metrics::bulletin_bytes,
                           put_dated_bulletin(link.control, dating, body));
}

void Gossip::keep_roll(MachineId machine, const Edition& edition, const BulletinDating& dating,
                       Bytes body) {
  Origin& origin = entry_for(origins_, machine);
  origin.roll_edition = edition;
  origin.roll_dating = dating;
  if (origin.roll.capacity() > 2 * body.size()) origin.roll = std::vector<std::byte>();
  origin.roll.assign(body.begin(), body.end());
  rolls_.note_edition(machine, edition.tag());
}

// A roll may have been here since before a pause of which this machine is unsure.
BulletinDating Gossip::dating_of_roll(MachineId machine) const {
  const auto [written, slack, first_beat] = origins_[machine].roll_dating;
  const Time earliest = context_.view.earliest(written.at);
  return {{earliest, written.transit},
          slack + written.at - earliest,
          context_.view.earliest(std::max(first_beat, beats_.latest(machine).at))};
}

Source Gossip::source_of_roll(MachineId machine) const {
  const Origin& origin = origins_[machine];
  const Dating written = origin.roll_dating.written;
  const Dating beat = beats_.latest(machine);
  return {.machine = machine,
          .edition = origin.roll_edition,
          .written_at = written.at,
          .slack = origin.roll_dating.slack,
          .is_roll = true,
          .beat = {beat.at, std::ranges::max(written, beat, {}, &Dating::at).transit},
          .testifies = origin.testifies};
}

void Gossip::put_owed(Link& link) {
  rolls_.answer(link, [&](MachineId machine) {
    put_bulletin(link, dating_of_roll(machine), origins_[machine].roll);
  });
}

// Until then it is most likely on its way down the tree.
void Gossip::ask_for_rolls() {
  rolls_.ask([&](MachineId one) { return one != context_.self && beats_.is_overdue(one); });
}

void Gossip::pass_on(MachineId origin, const BulletinDating& dating, bool urgent, Bytes body,
                     const Link* from) {
  subscriptions_.for_each_subscriber(origin, from, [&](Link& link) {
    put_bulletin(link, dating, body);
    if (urgent) link.send_by(context_.now);
  });
}

void Gossip::start_body(unsigned flags) {
  body_.clear();
  BulletinHead{context_.self, Edition::of(context_.identity, sequence_ + 1), flags}.put(body_);
}

void Gossip::write(bool is_roll) {
  const Time now = context_.now;
  const bool urgent = !is_roll || hurried_ || urgent_at() != kEndOfTime;
  if (is_roll) {
    reviewed_at_ = now;
    hurried_ = false;
  }
  if (!context_.ready()) return;
  start_body((urgent ? BulletinHead::kUrgent : 0) |
             (is_roll ? BulletinHead::kRoll | BulletinHead::kTestifies : 0));
  bool is_needed = !is_roll || now >= restate_at_;
  for (const Topic topic : kOrder) {
    section_.clear();
    is_needed |= parts_[index_of(topic)]->put(is_roll, section_);
    if (!section_.empty()) put_section(body_, index_of(topic), section_.bytes());
  }
  if (!is_needed) return;
  ++sequence_;
  BulletinDating dating{{now}};
  if (is_roll) {
    for (const Topic topic : kOrder) parts_[index_of(topic)]->note_roll_made();
    restate_at_ = now + context_.jitter(restating_gap(context_));
    clock_told_at_ = now;
    dating.beat = std::max(beats_.latest(context_.self).at, now - 4 * kTick);
    keep_roll(context_.self, Edition::of(context_.identity, sequence_), dating, body_.bytes());
    beats_.note(context_.self, {dating.beat});
  }
  pass_on(context_.self, dating, urgent, body_.bytes(), nullptr);
}

// The roll that it may need is written before any link can carry it.
void Gossip::beat() {
  beaten_at_ = context_.now;
  beats_.note(context_.self, {context_.now - context_.fleet_time() % kTick});
  write(true);
  if (context_.now - clock_told_at_ < kClockToldEvery) return;
  clock_told_at_ = context_.now;
  relay_.date_next_segments();
}

void Gossip::read_sections(const Source& source, Reader& in) {
  std::array<Bytes, kTopics> sections{};
  for_each_section(in, [&](std::uint64_t topic, Bytes body) {
    if (topic < kTopics) sections[topic] = body;
  });
  for (const Topic topic : kOrder) {
    Reader section(sections[index_of(topic)]);
    if (!in.ok() || (section.empty() && !source.is_roll)) continue;
    parts_[index_of(topic)]->take(source, section);
    if (!section.ok()) in.fail();
  }
}

// Returns whether it is news. A roll that had to be asked for may come after later bulletins.
bool Gossip::take_edition(const BulletinHead& head) {
  Origin& origin = entry_for(origins_, head.origin);
  Edition& newest = origin.newest;
  const bool is_roll = (head.flags & BulletinHead::kRoll) != 0;
  if (head.edition <= (is_roll ? origin.roll_edition : newest)) return false;
  newest = std::max(newest, head.edition);
  return true;
}

// Call before its workers can show life.
void Gossip::note_word_of(MachineId machine) {
  const bool is_heard = roster_.is_heard(machine);
  // Until the next count, take its feeds to be behind.
  if (!is_heard) context_.view.header->machines_behind.fetch_add(1);
  // To wait for the tick would deny every answer for as long as forty machines return in a second.
  // A starved machine must, since to it they all come and go.
  is_count_due_ |= (!is_heard || are_feeds_behind(machine)) && !context_.policy.starved;
}

void Gossip::on_bulletin(Link& link, Reader& in) {
  const auto dating = BulletinDating::take(in, link, context_.now);
  const Bytes body = in.rest();
  const BulletinHead head = BulletinHead::take(in);
  const auto [machine, edition, flags] = head;
  if (edition.sequence == 0) in.fail();
  if (!in.ok() || machine == context_.self) return;
  // A machine's entries in every table have left the cache since its last bulletin.
  for (const Topic topic : kOrder) parts_[index_of(topic)]->expect(machine);
  const bool is_roll = (flags & BulletinHead::kRoll) != 0;
  const bool was_asked_for = is_roll && rolls_.book_of(link).asked.has(machine);
  if (is_roll) rolls_.note_arrival(link, machine);
  if (!take_edition(head)) return;
  Source source{machine, edition, dating.written.at, dating.slack};
  if (is_roll) {
    note_word_of(machine);
    keep_roll(machine, edition, dating, body);
    origins_[machine].testifies = (flags & BulletinHead::kTestifies) != 0;
    beats_.note(machine, {dating.beat, dating.written.transit}, link.dimension);
    if (was_asked_for) beats_.hurry(machine);
    source = source_of_roll(machine);
  }
  read_sections(source, in);
  if (!in.ok() && is_roll) rolls_.forget(machine);
  const bool urgent = (flags & BulletinHead::kUrgent) != 0 || was_asked_for;
  if (in.ok()) pass_on(machine, dating, urgent, body, &link);
}

void Gossip::read_lives_again(MachineId machine) {
  Reader in(origins_[machine].roll);
  BulletinHead::take(in);
  for_each_section(in, [&](std::uint64_t topic, Bytes body) {
    Reader section(body);
    if (topic == index_of(Topic::life)) parts_[topic]->take(source_of_roll(machine), section);
  });
}

void Gossip::on_beats(Link& link, Reader& in) {
  beats_.on_beats(link, in).for_each([&](MachineId machine) {
    note_word_of(machine);
    for (const Topic topic : kOrder)
      parts_[index_of(topic)]->renew(machine, beats_.latest(machine));
    if (roster_.needs_roll(machine)) read_lives_again(machine);
  });
}

void Gossip::on_record(Link& link, Record type, Reader& in) {
  switch (type) {
    case Record::bulletin:
      return on_bulletin(link, in);
    case Record::beats:
      return on_beats(link, in);
    case Record::roll_offers:
      if (rolls_.on_offers(link, in)) ask_for_rolls();
      return;
    case Record::roll_asks:
      return rolls_.on_asks(link, in);
    default:
      return subscriptions_.on_subscription(link, in);
  }
}

Time Gossip::hurry_due() const {
  return hurried_ ? reviewed_at_ +
                        context_.policy.claims.period(context_.tuning.answers.hurried_bulletin_gap)
                  : kEndOfTime;
}

Time Gossip::urgent_at() const {
  Time soonest = kEndOfTime;
  for (const Topic topic : kOrder)
    soonest = std::min(soonest, parts_[index_of(topic)]->urgent_at());
  return soonest;
}

Time Gossip::next_due() const { return std::min({hurry_due(), urgent_at(), beats_.next_due()}); }

// A claim counts only where its holder is known to be running, so lives go with it if they changed.
void Gossip::update() {
  if (context_.now >= std::min(hurry_due(), urgent_at())) write(hurried_);
  beats_.update();
  if (!std::exchange(is_count_due_, false)) return;
  count_feeds_behind();
}

bool Gossip::are_feeds_behind(MachineId machine) const {
  return context_.now - context_.view.header->feeds[machine].keepers.load() >= kFeedBehind;
}

void Gossip::count_feeds_behind() const {
  std::uint32_t behind = 0;
  for (std::size_t index = 0; index < origins_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    behind += are_feeds_behind(machine) && roster_.is_in_answers(machine);
  }
  context_.view.header->machines_behind.store(behind, std::memory_order_relaxed);
}

// An idle fleet passes beats and bulletins along one dimension in each of the ticks after they are
// made, in the frames that its links must send anyway. The last dimension goes first, while there
// is least to say, since it is the one that leaves the zone.
void Gossip::tick(unsigned phase) {
  count_feeds_behind();
  const Time now = context_.now;
  const Time since = now - beaten_at_;
  // A machine very short of CPU makes every other one, which still shows life well within a second.
  const Time period = context_.policy.life.period(4 * kTick);
  if (context_.ready() &&
      ((phase == kLivesPhase && since > period - 3 * kTick) || since > period + kTick / 2)) {
    beat();
  }
  const unsigned last = context_.topology.dimensions() - 1;
  unsigned turns = 0;
  for (unsigned dimension = 0; dimension <= kMaxDimensions; ++dimension) {
    Time& turned_at = turned_at_[dimension];
    const unsigned place = dimension <= last ? last - dimension : 0;
    if (phase != (kLivesPhase + place) % 4 && now - turned_at < 4 * kTick + kTick / 2) continue;
    turned_at = now;
    turns |= 1U << dimension;
  }
  beats_.take_turns(turns);
  ask_for_rolls();
  for (Link* link : links_.neighbours()) {
    const bool is_needed = now - link->sent_at > kTick || !link->control.empty();
    if ((turns >> link->dimension & 1) != 0 && is_needed) link->send_by(now);
  }
}

}  // namespace hearsay
