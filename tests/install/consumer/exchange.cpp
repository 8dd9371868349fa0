// One message from w0 to w1, on the fleet in the current folder.
#include <hearsay/hearsay.hpp>
#include <iostream>

template <class T>
T must(hearsay::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

int main() {
  const auto deadline = hearsay::Clock::now() + std::chrono::seconds(60);
  const auto sender = must(hearsay::Worker::open({.fleet = "fleet.toml", .name = "w0"}));
  const auto receiver = must(hearsay::Worker::open({.fleet = "fleet.toml", .name = "w1"}));

  const hearsay::Stamp before = must(sender->tick());
  must(sender->send(receiver->id(), hearsay::as_bytes("hello"), deadline));
  const hearsay::Message message = must(receiver->receive(deadline));
  std::cout << hearsay::as_text(message.payload)
            << (receiver->knows(sender->id()) >= before ? " known " : " unknown ");
  must(receiver->confirm(message.id));
  must(receiver->close(deadline));
  must(sender->close(deadline));
  std::cout << name(sender->outcomes().at(0).fate) << '\n';
}
