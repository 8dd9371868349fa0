// Small helpers that all of these tests share.
#pragma once

#include <gmock/gmock.h>
#include <poll.h>

#include <csignal>
#include <random>

#include "spawn/process.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay {

inline void PrintTo(Errc code, std::ostream* out) { *out << name(code); }

}  // namespace hearsay

namespace hearsay::test {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Only keeps a failing test from hanging.
inline Deadline patiently() { return Clock::now() + 30s; }

template <class T>
Errc code_of(const Result<T>& result) {
  return result ? Errc{} : result.error().code;
}

template <class T>
std::string message_of(const Result<T>& result) {
  return result ? "success" : result.error().message();
}

inline bool readable(int fd, std::chrono::milliseconds wait = 0ms) {
  pollfd entry{.fd = fd, .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(wait.count())) == 1;
}

inline std::string noise(std::size_t length, unsigned seed = 1) {
  std::minstd_rand random(seed);
  std::string text(length, 0);
  for (char& c : text) c = static_cast<char>(random() >> 8);
  return text;
}

// A forked copy of the test, with its descriptors. It exits with 0 if `body` returns true.
template <class Body>
Process forked(Body body) {
  return Process([&] { return body() ? 0 : 1; }, {.keep_descriptors = true});
}

inline bool succeeds(Process&& process) { return process.wait() == 0; }

}  // namespace hearsay::test
