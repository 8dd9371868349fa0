#include "bench/control/follower.hpp"

#include <asio.hpp>
#include <thread>

#include "bench/control/clock_offset.hpp"
#include "bench/load/random.hpp"
#include "bench/run/children.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using asio::ip::udp;

class UdpFollower : public Follower {
 public:
  UdpFollower(const Address& leader, Ticket ticket, const Plan& plan,
              std::span<const MachineId> machines, Duration patience)
      : Follower(patience),
        leader_name_(leader.to_string()),
        fleet_machines_(all_machines(plan)),
        random_(machines.front(), 0),
        probe_{.ticket = ticket} {
    for (const MachineId machine : machines) probe_.machines.set(machine);
    is_sentinel_ = sentinel(plan) && probe_.machines[*sentinel(plan)];
    asio::error_code error;
    const auto found =
        udp::resolver(io_).resolve(udp::v4(), leader.host, std::to_string(leader.port), error);
    if (error) throw Failure("cannot find the leader " + leader_name_ + ": " + error.message());
    leader_ = *found.begin();
    socket_.open(udp::v4());
    listen();
  }

  void exchange(Progress progress, Board& board, Deadline until) override {
    board_ = &board;
    do {
      if (Clock::now() >= last_probe_ + spread_interval()) send_probe(progress);
      io_.run_until(std::min(until, last_probe_ + spread_interval()));
    } while (Clock::now() < until);
    if (under_load()) worst_error_ = std::max(worst_error_, clock_.error(Clock::now()));
  }

  [[nodiscard]] std::uint64_t run() const override { return run_; }
  [[nodiscard]] Duration clock_error() const override { return worst_error_; }
  [[nodiscard]] std::vector<Outage> outages() const override { return outages_; }

  bool hand_in(const std::string& report) override {
    const Deadline deadline = Clock::now() + kHandInTime;
    int refusals_left = 3;  // A refusal means that the leader has gone.
    while (Clock::now() < deadline && refusals_left > 0) {
      const asio::error_code error = try_hand_in(report, deadline);
      if (!error) return true;
      if (error == asio::error::connection_refused) --refusals_left;
      check_interrupt();
      std::this_thread::sleep_for(500ms);
    }
    return false;
  }

 private:
  [[nodiscard]] bool under_load() const {
    return board_->started() && board_->now() >= 0s && board_->now() < board_->end();
  }

  [[nodiscard]] Duration spread_interval() const {
    if (is_sentinel_) return kSentinelInterval;
    return std::chrono::duration_cast<Duration>(
        probe_interval(fleet_machines_.size(), under_load()) * spread_);
  }

  void send_probe(Progress progress) {
    spread_ = 0.75 + random_.fraction() / 2;
    probe_.progress = static_cast<std::uint64_t>(progress);
    probe_.sent = last_probe_ = Clock::now();
    asio::error_code as_good_as_lost;
    socket_.send_to(asio::buffer(&probe_, sizeof probe_), leader_, 0, as_good_as_lost);
  }

  void listen() {
    socket_.async_receive(asio::buffer(&reply_, sizeof reply_),
                          [this](asio::error_code error, std::size_t size) {
                            if (!error && size == sizeof reply_) take_reply(Clock::now());
                            listen();
                          });
  }

  void take_reply(Clock::time_point now) {
    if (reply_.ticket.fleet != probe_.ticket.fleet) return;
    if (reply_.ticket != probe_.ticket) {
      throw Failure("the leader at " + leader_name_ + " was given other options than this host");
    }
    const auto run = static_cast<std::uint64_t>(reply_.epoch.time_since_epoch().count());
    if (run_ != 0 && run != run_) return;  // Late, or from the leader of a later run.
    clock_.add(reply_.probe_sent, reply_.leader_time, now);
    if (run == 0) return;
    if (run_ == 0) {
      for (const MachineId machine : fleet_machines_) {
        board_->absent(machine) = reply_.absent[machine];
      }
      run_ = run;
    }
    board_->start(reply_.epoch - clock_.offset());
    outages_.assign(reply_.outages.begin(),
                    reply_.outages.begin() + std::min(reply_.outage_count, Outage::kMost));
    if (reply_.finished != 0) board_->finish();
  }

  asio::error_code try_hand_in(const std::string& report, Deadline deadline) {
    asio::io_context io;
    tcp::socket socket(io);
    asio::error_code result = asio::error::timed_out;
    char receipt = 0;
    const auto then = [&](auto next) {
      return [&result, next](asio::error_code error, auto...) {
        if (error) {
          result = error;
        } else {
          next();
        }
      };
    };
    const auto read_receipt = [&] {
      asio::error_code shown_by_the_read;
      socket.shutdown(tcp::socket::shutdown_send, shown_by_the_read);
      asio::async_read(socket, asio::buffer(&receipt, 1), then([&] { result = {}; }));
    };
    const std::array<asio::const_buffer, 2> parts{asio::buffer(&probe_.ticket, sizeof(Ticket)),
                                                  asio::buffer(report)};
    socket.async_connect({leader_.address(), leader_.port()},
                         then([&] { asio::async_write(socket, parts, then(read_receipt)); }));
    io.run_until(deadline);
    return result;
  }

  asio::io_context io_;
  udp::socket socket_{io_};
  udp::endpoint leader_;
  std::string leader_name_;
  std::vector<MachineId> fleet_machines_;
  Random random_;
  double spread_ = 1;  // Keeps the hosts' probes from bunching.
  bool is_sentinel_ = false;
  std::vector<Outage> outages_;
  Board* board_ = nullptr;
  Probe probe_;
  Reply reply_;
  Clock::time_point last_probe_;
  ClockOffset clock_;
  Duration worst_error_{};
  std::uint64_t run_ = 0;
};

}  // namespace

std::unique_ptr<Follower> Follower::make(const Address& leader, Ticket ticket, const Plan& plan,
                                         std::span<const MachineId> machines, Duration patience) {
  return std::make_unique<UdpFollower>(leader, ticket, plan, machines, patience);
}

}  // namespace hearsay::bench
