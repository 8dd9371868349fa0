// The file of published state that an agent starts from.
#include <xxhash.h>

#include "fuzz/targets.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/fetch_process.hpp"

namespace hearsay::fuzz {
namespace {

constexpr std::size_t kChecksumAt = 8;
constexpr std::size_t kCheckedFrom = 16;

std::vector<std::byte> state_of(WorkerId worker) {
  sim::Random random(worker);
  std::vector<std::byte> state(worker * 3000);
  for (std::byte& byte : state) byte = static_cast<std::byte>(random.next());
  return state;
}

// Most edits get a true checksum, or nothing behind it would ever be parsed.
sim::CopyFile::Image edited(sim::CopyFile::Image image, Reader script) {
  while (!script.empty()) {
    const unsigned how = script.byte();
    auto block = std::make_shared<std::array<std::byte, kCopyBlockBytes>>();
    if (const auto& model = image[script.byte() % image.size()]) *block = *model;
    scribble(std::span(*block).first(how % 2 == 0 ? kCopyHeaderBytes : kCopyBlockBytes), script);
    const std::uint64_t sum = XXH3_64bits(&(*block)[kCheckedFrom], block->size() - kCheckedFrom);
    if (how % 8 < 6) std::memcpy(&(*block)[kChecksumAt], &sum, sizeof sum);
    (how < 128 ? image[script.byte() % image.size()] : image.emplace_back()) = std::move(block);
  }
  return image;
}

bool has_later_stay(const sim::Computer& computer) {
  CopyScan scan(computer.fleet.id);
  for (const sim::CopyFile::Block& block : computer.disk.copies.synced()) {
    if (block) std::ignore = scan.feed(*block);
  }
  return std::ranges::any_of(scan.finish(), &CopyLabel::is_of_later_stay, &CopyScan::Copy::label);
}

}  // namespace

void copies(Bytes input) {
  sim::Rig rig(sim::make_fleet(1, 4));
  sim::Computer& computer = rig.computers[0];
  if (!rig.boot()) sim::violate("no progress", "the fleet did not start");
  std::vector<WorkerId> workers;
  for (const WorkerEntry& worker : computer.fleet.workers) {
    workers.push_back(worker.id);
    std::ignore = rig.endpoint(worker.id).publish(state_of(worker.id), computer.now());
  }
  rig.run_for(200 * kMillisecond);
  for (auto& worker : rig.workers) worker.reset();
  computer.power_off();
  computer.disk.copies.replace(edited(computer.disk.copies.synced(), Reader(input)));

  std::optional<Error> failure;
  computer.on_exit = [&](std::optional<Error> error) { failure = std::move(error); };
  const auto start = [&] {
    if (!computer.start_agent()) sim::violate("agent failed", "the agent could not restart");
    rig.run_for(kSecond);
  };
  computer.power_on();
  start();
  // A copy from a stay that the record lacks needs the operator's word.
  if (failure && failure->code == Errc::superseded && has_later_stay(computer)) {
    failure.reset();
    computer.vouches_for_copies = true;
    start();
  }
  if (failure && failure->code != Errc::incompatible && failure->code != Errc::bad_config)
    sim::violate("agent failed", "{}", failure->message());
  if (failure) return;
  sim::FetchProcess fetch(computer, workers);
  const auto is_done = [&] {
    while (const auto state = fetch.poll()) {
      // An edit with a true checksum may give a state to another worker, but cannot change it.
      if (state->stamp.known() && std::ranges::none_of(workers, [&](WorkerId worker) {
            return std::ranges::equal(state->bytes, state_of(worker));
          })) {
        sim::violate("garbled state", "nobody published what w{} has", state->worker);
      }
    }
    return fetch.is_done();
  };
  if (!rig.run_until(is_done, 5 * kSecond)) sim::violate("no progress", "a snapshot does not end");
}

}  // namespace hearsay::fuzz
