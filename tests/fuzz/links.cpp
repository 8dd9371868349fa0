// Random bytes would never get past the greeting or a session's tag. So real agents talk, and the
// input edits the records of one of them on their way out.
#include "fuzz/targets.hpp"
#include "protocol/common/wire.hpp"
#include "sim/world/fetch_process.hpp"

namespace hearsay::fuzz {
namespace {

constexpr MachineId kBrokenMachine = 1;
constexpr std::size_t kWorkers = 4;
constexpr std::array kLinkRecords{Record::hello,       Record::names,        Record::frame,
                                  Record::link_state,  Record::subscription, Record::bulletin,
                                  Record::machine_row, Record::segment,      Record::floors,
                                  Record::reserve,     Record::verdict,      Record::slice,
                                  Record::base,        Record::awaiting,     Record::wall_clock,
                                  Record::beats,       Record::roll_offers,  Record::roll_asks};
constexpr std::array kListenerRecords{
    Record::listener_word,  Record::listener_word, Record::listener_word, Record::subscription,
    Record::bulletin,       Record::link_state,    Record::base,          Record::hello,
    Record::record_tidings, Record::beats,         Record::roll_offers,   Record::roll_asks};
constexpr std::array kChangeRecords{
    Record::listed_moves,   Record::moves,        Record::versions_lead,
    Record::record_tidings, Record::state_offers, Record::state_asks,
    Record::names,          Record::bulletin,     Record::name_sums};

class Editor {
 public:
  Editor(Bytes script, std::span<const Record> types) : script_(script), types_(types) {
    choose_next();
  }

  [[nodiscard]] bool done() const { return script_.empty(); }

  // An agent writes whole records.
  void edit(std::vector<std::byte>& frame) {
    Buffer out;
    for (Bytes rest = frame; !rest.empty();) {
      const Bytes record = rest.first(record_size(rest));
      rest = rest.subspan(record.size());
      if (done() || static_cast<Record>(record[0]) != type_ || skip_-- != 0) {
        out.append(record);
      } else {
        rewrite(record.subspan(kRecordHeaderBytes), out);
        choose_next();
      }
    }
    frame.assign(out.bytes().begin(), out.bytes().end());
  }

 private:
  // Segments hold the most decoders, so half of the choices are for them.
  void choose_next() {
    const std::uint8_t choice = script_.byte();
    type_ = choice % 2 == 0 ? Record::segment : types_[choice / 2 % types_.size()];
    const bool is_frequent = type_ == Record::segment || type_ == Record::beats;
    skip_ = script_.byte() % (is_frequent ? 32 : 4);
  }

  void rewrite(Bytes body, Buffer& out) {
    const std::size_t start = out.size();
    const std::uint8_t how = script_.byte();
    const auto put_copy = [&] { put_record(out, type_, [&] { out.append(body); }); };
    switch (how % 8) {
      case 0:  // Lost, or repeated.
        for (unsigned copies = how / 8 % 4; copies > 0; --copies) put_copy();
        break;
      case 1:  // With another end.
        put_record(out, type_, [&] {
          out.append(body.first(script_.varint() % (body.size() + 1)));
          out.append(script_.take(how / 8 * 2));
        });
        break;
      case 2:  // Followed by any record at all.
        put_copy();
        put_record(out, static_cast<Record>(how / 8),
                   [&] { out.append(script_.take(script_.byte() % 64)); });
        break;
      default:
        put_copy();
        for (unsigned edits = 1 + how / 8 % 3; edits > 0; --edits) {
          scribble({out.data() + start, out.size() - start}, script_);
        }
    }
  }

  Reader script_;
  std::span<const Record> types_;
  Record type_ = Record::segment;
  unsigned skip_ = 0;
};

// Small and bulk messages, kept state, and the queries that read what peers have said.
void keep_busy(sim::Rig& rig, std::size_t round) {
  static const std::vector<std::byte> payload(10 << 10);
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    const std::size_t bytes = round % 8 == worker ? payload.size() : round;
    static_cast<void>(
        rig.send(worker, (worker + 1 + round % 3) % kWorkers, {payload.data(), bytes}));
    while (round % 2 == 0 && rig.receive(worker)) rig.endpoint(worker).ledger().outcomes();
    const ViewReader queries = rig.workers[worker]->queries();
    const Time now = rig.computer_of(worker).now();
    static_cast<void>(queries.knows(round % kWorkers, kBrokenMachine, now));
    static_cast<void>(queries.freshest(kBrokenMachine, {}, now));
    Endpoint& endpoint = rig.endpoint(worker);
    const auto subject = static_cast<WorkerId>((worker + round) % kWorkers);
    static_cast<void>(endpoint.hold(subject, endpoint.knows(subject), now));
    // These expire, so that their senders have to ask for their fates.
    if (round % 6 == 5)
      static_cast<void>(
          endpoint.try_send(subject, {payload.data(), 1}, now, now + 10 * kMillisecond));
    if (round == 1) static_cast<void>(endpoint.busy_for(Duration(5 * kSecond), now));
    if (round % 4 == worker % 4) static_cast<void>(endpoint.publish({payload.data(), bytes}, now));
    static_cast<void>(queries.silent(Duration(kSecond), Silence::life, now));
  }
}

// Requests and exact questions, which have records of their own.
void ask_around(sim::Rig& rig, std::size_t round) {
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    const Time deadline = rig.computer_of(worker).now() + round % 4 * 100 * kMillisecond;
    static_cast<void>(rig.send(worker, (worker + 1) % kWorkers, {},
                               Endpoint::postage_of_request(deadline, round)));
  }
  rig.computers[round % 3].asked_rows.insert(
      {static_cast<AskId>(kAskedToCanvass + round % kWorkers), kAskedAboutAllEarlier});
}

}  // namespace

void links(Bytes input) {
  if (input.empty()) return;
  const auto options = std::to_integer<unsigned>(input[0]);
  Fleet fleet = sim::make_fleet(3, kWorkers);
  fleet.settings.event_resolution = Duration((options & 1) * 100 * kMillisecond);
  sim::Rig rig(fleet);
  // Only fleets with this many ids share rows.
  if ((options & 64) != 0) {
    fleet.workers.push_back(sim::make_worker(300, 0));
    for (sim::Computer& computer : rig.computers) computer.install(fleet);
  }
  sim::Computer& broken = rig.computers[kBrokenMachine];
  if ((options & 2) != 0) {
    ++rig.network.path(rig.computers[0].station, rig.computers[2].station).cuts;
  }
  if ((options & 4) != 0)
    broken.fleet.workers.push_back(
        sim::make_worker(broken.fleet.workers.back().id + 197, kBrokenMachine));

  Editor editor(input.subspan(1), kLinkRecords);
  bool editing = (options & 24) == 0;
  rig.network.tamper = [&](const sim::Station& from, std::vector<std::byte>& frame) {
    if (editing && &from == &broken.station) editor.edit(frame);
  };
  if (!rig.boot()) return;
  editing = true;
  for (std::size_t round = 0; round < 24; ++round) {
    if (round == 12 && (options & 32) != 0)
      rig.workers[kBrokenMachine]->endpoint().stop_receiving();
    keep_busy(rig, round);
    static_cast<void>(
        sim::FetchProcess(rig.computers[round % 3], std::array{WorkerId(round / 3 % kWorkers)})
            .poll());
    // Health and traces are sent about once a second.
    rig.run_for(((options & 128) != 0 ? 60 : 15) * kMillisecond);
  }
}

void changes(Bytes input) {
  if (input.empty()) return;
  const auto options = std::to_integer<unsigned>(input[0]);
  Fleet fleet = sim::make_fleet(3, kWorkers);
  fleet.settings.event_resolution = Duration((options & 1) * 100 * kMillisecond);
  sim::Rig rig(fleet);
  // This one never opens. With its higher id, rows are only pulled.
  fleet.workers.push_back(sim::make_worker((options & 2) != 0 ? 1100 : kWorkers, 0));
  for (sim::Computer& computer : rig.computers) computer.install(fleet);
  if (!rig.boot()) sim::violate("set-up", "the fleet has not started");

  sim::Computer& broken = rig.computers[kBrokenMachine];
  Editor editor(input.subspan(1), kChangeRecords);
  rig.network.tamper = [&](const sim::Station& from, std::vector<std::byte>& frame) {
    if (&from == &broken.station) editor.edit(frame);
  };
  fleet.workers.back().machine = kBrokenMachine;
  ++fleet.workers.back().moves;
  broken.install(fleet);
  if ((options & 4) != 0) rig.cut(rig.computers[0], rig.computers[2]);
  for (std::size_t round = 0; round < 16; ++round) {
    if (round == 4) {
      sim::Computer& restarted = rig.computers[options / 8 % 3];
      restarted.kill_agent();
      if (!restarted.start_agent()) return;
    }
    ask_around(rig, round);
    keep_busy(rig, round);
    rig.run_for(60 * kMillisecond);
  }
}

void listeners(Bytes input) {
  if (input.empty()) return;
  const auto options = std::to_integer<unsigned>(input[0]);
  // Past the workers' machines come five witnesses. All lose power, and only the first boots.
  Fleet fleet = sim::make_fleet(kWorkers + kDefaultWitnesses, kWorkers);
  fleet.settings.event_resolution = Duration((options & 1) * 100 * kMillisecond);
  for (MachineEntry& machine : fleet.machines) machine.witness = machine.id >= kWorkers;
  sim::Rig rig(fleet);
  if (!rig.boot()) sim::violate("set-up", "the fleet has not started");
  keep_busy(rig, 0);
  for (std::size_t index = kWorkers; index < rig.computers.size(); ++index)
    rig.computers[index].power_off();
  sim::Computer& listener = rig.computers[kWorkers];
  listener.power_on();
  if (!listener.start_agent()) sim::violate("set-up", "the listener has not started");

  Editor editor(input.subspan(1), kListenerRecords);
  rig.network.tamper = [&](const sim::Station& from, std::vector<std::byte>& frame) {
    if ((&from == &listener.station) == ((options & 2) != 0) || (options & 4) != 0)
      editor.edit(frame);
  };
  rig.run_for(500 * kMillisecond);
  for (std::size_t round = 1; round < 16; ++round) {
    keep_busy(rig, round);
    listener.asked_rows.insert(round % kWorkers);
    const ViewReader queries(*listener.view(), nullptr);
    static_cast<void>(queries.freshest(round % kWorkers, {}, listener.now()));
    static_cast<void>(queries.silent(Duration(kSecond), Silence::life, listener.now()));
    rig.run_for(60 * kMillisecond);
  }
}

}  // namespace hearsay::fuzz
