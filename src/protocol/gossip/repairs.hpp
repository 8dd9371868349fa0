// Asks a machine, in their session, for what has changed since a version that is held here. Feeds
// mend their gaps this way, and rows are pulled.
#pragma once

#include "protocol/gossip/bulletin_part.hpp"
#include "protocol/liveness/origin_clocks.hpp"
#include "protocol/sessions/requests.hpp"

namespace hearsay {

struct Ask {
  Topic topic = Topic::row;
  WorkerId key = 0;        // Which part of the topic.
  std::uint64_t held = 0;  // The version that the asker has.
};

Ask take_ask(Reader& in);
// What an answer has before its topic's own part.
void put_repair_head(const MachineContext& context, const Ask& ask, Buffer& out);

// The two ends of one topic.
class Repairable {
 public:
  virtual ~Repairable() = default;
  // Whether the ask and its answer may each wait for a message that is going their way.
  [[nodiscard]] virtual bool can_wait(const Ask& /*ask*/) const { return false; }
  // Appends the body of an answer to `lane.out`.
  virtual void put_repair(const Ask& ask, const Session& session, Lane& lane) = 0;
  virtual void take_repair(const Source& source, const Ask& ask, Lane& lane, Reader& in) = 0;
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
  // For one ask, in a session that is empty.
  void answer_at_once(Session& session, Reader& in);
  void on_repair(Session& session, Lane& lane, Reader& in);

 private:
  // A later version may ask about topics that this one does not know.
  [[nodiscard]] bool serves(Topic topic) const {
    return index_of(topic) < kTopics && owners_[index_of(topic)] != nullptr;
  }
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] Time write_by(const Ask& ask) const;
  Written write(const Request& request, Session& session) override;

  Context& context_;
  Requests& requests_;
  const OriginClocks& clocks_;
  std::array<Repairable*, kTopics> owners_{};
  std::array<Requests::Kind, kTopics> asks_{};
  Requests::Kind answers_ = 0;
};

}  // namespace hearsay
