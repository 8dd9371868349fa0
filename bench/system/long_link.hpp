// A relay on loopback that stands for a link with a delay and a rate, where the kernel has no
// netem.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <deque>
#include <thread>

#include "model.hpp"

namespace hearsay::model {

struct LinkShape {
  Time round_trip = 0;
  Time bytes_per_second = 0;  // Of each connection, each way.
};

inline sockaddr_in loopback(std::uint16_t port) {
  return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
}

inline int listen_at(std::uint16_t port) {
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address = loopback(port);
  require(bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
              listen(socket, 64) == 0,
          "listen");
  return socket;
}

// -1 if nothing listens.
inline int dial(std::uint16_t port) {
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address = loopback(port);
  if (connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0)
    return socket;
  close(socket);
  return -1;
}

inline void pass_on(int from, int to, LinkShape shape) {
  constexpr std::size_t kMostQueued = 8 << 20;
  const int on = 1;
  setsockopt(to, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  prctl(PR_SET_TIMERSLACK, 1);
  std::deque<std::pair<Time, std::vector<char>>> queue;
  std::array<char, 64 << 10> chunk;
  std::size_t queued = 0;
  Time free_at = 0;
  for (bool is_open = true; is_open || !queue.empty();) {
    if (!queue.empty() && queue.front().first <= os::now()) {
      const std::vector<char>& bytes = queue.front().second;
      if (send(to, bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) break;
      queued -= bytes.size();
      queue.pop_front();
      if (!is_open) continue;
    }
    const Time wait = queue.empty() ? kSecond : std::max<Time>(0, queue.front().first - os::now());
    const timespec limit{wait / kSecond, wait % kSecond};
    pollfd input{is_open && queued < kMostQueued ? from : -1, POLLIN, 0};
    if (ppoll(&input, 1, &limit, nullptr) != 1) continue;
    const ssize_t count = read(from, chunk.data(), chunk.size());
    is_open = count > 0;
    if (!is_open) continue;
    free_at = std::max(free_at, os::now()) + count * kSecond / shape.bytes_per_second;
    queue.emplace_back(free_at + shape.round_trip / 2,
                       std::vector(chunk.begin(), chunk.begin() + count));
    queued += static_cast<std::size_t>(count);
  }
  shutdown(to, SHUT_WR);
}

// Never returns.
inline void relay(int listener, std::uint16_t target, LinkShape shape) {
  for (;;) {
    const int near = accept(listener, nullptr, nullptr);
    std::thread([=] {
      if (const int far = dial(target); far >= 0) {
        std::thread outward(pass_on, near, far, shape);
        pass_on(far, near, shape);
        outward.join();
        close(far);
      }
      close(near);
    }).detach();
  }
}

}  // namespace hearsay::model
