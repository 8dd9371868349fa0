// A path that carries small packets and drops large ones, as one with a wrong MTU does.
#include <linux/filter.h>

#include "fleet/address.hpp"
#include "net/socket.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

// While this lives, packets of over 1,400 bytes vanish on the connections that end at these
// machines' ports. Accepted sockets inherit the filter.
class SmallPacketsOnly {
 public:
  // Some kernels let only a privileged process filter a TCP socket.
  static bool is_allowed() {
    const os::Descriptor probe([] { return socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0); });
    sock_filter accept_all = BPF_STMT(BPF_RET | BPF_K, UINT32_MAX);
    const sock_fprog filter{1, &accept_all};
    return setsockopt(probe.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0 ||
           errno != EPERM;
  }

  SmallPacketsOnly(const Fleet& fleet, std::initializer_list<MachineId> machines) {
    for (const MachineId machine : machines) {
      ports_.insert(must(parse_address(fleet.machine(machine)->address)).port);
    }
    std::array<sock_filter, 4> program{
        {BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, 1400, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
    set_on_sockets(SO_ATTACH_FILTER, {program.size(), program.data()});
  }
  ~SmallPacketsOnly() { set_on_sockets(SO_DETACH_FILTER, {}); }

 private:
  void set_on_sockets(int option, sock_fprog filter) const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int fd = std::stoi(entry.path().filename());
      for (const auto end_of : {getsockname, getpeername}) {
        SocketAddress end;
        if (end_of(fd, &end.any, &end.length) == 0 && end.any.sa_family == AF_INET &&
            ports_.contains(ntohs(end.v6.sin6_port))) {
          setsockopt(fd, SOL_SOCKET, option, &filter, sizeof filter);
        }
      }
    }
  }

  std::set<std::uint16_t> ports_;
};

TEST(LargePacketsDropped, FailMessagesAreLoggedAndMend) {
  if (!SmallPacketsOnly::is_allowed()) GTEST_SKIP() << "it needs privileges here";
  RunningFleet fleet({.machines = 2, .workers = 2, .settings = {.delivery_timeout = 2s}});
  const auto sender = fleet.open(0);
  const auto receiver = fleet.open(1);
  pass(*sender, *receiver);
  {
    const SmallPacketsOnly fault(fleet.fleet(), {0, 1});
    send(*sender, 1, noise(5000));
    EXPECT_EQ(code_of(sender->flush(patiently())), Errc::undelivered);
    EXPECT_TRUE(fleet.logs("large packets to it are lost"));
  }
  EXPECT_TRUE(eventually([&] { return sender->coverage().machines_heard == 2; }));
  const MessageId id = send(*sender, 1, noise(5000));
  // The first one's outcome was `unknown`, so it may still come.
  while (consume(*receiver, patiently()).id != id) continue;
}

TEST(LargePacketsDropped, LeaveTheWayThroughAThirdMachine) {
  if (!SmallPacketsOnly::is_allowed()) GTEST_SKIP() << "it needs privileges here";
  RunningFleet fleet({.machines = 3, .workers = 2, .settings = kPatient});
  const auto sender = fleet.open(0);
  const auto receiver = fleet.open(1);
  pass(*sender, *receiver);
  const SmallPacketsOnly fault(fleet.fleet(), {0, 1});
  pass(*sender, *receiver, noise(5000));
  EXPECT_TRUE(fleet.logs("large packets to it are lost"));
  for (int round = 0; round < 50; ++round) pass(*sender, *receiver, noise(50'000));
  for (const LinkStatus& link : sender->status().links) {
    EXPECT_TRUE(link.machine != 1 || link.state != LinkState::up);
  }
}

}  // namespace
}  // namespace hearsay::test
