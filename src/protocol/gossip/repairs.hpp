// The one way to make up for a broadcast that was lost.
//
// All that a machine broadcasts is state with a version, and it says now and then which version it
// has reached. A machine that lacks one asks the origin, in their session, for what has changed
// since the version that it holds. Answers and broadcasts may cross, since taking in either only
// ever raises what is known.
#pragma once

#include "protocol/gossip/edition.hpp"
#include "protocol/liveness/origin_clocks.hpp"
#include "protocol/sessions/requests.hpp"

namespace hearsay {

enum class Topic : std::uint8_t { claims, row, keepers };
inline constexpr std::size_t kTopics = 3;

struct Ask {
  Topic topic = Topic::claims;
  WorkerId key = 0;        // Which part of the topic.
  std::uint64_t held = 0;  // The version that the asker has.
};

// The head of an answer.
struct Repair {
  MachineId origin = 0;
  Ask ask;
  Edition edition;      // Of the agent that answered, with no sequence.
  Time written_at = 0;  // On this machine's clock.
};

// The two ends of one topic.
class Repairable {
 public:
  virtual ~Repairable() = default;
  // Appends the body of an answer to `lane.out`.
  virtual void put_repair(const Ask& ask, const Session& session, Lane& lane) = 0;
  virtual void take_repair(const Repair& repair, Lane& lane, Reader& in) = 0;
};

class Repairs final : Requester {
 public:
  Repairs(Context& context, Requests& requests, const OriginClocks& clocks);
  void serve(Topic topic, Repairable& owner) { owners_[index_of(topic)] = &owner; }

  // How many more asks the topic may have open.
  [[nodiscard]] std::size_t room(Topic topic) const;
  // Does nothing if the same part is already asked for. An ask can time out, so call this for as
  // long as a version is lacking.
  void ask(MachineId origin, const Ask& ask);

  void on_asks(Session& session, Reader& in);
  void on_repair(Session& session, Lane& lane, Reader& in);

 private:
  static std::size_t index_of(Topic topic) { return static_cast<std::size_t>(topic); }
  [[nodiscard]] Time deadline() const;
  Written write(const Request& request, Session& session) override;

  Context& context_;
  Requests& requests_;
  const OriginClocks& clocks_;
  std::array<Repairable*, kTopics> owners_{};
  std::array<Requests::Kind, kTopics> asks_{};
  Requests::Kind answers_ = 0;
};

}  // namespace hearsay
