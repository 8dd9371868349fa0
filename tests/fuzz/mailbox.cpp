// A worker with traffic under way writes anything at all to its own mailbox. Its agent must
// survive that, also when it restarts and has only the mailbox to go by, and must keep serving
// the other workers.
#include "fuzz/targets.hpp"

namespace hearsay::fuzz {
namespace {

constexpr WorkerId kScribbler = 0;
constexpr WorkerId kRemote = 1;
constexpr WorkerId kNeighbour = 2;

template <class T>
std::span<std::byte> bytes_of(T* first, std::size_t count = 1) {
  return {reinterpret_cast<std::byte*>(first), count * sizeof(T)};
}

// Most of a mailbox is payloads, so the parts that the agent parses get a choice each.
std::span<std::byte> part_of(const Mailbox& box, unsigned choice) {
  const std::size_t in_use = 32;
  switch (choice % 12) {
    case 0:
      return bytes_of(box.header).first(offsetof(MailboxHeader, learnt));
    case 1:
    case 2:
      return bytes_of(box.port).first(offsetof(PortHeader, heard));
    case 3:
      return {
          box.track == Track::ordinary ? bytes_of(box.header).data() : bytes_of(box.port).data(),
          bytes_of(box.tickets).data()};
    case 4:
      return bytes_of(box.tickets, in_use);
    case 5:
      return bytes_of(box.submissions, in_use);
    case 6:
      return bytes_of(box.chain, in_use);
    case 7:
      return {box.block(choice / 12 % in_use), sizeof(Envelope)};
    case 8:
      return {box.inbox, std::size_t{box.geometry.inbox_bytes} + box.geometry.overflow_bytes};
    case 9:
      return box.track == Track::ordinary ? bytes_of(box.groups) : bytes_of(&box.peers(0));
    default:
      const auto parts = box.contact_memory(choice / 12 % 4, choice / 12 % 4 + 1);
      return parts[choice / 48 % parts.size()];
  }
}

void send_to_scribbler(sim::Rig& rig, std::size_t count) {
  static const std::vector<std::byte> payload(900);
  for (; count > 0; --count) {
    static_cast<void>(rig.send(count % 2 == 0 ? kRemote : kNeighbour, kScribbler, payload));
  }
}

// Messages in each direction and in each state: read, unread, spilled, sent and not yet sent.
void fill(sim::Rig& rig) {
  static const std::vector<std::byte> payload(600);
  for (int round = 0; round < 4; ++round) {
    send_to_scribbler(rig, 6);
    for (const Track track : {Track::urgent, Track::reply}) {
      static_cast<void>(rig.send(kRemote, kScribbler, payload, {.track = track}));
      static_cast<void>(rig.send(kScribbler, kRemote, payload, {.track = track}));
    }
    rig.run_for(10 * kMillisecond);
    for (WorkerId peer = 0; peer < 3; ++peer)
      static_cast<void>(rig.send(kScribbler, peer, payload));
    static_cast<void>(rig.receive(kScribbler));
  }
}

}  // namespace

void mailbox(Bytes input) {
  Fleet fleet = sim::make_fleet(2, 3);
  fleet.settings.max_message_bytes = 1 << 10;
  sim::Rig rig(fleet);
  if (!rig.boot()) sim::violate("no progress", "the fleet did not start");
  rig.require_delivery(kRemote, kScribbler);
  fill(rig);
  // Its own library trusts the mailbox, and any call would read the replies in it.
  rig.idle_worker = kScribbler;

  sim::Computer& computer = rig.computer_of(kScribbler);
  const auto file = computer.mailbox_files.at(kScribbler);
  const Mailbox ordinary = rig.workers[kScribbler]->mailbox();
  Reader script(input);
  for (int steps = 0; steps < 40 && !script.empty(); ++steps) {
    const std::uint8_t choice = script.byte();
    const int action = choice % 16;
    const Mailbox box = ordinary.on(choice < 192 ? Track::ordinary : kTracks[1 + choice / 16 % 2]);
    if (action < 10) {
      scribble(part_of(box, script.byte()), script);
      continue;
    }
    if (action == 14) box.header->life.store(computer.now());
    if (action == 10) {
      box.port->heard.mark(script.byte() % 4);
      box.header->learnt.mark(script.varint() % blocks_for(kMaxWorkers));
    } else if (action == 11) {
      computer.kill_agent();
      if (!computer.start_agent()) sim::violate("agent failed", "the agent could not restart");
    } else if (action == 12) {
      rig.workers[kScribbler].reset();
    } else if (action == 13) {
      send_to_scribbler(rig, 4);
    }
    computer.wake_agent();
    rig.run_for(30 * kMillisecond);
  }
  rig.run_for(30 * kMillisecond);
  rig.require_delivery(kNeighbour, kRemote);
  rig.require_delivery(kRemote, kNeighbour);
}

}  // namespace hearsay::fuzz
