// A layer of its own, so that the client library can leave it out.
#include "c/boundary.hpp"

using namespace hearsay;
using namespace hearsay::c;

namespace {

Result<> start(AgentOptions options, const char* machine, hearsay_log log, void* context,
               hearsay_agent** agent) {
  if (machine == nullptr) return fail(Errc::invalid_argument, "the machine's name is null");
  options.machine = machine;
  if (log != nullptr) {
    options.log = [log, context](LogLevel level, std::string_view line) {
      log(context, static_cast<hearsay_log_level>(level), std::string(line).c_str());
    };
  }
  return hand_over(Agent::start(options), agent);
}

Result<JoinOptions> join_options_of(const hearsay_join_options& given) {
  if (given.through == nullptr || given.key_file == nullptr)
    return fail(Errc::invalid_argument, "joining needs both `through` and `key_file`");
  if (given.flags > HEARSAY_SHORT_LIVED)
    return fail(Errc::invalid_argument, "flags has a bit that this version does not know");
  const auto or_default = [](const char* text) { return text != nullptr ? text : ""; };
  return JoinOptions{
      .through = given.through,
      .key_file = given.key_file,
      .state_dir = or_default(given.state_dir),
      .run_dir = or_default(given.run_dir),
      .address = or_default(given.address),
      .listen = or_default(given.listen),
      .metrics = or_default(given.metrics),
      .zone = or_default(given.zone),
      .short_lived = (given.flags & HEARSAY_SHORT_LIVED) != 0,
      .timeout = given.timeout_ns != 0 ? timeout(given.timeout_ns) : JoinOptions().timeout,
      .agent_memory = given.agent_memory};
}

}  // namespace

hearsay_code hearsay_agent_start(const char* fleet, const char* machine, hearsay_log log,
                                 void* context, hearsay_agent** agent) {
  return guard([&]() -> Result<> {
    if (fleet == nullptr) return fail(Errc::invalid_argument, "the fleet file's path is null");
    return start({.fleet = fleet, .machine = {}}, machine, log, context, agent);
  });
}

hearsay_code hearsay_agent_join(const hearsay_join_options* options, const char* machine,
                                hearsay_log log, void* context, hearsay_agent** agent) {
  return guard([&] {
    return read_options(options, offsetof(hearsay_join_options, agent_memory))
        .and_then(join_options_of)
        .and_then([&](const JoinOptions& join) {
          return start({.fleet = {}, .machine = {}, .join = join}, machine, log, context, agent);
        });
  });
}

void hearsay_agent_stop(hearsay_agent* agent) { object(agent)->stop(); }

hearsay_code hearsay_agent_wait(hearsay_agent* agent, int64_t timeout_ns) {
  return guard([&] { return object(agent)->wait(deadline(timeout_ns)); });
}

void hearsay_agent_destroy(hearsay_agent* agent) { delete object(agent); }
