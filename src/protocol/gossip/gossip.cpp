#include "protocol/gossip/gossip.hpp"

namespace hearsay {
namespace {

// Signs of life go out late in an event interval, when its claims are over.
constexpr unsigned kLivesPhase = 3;

// An older one would only end the asker's search for a better source.
constexpr Time kBulletinKeptFor = 8 * kTick;
// Enough for some hundred workers, or a few and many claims.
constexpr std::size_t kLargestKept = 2 << 10;

// Lives come first, since the other topics name workers and count only those known to run.
constexpr std::array kOrder{Topic::life, Topic::health, Topic::keepers, Topic::holders};

}  // namespace

// Returns its size.
std::size_t Gossip::put_bulletin(Link& link, Dating dating, Bytes body) {
  const std::size_t size =
      put_dated_bulletin(link.control, dating.written_at, dating.transit, body);
  context_.count_knowledge(&Metrics::bulletin_bytes, size);
  return size;
}

void Gossip::keep(MachineId machine, Dating dating, Bytes body) {
  if (body.size() > kLargestKept) return;
  Origin& origin = entry_for(origins_, machine);
  origin.kept_dating = dating;
  origin.kept.assign(body.begin(), body.end());
}

// Among many cuts, a way may work for less than the time between two bulletins.
void Gossip::on_subscription(Link& link, Reader& in) {
  for_each_column(subscriptions_.on_subscription(link, in), [&](std::size_t machine) {
    if (machine >= origins_.size()) return;
    const Origin& origin = origins_[machine];
    if (origin.kept.empty() || context_.now - origin.kept_dating.written_at > kBulletinKeptFor ||
        !Subscriptions::has_room(link) || !context_.budgets.life.allows(context_.now)) {
      return;
    }
    const std::size_t size = put_bulletin(link, origin.kept_dating, origin.kept);
    // Under load, routes change often and miss nothing.
    context_.budgets.life.spend(static_cast<double>(size * context_.policy.claims.factor));
    link.send_by(context_.now);
  });
}

// The time is restated at each hop on that machine's clock, and only ever made earlier. So a
// bulletin that sat in a buffer is as old as it really is.
void Gossip::pass_on(Audience audience, MachineId origin, Dating dating, bool urgent, Bytes body,
                     const Link* from) {
  subscriptions_.for_each_subscriber(audience, origin, from, [&](Link& link) {
    put_bulletin(link, dating, body);
    if (urgent) link.send_by(context_.now);
  });
}

void Gossip::start_body(unsigned flags) {
  body_.clear();
  BulletinHead{context_.self, Edition::of(context_.identity, ++sequence_), flags}.put(body_);
}

void Gossip::write_previews() {
  if (!context_.ready()) return;
  section_.clear();
  parts_[index_of(Topic::previews)]->put(false, section_);
  start_body(BulletinHead::kUrgent | static_cast<unsigned>(Audience::holders)
                                         << BulletinHead::kAudienceShift);
  put_section(body_, index_of(Topic::previews), section_.bytes());
  pass_on(Audience::holders, context_.self, {context_.now}, true, body_.bytes(), nullptr);
}

void Gossip::write(bool is_regular) {
  if (!context_.ready()) return;
  const bool urgent = !is_regular || hurried_ || urgent_at() != kEndOfTime;
  start_body((urgent ? BulletinHead::kUrgent : 0) | (is_regular ? BulletinHead::kRegular : 0));
  // What keeps others' bulletins from this machine most likely keeps its own from them.
  const bool are_some_lost = is_regular && subscriptions_.has_lately_missed_any();
  for (const Topic topic : kOrder) {
    section_.clear();
    if (are_some_lost) parts_[index_of(topic)]->note_losses();
    parts_[index_of(topic)]->put(is_regular, section_);
    if (!section_.empty()) put_section(body_, index_of(topic), section_.bytes());
  }
  if (is_regular) {
    lives_written_at_ = context_.now;
    hurried_ = false;
    keep(context_.self, {context_.now}, body_.bytes());
  }
  pass_on(Audience::all, context_.self, {context_.now}, urgent, body_.bytes(), nullptr);
}

void Gossip::read_sections(const Source& source, bool is_regular, Reader& in) {
  std::array<Bytes, kTopics> sections{};
  for_each_section(in, [&](std::uint64_t topic, Bytes body) {
    if (topic < kTopics) sections[topic] = body;
  });
  for (const Topic topic : kOrder) {
    Reader section(sections[index_of(topic)]);
    if (!in.ok() || (section.empty() && !is_regular)) continue;
    parts_[index_of(topic)]->take(source, section);
    if (!section.ok()) in.fail();
  }
  if (Reader section(sections[index_of(Topic::previews)]);
      in.ok() && !section.empty() && subscriptions_.is_asked(Audience::holders)) {
    parts_[index_of(Topic::previews)]->take(source, section);
    if (!section.ok()) in.fail();
  }
}

void Gossip::on_bulletin(Link& link, Reader& in) {
  const Time dating = take_time(in);
  const Time written_at =
      std::clamp(link.clock.earliest(dating & ~kTransitMask), -(Time{1} << 59), context_.now);
  const Time transit =
      std::min((dating & kTransitMask) * kTransitUnit + link.clock.transit(), kMostTransit);
  const Bytes body = in.rest();
  const auto [origin, edition, flags] = BulletinHead::take(in);
  const Source source{origin, edition, written_at, transit};
  if (source.edition.sequence == 0) in.fail();
  if (!in.ok() || source.machine == context_.self) return;
  // A machine's entries in every table have left the cache since its last bulletin.
  for (const Topic topic : kOrder) parts_[index_of(topic)]->expect(source.machine);
  // An audience that only a later version knows has no subscribers here, so all must get it.
  const std::size_t number = flags >> BulletinHead::kAudienceShift;
  const auto audience = static_cast<Audience>(number < kAudiences ? number : 0);
  Edition& newest = audience == Audience::all ? entry_for(origins_, source.machine).newest
                                              : entry_for(newest_for_some_, source.machine);
  if (source.edition <= newest) return;
  newest = source.edition;
  if (audience == Audience::all) subscriptions_.note_bulletin(source.machine, link);
  // Its workers are about to show life. Until the next count, take its feeds to be behind.
  if ((flags & BulletinHead::kRegular) != 0 && !roster_.is_heard(source.machine))
    context_.view.header->machines_behind.fetch_add(1);
  const auto is_late = [&] {
    return !roster_.is_heard(source.machine) || are_feeds_behind(source.machine);
  };
  const bool was_late = is_late();
  read_sections(source, (flags & BulletinHead::kRegular) != 0, in);
  if (!in.ok()) return;
  // To wait for the tick would deny every answer for as long as forty machines return in a second.
  // A starved machine must, since to it they all come and go.
  if (was_late && !is_late() && !context_.policy.starved) {
    for (const Topic topic : kOrder) parts_[index_of(topic)]->show_lateness();
    count_feeds_behind();
  }
  if ((flags & BulletinHead::kRegular) != 0) keep(source.machine, {written_at, transit}, body);
  // A way round a cut can have many hops, and each would wait up to four ticks for its link's turn.
  const bool urgent =
      (flags & BulletinHead::kUrgent) != 0 || subscriptions_.is_mending(source.machine);
  pass_on(audience, source.machine, {written_at, transit}, urgent, body, &link);
}

Time Gossip::hurry_due() const {
  return hurried_ ? lives_written_at_ +
                        context_.policy.claims.period(context_.tuning.answers.hurried_bulletin_gap)
                  : kEndOfTime;
}

Time Gossip::urgent_at() const {
  Time soonest = kEndOfTime;
  for (const Topic topic : kOrder)
    soonest = std::min(soonest, parts_[index_of(topic)]->urgent_at());
  return soonest;
}

Time Gossip::next_due() const { return std::min(hurry_due(), urgent_at()); }

// A claim counts only where its holder is known to be running, so lives go with it if they changed.
void Gossip::update() {
  if (context_.now >= parts_[index_of(Topic::previews)]->urgent_at()) write_previews();
  if (context_.now >= next_due()) write(hurried_);
}

bool Gossip::are_feeds_behind(MachineId machine) const {
  const FeedTimes& times = context_.view.header->feeds[machine];
  const Time oldest = std::min(times.holders.load(std::memory_order_relaxed),
                               times.keepers.load(std::memory_order_relaxed));
  return context_.now - oldest >= kFeedBehind;
}

void Gossip::count_feeds_behind() const {
  std::uint32_t behind = 0;
  for (std::size_t index = 0; index < origins_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    behind += are_feeds_behind(machine) && roster_.is_in_answers(machine);
  }
  context_.view.header->machines_behind.store(behind, std::memory_order_relaxed);
}

// An idle fleet passes bulletins along one dimension in each of the ticks after they are written,
// in the frames that its links must send anyway.
void Gossip::tick(unsigned phase) {
  count_feeds_behind();
  const Time now = context_.now;
  const Time since = now - lives_written_at_;
  // A machine very short of CPU writes every other one, which still shows life well within a
  // second.
  const Time period = context_.policy.life.period(4 * kTick);
  if ((phase == kLivesPhase && since > period - 4 * kTick) || since > period + kTick) write(true);
  for (Link* link : links_.neighbours()) {
    const Time idle = now - link->sent_at;
    const bool its_turn = phase == (kLivesPhase + link->dimension) % 4;
    if (idle > 4 * kTick + kTick / 2 || (its_turn && (idle > kTick || !link->control.empty()))) {
      link->send_by(now);
    }
  }
}

}  // namespace hearsay
