#include "agent/member_call.hpp"

#include "os/clock.hpp"

namespace hearsay::agent {
namespace {

constexpr Time kConnectWithin = 1200 * kMillisecond;  // The kernel tries again after a second.
constexpr Time kAnswerWithin = 5 * kSecond;
constexpr Time kLongestSleep = 50 * kMillisecond;

Result<std::uint32_t> await_socket(const os::Poller& poller, Time span,
                                   const std::atomic<bool>& is_abandoned) {
  std::array<epoll_event, 1> events{};
  for (const Time until = os::now() + span; os::now() < until && !is_abandoned;) {
    const auto ready = poller.wait(events, std::clamp<Time>(until - os::now(), 0, kLongestSleep));
    if (!ready) return fail(ready.error());
    if (!ready->empty()) return std::uint32_t{events.front().events};
  }
  return fail(Errc::no_agent, "it does not answer");
}

Result<Welcome> converse(Connection& connection, const os::Poller& poller, Bytes question,
                         const std::atomic<bool>& is_abandoned) {
  const auto scratch = std::make_unique_for_overwrite<Connection::Scratch>();
  const auto hung_up = [] { return fail(Errc::no_agent, "it closed the connection"); };
  Buffer answer;
  while (answer.size() < kRecordHeaderBytes || answer.size() < record_size(answer.bytes())) {
    const Result<std::uint32_t> events = await_socket(poller, kAnswerWithin, is_abandoned);
    if (!events) return fail(events.error());
    if ((*events & EPOLLOUT) != 0 && !connection.on_writable()) return hung_up();
    const Result<Bytes> plain = connection.read(*scratch);
    if (!plain && plain.error().code == Errc::closed) return hung_up();
    if (!plain) return fail(Errc::bad_config, "it does not share a key with this agent");
    answer.append(*plain);
    if (!connection.tls().established() || question.empty()) continue;
    connection.write(std::exchange(question, {}));
    if (!connection.flush()) return hung_up();
  }
  Reader in(answer.bytes().subspan(kRecordHeaderBytes));
  return take_welcome(in);
}

}  // namespace

Result<Welcome> ask_to_join(const SocketAddress& member, const TlsContext& tls,
                            const Introduce& introduce, const std::atomic<bool>& is_abandoned) {
  const auto unreached = [](int error) {
    return fail(Errc::no_agent, std::system_category().message(error));
  };
  const auto poller = os::Poller::make();
  if (!poller) return fail(poller.error());
  os::Descriptor socket = start_connecting(member);
  if (!socket) return unreached(errno);
  const auto made = Connection::make(std::move(socket), TlsStream::Role::dialler, tls, *poller, 0);
  if (!made) return fail(made.error());
  Connection& connection = **made;
  if (const auto ready = await_socket(*poller, kConnectWithin, is_abandoned); !ready)
    return fail(ready.error());
  if (const int error = connect_error(connection.socket()); error != 0) return unreached(error);
  return introduce(local_address(connection.socket())).and_then([&](const Enrolment& enrolment) {
    Buffer question;
    put_enrolment(question, enrolment);
    return converse(connection, *poller, question.bytes(), is_abandoned);
  });
}

}  // namespace hearsay::agent
