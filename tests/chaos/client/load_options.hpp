#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <hearsay/answers.hpp>
#include <string>
#include <vector>

namespace hearsay::chaos {

// A recorder holds an answer of `members` and one of `freshest_all` for its whole life, with so
// much for each worker. They are its own. All else in its process counts as the library's.
inline constexpr std::size_t kAnswerBytesForEach = sizeof(Member) + sizeof(Freshest);

// X(type, field, default, flag, help). Supervisors take these options and pass them on.
#define HEARSAY_LOAD_OPTIONS(X)                                                                    \
  X(std::uint64_t, seed, 1, "--seed", "Picks the busy receivers, the samples and the faults")      \
  X(double, rate, 2000, "--rate", "Messages a second from each worker")                            \
  X(unsigned, peers, 0, "--peers", "Fixed peers of each worker; 0 draws a receiver each time")     \
  X(unsigned, receivers, 0, "--receivers", "Send only to ids below this; 0 for all")               \
  X(unsigned, large_one_in, 10000, "--large-one-in", "One message in this many is 200 KB")         \
  X(unsigned, request_one_in, 0, "--request-one-in", "One message in this many is a request")      \
  X(unsigned, tick_one_in, 1000, "--tick-one-in", "One send in this many follows a tick")          \
  X(unsigned, most_ticks, 1, "--most-ticks", "Ticks come in bursts of up to this many")            \
  X(double, quiet_share, 0.05, "--quiet-share", "Of its time a worker neither sends nor reads")    \
  X(double, expiring_share, 0, "--expiring-share", "Of its time a worker's messages expire")       \
  X(unsigned, reject_one_in, 1000, "--reject-one-in", "Reject one received message in this many")  \
  X(unsigned, undismissed_one_in, 8, "--undismissed-one-in", "Leave one failure in this many")     \
  X(unsigned, busy_ms, 0, "--busy-ms", "Mean time between announced spells without a call")        \
  X(unsigned, purge_one_in, 0, "--purge-one-in", "One such spell in this many ends in a purge")    \
  X(unsigned, nap_ms, 0, "--nap-ms", "Sleep this long when idle, and never wait in receive")       \
  X(unsigned, columns, 32, "--columns", "About how many workers everyone asks about")              \
  X(unsigned, observers, 0, "--observers", "One worker in this many also has an observer")         \
  X(unsigned, row_ms, 100, "--row-ms", "Time between readings of a worker's own row")              \
  X(unsigned, silent_ms, 300, "--silent-ms", "Time between calls of silent")                       \
  X(unsigned, query_ms, 20, "--query-ms", "Time between other queries")                            \
  X(unsigned, exact_one_in, 0, "--exact-one-in", "One query in this many is `freshest_exact`")     \
  X(unsigned, follow, 0, "--follow", "With 1, each keeps asking about the next worker's row")      \
  X(unsigned, publish_ms, 200, "--publish-ms", "Time between versions of a watched worker")        \
  X(unsigned, resume, 0, "--resume", "With 1, all fetch their own state, and then publish")        \
  X(unsigned, settled_one_in, 0, "--settled-one-in", "Of those, one in this many saves only once") \
  X(unsigned, hold_one_in, 100, "--hold-one-in", "Hold one in this many watched messages")         \
  X(unsigned, boast_one_in, 0, "--boast-one-in", "Of those, one in this many with a later stamp")  \
  X(double, until, 0, "--until", "When sending ends, in seconds since 1970; 0 is never")           \
  X(double, linger, 4, "--linger", "Seconds of receiving after that, before the workers close")

struct LoadOptions {
#define HEARSAY_FIELD(type, field, value, flag, help) type field = value;
  HEARSAY_LOAD_OPTIONS(HEARSAY_FIELD)
#undef HEARSAY_FIELD

  void add_to(CLI::App& app) {
#define HEARSAY_OPTION(type, field, value, flag, help) \
  app.add_option(flag, field, help)->capture_default_str()->check(CLI::NonNegativeNumber);
    HEARSAY_LOAD_OPTIONS(HEARSAY_OPTION)
#undef HEARSAY_OPTION
  }

  [[nodiscard]] std::vector<std::string> arguments() const {
#define HEARSAY_ARGUMENT(type, field, value, flag, help) flag, std::to_string(field),
    return {HEARSAY_LOAD_OPTIONS(HEARSAY_ARGUMENT)};
#undef HEARSAY_ARGUMENT
  }
};

}  // namespace hearsay::chaos
