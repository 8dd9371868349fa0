// Asks the queries, and holds each answer against the truth of that instant.
#pragma once

#include "sim/checks/reliance.hpp"

namespace hearsay::sim {

class Answers {
 public:
  Answers(Timeline& timeline, Tally& tally, Lives& lives, Health& health)
      : timeline_(timeline), tally_(tally), lives_(lives), health_(health) {}

  void ask_anything(const Questioner& asker);

  Claim knows(const Questioner& asker, WorkerId p, WorkerId q);
  Freshest freshest(const Questioner& asker, WorkerId q, const FreshestOptions& options);
  void known_by(const Questioner& asker, std::span<const WorkerId> group, WorkerId q);
  void silent(const Questioner& asker) { silences_.ask(asker); }
  void after_step(const Computer& computer) { silences_.after_step(computer); }

 private:
  void retry(const Questioner& asker, WorkerId q, FreshestOptions options);
  void require_learnt(const Questioner& asker, WorkerId q, Stamp stamp);
  const Lifetime& check_holder(const Questioner& asker, WorkerId q, const Holder& holder,
                               const FreshestOptions& options);

  Timeline& timeline_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  Silences silences_{timeline_, tally_, lives_, health_};
  Reliance reliance_{timeline_, tally_, lives_, health_};
};

}  // namespace hearsay::sim
