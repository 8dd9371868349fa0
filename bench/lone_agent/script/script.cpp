#include "bench/lone_agent/script/script.hpp"

#include "bench/lone_agent/script/scripted_bulletins.hpp"
#include "bench/lone_agent/script/scripted_channels.hpp"
#include "bench/lone_agent/script/scripted_record.hpp"
#include "bench/lone_agent/script/scripted_rows.hpp"
#include "bench/lone_agent/script/uses.hpp"
#include "protocol/gossip/feed.hpp"

namespace hearsay::lone {
namespace {

constexpr Time kTurnGap = kMillisecond;
constexpr Time kDowntime = 250 * kMillisecond;
constexpr unsigned kStartsForAMove = 5;

class Script final : Backstage, ScriptedSessions::User {
 public:
  Script(const Options& options, const Fleet& fleet, Board& board)
      : cast_(options, fleet, host_, board) {}

  void turn() {
    context_.now = os::now();
    neighbours_.read();
    const bool was_loaded = std::exchange(cast_.is_loaded, cast_.board.is_loaded);
    if (was_loaded && !cast_.is_loaded) claims_.name_last_readers();
    knowledge_.update();
    churn();
    if (context_.now >= tick_at_) tick();
    record_.update();
    channels_.update();
    sessions_.serve();
    neighbours_.write();
  }

 private:
  void tick() {
    tick_at_ = context_.next_aligned(kTick);
    neighbours_.tick();
    sessions_.tick();
    knowledge_.tick();
    claims_.tick();
    bulletins_.tick();
  }

  void end(WorkerId id) {
    Life& life = cast_.workers[id].life;
    life.phase = cast_.random.below(2) == 0 ? Phase::closed : Phase::crashed;
    knowledge_.note_end(id);
    bulletins_.hurry(life.machine);
    down_.emplace_back(context_.now + kDowntime, id);
    if (cast_.random.below(kStartsForAMove) != 0) return;
    const MachineId to = cast_.workers[cast_.draw_running_worker()].life.machine;
    if (to != life.machine) record_.move(id, to);
  }

  void churn() {
    for (; !down_.empty() && down_.front().first <= context_.now; down_.pop_front()) {
      const WorkerId id = down_.front().second;
      cast_.start(id);
      cast_.counts.starts += 1;
      knowledge_.spread(id, cast_.workers[id].stamp());
      bulletins_.hurry(cast_.workers[id].life.machine);
    }
    const double ends_a_second =
        cast_.options.churn / 100 * static_cast<double>(cast_.workers.size());
    if (!cast_.is_loaded || ends_a_second == 0) end_at_ = context_.now;
    // After a stall, it must not end so many at once that none is left to draw.
    end_at_ = std::max(end_at_, context_.now - kDowntime);
    while (end_at_ < context_.now) {
      end(cast_.draw_running_worker());
      end_at_ += static_cast<Time>(cast_.random.exponential(kSecond / ends_a_second));
    }
  }

  void on_open(const Link& link) override {
    if (!link.errand) cast_.machines[kReal].identity = link.identity;
    record_.on_open(link);
  }
  void on_close(const Link& link) override { record_.on_close(link); }
  void on_tidings(const Link& link, Reader& in) override { record_.on_tidings(link, in); }
  void put_roll(Link& link, MachineId machine) override { bulletins_.put_roll(link, machine); }
  void on_segment(SegmentHeader header, Reader& in) override { sessions_.on_segment(header, in); }
  void on_reset(MachineId machine) override { channels_.on_reset(machine); }

  void on_record(MachineId machine, Lane& lane, Record type, Reader& in) override {
    if (type == Record::run) return channels_.on_run(machine, lane, in);
    count_record(cast_.counts, type, in.rest());
    switch (type) {
      case Record::tally:
        return channels_.on_tally(machine, in);
      case Record::statuses:
        return channels_.on_statuses(in);
      case Record::asks:
        return channels_.on_asks(machine, in);
      case Record::nomination:
        return claims_.on_nomination(machine, in);
      case Record::wishes:
        return claims_.on_wishes(machine, in);
      case Record::canvass:
        return claims_.on_canvass(machine, in);
      case Record::record_word:
        return record_.on_word(machine, in);
      case Record::repair_asks:
        while (!in.empty()) repair(machine, take_ask(in));
        return;
      default:
        return;
    }
  }

  void repair(MachineId machine, const Ask& ask) {
    cast_.speak_as(machine);
    Lane& lane = sessions_.lane_from(machine);
    put_record(lane.out, Record::repair, [&] {
      put_repair_head(context_, ask, lane.out);
      if (is_of_rows(ask.topic)) return put_rows(cast_, knowledge_, ask, lane);
      // The feeds stay empty.
      Feed::put_page(0, {0, 0, context_.now}, context_.now, lane.out);
    });
  }

  ScriptHost host_;
  Cast cast_;
  Context& context_ = cast_.context;
  Neighbours neighbours_{cast_, host_, *this};
  ScriptedSessions sessions_{cast_, neighbours_, *this};
  ScriptedRecord record_{cast_, neighbours_, sessions_};
  ScriptedKnowledge knowledge_{cast_, neighbours_};
  ScriptedClaims claims_{cast_, sessions_, knowledge_};
  ScriptedBulletins bulletins_{cast_, neighbours_};
  ScriptedChannels channels_{cast_, sessions_, knowledge_, claims_};
  Time tick_at_ = 0;
  Time end_at_ = 0;
  std::deque<std::pair<Time, WorkerId>> down_;  // With when each starts again.
};

}  // namespace

void run_script(const Options& options, const Fleet& fleet, Board& board) {
  const auto script = std::make_unique<Script>(options, fleet, board);
  board.is_script_ready = true;
  for (;;) {
    const Time began = os::now();
    script->turn();
    os::sleep_until(began + kTurnGap);
  }
}

}  // namespace hearsay::lone
