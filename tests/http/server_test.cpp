#include "http/server.hpp"

#include <gmock/gmock.h>
#include <httplib.h>
#include <poll.h>
#include <sys/wait.h>

#include <future>

#include "os/descriptor.hpp"

namespace hearsay::http {
namespace {

using testing::HasSubstr;

Result<std::unique_ptr<Server>> serve(const std::string& address, std::size_t reply_bytes = 5) {
  return Server::start(address, [=](const Request&) {
    return Reply{200, std::string(reply_bytes, 'x')};
  });
}

httplib::Client client_of(const Server& server) {
  return httplib::Client("127.0.0.1", server.port());
}

constexpr std::string_view kGet = "GET / HTTP/1.1\r\n\r\n";

// With a small buffer, so that a reply which is not read stays with the server.
os::Descriptor ask(const Server& server, std::string_view text) {
  os::Descriptor socket([] { return ::socket(AF_INET, SOCK_STREAM, 0); });
  const int buffer = 32 << 10;
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer);
  const sockaddr_in address{AF_INET, htons(server.port()), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
            0);
  ::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL);
  return socket;
}

// Whether the server has sent something, or closed.
bool has_news(const os::Descriptor& socket, int timeout_ms) {
  pollfd entry{.fd = socket.get(), .events = POLLIN};
  return poll(&entry, 1, timeout_ms) == 1;
}

std::string read_all(const os::Descriptor& socket) {
  std::string all;
  std::array<char, 1 << 16> part{};
  for (ssize_t count = 0; (count = ::recv(socket.get(), part.data(), part.size(), 0)) > 0;)
    all.append(part.data(), count);
  return all;
}

TEST(Server, SendsALargeReplyWholeAndPlain) {
  const auto server = serve("127.0.0.1:0", 8 << 20).value();
  const auto reply =
      client_of(*server).Get("/", {{"Range", "bytes=0-,0-,0-"}, {"Accept-Encoding", "br"}});
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->body.size(), 8 << 20);
  EXPECT_FALSE(reply->has_header("Content-Encoding"));
}

TEST(Server, TakesARequestApartAndUnescapesIt) {
  std::promise<Request> seen;
  const auto server = Server::start("127.0.0.1:0", [&](const Request& request) {
                        seen.set_value(request);
                        return Reply{};
                      }).value();
  ask(*server, "GET /a%20b+c?x=1+%32&y&x=%zz%4&&=3 HTTP/1.1\r\nhOsT: h:1\r\n\r\n");
  const Request request = seen.get_future().get();
  EXPECT_EQ(request.path, "/a b+c");
  EXPECT_EQ(request.host, "h:1");
  using testing::Pair;
  EXPECT_THAT(request.parameters,
              testing::ElementsAre(Pair("x", "1 2"), Pair("x", "%zz%4"), Pair("y", "")));
  for (const char* text : {"GET /\r\n\r\n", "GET / HTTP/1.1\r\n", "GET / HTTP/1.1\r\nx\r\n\r\n"}) {
    const os::Descriptor socket = ask(*server, text);
    ::shutdown(socket.get(), SHUT_WR);
    EXPECT_THAT(read_all(socket), testing::StartsWith("HTTP/1.1 400")) << text;
  }
}

TEST(Server, CompressesALargeReplyOnlyIfAsked) {
  const auto server = serve("127.0.0.1:0", 1 << 20).value();
  const auto reply = client_of(*server).Get("/", {{"Accept-Encoding", "br, gzip;q=0.5"}});
  EXPECT_EQ(reply->get_header_value("Content-Encoding"), "gzip");
  EXPECT_EQ(reply->body, std::string(1 << 20, 'x'));
  EXPECT_FALSE(client_of(*server)
                   .Get("/", {{"Accept-Encoding", "gzip;q=0.0"}})
                   ->has_header("Content-Encoding"));
}

TEST(Server, LetsNoIdleClientsHoldUpOrDisplaceAReply) {
  const auto server = serve("127.0.0.1:0", Server::kMostReplyBytes / 2).value();
  const os::Descriptor slow = ask(*server, kGet);
  ASSERT_TRUE(has_news(slow, -1));
  std::vector<os::Descriptor> idle(3 * Server::kMostConnections);
  for (os::Descriptor& one : idle) one = ask(*server, "GET / HT");
  EXPECT_EQ(client_of(*server).Get("/")->status, 200);
  // It answered while the latest were still connected, and kept no more than its bound of them.
  EXPECT_FALSE(has_news(idle.back(), 0));
  EXPECT_LE(std::ranges::count_if(idle, [](const auto& one) { return !has_news(one, 0); }),
            Server::kMostConnections);
  EXPECT_GT(read_all(slow).size(), Server::kMostReplyBytes / 2);
}

TEST(Server, SendsAllOfAReplyToASlowReader) {
  const auto server = serve("127.0.0.1:0", 3 << 20).value();
  const os::Descriptor socket = ask(*server, kGet);
  std::this_thread::sleep_for(std::chrono::seconds(6));  // Longer than a request may take.
  EXPECT_GT(read_all(socket).size(), 3 << 20);
}

TEST(Server, HoldsBoundedRepliesForClientsThatDoNotRead) {
  constexpr std::size_t kReply = Server::kMostReplyBytes / 2;
  const auto server = serve("127.0.0.1:0", kReply).value();
  std::vector<os::Descriptor> stuck(6);
  for (os::Descriptor& one : stuck) ASSERT_TRUE(has_news(one = ask(*server, kGet), -1));
  EXPECT_EQ(client_of(*server).Get("/")->body.size(), kReply);
  EXPECT_EQ(std::ranges::count_if(stuck, [](auto& one) { return read_all(one).size() > kReply; }),
            1);
}

TEST(Server, SendsAReplyThatTookLongerToMakeThanAClientMayTake) {
  const auto server = Server::start("127.0.0.1:0", [](const Request&) {
                        std::this_thread::sleep_for(std::chrono::milliseconds(2200));
                        return Reply{200, "late"};
                      }).value();
  httplib::Client client = client_of(*server);
  client.set_read_timeout(60);
  const auto reply = client.Get("/");
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->body, "late");
}

TEST(Server, IsReadOnly) {
  const auto server = serve("127.0.0.1:0").value();
  EXPECT_EQ(client_of(*server).Post("/")->status, 405);
  EXPECT_EQ(client_of(*server).Head("/")->status, 200);
}

TEST(Server, RefusesAnOversizedRequestAndCarriesOn) {
  const auto server = serve("127.0.0.1:0").value();
  httplib::Headers headers;
  for (int i = 0; i < 20; ++i) headers.emplace("X-Filler", std::string(1000, 'a'));
  const auto reply = client_of(*server).Get("/", headers);
  EXPECT_TRUE(!reply || reply->status == 400);
  EXPECT_EQ(client_of(*server).Get("/")->status, 200);
}

// Within the limit on bytes, they would take twenty times as much memory.
TEST(Server, RefusesARequestOfManyTinyFields) {
  const auto server = serve("127.0.0.1:0").value();
  httplib::Headers headers;
  for (int i = 0; i < 1000; ++i) headers.emplace("a", "b");
  const auto reply = client_of(*server).Get("/", headers);
  EXPECT_TRUE(!reply || reply->status == 400);
}

TEST(Server, IgnoresALongRangeHeader) {
  const auto server = serve("127.0.0.1:0").value();
  const std::string value = "bytes=0-" + std::string(8100, '1');
  EXPECT_EQ(client_of(*server).Get("/", {{"range", value}})->body, "xxxxx");
  EXPECT_EQ(client_of(*server).Get("/", {{"Cookie", value}})->status, 200);
}

TEST(Server, DropsAClientThatSaysNothing) {
  const auto server = serve("127.0.0.1:0").value();
  const int idle = ::socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(server->port()), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(::connect(idle, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  char byte = 0;
  EXPECT_EQ(::recv(idle, &byte, 1, 0), 0);
  ::close(idle);
  EXPECT_EQ(client_of(*server).Get("/")->status, 200);
}

TEST(Server, NamesWhatIsWrongWithAnAddress) {
  const auto first = serve("127.0.0.1:0").value();
  EXPECT_THAT(serve("127.0.0.1:" + std::to_string(first->port())).error().message(),
              HasSubstr("Address already in use"));
  for (const char* address : {"", "127.0.0.1", ":80", "127.0.0.1:65536", "127.0.0.1:8x", "::1:80",
                              "[::1", "[::1]80", "127.0.0.1:"}) {
    EXPECT_THAT(serve(address).error().message(), HasSubstr("is not a valid address")) << address;
  }
}

TEST(Server, LeavesAForkedChildNeitherItsPortNorItsConnections) {
  auto server = serve("127.0.0.1:0", 3 << 20).value();
  const std::string address = server->address().to_string();
  const os::Descriptor socket = ask(*server, kGet);
  ASSERT_TRUE(has_news(socket, -1));
  std::array<int, 2> forked{};
  ASSERT_EQ(pipe(forked.data()), 0);
  const pid_t child = fork();
  close(forked[1]);
  if (child == 0) _exit(pause());
  char byte = 0;
  EXPECT_EQ(read(forked[0], &byte, 1), 0);
  close(forked[0]);
  server.reset();
  EXPECT_LT(read_all(socket).size(), 3 << 20);
  EXPECT_TRUE(serve(address));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(Server, LeavesSigpipeAlone) {
  const auto before = std::signal(SIGPIPE, SIG_DFL);
  const auto server = serve("127.0.0.1:0").value();
  EXPECT_EQ(std::signal(SIGPIPE, before), SIG_DFL);
}

}  // namespace
}  // namespace hearsay::http
