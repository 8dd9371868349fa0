// The two things that an agent reads back from its disk.
#include <xxhash.h>

#include <set>

#include "fuzz/targets.hpp"
#include "protocol/epochs/floors.hpp"

namespace hearsay::fuzz {
namespace {

constexpr WorkerId kSender = 0;
constexpr WorkerId kReceiver = 1;
constexpr std::uint64_t kBacklog = 120;

std::vector<std::byte> payload_of(std::uint64_t number) {
  sim::Random random(number);
  std::vector<std::byte> payload(random.below(800));
  for (std::byte& byte : payload) byte = static_cast<std::byte>(random.next());
  return payload;
}

void restart(sim::Computer& computer) {
  computer.kill_agent();
  if (!computer.start_agent()) sim::violate("agent failed", "the agent could not restart");
}

// Every message must be read intact and end as delivered, or not be read and end as a failure.
void drain(sim::Rig& rig) {
  std::set<std::uint64_t> read;
  std::uint64_t settled = 0;
  const auto all_settled = [&] {
    for (Result<Message> message; (message = rig.receive(kReceiver));) {
      const std::uint64_t number = message->id.number;
      if (!std::ranges::equal(message->payload, payload_of(number)) || number <= settled ||
          read.lower_bound(number) != read.end()) {
        sim::violate("garbled", "message {} is wrong or out of order", number);
      }
      read.insert(number);
    }
    for (const Outcome& outcome : rig.endpoint(kSender).ledger().outcomes()) {
      while (settled < outcome.last.number) {
        if (read.contains(++settled) ? outcome.fate == Fate::not_delivered
                                     : outcome.fate == Fate::delivered) {
          sim::violate("outcome", "message {} wrongly ended as {}", settled, name(outcome.fate));
        }
      }
    }
    return settled == kBacklog;
  };
  if (!rig.run_until(all_settled, 10 * kSecond)) {
    sim::violate("no outcome", "message {} has no outcome", settled + 1);
  }
}

}  // namespace

// Most inputs get a true header and checksum, or nothing behind them would ever be parsed.
void record(Bytes input) {
  constexpr std::size_t kChecksumAt = 8;
  constexpr std::size_t kCheckedFrom = 16;
  if (input.empty()) return;
  const Fleet fleet = sim::make_fleet(1, 2);
  Buffer bytes;
  const bool framed = std::to_integer<int>(input[0]) % 8 != 0;
  if (framed) Floors().save(bytes, fleet.id);
  bytes.append(input.subspan(1));
  if (framed) {
    const Bytes checked = bytes.bytes().subspan(kCheckedFrom);
    bytes.patch(kChecksumAt, std::uint64_t{XXH3_64bits(checked.data(), checked.size())});
  }
  Floors floors;
  const bool readable = floors.load(bytes.bytes(), fleet).has_value();

  sim::Rig rig(fleet);
  rig.computers[0].disk.restore({sim::FileImage(bytes.bytes())});
  if (!rig.boot(400 * kMillisecond)) return;
  if (readable && era_of(rig.endpoint(kSender).incarnation()) <= floors.of(0).era) {
    sim::violate("reused", "an incarnation is not above the record");
  }
  rig.require_delivery(kSender, kReceiver);
}

void spill(Bytes input) {
  Reader script(input);
  const std::uint8_t options = script.byte();
  Fleet fleet = sim::make_fleet(1 + (options & 1), 2);
  fleet.settings.max_message_bytes = 1 << 10;
  sim::Rig rig(fleet);
  if (!rig.boot()) sim::violate("no progress", "the fleet did not start");
  std::uint64_t sent = 0;
  const auto all_queued = [&] {
    while (sent < kBacklog && rig.send(kSender, kReceiver, payload_of(sent + 1))) ++sent;
    return rig.endpoint(kReceiver).stats().unread == kBacklog;
  };
  sim::Computer& computer = rig.computer_of(kReceiver);
  if (!rig.run_until(all_queued, 5 * kSecond) || computer.disk.spill_of(kReceiver).empty()) {
    sim::violate("no progress", "the backlog did not spill");
  }

  Buffer& file = computer.disk.spill_of(kReceiver);
  if ((options & 6) == 0) file.truncate(script.varint() % file.size());
  while (!script.empty()) scribble({file.data(), file.size()}, script);
  if ((options & 8) != 0) restart(computer);
  drain(rig);
  rig.require_delivery(kSender, kReceiver);
}

}  // namespace hearsay::fuzz
