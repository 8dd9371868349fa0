#include "bench/lone_agent/script/scripted_rows.hpp"

#include "protocol/rows/row_wire.hpp"

namespace hearsay::lone {

void put_rows(const Cast& cast, const ScriptedKnowledge& knowledge, const Ask& ask, Lane& lane) {
  if (cast.options.fault == Fault::no_rows) return;
  const Context& context = cast.context;
  const bool is_list = ask.topic == Topic::row_list;
  const Time as_of = context.now - (is_list && cast.is_loaded ? knowledge.spreading_time() : 0);
  const std::uint64_t version = row_version(1, 1 + knowledge.common_version());
  std::vector<RowOwner> owners;
  for (const WorkerId id : cast.machines[context.self].workers) {
    const ScriptedWorker& worker = cast.workers[id];
    if (is_list ? ask.key == kAllRows || (ask.held & bit_in_list(id)) != 0 : id == ask.key)
      owners.push_back({id, worker.life.incarnation, worker.event, version, as_of});
  }
  if (is_list) {
    put_group(context, lane.out, RowForm::passed, owners);
    lane.out.fixed(context.bases.highest_id());
  } else if (owners.empty() || version == ask.held / 2) {
    put_group(context, lane.out, RowForm::version, owners);
  } else {
    put_group(context, lane.out, RowForm::whole, owners);
    lane.writer.write_row(knowledge.common(), lane.out);
  }
}

}  // namespace hearsay::lone
