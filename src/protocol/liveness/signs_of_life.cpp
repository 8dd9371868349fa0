#include "protocol/liveness/signs_of_life.hpp"

#include <xxhash.h>

#include "protocol/liveness/lasting_lives.hpp"
#include "protocol/liveness/signs.hpp"

namespace hearsay {
namespace {

constexpr std::uint64_t kCountLimit = std::uint64_t{1} << 32;
// Flags, which end the section if any is set.
constexpr unsigned kUndecided = 1;  // The agent cannot yet say whose state is unheard.
constexpr unsigned kDiskFails = 2;
constexpr unsigned kHasLostCopies = 4;

}  // namespace

void SignsOfLife::put(bool is_regular, Buffer& out) {
  if (!is_regular) return;
  roll_.clear();
  signs_.clear();
  // Only other machines' claims can tell a new boot when its workers were last heard.
  has_caught_up_ |=
      context_.identity.run != 1 || (context_.ready() && roster_.as_of() == context_.now);
  for (const auto& resident : residents_) {
    if (!resident->is_reported_here()) continue;
    const Life life = resident->life();
    // The roster's report can be a tick old.
    Life signs = context_.view.life(resident->id);
    // Or it is of a successor on another machine, whose life is not this incarnation's.
    if (signs.incarnation > life.incarnation) signs.alive_at = life.alive_at;
    signs.phase = life.phase;
    signs.unread = life.unread;
    resident->testimony.note_saved(resident->mailbox.header->state.copied.live());
    signs.heard_before = has_caught_up_ ? resident->testimony.heard_before() : context_.now;
    signs.machine_heard_at = resident->testimony.vouched_until();
    // A worker that runs is about to show life again, and must not look silent until then.
    if (life.phase != Phase::running || signs.quiet_for >= kLeastStall)
      signs.alive_at = context_.view.sign_if_sure(resident->id, signs.alive_at);
    signs.heard_after = context_.view.if_sure(signs.heard_after);
    put_signs(signs_, resident->id, signs, context_.now);
    if (life.phase != Phase::never_started) time_life(context_, resident->id, life);
    put_roll_entry(roll_, context_.identity.epoch, resident->id, life,
                   context_.view.column(resident->id).lasting.peek());
  }
  const unsigned flags = (has_caught_up_ ? 0 : kUndecided) |
                         (context_.failing_disks[context_.self] ? kDiskFails : 0) |
                         (context_.lost_copies[context_.self] ? kHasLostCopies : 0);
  put_life_section(out, context_.now, roll_.bytes(), signs_.bytes(), flags);
}

void SignsOfLife::show_undecided(MachineId machine, bool is_undecided) const {
  if (context_.view.is_undecided(machine) != is_undecided)
    context_.view.header->undecided[machine / kBlockCells].fetch_xor(bit_of(machine));
}

// Returns whether the roster took all of it.
bool SignsOfLife::read_roll(const Life& heading, Reader roll, Reader signs) {
  bool taken = true;
  while (!signs.empty()) {
    Life life = heading;
    const WorkerId worker = take_signs(signs, heading.machine_heard_at, life);
    if (take_worker(roll) != worker) roll.fail();
    life.phase = static_cast<Phase>(roll.below(4));
    LastingLives lasting;
    if (worker < context_.columns) lasting = context_.view.column(worker).lasting.peek();
    if (life.phase != Phase::never_started) {
      life.incarnation = roll.step(life.machine_epoch);
      const std::uint64_t queue = roll.varint();
      life.binding = life.incarnation - (queue >> 1);
      life.awaits_successor = (queue & 1) != 0;
      life.restarts = roll.below<std::uint32_t>(kCountLimit);
      take_lasting(roll, life.incarnation, lasting);
    }
    if (!roll.ok() || !signs.ok()) return false;
    if (!context_.grow_to_hold(worker)) {
      taken = false;
      continue;
    }
    context_.view.column(worker).lasting.edit([&](LastingLives& live) { live = lasting; });
    if (const LifeRecord& known = roster_.life(worker);
        known.incarnation != 0 && known.machine == life.machine) {
      link_states_.recall(life.machine, known.machine_epoch);
    }
    taken &= roster_.update(worker, life);
  }
  return taken;
}

// Returns whether the roster took all of them.
bool SignsOfLife::read_signs(const Life& heading, Reader signs) {
  Life life = heading;
  for (Reader ahead = signs; !ahead.empty();) {
    const std::size_t worker = std::min<std::size_t>(
        take_signs(ahead, heading.machine_heard_at, life), context_.columns - 1);
    roster_.expect(worker);
    prefetch_to_write(&context_.view.vitals(worker), 1);
    prefetch_to_write(&context_.view.heard(worker), 1);
  }
  while (!signs.empty()) {
    const WorkerId worker = take_signs(signs, heading.machine_heard_at, life);
    if (!signs.ok() || worker >= context_.columns || !roster_.renew(worker, life)) return false;
  }
  return true;
}

void SignsOfLife::expect(MachineId machine) const {
  if (machine < origins_.size()) prefetch(&origins_[machine]);
  clocks_.expect(machine);
}

// A machine counts as heard only once it has said who lives, or answers turn reliable too soon.
void SignsOfLife::take(const Source& source, Reader& in) {
  const auto& [machine, edition, written_at, transit] = source;
  const Time clock = take_clock(in);
  const Bytes roll = in.sized();
  const Reader signs(in.sized());
  const unsigned flags = in.empty() ? 0 : in.byte();
  if (!in.ok()) return;
  const bool is_undecided = (flags & kUndecided) != 0;
  context_.failing_disks[machine] = (flags & kDiskFails) != 0;
  context_.lost_copies[machine] = (flags & kHasLostCopies) != 0;
  const std::uint64_t epoch = edition.epoch;
  clocks_.note(machine, epoch, clock, written_at);
  roster_.note_heard(machine, written_at, transit);
  Origin& origin = entry_for(origins_, machine);
  // To abstain is no better than to be unheard, and is borne for as long.
  if (!is_undecided) origin.decided_at = written_at;
  if (written_at - origin.decided_at >= kHeardWithin) show_undecided(machine, true);
  const Life heading{.machine_heard_at = written_at, .machine_epoch = epoch, .machine = machine};
  const std::uint64_t hash = XXH3_64bits_withSeed(roll.data(), roll.size(), epoch);
  if (hash != origin.roll || !read_signs(heading, signs)) {
    origin.roll = read_roll(heading, Reader(roll), signs) ? hash : 0;
    if (std::exchange(origin.roll_epoch, epoch) != epoch) roster_.end_earlier_boots(heading);
  }
  if (!is_undecided) show_undecided(machine, false);
}

}  // namespace hearsay
