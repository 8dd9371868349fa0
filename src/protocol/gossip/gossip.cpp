#include "protocol/gossip/gossip.hpp"

#include <xxhash.h>

#include "protocol/liveness/signs.hpp"

namespace hearsay {
namespace {

// Signs of life go out late in an event interval, when its claims are over.
constexpr unsigned kLivesPhase = 3;
constexpr Time kAnnouncementShifts = 8;

// An older one would only end the asker's search for a better source.
constexpr Time kKeptFor = 8 * kTick;
// Enough for some hundred workers, or a few and many claims.
constexpr std::size_t kLargestKept = 2 << 10;

constexpr unsigned kUrgent = 1;
constexpr unsigned kHasLives = 2;
constexpr unsigned kHasKeepers = 4;

constexpr std::uint64_t kCountLimit = std::uint64_t{1} << 32;

}  // namespace

// Returns its size.
std::size_t Gossip::put_bulletin(Link& link, Time written_at, Bytes body) {
  const std::size_t size = put_record(link.control, Record::bulletin, [&] {
    link.control.fixed(written_at);
    link.control.append(body);
  });
  context_.count_knowledge(&Metrics::bulletin_bytes, size);
  return size;
}

void Gossip::keep(MachineId machine, Time written_at, Bytes body) {
  if (body.size() > kLargestKept) return;
  Origin& origin = entry_for(origins_, machine);
  origin.kept_written_at = written_at;
  origin.kept.assign(body.begin(), body.end());
}

// Among many cuts, a way may work for less than the time between two bulletins.
void Gossip::on_subscription(Link& link, Reader& in) {
  for_each_column(subscriptions_.on_subscription(link, in), [&](std::size_t machine) {
    if (machine >= origins_.size()) return;
    const Origin& origin = origins_[machine];
    if (origin.kept.empty() || context_.now - origin.kept_written_at > kKeptFor ||
        !Subscriptions::has_room(link) || !context_.budgets.life.allows(context_.now)) {
      return;
    }
    const std::size_t size = put_bulletin(link, origin.kept_written_at, origin.kept);
    // Under load, routes change often and miss nothing.
    context_.budgets.life.spend(static_cast<double>(size * context_.policy.claims.factor));
    link.send_by(context_.now);
  });
}

// The time is restated at each hop on that machine's clock, and only ever made earlier. So a
// bulletin that sat in a buffer is as old as it really is.
void Gossip::pass_on(MachineId origin, Time written_at, bool urgent, Bytes body, const Link* from) {
  subscriptions_.for_each_subscriber(origin, from, [&](Link& link) {
    put_bulletin(link, written_at, body);
    if (urgent) link.send_by(context_.now);
  });
}

void Gossip::put_lives() {
  roll_.clear();
  signs_.clear();
  for (const auto& resident : residents_) {
    if (!resident->is_reported_here()) continue;
    const Life life = resident->life();
    const bool started = life.phase != Phase::never_started;
    put_signs(signs_, resident->id, roster_.signs_to_send(resident->id, life), context_.now);
    roll_.varint(resident->id);
    roll_.byte(static_cast<unsigned>(life.phase));
    if (!started) continue;
    roll_.step(context_.identity.epoch, life.incarnation);
    roll_.varint(life.binding - life.incarnation);
    roll_.varint(life.restarts);
  }
  for (const Buffer* part : {&roll_, &signs_}) {
    body_.varint(part->size());
    body_.append(part->bytes());
  }
  lives_written_at_ = context_.now;
  hurried_ = false;
}

void Gossip::write(bool with_lives, bool urgent) {
  urgent |= keepers_.urgent_at() != kEndOfTime;
  part_.clear();
  keepers_.put(with_lives, part_);
  body_.clear();
  body_.varint(context_.self);
  Edition::of(context_.identity, ++sequence_).put(body_);
  body_.byte((urgent ? kUrgent : 0) | (with_lives ? kHasLives : 0) |
             (part_.empty() ? 0 : kHasKeepers));
  if (with_lives) {
    put_clock(body_, context_.now);
    put_lives();
    health_.put(body_);
  }
  if (!part_.empty()) body_.varint(part_.size());
  body_.append(part_.bytes());
  claims_.put(body_);
  if (with_lives) keep(context_.self, context_.now, body_.bytes());
  pass_on(context_.self, context_.now, urgent, body_.bytes(), nullptr);
}

// Returns whether the roster took all of it.
bool Gossip::read_roll(const Life& heading, Reader roll, Reader signs) {
  bool taken = true;
  while (!signs.empty()) {
    Life life = heading;
    const WorkerId worker = take_signs(signs, life);
    if (take_worker(roll) != worker) roll.fail();
    life.phase = static_cast<Phase>(roll.below(4));
    if (life.phase != Phase::never_started) {
      life.incarnation = roll.step(life.machine_epoch);
      life.binding = life.incarnation + roll.varint();
      life.restarts = roll.below<std::uint32_t>(kCountLimit);
    }
    if (!roll.ok() || !signs.ok()) return false;
    if (!context_.grow_to_hold(worker)) {
      taken = false;
      continue;
    }
    if (const LifeRecord& known = roster_.life(worker);
        known.incarnation != 0 && known.machine == life.machine) {
      link_states_.recall(life.machine, known.machine_epoch);
    }
    taken &= roster_.update(worker, life);
  }
  return taken;
}

// Returns whether the roster took all of them.
bool Gossip::read_signs(const Life& heading, Reader signs) {
  Life life = heading;
  for (Reader ahead = signs; !ahead.empty();) {
    const std::size_t worker = std::min<std::size_t>(take_signs(ahead, life), context_.columns - 1);
    roster_.expect(worker);
    prefetch_to_write(reinterpret_cast<const std::byte*>(&context_.view.vitals(worker)), 1);
  }
  while (!signs.empty()) {
    const WorkerId worker = take_signs(signs, life);
    if (!signs.ok() || worker >= context_.columns || !roster_.renew(worker, life)) return false;
  }
  return true;
}

void Gossip::read_lives(MachineId machine, Time written_at, Reader& in) {
  const Bytes roll = in.take(in.varint());
  const Reader signs(in.take(in.varint()));
  if (!in.ok()) return;
  Origin& origin = origins_[machine];
  const std::uint64_t epoch = origin.newest.epoch;
  const Life heading{.machine_heard_at = written_at, .machine_epoch = epoch, .machine = machine};
  const std::uint64_t hash = XXH3_64bits_withSeed(roll.data(), roll.size(), epoch);
  if (hash == origin.roll && read_signs(heading, signs)) return;
  origin.roll = read_roll(heading, Reader(roll), signs) ? hash : 0;
  if (std::exchange(origin.roll_epoch, epoch) != epoch) roster_.end_earlier_boots(heading);
}

void Gossip::on_bulletin(Link& link, Reader& in) {
  const Time written_at =
      std::clamp(link.clock.earliest(take_time(in)), -(Time{1} << 59), context_.now);
  const Bytes body = in.rest();
  const MachineId machine = take_machine(in);
  const Edition edition = Edition::take(in);
  const unsigned flags = in.byte();
  if (!in.ok() || machine == context_.self) return;
  Origin& origin = entry_for(origins_, machine);
  if (edition <= origin.newest) return;
  origin.newest = edition;
  subscriptions_.note_bulletin(machine, link);
  // A machine counts as heard only once it has said who lives, or answers turn reliable too soon.
  if ((flags & kHasLives) != 0) {
    clocks_.note(machine, edition.epoch, take_clock(in), written_at);
    roster_.note_heard(machine, written_at);
    read_lives(machine, written_at, in);
    health_.read(machine, written_at, in);
  }
  Reader part((flags & kHasKeepers) != 0 ? in.take(in.varint()) : Bytes{});
  keepers_.take(machine, edition, written_at, part);
  if (!part.ok()) return in.fail();
  claims_.take(machine, edition, written_at, in);
  if (!in.ok()) return;
  if ((flags & kHasLives) != 0) keep(machine, written_at, body);
  // A way round a cut can have many hops, and each would wait up to four ticks for its link's turn.
  const bool urgent = (flags & kUrgent) != 0 || subscriptions_.is_mending(machine);
  pass_on(machine, written_at, urgent, body, &link);
}

Time Gossip::hurry_due() const {
  return hurried_ ? lives_written_at_ +
                        context_.policy.claims.period(context_.tuning.answers.hurried_bulletin_gap)
                  : kEndOfTime;
}

// Every worker's new event is claimed at the start of an interval. Machines take turns, so that
// the claims do not all arrive at once.
Time Gossip::next_announcement() const {
  const Time period = context_.policy.claims.period(kTick);
  const Time shift =
      context_.clock_shift + context_.self % kAnnouncementShifts * period / kAnnouncementShifts;
  return next_multiple(context_.now + shift, period) - shift;
}

Time Gossip::next_due() const {
  return std::min({hurry_due(), announce_at_, keepers_.urgent_at()});
}

void Gossip::update() {
  if (context_.now >= hurry_due()) write(true, true);
  if (context_.now >= announce_at_) {
    announce_at_ = kEndOfTime;
    holders_.answer_nominations();
    // A claim counts only where its holder is known to be running.
    if (holders_.has_news()) write(hurried_, true);
  }
  if (context_.now >= keepers_.urgent_at()) write(hurried_, true);
  if (announce_at_ == kEndOfTime && holders_.awaits_announcement())
    announce_at_ = next_announcement();
}

// An idle fleet passes bulletins along one dimension in each of the ticks after they are written,
// in the frames that its links must send anyway.
void Gossip::tick(unsigned phase) {
  health_.tick();
  const Time now = context_.now;
  const Time since = now - lives_written_at_;
  // A machine very short of CPU writes every other one, which still shows life well within a
  // second.
  const Time period = context_.policy.life.period(4 * kTick);
  if ((phase == kLivesPhase && since > period - 4 * kTick) || since > period + kTick)
    write(true, holders_.has_news() || hurried_);
  for (Link* link : links_.neighbours()) {
    const Time idle = now - link->sent_at;
    const bool its_turn = phase == (kLivesPhase + link->dimension) % 4;
    if (idle > 4 * kTick + kTick / 2 || (its_turn && (idle > kTick || !link->control.empty()))) {
      link->send_by(now);
    }
  }
}

}  // namespace hearsay
