// The scripted machines to which the real agent has links: its neighbours, and the witnesses. Each
// runs the product's own TLS, links, reservation of eras and flood of bases.
#pragma once

#include "bench/lone_agent/script/cast.hpp"
#include "bench/lone_agent/script/script_host.hpp"
#include "protocol/routing/relay.hpp"

namespace hearsay::lone {

// What the neighbours leave to the rest of the script.
class Backstage {
 public:
  virtual ~Backstage() = default;
  virtual void on_open(const Link& link) = 0;
  virtual void on_close(const Link& link) = 0;
  virtual void on_tidings(const Link& link, Reader& in) = 0;
  virtual void put_roll(Link& link, MachineId machine) = 0;
  // One of the real agent's own.
  virtual void on_segment(SegmentHeader header, Reader& in) = 0;
};

class Neighbours {
 public:
  Neighbours(Cast& cast, ScriptHost& host, Backstage& backstage);
  ~Neighbours();

  void read();
  void tick();
  void write();
  void note_roll(MachineId machine, EditionTag tag);
  // Passes on the beats that those machines made then, as the grid does so many ticks later.
  void pass_beats(const MachineBits& machines, Time made_at, unsigned ticks);

  [[nodiscard]] Link* find(LinkId link) const;
  [[nodiscard]] Links& links_of(MachineId machine) const;
  // The links on which the real agent has asked for that machine's bulletins, and that have room.
  // Valid until the next call.
  std::span<Link* const> subscribed_to(MachineId origin);
  // Queues a segment on that neighbour's link, or drops it if there is none.
  void send(MachineId via, SegmentHeader header, Bytes head, Bytes data);
  // As in `BaseFlood`. Returns when the next may follow.
  Time hand_round(const BaseRef& base);

 private:
  class Neighbour;
  void on_segment(Reader& in);

  Cast& cast_;
  ScriptHost& host_;
  Backstage& backstage_;
  agent::Resolver resolver_;
  agent::Log log_;
  Controller controller_;
  Pacer pacer_;
  std::map<MachineId, std::unique_ptr<Neighbour>> all_;
  std::vector<Link*> links_;  // Those that are no errands, as of the last `read`.
  std::vector<Link*> subscribed_;
};

}  // namespace hearsay::lone
