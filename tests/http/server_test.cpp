#include "http/server.hpp"

#include <gmock/gmock.h>
#include <httplib.h>

namespace hearsay::http {
namespace {

using testing::HasSubstr;

Result<std::unique_ptr<Server>> serve(const std::string& address, std::size_t reply_bytes = 5) {
  return Server::start(address, 1, [=](const Request&) {
    return Reply{200, std::string(reply_bytes, 'x')};
  });
}

httplib::Client client_of(const Server& server) {
  return httplib::Client("127.0.0.1", server.port());
}

TEST(Server, SendsALargeReplyWholeAndPlain) {
  const auto server = serve("127.0.0.1:0", 8 << 20).value();
  const auto reply =
      client_of(*server).Get("/", {{"Range", "bytes=0-,0-,0-"}, {"Accept-Encoding", "br"}});
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->body.size(), 8 << 20);
  EXPECT_FALSE(reply->has_header("Content-Encoding"));
}

TEST(Request, IsTakenApartAndUnescaped) {
  const auto head = parse_head("GET /a%20b+c?x=1+%32&y&x=%zz%4&&=3 HTTP/1.1\r\nhOsT: h:1\r\n\r\n");
  ASSERT_TRUE(head);
  EXPECT_EQ(head->request.path, "/a b+c");
  EXPECT_EQ(head->request.host, "h:1");
  using testing::Pair;
  EXPECT_THAT(head->request.parameters,
              testing::ElementsAre(Pair("x", "1 2"), Pair("x", "%zz%4"), Pair("y", "")));
  for (const char* text : {"GET /\r\n\r\n", "GET / HTTP/1.1\r\n", "GET / HTTP/1.1\r\nx\r\n\r\n"}) {
    EXPECT_FALSE(parse_head(text)) << text;
  }
}

TEST(Server, SendsAReplyThatTookLongerToMakeThanAClientMayTake) {
  const auto server = Server::start("127.0.0.1:0", 1, [](const Request&) {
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

TEST(Server, LeavesSigpipeAlone) {
  const auto before = std::signal(SIGPIPE, SIG_DFL);
  const auto server = serve("127.0.0.1:0").value();
  EXPECT_EQ(std::signal(SIGPIPE, before), SIG_DFL);
}

}  // namespace
}  // namespace hearsay::http
