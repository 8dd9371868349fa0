#include "sim/run/state_habits.hpp"

namespace hearsay::sim {

Bytes some_noise(Random& random, std::size_t bytes) {
  static const std::vector<std::uint64_t> words = [] {
    Random source(0);
    std::vector<std::uint64_t> result(16 << 10);
    std::ranges::generate(result, [&] { return source.next(); });
    return result;
  }();
  const Bytes noise = std::as_bytes(std::span(words));
  return noise.subspan(random.below(noise.size() - bytes), bytes);
}

StateHabits::StateHabits(Random& random, Judge& judge, Lifetime& life, Endpoint& endpoint)
    : random_(random),
      judge_(judge),
      life_(life),
      endpoint_(endpoint),
      hold_rarity_(random.pick<std::uint64_t>({1, 10, 100'000})),
      publish_rarity_(random.pick<std::uint64_t>({5, 50, 100'000})) {}

void StateHabits::hold(WorkerId q, Stamp stamp) {
  if (endpoint_.hold(q, stamp, life_.computer->now())) judge_.states.held(life_, q, stamp);
}

void StateHabits::on_message(const Message& message) {
  if (!random_.one_in(hold_rarity_)) return;
  // Now and then it claims more than it can know, or lets go. That must be refused, unless it is
  // so little that it may be a published version: then no answer must show it.
  const std::uint64_t excess = !random_.one_in(20) ? 0 : message.send_count % 2 == 0 ? 1000 : 100;
  hold(message.sender, {message.stamp.incarnation, message.stamp.event + excess});
  // As if the sender had passed on some worker's version.
  if (message.send_count % 7 == 0) {
    const WorkerId q =
        message.send_count % 2 == 0 ? message.sender : random_.pick(judge_.lives.ids());
    hold(q, judge_.states.last_version(q));
  }
  if (random_.one_in(5)) hold(random_.pick(judge_.lives.ids()), {});
}

void StateHabits::work() {
  for (; !uncopied_.empty() && endpoint_.state().is_copied(uncopied_[0]); uncopied_.pop_front())
    judge_.states.copied(life_, uncopied_[0]);
  // Once more disks are lost than the record survives, saves may wait, but must be told why.
  const bool awaits_recovery =
      (endpoint_.state().impasse().obstacle == StateObstacle::too_few_witnesses &&
       judge_.records.may_need_recovery()) ||
      endpoint_.must_publish_again();
  if (!uncopied_.empty()) judge_.states.still_unsaved(life_, uncopied_[0], awaits_recovery);
  if (!random_.one_in(publish_rarity_) || !endpoint_.state().can_publish()) return;
  const auto largest = static_cast<std::int64_t>(life_.geometry.state.max_state_bytes);
  const Bytes bytes =
      some_noise(random_, random_.one_in(10) ? largest : random_.spread(1, largest) - 1);
  const Result<Stamp> stamp = endpoint_.publish(bytes, life_.computer->now());
  if (!stamp) violate("refusal", "{} could not publish {} bytes", life_.label(), bytes.size());
  judge_.states.published(life_, *stamp, bytes);
  uncopied_.push_back(*stamp);
}

}  // namespace hearsay::sim
