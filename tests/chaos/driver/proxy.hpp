// A TCP proxy on loopback whose links can be cut, slowed and reset while they run.
#pragma once

#include <hearsay/types.hpp>
#include <memory>
#include <vector>

namespace hearsay::chaos {

// What happens to the bytes that flow one way.
struct Conditions {
  // Bytes wait until this is lifted, as they would in a sender's TCP buffer.
  bool blocked = false;
  // Connections are reset at once.
  bool refused = false;
  // If not 0, a connection is reset after a random number of bytes with this mean. Half of the
  // time it first swallows what follows for a few milliseconds.
  std::uint64_t mean_bytes_to_reset = 0;
  std::uint64_t bytes_per_second = 0;  // 0 for no limit.
};

struct Traffic {
  std::vector<Clock::time_point> dials;
  std::uint64_t bytes = 0;  // Passed on, both ways together.
  std::uint64_t resets = 0;
};

// It runs on threads of its own. Call it from one thread.
class Proxy {
 public:
  explicit Proxy(std::uint64_t seed);
  ~Proxy();

  // Listens on the first address, and passes each connection to the second. Returns a link's id.
  std::size_t add_link(const std::string& listen, const std::string& target);
  void set(std::size_t link, const Conditions& from_dialler, const Conditions& to_dialler);
  [[nodiscard]] Traffic traffic(std::size_t link) const;
  // The longest that any of its threads has kept a ready task waiting. That is a cut nobody drew.
  [[nodiscard]] Duration longest_stall() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace hearsay::chaos
