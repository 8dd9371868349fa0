// A running fleet with known answers, and peers to exchange messages with.
#pragma once

#include <filesystem>
#include <hearsay/types.hpp>
#include <nlohmann/json.hpp>

namespace hearsay::bench {

// The interface under test opens worker 0, which lives on machine 0.
struct Scene {
  std::string fleet;
  std::uint64_t seed = 0;
  std::uint32_t workers = 0;
  std::uint32_t machines = 0;
  // These three live on machine 1. Every payload is the start of `payload()`.
  WorkerId echo = 0;    // Sends each message back.
  WorkerId sink = 0;    // Checks each message.
  WorkerId source = 0;  // Answers "COUNT SIZE" with that many messages.
  // The one worker that has crashed, who read its last message, and that message's stamp.
  WorkerId ghost = 0;
  WorkerId reader = 0;
  Incarnation incarnation = 0;
  std::uint64_t event = 0;

  [[nodiscard]] bool has_own_part(std::size_t id) const {
    return id == 0 || id == echo || id == sink || id == source || id == ghost;
  }
  // Every worker but 0 and the ghost has published this much of `payload()`.
  static constexpr std::size_t kStateBytes = 1000;
  // The file "payload" beside the fleet file.
  [[nodiscard]] std::string payload() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Scene, fleet, seed, workers, machines, echo, sink, source, ghost,
                                   reader, incarnation, event)

// Opens every worker but 0 of a fleet whose agents are running. They send until the answers are
// known everywhere, and then only show life. Prints the scene as a line of JSON, and returns when
// standard input ends. A wrong message ends the process.
void play_scene(const std::filesystem::path& fleet, std::uint64_t seed);

}  // namespace hearsay::bench
