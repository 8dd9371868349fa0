#include "driver/proxy.hpp"

#include <array>
#include <atomic>
#include <list>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

// After <utility>, which this version of Asio uses without including it.
#include <asio.hpp>

#include "fleet/address.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr std::size_t kThreads = 4;
constexpr std::size_t kChunkBytes = 32 << 10;
constexpr Duration kRecheck = 10ms;
constexpr Duration kPulse = 20ms;

tcp::endpoint endpoint_of(const std::string& text) {
  const Address address = test::must(parse_address(text));
  return {asio::ip::make_address(address.host), address.port};
}

struct Link {
  tcp::endpoint target;
  std::mt19937_64 random;  // For its own thread.
  std::mutex mutex;        // Guards the rest.
  std::array<Conditions, 2> conditions;
  Traffic traffic;
};

// Side 0 is the dialler's. Each direction reads a chunk, then writes it, then reads again.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Link& link, tcp::socket dialler)
      : link_(link),
        timers_{asio::steady_timer(dialler.get_executor()),
                asio::steady_timer(dialler.get_executor())},
        sockets_{std::move(dialler), tcp::socket(timers_[0].get_executor())} {}

  void start() {
    if (conditions(0).refused) return reset();
    if (conditions(0).blocked) return after(0, kRecheck, [this] { start(); });
    sockets_[1].async_connect(link_.target, [this, self = shared_from_this()](auto error) {
      if (error) return reset();
      for (const std::size_t side : {0, 1}) {
        sockets_[side].set_option(tcp::no_delay(true), error);
        read(side);
      }
    });
  }

 private:
  Conditions conditions(std::size_t from) {
    const std::scoped_lock lock(link_.mutex);
    return link_.conditions[from];
  }

  void after(std::size_t from, Duration delay, std::function<void()> action) {
    timers_[from].expires_after(delay);
    timers_[from].async_wait([self = shared_from_this(), action = std::move(action)](auto error) {
      if (!error) action();
    });
  }

  void read(std::size_t from) {
    sockets_[from].async_read_some(
        asio::buffer(chunks_[from]),
        [this, from, self = shared_from_this()](auto error, std::size_t count) {
          if (error != asio::error::operation_aborted) pass(from, count);
        });
  }

  // A count of 0 passes on the end of the stream, which a cut holds back like any byte.
  void pass(std::size_t from, std::size_t count) {
    const Conditions now = conditions(from);
    if (now.refused) return reset();
    if (now.blocked) return after(from, kRecheck, [=, this] { pass(from, count); });
    if (count == 0) {
      asio::error_code ignored;
      sockets_[1 - from].shutdown(tcp::socket::shutdown_send, ignored);
      return;
    }
    std::size_t passed = count;
    if (now.mean_bytes_to_reset != 0) {
      const double odds = 1.0 / static_cast<double>(now.mean_bytes_to_reset);
      passed = std::min(count, std::geometric_distribution<std::size_t>(odds)(link_.random));
    }
    asio::async_write(sockets_[1 - from], asio::buffer(chunks_[from], passed),
                      [=, this, self = shared_from_this()](auto error, std::size_t) {
                        if (error) return reset();
                        written(from, passed, passed < count, now.bytes_per_second);
                      });
  }

  void written(std::size_t from, std::size_t count, bool cut_short, std::uint64_t rate) {
    {
      const std::scoped_lock lock(link_.mutex);
      link_.traffic.bytes += count;
      link_.traffic.resets += cut_short ? 1 : 0;
    }
    if (cut_short) {
      const Duration swallow_for = link_.random() % 2 * (link_.random() % 20) * 1ms;
      return after(from, swallow_for, [this] { reset(); });
    }
    if (rate == 0) return read(from);
    after(from, Duration(1s) * count / rate, [=, this] { read(from); });
  }

  void reset() {
    asio::error_code ignored;
    for (tcp::socket& socket : sockets_) {
      socket.set_option(asio::socket_base::linger(true, 0), ignored);
      socket.close(ignored);
    }
    for (asio::steady_timer& timer : timers_) timer.cancel();
  }

  Link& link_;
  std::array<asio::steady_timer, 2> timers_;
  std::array<tcp::socket, 2> sockets_;
  std::array<std::array<char, kChunkBytes>, 2> chunks_;
};

void accept_next(Link& link, tcp::acceptor& acceptor) {
  acceptor.async_accept([&](auto error, tcp::socket socket) {
    if (!error) {
      {
        const std::scoped_lock lock(link.mutex);
        link.traffic.dials.push_back(Clock::now());
      }
      std::make_shared<Connection>(link, std::move(socket))->start();
    }
    accept_next(link, acceptor);
  });
}

// A link stays on one loop, so its connections need no strand.
struct Loop {
  asio::io_context context;
  std::list<tcp::acceptor> acceptors;
  asio::steady_timer pulse{context};
  std::atomic<Duration> longest_stall{};
  std::jthread thread{[this] {
    take_pulse();
    context.run();
  }};

  ~Loop() { context.stop(); }

  void take_pulse() {
    pulse.expires_after(kPulse);
    pulse.async_wait([this](auto) {
      longest_stall = std::max(longest_stall.load(), Clock::now() - pulse.expiry());
      take_pulse();
    });
  }
};

}  // namespace

struct Proxy::State {
  std::uint64_t seed = 0;
  std::vector<std::unique_ptr<Link>> links;
  std::array<Loop, kThreads> loops;
};

Proxy::Proxy(std::uint64_t seed) : state_(std::make_unique<State>()) { state_->seed = seed; }

Proxy::~Proxy() = default;

std::size_t Proxy::add_link(const std::string& listen, const std::string& target) {
  const std::size_t id = state_->links.size();
  Link& link = *state_->links.emplace_back(std::make_unique<Link>());
  link.target = endpoint_of(target);
  link.random.seed(state_->seed + id);
  Loop& loop = state_->loops[id % kThreads];
  tcp::acceptor& acceptor = loop.acceptors.emplace_back(loop.context, endpoint_of(listen));
  asio::post(loop.context, [&] { accept_next(link, acceptor); });
  return id;
}

void Proxy::set(std::size_t link, const Conditions& from_dialler, const Conditions& to_dialler) {
  Link& chosen = *state_->links.at(link);
  const std::scoped_lock lock(chosen.mutex);
  chosen.conditions = {from_dialler, to_dialler};
}

Duration Proxy::longest_stall() const {
  Duration longest{};
  for (const Loop& loop : state_->loops) longest = std::max(longest, loop.longest_stall.load());
  return longest;
}

Traffic Proxy::traffic(std::size_t link) const {
  Link& chosen = *state_->links.at(link);
  const std::scoped_lock lock(chosen.mutex);
  return chosen.traffic;
}

}  // namespace hearsay::chaos
