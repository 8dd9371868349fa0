// Real sockets on the loopback interface, with a recorder in place of the protocol.
#include "agent/connections.hpp"

#include <fcntl.h>
#include <netdb.h>
#include <sys/resource.h>

#include <future>

#include "checks.hpp"
#include "os/clock.hpp"

namespace hearsay::test {
namespace {

using agent::Connections;
using agent::Resolver;

const Key kOld{1};
const Key kNew{2};

SocketAddresses addresses_of(const std::string& text) {
  return must(parse_address(text).and_then(resolve));
}

struct Station final : agent::LinkEvents {
  explicit Station(const std::vector<Key>& keys = {kOld}, Resolver::Lookup lookup = resolve)
      : resolver(queue, std::move(lookup)),
        connections(poller, must(agent::TlsContext::make(keys)), resolver, log, *this) {
    must(connections.listen(addresses_of(port.address())));
  }

  void on_connected(LinkId link) override { received[link]; }
  void on_bytes(LinkId link, Bytes bytes) override {
    received.at(link) += as_text(bytes);
    if (received.at(link) == "a stranger's greeting") connections.close(link);
  }
  void on_closed(LinkId link) override { EXPECT_TRUE(closed.insert(link).second); }
  void on_refused() override { ++refused; }

  LinkId dial(const std::string& address) {
    return connections.dial({.name = "m", .address = address});
  }
  // Returns how many events there were.
  std::size_t turn() {
    std::array<epoll_event, 256> events{};
    const auto ready = must(poller.wait(events, 0));
    for (const epoll_event& event : ready) connections.handle(event);
    queue->run();
    connections.tend(os::now() + skipped);
    return ready.size();
  }

  ReservedPort port = must(ReservedPort::reserve());
  os::Poller poller = must(os::Poller::make());
  std::shared_ptr<agent::LoopQueue> queue = must(agent::LoopQueue::make());
  std::string logged;
  agent::Log log{[this](LogLevel, std::string_view line) { (logged += line) += '\n'; }, 10};
  Resolver resolver;
  Connections connections;
  Time skipped = 0;
  std::map<LinkId, std::string> received;
  std::set<LinkId> closed;
  unsigned refused = 0;
};

template <class Condition>
bool run_until(std::initializer_list<Station*> stations, Condition condition) {
  return eventually([&] {
    for (std::size_t events = 1; events != 0 && !condition();) {
      events = 0;
      for (Station* station : stations) events += station->turn();
    }
    return condition();
  });
}

// The two ends' names for a new link.
std::pair<LinkId, LinkId> connect(Station& from, Station& to, const std::string& address) {
  const std::size_t before = to.received.size();
  const LinkId link = from.dial(address);
  if (!run_until({&from, &to}, [&] { return to.received.size() > before; })) {
    throw std::runtime_error("no link to " + address + "\n" + from.logged);
  }
  return {link, to.received.rbegin()->first};
}

std::pair<LinkId, LinkId> connect(Station& from, Station& to) {
  return connect(from, to, to.port.address());
}

bool was_dropped(const os::Descriptor& socket) { return readable(socket.get()); }

TEST(Connections, CarryBytesBothWaysAndReportTheEndOnce) {
  Station a;
  Station b;
  const auto [out, in] = connect(a, b);
  a.connections.write(out, as_bytes("pi"));
  a.connections.write(out, as_bytes("ng"));
  a.connections.flush(out);
  b.connections.write(in, as_bytes("pong"));
  b.connections.flush(in);
  a.connections.close(a.dial(b.port.address()));
  EXPECT_TRUE(run_until({&a, &b}, [&, out = out] { return a.received.at(out) == "pong"; }));
  a.connections.close(out);
  EXPECT_TRUE(run_until({&a, &b}, [&] { return !b.closed.empty(); }));
  EXPECT_EQ(b.received.at(in), "ping");
  EXPECT_EQ(b.closed, std::set{in});
  EXPECT_TRUE(a.closed.empty());
  EXPECT_EQ(b.refused, 0U);
}

TEST(Connections, HoldWhatASlowReaderHasNotTakenInOrder) {
  Station a;
  Station b;
  const auto ends = connect(a, b);
  std::string sent;
  for (unsigned piece = 0; sent.size() < (12 << 20); ++piece) {
    const std::string text = noise(piece * 7919 % 50'000, piece + 1);
    a.connections.write(ends.first, as_bytes(text));
    if (piece % 3 == 0) a.connections.flush(ends.first);
    sent += text;
  }
  a.connections.flush(ends.first);
  EXPECT_GT(a.connections.unsent(ends.first), sent.size() / 2);
  EXPECT_TRUE(run_until({&a, &b}, [&] { return b.received[ends.second].size() >= sent.size(); }));
  EXPECT_TRUE(b.received[ends.second] == sent);
  EXPECT_EQ(a.connections.unsent(ends.first), 0U);
  EXPECT_EQ(a.turn(), 0U);
}

TEST(Connections, ReportADialThatFindsNobody) {
  Station a;
  const auto nobody = must(ReservedPort::reserve());
  const LinkId link = a.dial(nobody.address());
  EXPECT_TRUE(a.closed.empty());
  EXPECT_TRUE(run_until({&a}, [&] { return a.closed.contains(link); }));
}

TEST(Connections, RefuseCountAndExplainAWrongKey) {
  Station a({kOld});
  Station b({kNew});
  const LinkId link = a.dial(b.port.address());
  EXPECT_TRUE(run_until({&a, &b}, [&] { return a.closed.contains(link); }));
  EXPECT_EQ(a.refused, 1U);
  EXPECT_EQ(b.refused, 1U);
  EXPECT_TRUE(a.received.empty() && b.received.empty() && b.closed.empty());
  EXPECT_THAT(a.logged, HasSubstr("machine m at " + b.port.address() + " does not share a key"));
}

TEST(Connections, EndWithTheKeyThatMadeThem) {
  Station old_dialler({kOld});
  Station new_dialler({kNew});
  Station b({kOld, kNew});
  const LinkId by_old = connect(old_dialler, b).second;
  connect(new_dialler, b);
  b.connections.set_keys(std::vector{kNew});
  EXPECT_TRUE(run_until({&old_dialler, &b}, [&] { return !old_dialler.closed.empty(); }));
  EXPECT_EQ(b.closed, std::set{by_old});
}

TEST(Connections, BoundAndTimeOutStrangersWhileAPeerGetsThrough) {
  Station a;
  Station b;
  std::vector<os::Descriptor> strangers;
  for (std::size_t count = 0; count < 3 * Connections::kMaxStrangers; ++count) {
    strangers.push_back(start_connecting(addresses_of(b.port.address()).front()));
    ASSERT_TRUE(strangers.back());
  }
  connect(a, b);
  EXPECT_GE(std::ranges::count_if(strangers, was_dropped), 2 * Connections::kMaxStrangers);
  EXPECT_TRUE(was_dropped(strangers.front()));

  b.skipped = 2 * Connections::kHandshakeTime;
  b.turn();
  EXPECT_TRUE(eventually([&] { return std::ranges::all_of(strangers, was_dropped); }));
  EXPECT_TRUE(b.closed.empty());
}

TEST(Connections, MakeNoPeerWaitBehindCallersThatHaveBeenIdleInTheBacklog) {
  Station a;
  Station b;
  std::vector<os::Descriptor> strangers(3 * Connections::kMaxStrangers);
  for (auto& stranger : strangers) stranger = start_connecting(addresses_of(b.port.address())[0]);
  os::sleep_until(os::now() + 200 * kMillisecond);
  b.skipped = -os::now();  // A pause in accepting would never end.
  connect(a, b);
}

TEST(Connections, LetACrowdOfHonestDiallersAllIn) {
  Station a;
  Station b;
  constexpr std::size_t kCrowd = 400;
  for (std::size_t count = 0; count < kCrowd; ++count) a.dial(b.port.address());
  EXPECT_TRUE(run_until({&a, &b}, [&] {
    // A dialler that is turned away comes again.
    for (; !a.closed.empty(); a.closed.erase(a.closed.begin())) a.dial(b.port.address());
    return b.received.size() == kCrowd;
  }));
}

struct Crowd {
  std::ptrdiff_t dropped = 0;
  bool is_last_dropped = false;
  Time age = 0;
};

// Has a crowd call while that many more descriptors can be opened, of which 32 are kept spare.
// Returns what had become of it once the loop could sleep.
Crowd meet_crowd(int descriptors) {
  Station a;
  Station b;
  const Time began = os::now();
  std::vector<os::Descriptor> callers(100);
  for (auto& caller : callers) caller = start_connecting(addresses_of(b.port.address())[0]);
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit tight{static_cast<rlim_t>(callers.back().get() + descriptors), before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &tight);
  // A turn with no events is one in which a real loop would sleep.
  EXPECT_TRUE(run_until({&b}, [&] { return !b.logged.empty() && b.turn() == 0; }));
  const Crowd crowd{std::ranges::count_if(callers, was_dropped), was_dropped(callers.back()),
                    os::now() - began};
  EXPECT_TRUE(os::open_file("/dev/null", O_RDONLY));
  setrlimit(RLIMIT_NOFILE, &before);
  EXPECT_THAT(b.logged, HasSubstr("Too many open files"));
  connect(a, b);
  return crowd;
}

// With room for nobody, each try drops one caller, and is followed by a pause of 20 ms.
TEST(Connections, NeitherSpinNorTakeTheLastDescriptors) {
  const Crowd crowd = meet_crowd(20);
  EXPECT_LE(crowd.dropped, 1 + crowd.age / (20 * kMillisecond));
}

// A caller that names no key rightly gives way after 100 ms, which the kernel counts in steps of up
// to 10 ms. On a busy host the whole crowd can be that old.
TEST(Connections, KeepCallersForTheirGraceWhileDescriptorsAreScarce) {
  const Crowd crowd = meet_crowd(40);
  EXPECT_TRUE(!crowd.is_last_dropped || crowd.age >= 90 * kMillisecond);
}

TEST(Connections, ResolveAtEachDialAndTryEveryAddress) {
  Station first;
  Station second;
  const auto nobody = must(ReservedPort::reserve());
  std::atomic<Station*> home = &first;
  Station a({kOld}, [&](const Address&) {
    return SocketAddresses{addresses_of(nobody.address())[0],
                           addresses_of(home.load()->port.address())[0]};
  });
  connect(a, first, "moving.test:1");
  home = &second;
  a.skipped = -os::now();  // However long the lookup takes on a busy host, the dial waits for it.
  connect(a, second, "moving.test:1");
  EXPECT_TRUE(a.closed.empty());
}

TEST(Connections, RedialTheSecondAddressFirstIfTheFirstSaidNothing) {
  Station mute;  // It gets no turns.
  Station b;
  const auto both =
      std::vector{addresses_of(mute.port.address())[0], addresses_of(b.port.address())[0]};
  Station a({kOld}, [=](const Address&) { return Resolver::Answer(both); });
  a.skipped = -os::now();  // No dial lasts long enough to try its next address.
  const LinkId impatient = a.dial("two.test:1");
  ASSERT_TRUE(eventually([&] { return a.turn() != 0; }));
  a.connections.close(impatient);
  connect(a, b, "two.test:1");
  connect(a, b, "two.test:1");
}

TEST(Connections, RedialTheSecondAddressFirstUnlessTheFirstLedToTheRightMachine) {
  Station wrong;
  Station right;
  const auto both =
      std::vector{addresses_of(wrong.port.address())[0], addresses_of(right.port.address())[0]};
  Station a({kOld}, [=](const Address&) { return Resolver::Answer(both); });
  a.skipped = -os::now();
  a.connections.close(connect(a, wrong, "two.test:1").first);
  const LinkId link = connect(a, right, "two.test:1").first;
  a.connections.confirm_dial(link);
  a.connections.close(link);
  connect(a, right, "two.test:1");
}

TEST(Connections, DialTheLastKnownAddressWhileTheResolverFailsOrHangs) {
  Station b;
  std::promise<void> release;
  const auto lookups = std::make_shared<std::atomic<int>>();
  const auto real = addresses_of(b.port.address());
  Station a({kOld}, [=, released = release.get_future().share()](const Address&) {
    const int lookup = ++*lookups;
    if (lookup > 3) released.wait();
    return lookup == 1 ? Resolver::Answer(real) : fail(Errc::io, "no name server");
  });
  EXPECT_TRUE(eventually([&] {
    connect(a, b, "known.test:1");
    return *lookups > 3;
  }));
  connect(a, b, "known.test:1");
  EXPECT_EQ(a.logged, "no name server; dialling its last known addresses\n");
  EXPECT_TRUE(a.closed.empty());
  release.set_value();
}

TEST(Connections, ForgetTheLastKnownAddressOnceAStrangerAnswersThere) {
  Station b;
  const auto lookups = std::make_shared<std::atomic<int>>();
  const auto real = addresses_of(b.port.address());
  Station a({kOld}, [=](const Address&) {
    return ++*lookups == 1 ? Resolver::Answer(real) : fail(Errc::io, "no such name");
  });
  ASSERT_TRUE(eventually([&] {
    a.connections.close(connect(a, b, "gone.test:1").first);
    return !a.logged.empty();
  }));
  const auto [out, in] = connect(a, b, "gone.test:1");
  b.connections.write(in, as_bytes("a stranger's greeting"));
  b.connections.flush(in);
  ASSERT_TRUE(run_until({&a, &b}, [&, in = in] { return b.closed.contains(in); }));

  const LinkId next = a.dial("gone.test:1");
  ASSERT_TRUE(
      run_until({&a, &b}, [&] { return a.closed.contains(next) || a.received.contains(next); }));
  EXPECT_FALSE(a.received.contains(next));
}

TEST(Connections, GoOnAndEndWhileAResolverHangs) {
  Station b;
  std::promise<void> release;
  const auto lookups = std::make_shared<std::atomic<int>>();
  const auto real = addresses_of(b.port.address());
  {
    Station a({kOld}, [=, released = release.get_future().share()](const Address& address) {
      if (address.host == "hangs.test") ++*lookups, released.wait();
      return Resolver::Answer(real);
    });
    const std::set stuck = {a.dial("hangs.test:1"), a.dial("hangs.test:1")};
    connect(a, b, "works.test:1");
    a.skipped = 2 * Connections::kHandshakeTime;
    a.turn();
    EXPECT_EQ(a.closed, stuck);
  }
  EXPECT_TRUE(eventually([&] { return *lookups == 1; }));
  release.set_value();
}

TEST(Connections, SayOnceWhyAMachineHasNeverBeenReached) {
  Station a;
  const auto nobody = must(ReservedPort::reserve());
  for (int dials = 0; dials < 30; ++dials) {
    const LinkId link = a.dial(nobody.address());
    ASSERT_TRUE(run_until({&a}, [&] { return a.closed.contains(link); }));
  }
  EXPECT_THAT(a.logged, testing::EndsWith("(" + nobody.address() + "): Connection refused\n"));
  EXPECT_EQ(std::ranges::count(a.logged, '\n'), 1);
}

class LookingUp : public testing::Test {
 protected:
  // Dials twice a second, and returns how many lookups that took.
  int dial_for(Time span) {
    const int before = lookups;
    for (const Time end = now + span; now < end; now += kSecond / 2) {
      book.refresh(name, now);
      EXPECT_TRUE(run_until({&station}, [&] { return book.ready_at(name) == 0; }));
    }
    return lookups - before;
  }

  const std::string name = "gone.test:1";
  const SocketAddresses last_known = addresses_of("127.0.0.1:1");
  Resolver::Answer answer = last_known;
  std::atomic<int> lookups = 0;
  Station station{{kOld}, [this](const Address&) { return ++lookups, answer; }};
  agent::AddressBook book{station.resolver, station.log};
  Time now = kSecond;
};

TEST_F(LookingUp, SlowsDownWhileAMachineStaysAway) {
  EXPECT_EQ(dial_for(2 * kSecond), 4);
  dial_for(30 * kSecond);
  EXPECT_EQ(dial_for(60 * kSecond), 12);
  book.note_success(name);
  EXPECT_EQ(dial_for(2 * kSecond), 4);
}

TEST_F(LookingUp, ForgetsAFailedAddressOnlyIfItsNameHasLongBeenGone) {
  dial_for(kSecond / 2);
  for (const int error : {EAI_AGAIN, EAI_NONAME}) {
    answer = fail(Errc::io, gai_strerror(error));
    dial_for(610 * kSecond);
    EXPECT_EQ(book.addresses(name), last_known);
    book.note_failure(name, last_known.front());
  }
  EXPECT_TRUE(book.addresses(name).empty());
}

TEST_F(LookingUp, KeepsAnAddressThroughEachRestartInAnOutageThatLooksLikeADenial) {
  dial_for(kSecond / 2);
  answer = fail(Errc::io, gai_strerror(EAI_NONAME));
  for (int restart = 0; restart < 3; ++restart) {
    dial_for(300 * kSecond);
    book.note_failure(name, last_known.front());
    ASSERT_EQ(book.addresses(name), last_known);
    book.note_success(name);
  }
}

TEST(Connections, StayWhereTheyListenIfTheNewAddressIsTaken) {
  Station a;
  Station b;
  EXPECT_THAT(message_of(b.connections.listen(addresses_of(a.port.address()))),
              HasSubstr(a.port.address() + ": Address already in use"));
  connect(a, b);
}

}  // namespace
}  // namespace hearsay::test
