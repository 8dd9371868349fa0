#include "bench/lone_agent/script/scripted_knowledge.hpp"

#include "protocol/bases/base_turns.hpp"

namespace hearsay::lone {
namespace {

// Real fleets of three dimensions have a median wait of 11 to 12 ms.
constexpr unsigned kWaitMsForADimension = 4;
constexpr std::size_t kRowsInABase = 4;

// Four cells at a time, since it is most of the script's work. No run is long enough for an event
// to outgrow its low half.
void add_one(Lows& lows, std::uint64_t cells) {
  for (std::size_t first = 0; first < kBlockCells; first += 4, cells >>= 4) {
    std::uint64_t four = 0;
    std::memcpy(&four, &lows.cells[first], sizeof four);
    four += (cells & 15) * 0x0000'2000'4000'8001 & 0x0001'0001'0001'0001;
    std::memcpy(&lows.cells[first], &four, sizeof four);
  }
}

}  // namespace

ScriptedKnowledge::ScriptedKnowledge(Cast& cast, Neighbours& neighbours)
    : cast_(cast),
      neighbours_(neighbours),
      epidemic_(
          cast.workers.size(), cast.options.rate,
          cast.options.wait_ms.value_or(kWaitMsForADimension * cast.context.topology.dimensions()) *
              kMillisecond,
          cast.random),
      busy_(blocks_for(cast.workers.size())),
      sampled_(kRowsInABase, common_) {
  resolution_.follow_fleet();
  size_streams(cast.context);
  common_.resize(busy_.size());
  for (std::size_t id = 0; id < cast.workers.size(); ++id) {
    if (!cast.workers[id].runs()) continue;
    common_.set(id, cast.workers[id].stamp());
    busy_[id / kBlockCells] |= bit_of(id);
    if (100 * cast.random.fraction() < cast.options.quiet) quiet_[id / kBlockCells] |= bit_of(id);
  }
}

void ScriptedKnowledge::spread(WorkerId worker, Stamp stamp) {
  rumours_.push_back({cast_.context.now, {worker, stamp}});
}

void ScriptedKnowledge::note_end(WorkerId worker) {
  busy_[worker / kBlockCells] &= ~bit_of(worker);
}

// Waves go first, here and in `add_news`, since a start replaces the cell of the life before.
void ScriptedKnowledge::settle() {
  const Time known_to_all = cast_.context.now - epidemic_.length();
  for (; !waves_.empty() && waves_.front().began <= known_to_all; waves_.pop_front()) {
    add_one(common_.lows(waves_.front().block), waves_.front().workers);
    unsettled_.set(waves_.front().block, true);
    ++common_version_;
  }
  for (; !rumours_.empty() && rumours_.front().began <= known_to_all; rumours_.pop_front()) {
    const auto [id, stamp] = rumours_.front().cell;
    common_.raise(id, stamp);
    unsettled_.set(id / kBlockCells, true);
    ++common_version_;
    if (cast_.workers[id].runs() && cast_.workers[id].stamp() == stamp)
      busy_[id / kBlockCells] |= bit_of(id);
  }
}

void ScriptedKnowledge::begin_wave(std::size_t block, std::uint64_t workers) {
  workers &= busy_[block] & ~quiet_[block];
  waves_.push_back({cast_.context.now, block, workers});
  for_each_bit(workers,
               [&](std::size_t cell) { ++cast_.workers[block * kBlockCells + cell].event; });
}

void ScriptedKnowledge::draw_ticks() {
  const double per_second = cast_.options.ticks * static_cast<double>(cast_.workers.size());
  if (!cast_.is_loaded || per_second == 0) next_tick_ = cast_.context.now;
  for (; next_tick_ < cast_.context.now; next_tick_ += static_cast<Time>(kSecond / per_second)) {
    const std::size_t id = cast_.random.below(cast_.workers.size());
    begin_wave(id / kBlockCells, bit_of(id));
  }
}

void ScriptedKnowledge::update() {
  settle();
  draw_ticks();
  const Context& context = cast_.context;
  const Time interval = resolution_.interval();
  const auto turns_by = [&](Time instant) {
    return instant / interval * std::ssize(busy_) +
           instant % interval * std::ssize(busy_) / interval;
  };
  for (Time turn = turns_by(std::exchange(updated_at_, context.fleet_time()));
       cast_.is_loaded && turn < turns_by(updated_at_);) {
    const auto block = static_cast<std::size_t>(++turn) % busy_.size();
    begin_wave(block, busy_[block]);
  }
}

void ScriptedKnowledge::draw_arriving_row(TrackedRow& row) {
  BlockSet changed = std::exchange(unsettled_, {});
  for (const Wave& wave : waves_) unsettled_.set(wave.block, true);
  for (const Rumour& rumour : rumours_) unsettled_.set(rumour.cell.column / kBlockCells, true);
  changed |= unsettled_;
  arriving_.grow(common_.blocks());
  changed.for_each(common_.blocks(),
                   [&](std::size_t block) { arriving_.take_block(common_, block); });
  add_news(arriving_, cast_.context.now - epidemic_.draw_wait(cast_.random));
  row.assign(arriving_, changed);
}

void ScriptedKnowledge::add_news(Row& row, Time as_of) {
  const std::size_t first = cast_.random.next() >> 32;
  for (const Wave& wave : waves_) {
    const std::uint64_t known = epidemic_.known(first + wave.block, as_of - wave.began);
    if ((known & wave.workers) != 0) add_one(row.lows(wave.block), known & wave.workers);
  }
  for (const auto& [began, cell] : rumours_) {
    if ((epidemic_.known(first + cell.column / kBlockCells, as_of - began) & bit_of(cell.column)) !=
        0)
      row.raise(cell.column, cell.stamp);
  }
}

// As `BaseTurns` does, for whichever machine has the turn.
void ScriptedKnowledge::tick() {
  Context& context = cast_.context;
  resolution_.tick();
  std::vector<const Row*> rows;
  for (Row& row : std::span(sampled_).first(cast_.is_loaded ? kRowsInABase : 0)) {
    add_news(row = common_, context.now);
    rows.push_back(&row);
  }
  const bool is_wanted = cutter_.wants_cut(rows, context.now, kTick, resolution_.interval()) &&
                         context.now >= next_base_;
  const BaseRef& highest = context.bases.highest();
  const Coarseness present = highest ? highest->coarseness : Coarseness{};
  const Coarseness proposed = resolution_.propose(present);
  std::shared_ptr<Base> base = is_wanted ? cutter_.cut(context.random()) : nullptr;
  if (!base && proposed == present) return;
  if (!base) base = context.bases.successor(context.random());
  base->coarseness = proposed;
  next_base_ = neighbours_.hand_round(base);
}

}  // namespace hearsay::lone
