// Everything between neighbours: links, routes, relaying and the witnesses' business.
#pragma once

#include "protocol/bases/base_flood.hpp"
#include "protocol/epochs/reservation.hpp"
#include "protocol/links/pacer.hpp"
#include "protocol/record/record_carrier.hpp"
#include "protocol/routing/arrivals.hpp"
#include "protocol/routing/extra_links.hpp"
#include "protocol/routing/listening.hpp"
#include "protocol/routing/relay.hpp"
#include "protocol/routing/reshaping.hpp"

namespace hearsay {

// The layers above the network.
class NetworkUser : public Arrivals::User {
 public:
  // A bulletin, a subscription, beats, or offers or asks of rolls.
  virtual void on_gossip(Link& link, Record type, Reader& in) = 0;
  // A frame is about to leave on the link.
  virtual void on_frame(Link& link) = 0;
  // A segment has come that was dated.
  virtual void on_clock(MachineId machine, const SegmentDate& date) = 0;
  // Ahead of its segment.
  virtual void on_waybill(MachineId /*source*/, const Waybill& /*waybill*/) {}
  // A worker of that neighbour waits for outcomes.
  virtual void on_awaiting(const Link& link) = 0;
  // Another agent than before now runs that machine.
  virtual void on_enrolment(LinkId link, Reader& in) = 0;
  virtual void on_restart(MachineId machine) = 0;
  // The link to this neighbour has closed, and what went through it lately may be lost.
  virtual void on_way_lost(MachineId neighbour) = 0;
  // Some link of the fleet has come or gone, so a machine that gave no answer may now.
  virtual void on_ways_changed() = 0;
  [[nodiscard]] virtual Time heard_at(MachineId machine) const = 0;
};

class Network final : LinkListener {
 public:
  Network(Context& context, NetworkUser& user, Floors floors, consensus::StoredRecord stored);

  // Call at the start of each turn.
  void update();
  void tick();
  // Stops for good, since `witness` has heard a later copy of this machine.
  void give_way(const std::string& witness);
  // Sends the frames that are due, and returns when the next will be.
  Time flush();
  // Asks the fleet to route round this machine. Returns whether it has, and nothing is left to
  // send.
  bool withdraw();

  Arrivals arrivals;
  Controller controller;
  Pacer pacer;
  Links links;
  LinkStates link_states;
  Routes routes;
  Relay relay;
  BaseFlood bases;
  Dialler dialler;
  ExtraLinks extra_links;
  Reshaping reshaping;
  Listening listening;
  Reservation reservation;
  RecordCarrier record_carrier;
  RecordService& record = record_carrier.service();

 private:
  void on_open(Link& link) override;
  void on_estranged(Link& link) override { record_carrier.on_open(link); }
  void on_close(Link& link) override;
  void on_enrolment(Link& link, Reader& in) override { user_.on_enrolment(link.id, in); }
  void on_record(Link& link, Record type, Reader& in) override;
  void on_frame(Link& link) override;
  // Some copy of this machine has run with that epoch, as the link's peer knows.
  void give_way_to(std::uint64_t epoch, const Link& link);
  void on_link_state(Link& link, Reader& in);
  [[nodiscard]] bool hears_rival(MachineId machine, std::uint64_t copy) const;
  void on_segment(Link& link, Reader& in);
  void on_listeners_record(Link& link, Record type, Reader& in);
  void on_hosts_record(Link& link, Record type, Reader& in);
  void stop_listening();

  Context& context_;
  NetworkUser& user_;
  Time withdrawn_at_ = 0;
  bool is_listener_ = false;
};

}  // namespace hearsay
