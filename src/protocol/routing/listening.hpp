// A machine that waits for the witnesses links to a few running ones, its hosts, as a listener.
//
// It has no era, so nothing may name it: it has no link state, route or session. Its hosts pass on
// what the fleet says to all, and ask other machines in their own name for what it has missed. Such
// a question or its answer may be lost, repeated or late, as a segment may.
#pragma once

#include "protocol/routing/dialler.hpp"
#include "protocol/routing/relay.hpp"

namespace hearsay {

// The two ends of a listener's questions.
class ListenerQuestions {
 public:
  virtual ~ListenerQuestions() = default;
  // It may append nothing.
  virtual void answer(Reader& question, Buffer& out) = 0;
  virtual void take_answer(MachineId origin, Reader& in) = 0;
};

class Listening {
 public:
  Listening(MachineContext& context, Links& links, const Routes& routes, Relay& relay,
            Dialler& dialler)
      : context_(context), links_(links), routes_(routes), relay_(relay), dialler_(dialler) {}
  void serve(ListenerQuestions& questions) { questions_ = &questions; }

  // ---- On a listener.

  void tick();
  [[nodiscard]] bool has_host() const { return routes_.grades().usable != 0; }
  void ask(MachineId origin, Bytes question);
  void on_answer(Reader& in);

  // ---- On a machine that runs.

  void on_question(const Link& listener, Reader& in);
  // One that is `SegmentHeader::kForListener`.
  void on_segment(Reader in);

 private:
  enum class Leg : std::uint8_t { question, answer };

  [[nodiscard]] bool are_hosts_scarce() const;
  std::optional<MachineId> next_candidate();
  void send(MachineId machine, Leg leg, LinkId listener, Bytes body);
  void answer(MachineId host, LinkId listener, Bytes question);
  void hand_over(MachineId origin, LinkId listener, Bytes answer);
  void put_word(Link& link, MachineId origin, Bytes body) const;

  MachineContext& context_;
  Links& links_;
  const Routes& routes_;
  Relay& relay_;
  Dialler& dialler_;
  ListenerQuestions* questions_ = nullptr;
  std::vector<MachineId> candidates_;  // Yet to be tried in this pass, the next one last.
  Time dialled_at_ = kLongAgo;
  Time hosted_at_ = context_.now;
};

}  // namespace hearsay
