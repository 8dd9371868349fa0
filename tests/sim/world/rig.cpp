#include "sim/world/rig.hpp"

#include "protocol/gossip/dating.hpp"

namespace hearsay::sim {
namespace {

std::uint64_t chosen_seed() {
  const char* seed = std::getenv("HEARSAY_RIG_SEED");
  return seed != nullptr ? std::stoull(seed) : 1;
}

}  // namespace

Rig::Rig(const Fleet& fleet, NetworkShape shape) : Site(chosen_seed(), shape) {
  for (const MachineEntry& machine : fleet.machines) add_computer(machine.id, fleet);
  for (const WorkerEntry& worker : fleet.workers) {
    workers.push_back(std::make_unique<WorkerProcess>(computer_of(worker.id), worker.id));
  }
}

bool Rig::boot(Time limit) {
  for (Computer& computer : computers) {
    if (computer.agent() == nullptr && !computer.start_agent()) return false;
  }
  return timeline.run_until(
      [&] {
        return std::ranges::count_if(workers, &WorkerProcess::try_open) == std::ssize(workers);
      },
      limit, 5 * kMillisecond);
}

bool Rig::run_until(const std::function<bool()>& done, Time limit, Time stride) {
  const auto show_life_and_look = [&] {
    for (std::size_t id = 0; id < workers.size(); ++id) {
      if (workers[id] && workers[id]->has_endpoint() && idle_worker != id)
        endpoint(id).show_life(workers[id]->computer().now());
    }
    return done();
  };
  return timeline.run_until(show_life_and_look, limit, stride);
}

void Rig::run_for(Time duration) {
  run_until([] { return false; }, duration, std::min(duration, 50 * kMillisecond));
}

void Rig::change_cuts(const Computer& a, const Computer& b, int step) {
  network.path(a.station, b.station).cuts += step;
  network.path(b.station, a.station).cuts += step;
}

void Rig::starve(Computer& computer, Time percent) {
  const Time cycle = timeline.random.between(60, 200) * kMillisecond;
  computer.pause_agent(true);
  timeline.after(cycle * percent / 100, [&computer] { computer.pause_agent(false); });
  timeline.after(cycle, [this, &computer, percent] { starve(computer, percent); });
}

// An agent ignores a bulletin that names it as the origin.
void Rig::lose_bulletins(const Computer& from, const Computer& to) {
  network.tamper = [&from, &to](const Station& writer, std::vector<std::byte>& records) {
    for (std::size_t at = 0; &writer == &from.station && at < records.size();
         at += record_size(Bytes(records).subspan(at))) {
      if (static_cast<Record>(records[at]) != Record::bulletin) continue;
      Reader in(Bytes(records).subspan(at + kRecordHeaderBytes));
      BulletinDating::skip(in);
      records[records.size() - in.rest().size()] = static_cast<std::byte>(to.machine());
    }
  };
}

// An agent skips a type that it does not know.
void hide_records(Record type, std::vector<std::byte>& records) {
  for (std::size_t at = 0; at < records.size(); at += record_size(Bytes(records).subspan(at))) {
    if (static_cast<Record>(records[at]) == type) records[at] = std::byte{UINT8_MAX};
  }
}

void hide_bulletins_of(MachineId origin, std::vector<std::byte>& records) {
  for (std::size_t at = 0; at < records.size(); at += record_size(Bytes(records).subspan(at))) {
    if (static_cast<Record>(records[at]) != Record::bulletin) continue;
    Reader in(Bytes(records).subspan(at + kRecordHeaderBytes));
    BulletinDating::skip(in);
    if (in.varint() == origin) records[at] = std::byte{UINT8_MAX};
  }
}

void Rig::lose_records(Record type, const Computer* from) {
  network.tamper = [type, from](const Station& writer, std::vector<std::byte>& records) {
    if (from == nullptr || &writer == &from->station) hide_records(type, records);
  };
}

Result<MessageId> Rig::send(WorkerId from, WorkerId to, Bytes payload, const Postage& postage) {
  Result<MessageId> id =
      endpoint(from).try_send(to, payload, workers[from]->computer().now(), postage);
  workers[from]->ring_if_needed();
  return id;
}

Result<Message> Rig::receive(WorkerId worker) {
  Result<Message> message = workers[worker]->receive();
  workers[worker]->ring_if_needed();
  return message;
}

void Rig::require_delivery(WorkerId from, WorkerId to) {
  const Result<MessageId> id = send(from, to, as_bytes("still there?"));
  const auto arrived = [&] {
    for (Result<Message> message; (message = receive(to));) {
      if (message->id == *id) return true;
    }
    return false;
  };
  if (!id || !run_until(arrived, 5 * kSecond, 5 * kMillisecond)) {
    violate("no progress", "w{} can no longer reach w{}", from, to);
  }
}

}  // namespace hearsay::sim
