// `hearsay members` and `owners`.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/failure.hpp"
#include "cli/json.hpp"
#include "cli/table.hpp"
#include "cli/view.hpp"

namespace hearsay::cli {
namespace {

struct GroupQuery : ViewOptions {
  std::optional<std::string> group;
  std::string key;
  std::size_t count = 1;
};

Exit list_members(const GroupQuery& options) {
  const auto observer = observe(Names(options.fleet, options.machine));
  const std::vector<Member> members =
      options.group ? observer->members(*options.group) : observer->members();
  Json listed = Json::array();
  Table table({"WORKER", "MACHINE", "ZONE", "GROUP"});
  for (const Member& member : members) {
    listed.push_back({{"worker", member.name},
                      {"machine", member.machine_name},
                      {"zone", member.zone},
                      {"group", member.group},
                      {"draining", member.draining}});
    table.add(
        {member.name, member.machine_name, member.zone.empty() ? "-" : member.zone,
         (member.group.empty() ? "-" : member.group) + (member.draining ? " (draining)" : "")});
  }
  if (options.json) {
    print_json({{"members", std::move(listed)}});
  } else if (members.empty()) {
    fmt::print("There are no such workers.\n");
  } else {
    table.print();
  }
  return members.empty() ? Exit::no : Exit::ok;
}

Exit list_owners(const GroupQuery& options) {
  const Names names(options.fleet, options.machine);
  const Owners owners = must(
      observe(names)->owners(options.group.value_or(""), as_bytes(options.key), options.count));
  std::vector<std::string> named;
  named.reserve(owners.workers.size());
  for (const WorkerId owner : owners.workers) named.push_back(names.worker(owner));
  if (options.json) {
    print_json({{"owners", named}, {"version", fmt::format("{:016x}", owners.version)}});
  } else {
    fmt::print("{}\n", fmt::join(named, "\n"));
  }
  return Exit::ok;
}

}  // namespace

void add_groups(CLI::App& app) {
  const auto members =
      add_command(app, "members", "List the workers, or those of a group", list_members);
  add_text_option(members.app, "group", members.options.group, "By default, every worker");
  add_view_options(members.app, members.options);
  members.app.footer("Exits with 1 if there are none.");

  const auto owners =
      add_command(app, "owners", "Name the members of a group that own a key", list_owners);
  add_text_option(owners.app, "group", owners.options.group, "The group")->required();
  owners.app.add_option("key", owners.options.key, "Any text")->required();
  add_count_option(owners.app, "--count", owners.options.count, "How many owners; by default 1");
  add_view_options(owners.app, owners.options);
}

}  // namespace hearsay::cli
