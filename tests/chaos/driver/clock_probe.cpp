#include "driver/clock_probe.hpp"

#include <thread>
#include <utility>

// After <utility>, which this version of Asio uses without including it.
#include <asio.hpp>

#include "fleet/address.hpp"
#include "record/journal.hpp"
#include "record/offsets.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {
namespace {

using namespace std::chrono_literals;
using asio::ip::udp;

constexpr Duration kAskEvery = 500ms;
// After this long without an answer the parent may be gone for good, so the root is asked too.
constexpr Duration kOrphanedAfter = 20s;

struct Packet {
  Word fleet;
  Micros asked;  // On the asker's clock.
  // Bounds on the root's clock as the answer was given. Zeros in a question.
  Micros earliest;
  Micros latest;
};

}  // namespace

class ClockProbe::Exchange {
 public:
  Exchange(const Fleet& fleet, const MachineEntry& machine, const std::filesystem::path& record,
           std::size_t children_each)
      : journal_(record, "clock-" + machine.name), fleet_(fleet.id), machine_(machine.id) {
    std::vector<MachineEntry> machines = fleet.machines;
    std::erase_if(machines, [&](const auto& other) { return other.retired && other != machine; });
    const auto place =
        static_cast<std::size_t>(std::ranges::find(machines, machine) - machines.begin());
    if (place != 0) {
      parent_ = resolve(machines[(place - 1) / children_each].address);
      root_ = resolve(machines.front().address);
    }
    socket_ = udp::socket(context_, resolve(machine.listen));
    socket_.non_blocking(true);
    ask();
    listen();
    thread_ = std::jthread([this] { context_.run(); });
  }

  ~Exchange() { context_.stop(); }

 private:
  udp::endpoint resolve(const std::string& text) {
    const Address address = test::must(parse_address(text));
    return *udp::resolver(context_).resolve(address.host, std::to_string(address.port)).begin();
  }

  void send(const Packet& packet, const udp::endpoint& to) {
    asio::error_code lost;
    socket_.send_to(asio::buffer(&packet, sizeof packet), to, 0, lost);
  }

  void ask() {
    if (!parent_) {
      note({wall_now(), machine_, 0, 0});
    } else {
      send({fleet_, wall_now()}, *parent_);
      if (Clock::now() > answered_at_ + kOrphanedAfter) send({fleet_, wall_now()}, root_);
    }
    timer_.expires_after(kAskEvery);
    timer_.async_wait([this](asio::error_code) { ask(); });
  }

  void listen() {
    socket_.async_receive_from(asio::buffer(&packet_, sizeof packet_), sender_,
                               [this](asio::error_code error, std::size_t bytes) {
                                 if (!error && bytes == sizeof packet_ && packet_.fleet == fleet_)
                                   take(wall_now());
                                 listen();
                               });
  }

  void take(Micros now) {
    if (packet_.latest != 0) {
      answered_at_ = Clock::now();
      // The most is counted from the asking, so the drift since then is added.
      const Offset most{packet_.asked, machine_, 0,
                        static_cast<std::int64_t>(packet_.latest - packet_.asked)};
      const Offset measured{now, machine_, static_cast<std::int64_t>(packet_.earliest - now),
                            carried_to(now, most).most};
      if (measured.least <= measured.most) note(measured);
    } else if (best_) {
      const Offset own = carried_to(now, *best_);
      send({fleet_, packet_.asked, now + own.least, now + own.most}, sender_);
    }
  }

  void note(const Offset& measured) {
    journal_.write(measured);
    best_ = narrowed(measured, best_.value_or(measured)).value_or(measured);
  }

  Journal journal_;
  Word fleet_;
  Word machine_;
  asio::io_context context_{1};
  udp::socket socket_{context_};
  asio::steady_timer timer_{context_};
  std::optional<udp::endpoint> parent_;
  udp::endpoint root_;
  Packet packet_{};
  udp::endpoint sender_;
  std::optional<Offset> best_;
  Deadline answered_at_ = Clock::now();
  std::jthread thread_;
};

ClockProbe::ClockProbe(const Fleet& fleet, const MachineEntry& machine,
                       const std::filesystem::path& record, std::size_t children_each)
    : exchange_(std::make_unique<Exchange>(fleet, machine, record, children_each)) {}

ClockProbe::~ClockProbe() = default;

}  // namespace hearsay::chaos
