#include "client/conversation.hpp"

#include <gtest/gtest.h>

#include <random>

namespace hearsay {
namespace {

// The share of exchanges for which the worker would spin.
template <class Gap>
double spinning_share(Gap gap, WorkerId peers = 1) {
  constexpr int kExchanges = 100'000;
  Conversation conversation;
  std::minstd_rand random(1);
  Time now = kSecond;
  int spins = 0;
  for (unsigned exchange = 1; exchange <= kExchanges; ++exchange) {
    conversation.on_send({.receiver = static_cast<WorkerId>(random() % peers), .number = exchange});
    spins += conversation.lively() ? 1 : 0;
    now += static_cast<Time>(gap(conversation.lively(), random));
    conversation.on_receive({.sender = static_cast<WorkerId>(random() % peers), .number = exchange},
                            now);
  }
  return static_cast<double>(spins) / kExchanges;
}

TEST(Conversation, SpinsWhereThatMakesRepliesQuick) {
  EXPECT_GT(spinning_share([](bool spins, auto&) { return (spins ? 50 : 900) * kMicrosecond; }),
            0.99);
}

// A server that has answered another, slower client, and a new client. One spinner is not enough.
TEST(Conversation, BothWorkersComeToSpinWhateverTheirPast) {
  for (std::uint64_t past = 0; past < 1000; past += 37) {
    Conversation server;
    Conversation client;
    Time now = kSecond;
    for (std::uint64_t number = 1; number <= past; ++number) {
      server.on_receive({.sender = 2, .number = number}, now += kMillisecond);
      server.on_send({.receiver = 2, .number = number});
    }
    for (std::uint64_t number = 1; number <= 2000; ++number) {
      const Time one_way = (client.lively() && server.lively() ? 20 : 150) * kMicrosecond;
      const MessageId request{.sender = 0, .receiver = 1, .number = number};
      const MessageId reply{.sender = 1, .receiver = 0, .number = past + number};
      client.on_send(request);
      server.on_receive(request, now += one_way);
      server.on_send(reply);
      client.on_receive(reply, now += one_way);
    }
    EXPECT_TRUE(client.lively() && server.lively()) << past;
  }
}

TEST(Conversation, HardlySpinsAtTwoThousandExchangesASecond) {
  std::exponential_distribution gap(2000.0 / kSecond);
  EXPECT_LT(spinning_share([&](bool, auto& random) { return gap(random); }), 0.002);
}

TEST(Conversation, NeverSpinsAmongManyPeersHoweverBusy) {
  EXPECT_EQ(spinning_share([](bool, auto&) { return kMicrosecond; }, 16), 0);
}

}  // namespace
}  // namespace hearsay
